package holder

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/link"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// spaceCheckInterval is the lifetime of a measurement of the disk's free space.
const spaceCheckInterval = time.Second

// No quota or compaction of an owner depends on a capacity above ampleCapacityFactor times its log's size
// plus ampleCapacity.
const (
	ampleCapacityFactor = 64
	ampleCapacity       = 1 << 30
)

// Other relays' logs share the spare space: what the disk would have free without them, beyond the
// reserves for this relay's own log and next snapshot. It shrinks as this relay's own data grows.
//
//	of the capacity, which is half of the spare space or max_held_bytes
//	  3/4   no log is accepted that would pass this
//	  7/8   the larger logs are told SpaceLow
//	  1     they are told SpaceExceeded
//	of the spare space
//	  3/4   no segment is allocated, whatever an owner does, unless it is overcommitted
//
// This relay's own data can use up the spare space with messages for an owner that has no other replica, and
// that cannot receive them without one. So a small log is overcommitted: it gets space from what the own log leaves free.
type spareSpace struct {
	byteCount       int64
	overcommitBytes int64 // what is free beyond min_free_bytes and the next snapshot
	measureAt       clock.Instant
}

// measureSpareSpace wakes every held log if the result changes what one must tell its owner.
func (s *Service) measureSpareSpace(now clock.Instant) {
	s.spare = spareSpace{int64(store.MaxPosition), int64(store.MaxPosition), now.Add(spaceCheckInterval)}
	if freeBytes, err := s.Data.FreeBytes(); err == nil {
		s.FreeBytes = min(freeBytes, int64(store.MaxPosition))
		s.spare.overcommitBytes = s.FreeBytes - s.Limits.MinFreeBytes - s.GetReservedBytes()
		s.spare.byteCount = s.spare.overcommitBytes - s.Limits.MinFreeBytes + s.countAllocatedBytes()
	}
	for _, h := range s.held {
		if h.streamID != 0 && (h.space != s.getSpaceLevel(h) || h.isSpaceLimitOutdated(s.buildSpaceLimitFrame(h))) {
			h.wakeAt = 0
		}
	}
}

func (s *Service) countAllocatedBytes() (byteCount int64) {
	for _, h := range s.held {
		byteCount += h.log.AllocatedBytes()
	}
	return byteCount
}

// getCapacity returns how many bytes of records may be held, beside the allocated space that has none.
func (s *Service) getCapacity() int64 {
	_, recordBytes := s.MeasureUsage()
	for _, h := range s.held {
		recordBytes += h.reserveBytes // the owner's quotas already count its due notices
	}
	return max(0, min(s.Limits.MaxHeldBytes, s.spare.byteCount/2-max(0, s.countAllocatedBytes()-recordBytes)))
}

// getUnallocatedBytes returns the spare space from which the held logs may still get segments.
func (s *Service) getUnallocatedBytes() int64 {
	return s.spare.byteCount/4*3 - s.countAllocatedBytes()
}

// getOvercommitBytes returns by how much a log of LogBytes may grow if it is overcommitted.
func (s *Service) getOvercommitBytes(logBytes int64) int64 {
	return min(s.Limits.MinFreeBytes/2-logBytes, s.spare.overcommitBytes)
}

// fitsOvercommit reports whether overcommitting gives space for a log of LogBytes, and for its compaction.
func (s *Service) fitsOvercommit(logBytes int64) bool {
	return s.getOvercommitBytes(logBytes) > logBytes+s.Limits.MinSegmentBytes
}

func (s *Service) acceptsOvercommit(frame protocol.ConfigureFrame) bool {
	logCount, byteCount := s.MeasureUsage()
	return !frame.HasAlternatives() && s.fitsOvercommit(frame.LogBytes) &&
		logCount < s.Limits.MaxHeldLogs && byteCount+frame.LogBytes < s.Limits.MaxHeldBytes/4*3
}

// getSegmentLimit keeps segments small beside the spare space, because only whole ones are freed.
func (s *Service) getSegmentLimit(now clock.Instant, h *heldLog) int64 {
	s.measureSpareSpace(now)
	minBytes := s.Limits.MinSegmentBytes
	return max(min(s.getUnallocatedBytes(), max(s.spare.byteCount/16, minBytes)), min(s.getOvercommitBytes(h.getSize()), minBytes))
}

// getRecordLimit returns the size of all held records beyond which h gets no more. An owner that starts must
// commit all that it has synced before it can compact any of it, so until then it may exceed the limit. That
// also adds to what this relay held at its own start, which can include trimmed records or follow a higher limit.
func (s *Service) getRecordLimit(h *heldLog) int64 {
	limit := min(s.Limits.MaxHeldBytes, int64(store.MaxPosition))
	if h.withinLimitTerm == h.metadata.version.Term {
		return limit
	}
	return max(limit+limit/8, max(limit, s.openedBytes)+s.Limits.MinFreeBytes/2)
}

