package node

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

// GroupLog is a group.Log, as its driver shares that with the member. It may show the member's progress late, but then
// Committed, End, GetCommittedTrim, IsLeading and HasPassed change together, and only in Advance.
type GroupLog interface {
	delivery.Log
	// Advance passes the appended records and the barriers to the member, and shows its progress.
	Advance(now clock.Instant)
	Deadline() clock.Instant

	Err() error
	IsLeading() bool
	GetCommittedTrim() store.Position
	FollowTrim(before store.Position)
	StartBarrier() group.BarrierID
	HasPassed(barrier group.BarrierID) bool
}

// Standby is the shard of a group on a machine that does not lead it. It has an engine that replays the log, and no links.
type Standby struct {
	node  *Node
	group *groupReplication
}

// NewStandby returns a Standby that has replayed nothing. It uses the fields of config that a delivery.Engine needs, and Accounts.
func NewStandby(now clock.Instant, log GroupLog, config Config) *Standby {
	replication := &groupReplication{GroupLog: log}
	n := newNode(config)
	n.Replication, n.Log = replication, replication
	n.buildDelivery(now, config, replication, replication)
	return &Standby{n, replication}
}

// ReplayRecords applies a batch of the committed records, and frees those that the leader has trimmed. It reports
// whether none remains. After an error the Standby must be discarded.
func (s *Standby) ReplayRecords(now clock.Instant) (isComplete bool, err error) {
	log, engine := s.group.GroupLog, s.node.Delivery
	if log.Advance(now); log.Err() != nil {
		return false, log.Err()
	}
	isComplete, err = engine.ReplayRecords(now, replayBatchSize)
	if trim := log.GetCommittedTrim(); isComplete && trim > log.Start() { // so the copies that replace those records are applied
		log.FollowTrim(trim)
		isComplete, err = engine.ReplayRecords(now, replayBatchSize)
	}
	if err != nil {
		return false, fmt.Errorf("replay the log: %w", err)
	}
	if isComplete {
		engine.ReserveDueSpace()
	}
	return isComplete, nil
}

// DescribeTerm returns the attachment of a group's shard whose log has the given generation.
func (c *Config) DescribeTerm(generation uint64) channel.Attachment {
	attachment := channel.Attachment{Key: c.Key, Term: generation, WithheldFeatures: link.FeatureReplication, Counters: c.Counters}
	if c.FormerRoutes != nil { // otherwise the overlay does not pace its greetings
		attachment.Peers = c.FormerPeers.ListRelays()
	}
	return attachment
}

// SwapKeyCache exchanges the engine's pair keys for those of cache, also after Promote.
func (s *Standby) SwapKeyCache(now clock.Instant, cache *sealing.KeyCache) {
	s.node.Delivery.SwapKeyCache(now, cache)
}

// Promote builds the rest of a node around the engine, once the log leads. The node then starts as after a restart
// whose replay is done, and stops with the log's error when the term ends. config must agree with that of NewStandby.
// groupClock is group.Member.GetClock, by which the messages of earlier leaders keep their deadlines.
func (s *Standby) Promote(now clock.Instant, config Config, groupClock clock.Boot) (*Node, error) {
	n := s.node
	n.SetBoot(groupClock)
	n.buildMesh(config, max(len(config.Accounts), n.Delivery.Status().Accounts))
	s.group.forwarder, s.group.Table = n.Forwarder, n.Shortcuts
	return n, n.connectProtocols(now, config)
}
