package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// isStale reports whether this relay stores a later membership of peer than announced.
func (s *service) isStale(peer link.Peer, announced version) bool {
	if h := s.findHeldLog(peer); h != nil {
		return announced.isBefore(h.metadata.version)
	}
	return announced.isBefore(s.witnessTable.entries.findEntry(s.Links.Info(peer).Relay).version)
}

// handleAnnounce stores a membership as a witness: in the owner's held log if there is one, and
// otherwise in the witness table. An urgent one is synced at once, and answered with a report.
func (s *service) handleAnnounce(now clock.Instant, peer link.Peer, frame configureFrame, isUrgent bool) {
	h, owner, lazyWriteAt := s.findHeldLog(peer), newMember(s.Links.Info(peer)), now.Add(witnessSyncDelay).RoundUp(time.Second)
	switch {
	case s.isStale(peer, frame.version):
		s.counters.rejectedStale.Increment()
		isUrgent = true // the report tells the owner that it is superseded
	case h != nil:
		h.configure(now, frame, h.metadata.isRetired)
		s.witnessTable.recordOwner(owner, lazyWriteAt)
	default:
		writeAt := lazyWriteAt
		if isUrgent {
			writeAt = now
		}
		s.witnessTable.storeEntry(witnessEntry{owner.id, frame.version, slices.Clone(frame.sealedMembership), isUrgent}, writeAt)
		if s.witnessTable.entries.findEntry(owner.id).version == frame.version {
			s.witnessTable.recordOwner(owner, writeAt)
		}
		return
	}
	if isUrgent && (h == nil || !h.isReportDue) {
		s.handleQuery(now, peer, 0)
	}
}

// confirmAnnouncement skips an owner whose log is held by now, because it has had a later report.
func (s *service) confirmAnnouncement(now clock.Instant, ownerID identity.RelayID) {
	if peer := s.findPeer(ownerID); peer != link.NoPeer && s.findHeldLog(peer) == nil {
		s.handleQuery(now, peer, 0)
	}
}

// handleLocate replies only if this relay has a link to relay.
func (s *service) handleLocate(now clock.Instant, peer link.Peer, relay identity.RelayID) {
	if located := s.findPeer(relay); located != link.NoPeer && !s.Links.Info(located).Silent {
		s.sendFrame(now, peer, appendMember(beginFrame(s.frame, kindLocation, 0), newMember(s.Links.Info(located))))
	}
}
