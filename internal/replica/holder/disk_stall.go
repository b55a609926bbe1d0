package holder

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// diskStallTimeout is the duration of one write after which a relay tells its peers that its disk is stalled.
// It keeps its links, so an owner that awaits no acknowledgement from it could not tell.
const diskStallTimeout = 10 * time.Second

// getStallTime returns when the oldest write exceeds diskStallTimeout, or clock.Never without one.
func (s *Service) getStallTime() clock.Instant {
	stallAt := clock.Never
	if s.GetOwnStallTime != nil {
		stallAt = s.GetOwnStallTime()
	}
	if s.witnessTable.isWriting {
		stallAt = min(stallAt, s.witnessTable.stallAt)
	}
	if s.versionMarks.isWriting {
		stallAt = min(stallAt, s.versionMarks.stallAt)
	}
	for _, h := range s.held {
		if h.stallAt != 0 && !h.log.IsIdle() {
			stallAt = min(stallAt, h.stallAt)
		}
	}
	return stallAt
}

// getStallDeadline returns when reportDiskStall is next needed.
func (s *Service) getStallDeadline() clock.Instant {
	switch stallAt := s.getStallTime(); s.reportedStallAt {
	case 0:
		return stallAt
	case stallAt:
		return clock.Never
	}
	return 0
}

// reportDiskStall tells every peer when a stall begins or ends, and again if a link refused the frame.
func (s *Service) reportDiskStall(now clock.Instant) {
	wasStalled, stallAt := s.reportedStallAt != 0, s.getStallTime()
	isStalled := now >= stallAt
	s.reportedStallAt = 0
	if isStalled {
		s.reportedStallAt = stallAt
	}
	if isStalled != wasStalled || now >= s.stallRetryAt {
		s.stallRetryAt = clock.Never
		for peer := range s.Links.Peers() {
			s.sendDiskStall(now, peer)
		}
	}
}

func (s *Service) sendDiskStall(now clock.Instant, peer link.Peer) {
	if !s.SendFrame(now, peer, wire.AppendBool(protocol.BeginFrame(s.Frame, protocol.KindDiskStall, 0), s.reportedStallAt != 0)) {
		s.stallRetryAt = min(s.stallRetryAt, now.Add(protocol.RetryInterval))
	}
}

// advanceLog advances h.log, and restarts the timeout whenever the disk has made progress.
func (h *heldLog) advanceLog(now clock.Instant) {
	hasProgressed := h.stallAt == 0 || h.log.IsIdle() || h.log.Synced() != h.observedSynced
	h.log.Advance(now)
	switch {
	case h.log.IsIdle():
		h.stallAt = 0
	case hasProgressed:
		h.stallAt, h.observedSynced = now.Add(diskStallTimeout), h.log.Synced()
	}
}
