package holder

import (
	"cmp"
	"net/netip"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
)

// HeldStatus describes this relay's copy of another relay's log.
type HeldStatus struct {
	Owner          identity.RelayID `json:"owner"`
	Endpoint       netip.AddrPort   `json:"endpoint"`
	IsLinked       bool             `json:"linked"`
	IsStreaming    bool             `json:"streaming"`
	AllocatedBytes int64            `json:"allocated_bytes"`
}

// DescribeHeldLogs returns the logs that are not retired, the largest first.
func (s *Service) DescribeHeldLogs() (held []HeldStatus) {
	for _, h := range s.held {
		if !h.metadata.isRetired {
			held = append(held, HeldStatus{h.ownerID, h.metadata.ownerEndpoint, h.peer != link.NoPeer, h.streamID != 0 && !s.Links.Info(h.peer).Silent, h.log.AllocatedBytes()})
		}
	}
	slices.SortStableFunc(held, func(a, b HeldStatus) int { return cmp.Compare(b.AllocatedBytes, a.AllocatedBytes) })
	return held
}

// OwnerState is what this relay stores for one owner.
type OwnerState struct {
	// SealedMembership is the latest one, or nil. IsSynced says that one is on the disk.
	SealedMembership []byte
	IsSynced         bool
	// IsNamed says that this membership names the relay, which therefore dials the owner whenever it is absent.
	IsNamed bool

	// The remaining fields describe the copy of the owner's log. log is nil without one.
	Log       *sealedlog.Log
	Term      protocol.Term
	IsRetired bool
	StreamID  protocol.RequestID
	Endpoint  netip.AddrPort
}

// DescribeOwner returns what this relay stores for ownerID.
func (s *Service) DescribeOwner(ownerID identity.RelayID) OwnerState {
	t := s.witnessTable
	state := OwnerState{IsNamed: t.findOwner(ownerID) != nil}
	if _, h := s.findStoredVersion(ownerID); h != nil {
		state.SealedMembership, state.IsSynced = h.metadata.sealedMembership, h.log.IsManifestSaved()
		state.Term = h.metadata.version.Term
		state.Log, state.IsRetired, state.StreamID, state.Endpoint = h.log, h.metadata.isRetired, h.streamID, h.metadata.ownerEndpoint
	} else {
		state.SealedMembership, state.IsSynced = t.entries.findEntry(ownerID).sealedMembership, t.synced.findEntry(ownerID).sealedMembership != nil
	}
	return state
}
