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
	// maxRunEntries of the history fit archive.MaxRunBytes, whatever their epochs and attempts. A shard at its peak then has 60 runs.
	maxRunEntries = archive.MaxRunBytes / 50
	// A run takes at most this part of the log's capacity, because a trim must have space to copy it whole.
	runCapacityDivisor = 128
	// A pair stays in memory for minPairIdleTime after its last use, which covers its requests in flight.
	minPairIdleTime      = time.Second
	pairSamplingInterval = time.Second
	collectCost          = 128 // of adding one item to a run, relative to copying one byte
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
	slots     []dedup.Slot // of the pairs in the run that have yet to be evicted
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
	entryCount := min(history.ResidentCount(), maxRunEntries*(c.getMaxRunBytes()>>10)/(archive.MaxRunBytes>>10))
	end, replacesBefore := history.PlanRun(entryCount)
	if replacesBefore == 0 {
		return nil, 0
	}
	a, number := &archival{compactor: c, run: record.Run{Table: record.TableHistory, ReplacesBefore: replacesBefore}, newestAt: -clock.Never}, uint64(0)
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

// planPairRun takes the pairs that have been idle for longest, until half of Limits.ResidentPairs are left.
func (c *compactor) planPairRun(now clock.Instant) (planned *archival, byteCount int64) {
	pairs := c.State.Pairs()
	if pairs.Len() <= c.Limits.ResidentPairs || now < c.archivalAt || c.Epochs.GetActive() == nil {
		return nil, 0
	}
	c.archivalAt = now.Add(pairSamplingInterval)
	selection := state.PairSelection{IdleSince: now.Add(-minPairIdleTime), Cutoff: protocol.Timestamp{Epoch: c.Epochs.GetActive().Number, UnixMicro: c.Wall(now).UnixMicro()}}
	count := c.State.NarrowSelection(&selection, pairs.Len()-c.Limits.ResidentPairs/2)
	if count <= c.Limits.ResidentPairs/4 {
		return nil, 0
	}
	a, slot := &archival{compactor: c, run: record.Run{Table: record.TablePairs}, newestAt: selection.IdleSince, selection: selection}, dedup.Slot(0)
	maxBytes := c.getMaxRunBytes()
	a.collectItem = func(clock.Instant) bool {
		if slot++; slot >= pairs.SlotLimit() || a.builder.Size() > 0 && a.builder.Size()+archive.MaxPageSize > maxBytes {
			return true
		}
		a.collectPair(pairs.At(slot))
		return false
	}
	return a, min(int64(maxBytes), 2*int64(count)*pairSize)
}

func (a *archival) collectPair(pair *dedup.Pair) {
	if !a.State.MayArchivePair(pair, a.selection) {
		return
	}
	a.Buffers.Write = a.State.AppendArchivedPair(a.Buffers.Write[:0], pair, a.selection.IdleSince, a.events.Generation)
	a.builder.Add(record.GetPairKey(a.State.GetPairName(pair)), a.Buffers.Write)
	a.run.Newest.RaiseTo(pair.Newest)
	a.slots = append(a.slots, pair.Slot)
}

func (a *archival) runItem(now clock.Instant) (isDone bool, err error) {
	switch itemCount := a.builder.Len(); {
	case a.isAppended:
		a.evictPairs(now)
		return len(a.slots) == 0, nil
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

// evictPairs appends at most one record. It skips a pair that has been used since the run took it.
func (a *archival) evictPairs(now clock.Instant) {
	count, emitted := min(len(a.slots), record.MaxEvictedPairs), &a.Buffers.Emitted
	emitted.Kind, emitted.Account, emitted.EvictedPairs = record.KindEvictedPairs, state.NoAccount, emitted.EvictedPairs[:0]
	for _, slot := range a.slots[:count] {
		if pair := a.State.Pairs().At(slot); a.State.MayArchivePair(pair, a.selection) {
			emitted.EvictedPairs = append(emitted.EvictedPairs, a.State.GetPairName(pair))
		}
	}
	if a.slots, a.budget = a.slots[count:], a.budget-count*collectCost; len(emitted.EvictedPairs) > 0 {
		a.appendCopy(now, emitted)
	}
}
