package node

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Replication commits the records of a node's Log: on other relays, or on the machines of a group.
// replica.Replicator documents the methods.
type Replication interface {
	stateMachine
	Err() error
	AwaitReadBarrier(now clock.Instant, done func(error))
	IsVerifying() bool
	HasHistory() bool
	IsEstablishingSecondRelay() bool
	Shutdown() (isFinished bool)
	Close()
}

// Log is the log of a node's engine. replica.Log documents the further methods.
type Log interface {
	delivery.Log
	IsReady() bool
	Synced() store.Position
	GetDiskWaitPosition() store.Position
}

var (
	_ Replication = (*replica.Replicator)(nil)
	_ Log         = (*replica.Log)(nil)
)
