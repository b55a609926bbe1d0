package membership

import (
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Phase is how far a run of the owner has come. Only a failed restore goes back, to PhaseFencing.
type Phase uint8

// The phases, in order.
const (
	PhaseDiscovering Phase = iota // reads the named relays' reports to find the newest membership
	PhaseFencing                  // gives them the new term, and chooses the longest log
	PhaseRestoring                // copies records from a member
	PhaseMarking                  // syncs the term's marker
	PhaseRunning
	PhaseClosed // records a clean shutdown
	PhaseEnding // records that another run has superseded this one, and then stops
)

// Run is one run of the owner, from a start to a stop. This package only reads it.
type Run struct {
	Phase Phase
	Term  protocol.Term // zero in PhaseDiscovering
}

// LogProgress is what this package needs to know of the owner's log. commit.Pipeline implements it.
type LogProgress interface {
	IsReady() bool
	GetCommitted() store.Position
	GetRequiredEnd() store.Position
	GetStoredRange() (start, end store.Position)
	GetRequestedTrim() store.Position
	GetLocalCapacity() int64
	FindCommittedEntry(limit store.Position) store.Position
}
