package delivery

import (
	"iter"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// A step does about 0.3 ms of work, and then lets the driver handle other input.
	compactionStepCost     = 256 << 10
	compactionStepInterval = time.Millisecond
	examineCost            = 16   // of examining one item, relative to copying one byte
	readCost               = 1024 // of reading one record
	maxExaminedCount       = 4096 // items in a search for the next records to load
	// Copies share one queue to the replicas with messages, and a burst would wait for the link's window to
	// grow. So a pass copies as much as is appended meanwhile, which keeps up with a log that is half dead,
	// and minCompactionRate more. It pauses while the log is backlogged.
	minCompactionRate    = 2 << 20 // bytes a second
	compactionBackoff    = 10 * time.Millisecond
	fullLogPassInterval  = time.Second
	compactionErrorPause = 10 * time.Second

	// The fingerprints of dedup.Released take at most this part of the log's capacity.
	releasedCapacityDivisor = 32

	// Estimates of sizes in the log, in bytes.
	pairSize         = state.RecordOverhead + 56
	fingerprintSize  = 12
	historyEntrySize = 44
)

// compactor reclaims the start of the log. A pass picks a mark, walks the in-memory indexes,
// appends a fresh record for everything that depends on a record before the mark, and trims to the
// mark once those are committed. Dead records are never read.
type compactor struct {
	*core.Environment
	events *core.EventLog
	sender *send.Sender

	phase    compactionPhase
	stepAt   clock.Instant
	mark     store.Position
	end      store.Position   // in phaseCommit: trim once Log.Committed reaches it
	marks    []store.Position // candidate marks: ascending record boundaries
	resumeAt clock.Instant    // no pass starts before it
	trimmed  store.Position   // the mark of the last finished pass

	pendingBytes int64          // an estimate of what the pass has yet to copy
	budget       int            // what remains of compactionStepCost
	lastPosition store.Position // of the latest copy
	credit       int64          // bytes that may be copied
	creditedEnd  store.Position // the log's end after the last step
	creditedAt   clock.Instant

	// The position of the walk.
	index    uint64
	stamp    protocol.Sequence
	isLoaded bool // the loader has been asked for the next record

	// settingsBytes is the size of all settings as the last pass measured it, and measuredBytes as far as this one has.
	settingsBytes, measuredBytes int64
}

type compactionPhase uint8

const (
	phaseIdle compactionPhase = iota
	phaseAccounts
	phasePairs
	phaseMessages
	phaseHistory
	phaseCommit
)

func (c *compactor) estimateLiveBytes() int64 {
	return c.State.GetEventBytes() + int64(c.State.EventCount())*(state.RecordOverhead-state.ChargeOverhead) +
		c.State.MessageCounts().RecordBytes + int64(c.State.MessageCount())*state.RecordOverhead + c.estimateIndexBytes()
}

// estimateIndexBytes returns the size in the log of the live data that is no message or event.
func (c *compactor) estimateIndexBytes() int64 {
	pairs := c.State.Pairs()
	return int64(pairs.Len())*pairSize + int64(pairs.AcceptedCount())*state.AcceptedSize + int64(pairs.ReleasedCount())*fingerprintSize +
		int64(c.State.History().Len())*historyEntrySize + c.settingsBytes
}

func (c *compactor) getCompactionSlack() int64 {
	return min(c.Limits.CompactionSlackBytes, c.Log.GetCapacity()/8)
}

// getTargetSize returns the size of the log from which a pass is due. Each appended byte causes about
// live / (size - live) bytes of copies, which also go to both replicas, but each start reads the whole log.
// So up to three quarters of a small log may be dead, and half of a large one.
func getTargetSize(live, slack int64) int64 { return 2*live + slack + 2*min(live, slack) }

// isTrimDue reports whether the log asks for a pass, whatever its size.
func (c *compactor) isTrimDue() bool {
	due := c.Log.GetDueTrim()
	return due > c.trimmed && c.IsPromoted() && due > c.Log.Start()
}

func (c *compactor) getDeadline() clock.Instant {
	if c.phase == phaseIdle && c.isTrimDue() {
		return c.resumeAt
	}
	return c.stepAt
}

func (c *compactor) advanceCompaction(now clock.Instant) {
	switch {
	case now < c.getDeadline():
	case c.phase == phaseIdle:
		c.checkCompaction(now)
	default:
		c.stepCompaction(now)
	}
}

