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
)

// turnSizer makes a feed's turn at its shard's mutex proportional to the time since the previous one. A saturated relay grants
// the mutex and a processor some tens of times a second, and a reader must then take what sends and arrivals have added.
//
// A client that stops reading retains its batch. So a turn has at most one unit for each subscription, or twice
// the units of a previous batch that the client took in less time than the shard took to grant this turn.
type turnSizer struct {
	endedAt, waitingSince time.Time
	usedUnitCount         int // by the latest turn
}

func (s *turnSizer) startWait() { s.waitingSince = time.Now() }

// startTurn returns the number of units that the feed may read.
func (s *turnSizer) startTurn(subscriptionCount int) int {
	now, maxCount := time.Now(), max(subscriptionCount, 1)
	if s.waitingSince.Sub(s.endedAt) < now.Sub(s.waitingSince) {
		maxCount = max(maxCount, 2*s.usedUnitCount)
	}
	return min(int(min(1+now.Sub(s.endedAt)/timePerUnit, maxUnitsPerTurn)), maxCount)
}

func (s *turnSizer) endTurn(filled *eventBatch) {
	s.endedAt, s.usedUnitCount = time.Now(), countUnits(len(filled.page.Events), len(filled.page.Buffer))
}

func (s *turnSizer) wasLarge() bool { return s.usedUnitCount > 1 }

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

func releaseEventBatch(batch *eventBatch) {
	if countUnits(cap(batch.page.Events), cap(batch.page.Buffer)) > 2 { // append can double the capacity
		largeEventBatchPool.Put(batch)
	} else {
		eventBatchPool.Put(batch)
	}
}
