package replica

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// spaceCheckInterval is the lifetime of a measurement of the disk's free space.
const spaceCheckInterval = time.Second

// spaceLevel is what a replica tells an owner about the space for its log.
type spaceLevel uint8

const (
	spaceAmple     spaceLevel = iota
	spaceLow                  // the owner should move its log, and refuses new messages if it cannot
	spaceOverdrawn            // the replica needs the space back, and loses the log unless it is the primary
)

// Other relays' logs share the spare space: what the disk would have free without them, beyond the
// reserves for this relay's own log and next snapshot. It shrinks as this relay's own data grows.
//
//	of the capacity, which is half of the spare space or max_held_bytes
//	  3/4   no log is accepted that would pass this
//	  7/8   the larger logs are told spaceLow
//	  1     they are told spaceOverdrawn
//	of the spare space
//	  3/4   no segment is allocated, whatever an owner does
type spareSpace struct {
	byteCount int64
	measureAt clock.Instant
}

// measureSpareSpace wakes every held log if the result changes what one must tell its owner.
func (s *service) measureSpareSpace(now clock.Instant) {
	s.spare = spareSpace{math.MaxInt64, now.Add(spaceCheckInterval)}
	if freeBytes, err := s.Data.FreeBytes(); err == nil {
		s.freeBytes = min(freeBytes, int64(store.MaxPosition))
		s.spare.byteCount = freeBytes - 2*s.Limits.MinFreeBytes - s.GetReservedBytes() + s.countAllocatedBytes()
	}
	for _, h := range s.held {
		if h.streamID != 0 && h.space != s.getSpaceLevel(h) {
			h.wakeAt = 0
		}
	}
}

func (s *service) countAllocatedBytes() (byteCount int64) {
	for _, h := range s.held {
		byteCount += h.log.AllocatedBytes()
	}
	return byteCount
}

// getCapacity returns how many bytes of records may be held, beside the allocated space that has none.
func (s *service) getCapacity() int64 {
	_, recordBytes := s.measureUsage()
	return max(0, min(s.Limits.MaxHeldBytes, s.spare.byteCount/2-max(0, s.countAllocatedBytes()-recordBytes)))
}

func (s *service) canAllocate(now clock.Instant, size int64) bool {
	s.measureSpareSpace(now)
	return s.countAllocatedBytes()+size <= s.spare.byteCount/4*3
}

// hasSpaceFor reserves space for the logs that are still being copied. An announced size is unverified,
// so each reserves at most an equal share of the available space, and the new log has a share too.
func (s *service) hasSpaceFor(logBytes int64) bool {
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

func (s *service) getSpaceLevel(h *heldLog) spaceLevel {
	switch capacity := s.getCapacity(); {
	case s.exceedsShare(h, capacity):
		return spaceOverdrawn
	case s.exceedsShare(h, capacity/8*7) || !h.log.HasRoom():
		return spaceLow
	}
	return spaceAmple
}

// exceedsShare reports whether the held records exceed maxBytes and h is one of the larger logs.
func (s *service) exceedsShare(h *heldLog, maxBytes int64) bool {
	logCount, byteCount := s.measureUsage()
	return byteCount > maxBytes && h.getSize()*int64(logCount) >= byteCount
}

// measureUsage returns the number of logs that are not retired, and the size of their records.
func (s *service) measureUsage() (logCount int, byteCount int64) {
	for _, h := range s.held {
		if !h.metadata.isRetired {
			logCount, byteCount = logCount+1, byteCount+h.getSize()
		}
	}
	return logCount, byteCount
}