// checkCompaction ends a pass whose copies are committed, and starts one if the log has reached its
// target size. When the log is nearly full, a smaller gain is worth a pass.
func (c *compactor) checkCompaction(now clock.Instant) {
	c.limitFingerprints()
	if c.phase == phaseCommit && c.Log.Committed() >= c.end {
		c.Log.Trim(now, c.mark)
		c.phase, c.trimmed = phaseIdle, c.mark
	}
	start, end := max(c.Log.Start(), c.trimmed), c.Log.End()
	size, slack := int64(end-start), c.getCompactionSlack()
	span := c.offerMark(start, end)
	if c.phase != phaseIdle || now < c.resumeAt {
		return
	}
	if live := c.estimateLiveBytes(); size < getTargetSize(live, slack) && !c.isTrimDue() {
		hasSpace := c.Log.HasFreeSpace()
		if hasSpace && size < c.Log.GetCapacity()/4*3 || size < live+live/4+slack/256 {
			return
		}
		if !hasSpace {
			c.resumeAt = now.Add(fullLogPassInterval)
		}
	}
	if !c.planPass(start, end, span) {
		c.resumeAt = now.Add(fullLogPassInterval)
		return
	}
	c.Log.ReserveCompactionSpace(c.pendingBytes)
	c.phase, c.stepAt, c.index, c.stamp, c.measuredBytes = phaseAccounts, now, 0, protocol.Sequence{}, 0
	c.credit, c.creditedEnd, c.creditedAt = compactionStepCost, end, now
}

// offerMark adds a record boundary to the candidate marks if it is at least span after the last.
// A pass covers about an eighth of the log, which bounds the extra disk space that it needs.
func (c *compactor) offerMark(start, boundary store.Position) (span store.Position) {
	last := start
	if len(c.marks) > 0 {
		last = c.marks[len(c.marks)-1]
	}
	span = max(store.Position(c.getCompactionSlack()/2+1), (boundary-start)/8)
	if boundary-last >= span {
		c.marks = append(c.marks, boundary)
	}
	return span
}

// addCompactionCredit sets no rate once space is short.
func (c *compactor) addCompactionCredit(now clock.Instant) {
	end := c.Log.End()
	c.credit += int64(end-c.creditedEnd) + int64(now.Sub(c.creditedAt).Seconds()*minCompactionRate)
	if c.credit > compactionStepCost || int64(end-c.Log.Start()) > c.Log.GetCapacity()/2 {
		c.credit = compactionStepCost
	}
	c.creditedEnd, c.creditedAt = end, now
}

func (c *compactor) stepCompaction(now clock.Instant) {
	c.addCompactionCredit(now)
	if c.Log.IsBacklogged(now) || c.Log.IsAllocating() || c.credit <= 0 {
		c.stepAt = now.Add(compactionBackoff)
		return
	}
	// The budget can shrink during a pass, and the estimate can be too low. The next pass is measured again.
	budgetBytes := c.Log.GetCompactionBudget(c.mark)
	if budgetBytes < max(c.pendingBytes, 1) {
		c.abortPass(now)
		return
	}
	c.credit = min(c.credit, budgetBytes)
	emit := func(copied *record.Record) {
		c.lastPosition = c.events.AppendCopy(now, copied)
		c.budget -= len(c.Buffers.Write)
		c.pendingBytes = max(0, c.pendingBytes-int64(len(c.Buffers.Write)+state.RecordOverhead))
		c.credit, c.creditedEnd = c.credit-int64(len(c.Buffers.Write)), c.Log.End()
		c.Counters.CompactedBytes.Add(len(c.Buffers.Write))
	}
	c.stepAt = now.Add(compactionStepInterval)
	for c.budget = compactionStepCost; c.budget > 0 && c.credit > 0 && c.phase != phaseCommit; c.budget -= examineCost {
		if err := c.compactNextItem(now, emit); err != nil {
			c.Logger.Error("log compaction failed", "error", err)
			c.abortPass(now.Add(compactionErrorPause))
			return
		}
	}
	if c.phase == phaseCommit {
		c.settingsBytes = c.measuredBytes
		c.State.EmitShards(emit)
		// The horizon stands in for the dropped pairs, whose records the trim removes.
		position, _ := c.events.AppendRecord(now, c.State.NewGapsRecord(), true)
		c.end, c.stepAt, c.pendingBytes = position+1, clock.Never, 0
	}
	c.Log.ReserveCompactionSpace(c.pendingBytes)
}

// abortPass trims nothing. The copies so far stay valid, so no later pass repeats them.
func (c *compactor) abortPass(resumeAt clock.Instant) {
	c.phase, c.stepAt, c.resumeAt = phaseIdle, clock.Never, resumeAt
	c.Log.ReserveCompactionSpace(0)
}

