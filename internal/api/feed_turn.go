package api

import (
	"sync"
	"time"
)

const (
	// A unit is maxBatchSize events or maxPageBytes. A shard needs over twice timePerUnit to produce one.
	timePerUnit = 500 * time.Microsecond
	// maxUnitsPerTurn holds the shard's mutex for about as long as maxCallsPerStep does.
	maxUnitsPerTurn = 32
	// lagDuration spans several turns of a saturated shard.
	lagDuration = 250 * time.Millisecond
)

// turnSizer makes a feed's turn at its shard's mutex proportional to the time since the previous one. A saturated relay grants
// the mutex and a processor some tens of times a second, and a reader must then take what sends and arrivals have added.
//
// A client that stops reading retains its batch. So a turn has at most one unit for each subscription, or twice
// the units of a previous batch that the client took promptly.
type turnSizer struct {
	endedAt, waitingSince time.Time
	usedUnitCount         int        // by the latest turn
	hasManySubscriptions  bool       // so that any turn may be the largest
	isClientPrompt        bool       // it took the previous batch in less time than the shard took to grant this turn
	lag                   *readerLag // nil unless the feed is a stream's
}

func (s *turnSizer) startWait() { s.waitingSince = time.Now() }

// startTurnLocked returns the number of units that the feed may read.
func (s *turnSizer) startTurnLocked(subscriptionCount int) int {
	now, maxCount := time.Now(), max(subscriptionCount, 1)
	s.hasManySubscriptions = subscriptionCount >= maxUnitsPerTurn
	if s.isClientPrompt = s.waitingSince.Sub(s.endedAt) < now.Sub(s.waitingSince); s.isClientPrompt {
		maxCount = max(maxCount, 2*s.usedUnitCount)
	}
	return min(int(min(1+now.Sub(s.endedAt)/timePerUnit, maxUnitsPerTurn)), maxCount)
}

func (s *turnSizer) endTurnLocked(filled *eventBatch, hasBacklog bool) {
	s.endedAt, s.usedUnitCount = time.Now(), countUnits(len(filled.page.Events), len(filled.page.Buffer))
	if hasBacklog && s.isClientPrompt && s.lag != nil {
		s.lag.until = s.endedAt.Add(lagDuration)
	}
}

// readerLag says that a stream has lately been left with unread events by its shard, and not by its client. Old events
// come from the disk at a fraction of the speed, so such a stream catches up only if sends yield. The shard's mutex guards it.
type readerLag struct{ until time.Time }

// getCallLimitLocked returns the number of calls after which a step of the shard's queue ends.
func (l *readerLag) getCallLimitLocked() int {
	if time.Now().Before(l.until) {
		return maxBatchSize / 2
	}
	return maxCallsPerStep
}

func (s *turnSizer) needsLargeBatch() bool { return s.usedUnitCount > 1 || s.hasManySubscriptions }

// countUnits rounds to the nearest unit, because one body can exceed maxPageBytes.
func countUnits(eventCount, byteCount int) int {
	return max((eventCount+maxBatchSize/2)/maxBatchSize, (byteCount+maxPageBytes/2)/maxPageBytes)
}

// The pools are separate, so that a slow client of one account holds no memory of a large batch.
var (
	eventBatchPool      = sync.Pool{New: func() any { return new(eventBatch) }}
	largeEventBatchPool = sync.Pool{New: func() any { return new(eventBatch) }}
)

func allocateEventBatch(isLarge bool) *eventBatch {
	if isLarge {
		return largeEventBatchPool.Get().(*eventBatch)
	}
	return eventBatchPool.Get().(*eventBatch)
}

// releaseEventBatch takes the argument of allocateEventBatch. A feed that took from one pool and returned to the other would allocate in every turn.
func releaseEventBatch(batch *eventBatch, isLarge bool) {
	if isLarge || countUnits(cap(batch.page.Events), cap(batch.page.Buffer)) > 2 { // append can double the capacity
		largeEventBatchPool.Put(batch)
	} else {
		eventBatchPool.Put(batch)
	}
}