// computeShare returns h's part of byteCount. Half is divided equally among the held logs, and half by their sizes.
func (s *Service) computeShare(h *heldLog, byteCount int64) int64 {
	logCount, heldBytes := s.MeasureUsage()
	return int64(float64(byteCount) * (1/float64(max(1, logCount)) + float64(h.getSize())/float64(max(1, heldBytes))) / 2)
}

// getSizeLimit returns the size to which h can grow before it exceeds its share of maxBytes.
func (s *Service) getSizeLimit(h *heldLog, maxBytes int64) int64 {
	logCount, heldBytes := s.MeasureUsage()
	return max(h.getSize()+s.computeShare(h, maxBytes-heldBytes), maxBytes/int64(max(1, logCount)))
}

// getAvailableBytes returns by how much h can grow.
func (s *Service) getAvailableBytes(h *heldLog) int64 {
	diskBytes := h.log.GetWritableBytes(max(s.computeShare(h, s.getUnallocatedBytes()), s.getOvercommitBytes(h.getSize())))
	return max(0, min(s.getSizeLimit(h, s.getRecordLimit(h))-h.getSize(), diskBytes))
}

func (s *Service) buildSpaceLimitFrame(h *heldLog) protocol.SpaceLimitFrame {
	overcommitCapacity := min((h.getSize()+s.getOvercommitBytes(h.getSize()))/2-s.Limits.MinSegmentBytes, s.getSizeLimit(h, s.Limits.MaxHeldBytes/8*7))
	return protocol.SpaceLimitFrame{
		End:      min(max(1, h.log.End()+store.Position(s.getAvailableBytes(h))), store.MaxPosition),
		Capacity: min(max(s.getSizeLimit(h, s.getCapacity()/8*7), overcommitCapacity), int64(store.MaxPosition)),
	}
}

// reportSpace acknowledges what h has synced, and tells its owner what is left.
func (s *Service) reportSpace(now clock.Instant, h *heldLog) {
	s.updateReserve(h)
	level := s.getSpaceLevel(h)
	if current := h.metadata.version.Term; level == protocol.SpaceAmple && h.log.History.GetLastTerm() == current {
		h.withinLimitTerm = current
	}
	h.sendSpaceLimit(now, s.buildSpaceLimitFrame(h))
	h.sendAck(now, level)
}

// hasSpaceFor reserves space for the logs that are still being copied. An announced size is unverified,
// so each reserves at most an equal share of the available space, and the new log has a share too.
func (s *Service) hasSpaceFor(logBytes int64) bool {
	availableBytes, shareCount := s.getCapacity()/4*3, int64(1)
	for _, h := range s.held {
		availableBytes -= h.getSize()
		if h.getPendingBytes() > 0 {
			shareCount++
		}
	}
	for _, h := range s.held {
		logBytes += min(h.getPendingBytes(), max(0, availableBytes)/shareCount)
	}
	return logBytes < availableBytes
}

func (s *Service) getSpaceLevel(h *heldLog) protocol.SpaceLevel {
	capacity := s.getCapacity()
	if s.fitsOvercommit(h.getSize()) {
		capacity = s.Limits.MaxHeldBytes
	}
	switch {
	case s.exceedsShare(h, capacity):
		return protocol.SpaceExceeded
	case s.exceedsShare(h, capacity/8*7) || !h.log.HasFreeSpace() || s.getAvailableBytes(h) < 2*s.GetReserveBytes():
		return protocol.SpaceLow
	}
	return protocol.SpaceAmple
}

// exceedsShare reports whether the held records exceed maxBytes and h is one of the larger logs.
func (s *Service) exceedsShare(h *heldLog, maxBytes int64) bool {
	logCount, byteCount := s.MeasureUsage()
	return byteCount > maxBytes && h.getSize()*int64(logCount) >= byteCount
}

// MeasureUsage returns the number of logs that are not retired, and the size of their records.
func (s *Service) MeasureUsage() (logCount int, byteCount int64) {
	for _, h := range s.held {
		if !h.metadata.isRetired {
			logCount, byteCount = logCount+1, byteCount+h.getSize()
		}
	}
	return logCount, byteCount
}

func (s *Service) handleReserve(peer link.Peer, id protocol.RequestID, byteCount int64) {
	if h := s.findHeldLog(peer); h != nil && id != 0 && h.streamID == id {
		h.requestedReserveBytes, h.wakeAt = byteCount, 0
	} else {
		s.Counters.RejectedStale.Increment()
	}
}

// updateReserve allocates at most half of h's available space, because the requested size is unverified.
func (s *Service) updateReserve(h *heldLog) {
	if h.requestedReserveBytes != 0 || h.reserveBytes != 0 {
		h.reserveBytes = min(h.requestedReserveBytes, s.getAvailableBytes(h)/2)
		h.log.SetReserve(h.reserveBytes)
	}
}
