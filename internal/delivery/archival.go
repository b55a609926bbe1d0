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
	// A run for each maxResidentEntries of the history makes 150 on a shard at its peak. With more entries, each checkpoint
	// restates more of them; with more runs, an export reads more pages.
	maxResidentEntries = 1 << 17
	// A run takes at most this part of the log's capacity, because a trim must have space to copy it whole.
	runCapacityDivisor = 128
	// A pair stays in memory for minPairIdleTime after its last use, which covers its requests in flight.
	minPairIdleTime      = time.Second
	pairSamplingInterval = time.Second
	// maxClockLead is how far ahead the clock of a pair's sender may be, and so delay the expiry of its run.
	maxClockLead = time.Minute
	// maxPairBytes bounds the items of one pair, which has up to 65,536 fingerprints, and so those of one chunk of the history.
	maxPairBytes = 2 << 20
	collectCost  = 128 // of adding one item to a run, relative to copying one byte
)

// archival is the job that writes one run. Until its record is appended the run has no effect, so a crash only wastes the pages.
//
//	collect the items -> build the pages on another goroutine -> append them -> append the run's record -> evict its pairs
type archival struct {
	*compactor
	// collectItem adds the next items to builder, unless it has all.
	collectItem  func(now clock.Instant) (isDone bool)
	builder      archive.Builder
	content      *archive.Content // nil until it is built
	run          record.Run
	newestAt     clock.Instant // from which the run's age counts
	isAppended   bool
	continuation *archival // the job that follows at once, or nil

	selection state.PairSelection
	evictions []plannedEviction // that have yet to be appended
}

type plannedEviction struct {
	record.Eviction
	slot dedup.Slot
}

// getMaxRunBytes returns the archive.Builder.Size above which a run takes no further pair or chunk.
func (c *compactor) getMaxRunBytes() int {
	return int(min(archive.MaxRunBytes-maxPairBytes, c.Log.GetCapacity()/runCapacityDivisor))
}

// beginArchival starts a run of the history or of the pairs, if too many are in memory.
func (c *compactor) beginArchival(now clock.Instant, start store.Position) (hasBegun bool) {
	var planned *archival
	var byteCount int64
	if history := c.State.History(); history.ResidentCount() > min(c.Limits.HistoryMessages, maxResidentEntries) {
		if byteCount = int64(history.ResidentCount()) * historyEntrySize; c.hasSpaceFor(start, byteCount) {
			replacesBefore := c.appendCheckpointRecord(now)
			first, end := history.GetChunkRange()
			planned = c.planHistoryRun(first, end, replacesBefore)
		}
	}
	if planned == nil {
		if planned, byteCount = c.planPairRun(now); planned == nil || !c.hasSpaceFor(start, byteCount) {
			return false
		}
	}
	c.job = planned
	c.beginJob(now, byteCount)
	return true
}

// planHistoryRun takes the chunks from number to end, which have all entries of the records before replacesBefore. No smaller
// part can be named by a position, because the order of restated entries depends on where a replay began. So if they need
// several runs, only the last replaces them.
func (c *compactor) planHistoryRun(number, end uint64, replacesBefore store.Position) *archival {
	history, maxBytes := c.State.History(), c.getMaxRunBytes()
	a := &archival{compactor: c, run: record.Run{Table: record.TableHistory}, newestAt: -clock.Never}
	entryCount := min(history.ResidentCount(), maxBytes/historyEntrySize)
	a.builder.Grow(entryCount, entryCount*historyEntrySize/2)
	a.collectItem = func(now clock.Instant) (isDone bool) {
		first, _ := history.GetChunkRange()
		switch number = max(number, first); {
		case number >= end:
			a.run.ReplacesBefore = replacesBefore
		case a.builder.Size() > maxBytes:
			a.continuation = c.planHistoryRun(number, end, replacesBefore)
		default:
			a.newestAt = max(a.newestAt, history.CollectChunk(now, number, &a.builder))
			number++
			return false
		}
		return true
	}
	return a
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
	if !c.receiver.FitsPairRun() {
		return nil, 0
	}
	selection := state.PairSelection{
		IdleSince: now.Add(-minPairIdleTime), Cutoff: protocol.Timestamp{Epoch: c.Epochs.GetActive().Number, UnixMicro: c.Wall(now).Add(maxClockLead).UnixMicro()},
	}
	count := c.State.PairArchive().NarrowSelection(&selection, pairs.Len()-maxCount*3/4)
	if count <= maxCount/8 && !hasExcessFingerprints { // not worth a run
		return nil, 0
	}
	a, slot := &archival{compactor: c, run: record.Run{Table: record.TablePairs}, selection: selection}, dedup.Slot(0)
	maxBytes := c.getMaxRunBytes()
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
	case a.isAppended && a.continuation != nil:
		a.job = a.continuation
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
