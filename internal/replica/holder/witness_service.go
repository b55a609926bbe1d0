package holder

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

func (t *witnessTable) getLazyWriteTime(now clock.Instant) clock.Instant {
	return t.Phase.RoundUp(now.Add(protocol.WitnessSyncDelay), time.Second)
}

// findStoredVersion returns the version of the latest membership of ownerID, and its held log or nil.
func (s *Service) findStoredVersion(ownerID identity.RelayID) (protocol.Version, *heldLog) {
	for _, h := range s.held {
		if h.ownerID == ownerID {
			return h.metadata.version, h
		}
	}
	return s.witnessTable.entries.findEntry(ownerID).version, nil
}

// isStale reports whether this relay stores a later membership of peer than announced.
func (s *Service) isStale(peer link.Peer, announced protocol.Version) bool {
	stored, _ := s.findStoredVersion(s.Links.Info(peer).Relay)
	return announced.IsBefore(stored)
}

// handleAnnounce stores a membership as a witness: in the owner's held log if there is one, and
// otherwise in the witness table. An urgent one is synced at once, and answered with a report.
func (s *Service) handleAnnounce(now clock.Instant, peer link.Peer, frame protocol.ConfigureFrame, isUrgent bool) {
	h := s.findHeldLog(peer)
	switch {
	case s.isStale(peer, frame.Version):
		s.Counters.RejectedStale.Increment()
		isUrgent = true // the report tells the owner that it is superseded
	case h != nil:
		h.configure(now, frame, h.metadata.isRetired)
		s.recordOwner(now, peer, frame)
	case s.witnessTable.refusesOwner(s.Links.Info(peer).Relay):
		s.Counters.RefusedWitness.Increment()
		s.witnessTable.sendHello(now, peer)
		return
	default:
		writeAt := now
		if !isUrgent {
			writeAt = s.witnessTable.getLazyWriteTime(now)
		}
		s.witnessTable.storeEntry(witnessEntry{s.Links.Info(peer).Relay, frame.Version, slices.Clone(frame.SealedMembership), isUrgent}, writeAt)
		s.recordOwner(now, peer, frame)
		return
	}
	if isUrgent && (h == nil || !h.isReportDue) {
		s.handleQuery(now, peer, 0)
	}
}

// confirmAnnouncement skips an owner whose log is held by now, because it has had a later report.
func (s *Service) confirmAnnouncement(now clock.Instant, ownerID identity.RelayID) {
	switch peer := s.FindPeer(ownerID); {
	case peer == link.NoPeer || s.findHeldLog(peer) != nil:
	case s.versionMarks.ensureMark(ownerID, s.witnessTable.synced.findEntry(ownerID).version):
		s.handleQuery(now, peer, 0)
	case !slices.Contains(s.unmarkedOwners, ownerID):
		s.unmarkedOwners = append(s.unmarkedOwners, ownerID)
	}
}

// resumeReports sends the reports that have waited for a version mark.
func (s *Service) resumeReports(now clock.Instant) {
	for _, h := range s.held {
		if h.isReportDue || h.hasEndedTransfers {
			h.wakeAt = 0
		}
	}
	owners := s.unmarkedOwners
	s.unmarkedOwners = nil
	for _, ownerID := range owners {
		s.confirmAnnouncement(now, ownerID)
	}
}

// handleLocate replies only if this relay has a link to relay, or its statement for peer.
func (s *Service) handleLocate(now clock.Instant, peer link.Peer, relay identity.RelayID) {
	if owner := s.witnessTable.findOwner(s.Links.Info(peer).Relay); owner != nil {
		if index := owner.findStatement(relay); index >= 0 {
			s.SendFrame(now, peer, owner.statements[index].AppendTo(protocol.BeginFrame(s.Frame, protocol.KindStatement, 0)))
		}
	}
	if located := s.FindPeer(relay); located != link.NoPeer && !s.Links.Info(located).Silent {
		s.SendFrame(now, peer, protocol.AppendMember(protocol.BeginFrame(s.Frame, protocol.KindLocation, 0), protocol.NewMember(s.Links.Info(located))))
	}
}
