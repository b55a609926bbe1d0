package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/archive"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// maxRunEntries of the history make 150 runs on a shard at its peak. With more entries, each checkpoint restates more of
	// them; with more runs, an export reads more pages.
	maxRunEntries = 1 << 17
	// A run takes at most this part of the log's capacity, because a trim must have space to copy it whole.
	runCapacityDivisor = 128
	// A pair stays in memory for minPairIdleTime after its last use, which covers its requests in flight.
	minPairIdleTime      = time.Second
	pairSamplingInterval = time.Second
	// maxClockLead is how far ahead the clock of a pair's sender may be, and so delay the expiry of its run.
	maxClockLead = time.Minute
	// maxPairBytes bounds the items of one pair, which has up to 65,536 fingerprints.
	maxPairBytes = 2 << 20
	collectCost  = 128 // of adding one item to a run, relative to copying one byte
)

// archival is the job that writes one run. Until its record is appended the run has no effect, so a crash only wastes the pages.
//
//	collect the items -> build the pages on another goroutine -> append them -> append the run's record -> evict its pairs
type archival struct {
	*compactor
	// collectItem adds the next items to builder, unless it has all.
	collectItem func(now clock.Instant) (isDone bool)
	builder     archive.Builder
	content     *archive.Content // nil until it is built
	run         record.Run
	newestAt    clock.Instant // from which the run's age counts
	isAppended  bool

	selection state.PairSelection
	evictions []plannedEviction // that have yet to be appended
}

type plannedEviction struct {
	record.Eviction
	slot dedup.Slot
}

func (c *compactor) getMaxRunBytes() int {
	return int(min(archive.MaxRunBytes, c.Log.GetCapacity()/runCapacityDivisor))
}

// beginArchival starts a run of the history or of the pairs, if too many are in memory.
func (c *compactor) beginArchival(now clock.Instant, start store.Position) (hasBegun bool) {
	planned, byteCount := c.planHistoryRun()
	if planned == nil {
		planned, byteCount = c.planPairRun(now)
	}
	if planned == nil || !c.hasSpaceFor(start, byteCount) {
		return false
	}
	c.job = planned
	c.beginJob(now, byteCount)
	return true
}

func (c *compactor) planHistoryRun() (planned *archival, byteCount int64) {
	history := c.State.History()
	if history.ResidentCount() <= min(c.Limits.HistoryMessages, maxRunEntries) {
		return nil, 0
	}
	entryCount := min(history.ResidentCount(), maxRunEntries, c.getMaxRunBytes()/historyEntrySize)
	end, replacesBefore := history.PlanRun(entryCount)
	if replacesBefore == 0 {
		return nil, 0
	}
	a, number := &archival{compactor: c, run: record.Run{Table: record.TableHistory, ReplacesBefore: replacesBefore}, newestAt: -clock.Never}, uint64(0)
	a.builder.Grow(entryCount, entryCount*historyEntrySize/2)
	a.collectItem = func(now clock.Instant) bool {
		first, _ := history.GetChunkRange()
		if number = max(number, first); number >= end {
			return true
		}
		a.newestAt = max(a.newestAt, history.CollectChunk(now, number, &a.builder))
		number++
		return false
	}
	return a, int64(entryCount) * historyEntrySize
}

