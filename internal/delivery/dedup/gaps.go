package dedup

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// Gaps says which messages a relay may have accepted without remembering them. Gaps merge by maximum.
type Gaps struct {
	// Horizon is at or above the State.Newest of every pair that was dropped. Nothing up to it is
	// accepted, because it could be a replay.
	Horizon protocol.Timestamp
	// AutoRetryHorizon replaces it for messages with auto-retry, and covers only the pairs that had one.
	AutoRetryHorizon protocol.Timestamp
	// A message from before the epoch CompleteFrom may be in a log tail that was lost.
	// It is accepted, but never said not to have arrived.
	CompleteFrom uint64
	// IsOpen means that CompleteFrom is only a lower bound, so a message of any epoch may have been lost.
	IsOpen bool
	// ListedFrom is an epoch that lists one of the account's keys, or 0. No message from then on was for a lost key.
	ListedFrom uint64
	// SharedKey is the account's latest key under which another home may receive messages at any time, or 0.
	SharedKey protocol.KeyTag
}

// Merge adds the gaps of other to g.
func (g *Gaps) Merge(other Gaps) {
	g.Horizon.RaiseTo(other.Horizon)
	g.AutoRetryHorizon.RaiseTo(other.AutoRetryHorizon)
	g.CompleteFrom = max(g.CompleteFrom, other.CompleteFrom)
	g.ListedFrom = max(g.ListedFrom, other.ListedFrom)
	g.SharedKey = cmp.Or(other.SharedKey, g.SharedKey)
	g.IsOpen = g.IsOpen || other.IsOpen
}

// ApplyUpdate is Merge for a later state of the same gaps, which can close them.
func (g *Gaps) ApplyUpdate(later Gaps) {
	g.Merge(later)
	g.IsOpen = later.IsOpen
}

// GetHorizon returns the horizon that applies to a message.
func (g Gaps) GetHorizon(descriptor *protocol.Descriptor) protocol.Timestamp {
	if descriptor.HasAutoRetry {
		return g.AutoRetryHorizon
	}
	return g.Horizon
}

// ResetLineage clears what applies to only one lineage of an account.
func (g *Gaps) ResetLineage() { g.CompleteFrom, g.IsOpen, g.ListedFrom, g.SharedKey = 0, false, 0, 0 }
