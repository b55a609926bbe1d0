package delivery

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// No account exceeds its share while the limit is at least twice the usage. The rest covers the granularity of chunks.
	limitHeadroomFactor = 3
	// limitDecreaseFactor is how many bytes the limit falls for each byte by which the usage grows. So it reaches any
	// measurement before the usage has grown by a fifth.
	limitDecreaseFactor = 16
	// While a full log refuses messages, the limit halves in refusalHalfLife. One refusal counts for at most maxRefusalInterval.
	refusalHalfLife    = 20 * time.Second
	maxRefusalInterval = 5 * time.Second
)

// evictionLimit is what mail and transcripts may take together, before transcripts are shortened.
//
// An eviction is final, but the log's capacity is a measurement: it drops while another process uses a disk, or while
// a replica or a follower is replaced. So the limit follows a higher capacity at once, and a lower one only as far as
// there is demand for the space: new data, or refusals. See journal/history-and-free-space.md.
type evictionLimit struct {
	byteCount int64 // 0 while there is no transcript
	usedBytes int64 // at the last update
	refusedAt clock.Instant
}

// computeLimit returns the limit for measuredBytes, which is what the present capacity allows, and the present usage.
func (l *evictionLimit) computeLimit(measuredBytes, usedBytes int64) int64 {
	limit := limitHeadroomFactor * usedBytes
	if l.byteCount > 0 {
		limit = min(limit, l.byteCount)
	}
	return max(1, measuredBytes, limit-limitDecreaseFactor*max(0, usedBytes-l.usedBytes))
}

// recordRefusal follows a refusal by a log in which compaction can free nothing.
func (l *evictionLimit) recordRefusal(now clock.Instant) {
	halfLifeCount := min(now.Sub(l.refusedAt), maxRefusalInterval).Seconds() / refusalHalfLife.Seconds()
	l.byteCount, l.refusedAt = int64(math.Ceil(float64(l.byteCount)*math.Exp2(-halfLifeCount))), now
}

func (s *storage) getSharedLimit() int64 { return s.getTotalLimit() / 4 * 3 }

func (s *storage) getUsedBytes() int64 {
	return s.State.TotalUsage().Sum() + s.State.Transcripts.Usage().Bytes
}

// getTranscriptBudget returns what all transcripts may take: the part of the evictionLimit that unread mail and pending messages leave.
func (s *storage) getTranscriptBudget() int64 {
	return max(0, s.eviction.computeLimit(s.getSharedLimit(), s.getUsedBytes())-s.State.TotalUsage().Sum())
}

// updateEvictionLimit also has the log look for larger replicas before a lower capacity takes effect.
func (s *storage) updateEvictionLimit() {
	limit, usedBytes := int64(0), s.getUsedBytes()
	if s.State.Transcripts.Usage().Bytes > 0 {
		measuredBytes := s.getSharedLimit()
		if limit = s.eviction.computeLimit(measuredBytes, usedBytes); limit > measuredBytes {
			s.Log.RequestCapacity()
		}
	}
	s.eviction.byteCount, s.eviction.usedBytes = limit, usedBytes
}