// planPairRun takes the pairs that have been idle for longest, until three quarters of Limits.ResidentPairs are left, and the
// fingerprints of the busy ones.
func (c *compactor) planPairRun(now clock.Instant) (planned *archival, byteCount int64) {
	pairs, maxCount := c.State.Pairs(), c.Limits.ResidentPairs
	hasExcessFingerprints := c.State.PairArchive().HasExcessFingerprints(max(maxCount, pairs.Len()))
	if pairs.Len() <= maxCount && !hasExcessFingerprints || now < c.archivalAt || c.Epochs.GetActive() == nil {
		return nil, 0
	}
	c.archivalAt = now.Add(pairSamplingInterval)
	c.receiver.SweepPairs(now, now) // which otherwise only a new pair causes
	selection := state.PairSelection{
		IdleSince: now.Add(-minPairIdleTime), Cutoff: protocol.Timestamp{Epoch: c.Epochs.GetActive().Number, UnixMicro: c.Wall(now).Add(maxClockLead).UnixMicro()},
	}
	count := c.State.PairArchive().NarrowSelection(&selection, pairs.Len()-maxCount*3/4)
	if count <= maxCount/8 && !hasExcessFingerprints { // not worth a run
		return nil, 0
	}
	a, slot := &archival{compactor: c, run: record.Run{Table: record.TablePairs}, selection: selection}, dedup.Slot(0)
	maxBytes := min(c.getMaxRunBytes(), archive.MaxRunBytes-maxPairBytes)
	a.evictions = make([]plannedEviction, 0, 2*count)
	a.builder.Grow(2*count, min(maxBytes, 2*count*pairSize))
	a.collectItem = func(now clock.Instant) bool {
		if slot++; slot >= pairs.SlotLimit() || a.builder.Size() > maxBytes {
			return true
		}
		c.State.PrefetchSlots(slot)
		a.collectPair(now, pairs.At(slot))
		return false
	}
	return a, min(int64(maxBytes), 2*int64(count)*pairSize+int64(pairs.ReleasedCount())*fingerprintSize)
}

func (a *archival) collectPair(now clock.Instant, pair *dedup.Pair) {
	if planned, isSelected := a.State.PairArchive().PlanEviction(pair, a.selection); isSelected {
		a.State.PairArchive().CollectPair(now, pair, a.events.Generation, &a.builder, &a.Buffers.Write)
		a.run.Newest.RaiseTo(pair.Newest())
		a.evictions, a.newestAt = append(a.evictions, plannedEviction{planned, pair.Slot}), now
	}
}

func (a *archival) runItem(now clock.Instant) (isDone bool, err error) {
	switch itemCount := a.builder.Len(); {
	case a.isAppended:
		a.evictPairs(now)
		return len(a.evictions) == 0, nil
	case a.content == nil && !a.collectItem(now):
		a.budget -= (a.builder.Len() - itemCount) * collectCost
	case a.content == nil && itemCount == 0:
		return true, nil
	case a.content == nil:
		a.buildContent()
	case len(a.run.Pages) < len(a.content.Pages):
		page := &a.content.Pages[len(a.run.Pages)]
		a.run.Pages, a.run.ByteCount = append(a.run.Pages, a.appendPage(now, *page)), a.run.ByteCount+int64(len(*page)+state.RecordOverhead)
		*page = nil
	default:
		a.run.ID, a.run.Age, a.run.DataPageCount = a.run.Pages[0], max(0, now.Sub(a.newestAt)).Truncate(time.Second), a.content.DataPageCount()
		a.appendCopy(now, &record.Record{Kind: record.KindRun, Run: a.run})
		a.State.Archive().AttachIndex(a.run.Table, a.run.ID, a.content.Index)
		a.Counters.ArchivedRuns.Increment()
		a.isAppended = true
	}
	return false, nil
}

func (a *archival) buildContent() {
	builder, salt, resume := a.builder, a.State.Archive().ChooseSalt(a.run.Table, a.Random.Uint64()), a.suspendJob()
	a.run.ItemCount, a.builder = builder.Len(), archive.Builder{}
	var built archive.Content
	a.Offload(func() { built = builder.Build(salt) }, func(now clock.Instant) {
		a.content = &built
		resume(now)
	})
}

// evictPairs appends at most one record. A pair that has been used since the run took it stays in memory.
func (a *archival) evictPairs(now clock.Instant) {
	count, emitted := min(len(a.evictions), record.MaxEvictions), &a.Buffers.Emitted
	emitted.Kind, emitted.Account, emitted.Evictions = record.KindEvictions, state.NoAccount, emitted.Evictions[:0]
	for _, planned := range a.evictions[:count] {
		if a.State.PairArchive().ConfirmEviction(a.State.Pairs().At(planned.slot), a.selection, &planned.Eviction) {
			emitted.Evictions = append(emitted.Evictions, planned.Eviction)
		}
	}
	if a.evictions, a.budget = a.evictions[count:], a.budget-count*collectCost; len(emitted.Evictions) > 0 {
		a.appendCopy(now, emitted)
	}
}