// compactNextItem copies one item if it depends on a record before the mark, or starts the next phase.
func (c *compactor) compactNextItem(now clock.Instant, emit state.Emit) error {
	firstChunk, endChunk := c.State.History().GetChunkRange()
	switch {
	case c.phase == phaseAccounts && c.index < uint64(len(c.State.Accounts())):
		return c.compactAccount(c.GetAccount(int(c.index)), emit)
	case c.phase == phasePairs && c.index+1 < uint64(c.State.Pairs().SlotLimit()):
		if pair := c.State.Pairs().At(dedup.Slot(c.index + 1)); pair.Slot != 0 && pair.Position < c.mark {
			pair.Position = c.Log.End()
			c.State.EmitPair(pair, &c.Buffers.Emitted, func(copied *record.Record) {
				if copied.Kind == record.KindPair {
					copied.Kind, copied.PairAge = record.KindAgedPair, c.State.Pairs().MeasureAge(now, pair)
				}
				emit(copied)
			})
		}
	case c.phase == phaseMessages && c.State.OldestMessage() != nil && c.State.OldestMessage().Position() < c.mark:
		return c.compactMessage(now, c.State.OldestMessage(), emit)
	case c.phase == phaseHistory && max(c.index, firstChunk) < endChunk:
		c.index = max(c.index, firstChunk)
		if chunk := c.State.History().FindChunk(c.index); chunk.Position < c.mark {
			return c.compactChunk(now, chunk, emit)
		}
	default:
		c.phase, c.index = c.phase+1, 0
		return nil
	}
	c.index++
	return nil
}

func (c *compactor) compactMessage(now clock.Instant, retained *state.Message, emit state.Emit) error {
	if c.startLoad(retained.Position(), c.listUpcomingMessages) {
		return nil
	}
	if err := c.sender.EmitMessage(now, retained, emit); err != nil {
		return err
	}
	c.budget -= readCost
	return nil
}

func (c *compactor) compactChunk(now clock.Instant, chunk *history.Chunk, emit state.Emit) error {
	if chunk.IsEvicted() && c.startLoad(chunk.Position, c.listUpcomingChunks) {
		return nil
	}
	if err := c.State.EmitHistory(now, chunk, nil, &c.Buffers.Emitted, emit); err != nil {
		return err
	}
	c.State.History().RelocateChunk(chunk, c.lastPosition)
	c.index++
	return nil
}

// startLoad suspends the pass if the record at position is not in memory, and reports whether it did.
// The disk then also reads the records that follow in the walk.
func (c *compactor) startLoad(position store.Position, upcoming iter.Seq[store.Position]) bool {
	if c.isLoaded { // even if the load has failed, so that the read reports why
		c.isLoaded = false
		return false
	}
	load := c.Log.FindLoad(position)
	if load == nil {
		return false
	}
	c.isLoaded, c.budget, c.stepAt = true, 0, clock.Never
	c.Loader.RequestLoad(load, nil)
	c.Loader.RequestLoad(core.FindLoads(c.Log, upcoming), func(now clock.Instant) { c.stepAt = now })
	return true
}

func (c *compactor) listUpcomingMessages(yield func(store.Position) bool) {
	for retained := range c.State.Messages {
		if retained.Position() >= c.mark || !yield(retained.Position()) {
			return
		}
	}
}

func (c *compactor) listUpcomingChunks(yield func(store.Position) bool) {
	for number := c.index; number < c.index+maxExaminedCount; number++ {
		chunk := c.State.History().FindChunk(number)
		if chunk == nil || chunk.IsEvicted() && chunk.Position < c.mark && !yield(chunk.Position) {
			return
		}
	}
}

func (c *compactor) listUpcomingEvents(yield func(store.Position) bool) {
	stamp, examinedCount := c.stamp, 0
	for _, owner := range c.State.Accounts()[c.index:] {
		entries := owner.GetEntriesAfter(stamp)
		for _, entry := range entries[:min(len(entries), maxExaminedCount)] {
			if entry.Position < c.mark && !yield(entry.Position) {
				return
			}
		}
		stamp, examinedCount = protocol.Sequence{}, examinedCount+1+len(entries)
		if examinedCount >= maxExaminedCount {
			return
		}
	}
}

// compactAccount copies an account's events as far as the budget allows, and then its settings.
func (c *compactor) compactAccount(owner *core.Account, emit state.Emit) error {
	entries := owner.GetEntriesAfter(c.stamp)
	for index := range entries {
		c.budget -= examineCost / 4
		if c.budget <= 0 {
			return nil
		}
		entry := &entries[index]
		if entry.Position < c.mark {
			if c.startLoad(entry.Position, c.listUpcomingEvents) {
				return nil
			}
			if err := c.events.EmitEvent(entry, emit); err != nil {
				return err
			}
			c.budget -= readCost
		}
		c.stamp = entry.Stamp
	}
	if owner.SettingsPosition() < c.mark {
		owner.RelocateSettings(c.Log.End())
		owner.EmitSettings(emit)
	}
	if owner.SettingsPosition() != state.NoPosition {
		c.measuredBytes += owner.EstimateSettingsBytes()
	}
	c.index, c.stamp = c.index+1, protocol.Sequence{}
	return nil
}

func (c *compactor) limitFingerprints() {
	c.State.Pairs().SetMaxReleasedCount(int(min(int64(c.Limits.MaxHistoryMessages), c.Log.GetCapacity()/releasedCapacityDivisor/fingerprintSize)))
}

// dropMarksThrough forgets the candidate marks that a trim to start has passed.
func (c *compactor) dropMarksThrough(start store.Position) {
	c.marks = slices.DeleteFunc(c.marks, func(mark store.Position) bool { return mark <= start })
}
