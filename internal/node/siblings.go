package node

import (
	"math/bits"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// siblings knows which shard of a node's relay hosts an account. It does nothing while the node is the only shard.
type siblings struct {
	links    link.Links
	topology *overlay.Overlay
	hosting  *HostingIndex
	self     int
	relayIDs []identity.RelayID // of the running shards, by index
	epochs   []siblingEpoch
}

type siblingEpoch struct {
	held  *epoch.Epoch
	table *hostingTable // nil while there is no sibling
}

// SetShardCount reports that the first count of Config.ShardIDs are running. count never falls.
func (n *Node) SetShardCount(count int) {
	s := &n.siblings
	s.relayIDs = s.relayIDs[:count]
	for index := range s.epochs {
		if entry := &s.epochs[index]; entry.table == nil {
			entry.table = s.hosting.acquireTable(entry.held)
			s.publishAccounts(*entry)
		}
	}
}

// LeaveSiblings removes the node's accounts from Config.Hosting, which outlasts it. The node must not advance afterwards.
func (n *Node) LeaveSiblings() {
	s := &n.siblings
	for _, entry := range s.epochs {
		if entry.table != nil {
			entry.table.clearShard(s.self)
			s.hosting.releaseTable(entry.held.Tag)
		}
	}
	s.epochs = nil
}

func (s *siblings) publishAccounts(entry siblingEpoch) {
	for route := range s.topology.Table(entry.held).All() {
		if route.Peer == link.NoPeer {
			entry.table.setHosting(route.Account, s.self, true)
		}
	}
}

func (s *siblings) findTable(held *epoch.Epoch) *hostingTable {
	for index := range s.epochs {
		if s.epochs[index].held == held {
			return s.epochs[index].table
		}
	}
	return nil
}

// IsHosted implements forward.Shards.
func (s *siblings) IsHosted(held *epoch.Epoch, account graph.Index) (isHosted, isKnown bool) {
	table := s.findTable(held)
	if table == nil {
		return false, false
	}
	return table.getShards(account)&(1<<s.self) != 0, true
}

// FindSibling implements forward.Shards.
func (s *siblings) FindSibling(held *epoch.Epoch, account graph.Index) link.Peer {
	table := s.findTable(held)
	if table == nil {
		return link.NoPeer
	}
	index := bits.TrailingZeros16(uint16(table.getShards(account)))
	if index == s.self || index >= len(s.relayIDs) {
		return link.NoPeer
	}
	return s.links.FindByTag(s.relayIDs[index].Tag())
}

func (s *siblings) reportHosting(held *epoch.Epoch, account graph.Index, isHosted bool) {
	if table := s.findTable(held); table != nil {
		table.setHosting(account, s.self, isHosted)
	}
}

// AddEpoch implements epoch.Observer.
func (s *siblings) AddEpoch(_ clock.Instant, added *epoch.Epoch) {
	entry := siblingEpoch{held: added}
	if len(s.relayIDs) > 0 {
		entry.table = s.hosting.acquireTable(added)
	}
	s.epochs = append(s.epochs, entry)
}

// ActivateEpoch implements epoch.Observer.
func (s *siblings) ActivateEpoch(clock.Instant, *epoch.Epoch) {}

// RemoveEpoch implements epoch.Observer.
func (s *siblings) RemoveEpoch(_ clock.Instant, removed *epoch.Epoch) {
	if s.findTable(removed) != nil {
		s.hosting.releaseTable(removed.Tag)
	}
	s.epochs = slices.DeleteFunc(s.epochs, func(entry siblingEpoch) bool { return entry.held == removed })
}
