package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// A step does about 0.3 ms of work, and then lets the driver handle other input.
	compactionStepCost     = 256 << 10
	compactionStepInterval = time.Millisecond
	examineCost            = 16   // of examining one item, relative to copying one byte
	readCost               = 1024 // of reading one record
	// Compaction pauses while the log is backlogged, so that it does not delay messages.
	compactionBackoff    = 10 * time.Millisecond
	fullLogPassInterval  = time.Second
	compactionErrorPause = 10 * time.Second

	// Estimates of sizes in the log, in bytes.
	recordOverhead   = 40
	pairSize         = recordOverhead + 56
	acceptedSize     = 22
	historyEntrySize = 44
	settingSize      = recordOverhead + 64
)

// compactor reclaims the start of the log. A pass picks a mark, walks the in-memory indexes,
// appends a fresh record for everything that depends on a record before the mark, and trims to the
// mark once those are committed. Dead records are never read.
type compactor struct {
	phase    compactionPhase
	stepAt   clock.Instant
	mark     store.Position
	end      store.Position   // in phaseCommit: trim once Log.Committed reaches it
	marks    []store.Position // candidate marks: ascending record boundaries
	resumeAt clock.Instant    // no pass starts before it
	trimmed  store.Position   // the mark of the last finished pass

	budget       int            // what remains of compactionStepCost
	lastPosition store.Position // of the latest copy

	// The position of the walk.
	index    uint64
	stamp    protocol.Sequence
	messages []*outgoing

	// settingsBytes is the size of all settings as measured by the last pass.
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

func (e *Engine) estimateLiveBytes() int64 {
	return e.inbox.getEventBytes() + int64(e.inbox.eventCount)*(recordOverhead-chargeOverhead) +
		e.outbox.recordBytes + int64(len(e.outbox.messages))*recordOverhead + e.estimateIndexBytes()
}

// estimateIndexBytes returns the size in the log of the live data that is no message or event.
func (e *Engine) estimateIndexBytes() int64 {
	pairs := e.inbox.pairs
	return int64(pairs.Len())*pairSize + int64(pairs.AcceptedCount())*acceptedSize +
		int64(e.outbox.history.Len())*historyEntrySize + e.compactor.settingsBytes
}

func (e *Engine) getCompactionSlack() int64 {
	return min(e.limits.CompactionSlackBytes, e.log.GetCapacity()/8)
}

// checkCompaction ends a pass whose copies are committed, and starts one if more than half of the
// log is dead. When the log is nearly full, a smaller gain is worth a pass.
func (e *Engine) checkCompaction(now clock.Instant) {
	c := &e.compactor
	if c.phase == phaseCommit && e.log.Committed() >= c.end {
		e.log.Trim(now, c.mark)
		c.phase, c.trimmed = phaseIdle, c.mark
	}
	start, end := max(e.log.Start(), c.trimmed), e.log.End()
	size, slack := int64(end-start), e.getCompactionSlack()
	span := e.offerMark(start, end)
	if c.phase != phaseIdle || now < c.resumeAt {
		return
	}
	if live := e.estimateLiveBytes(); size < 2*live+slack {
		hasRoom := e.log.HasRoom()
		if hasRoom && size < e.log.GetCapacity()/4*3 || size < live+live/4+slack/256 {
			return
		}
		if !hasRoom {
			c.resumeAt = now.Add(fullLogPassInterval)
		}
	}
	c.mark = end
	for len(c.marks) > 0 && (c.mark == end || c.marks[0] <= start+span) {
		c.mark, c.marks = c.marks[0], c.marks[1:]
	}
	c.phase, c.stepAt, c.index, c.stamp, c.measuredBytes = phaseAccounts, now, 0, protocol.Sequence{}, 0
}

// offerMark adds a record boundary to the candidate marks if it is at least span after the last.
// A pass covers about an eighth of the log, which bounds the extra disk space that it needs.
func (e *Engine) offerMark(start, boundary store.Position) (span store.Position) {
	c, last := &e.compactor, start
	if len(c.marks) > 0 {
		last = c.marks[len(c.marks)-1]
	}
	span = max(store.Position(e.getCompactionSlack()/2+1), (boundary-start)/8)
	if boundary-last >= span {
		c.marks = append(c.marks, boundary)
	}
	return span
}

func (e *Engine) stepCompaction(now clock.Instant) {
	c := &e.compactor
	if e.log.IsBacklogged(now) {
		c.stepAt = now.Add(compactionBackoff)
		return
	}
	emit := func(copied *record.Record) {
		c.lastPosition = e.events.appendRecord(now, copied, false)
		c.budget -= len(e.buffers.write)
		e.counters.compactedBytes.Add(len(e.buffers.write))
	}
	c.stepAt = now.Add(compactionStepInterval)
	for c.budget = compactionStepCost; c.budget > 0 && c.phase != phaseCommit; c.budget -= examineCost {
		if err := e.compactNextItem(now, emit); err != nil {
			e.logger.Error("log compaction failed", "error", err)
			c.phase, c.stepAt, c.resumeAt, c.messages = phaseIdle, clock.Never, now.Add(compactionErrorPause), nil
			return
		}
	}
	if c.phase == phaseCommit {
		// The horizon stands in for the dropped pairs, whose records the trim removes.
		c.end, c.stepAt = e.events.appendRecord(now, e.newGapsRecord(), true)+1, clock.Never
	}
}

// compactNextItem copies one item if it depends on a record before the mark, or starts the next phase.
func (e *Engine) compactNextItem(now clock.Instant, emit emitRecord) error {
	c := &e.compactor
	firstChunk, endChunk := e.outbox.history.GetChunkRange()
	switch {
	case c.phase == phaseAccounts && c.index < uint64(len(e.accounts.all)):
		return e.compactAccount(e.accounts.all[c.index], emit)
	case c.phase == phasePairs && c.index+1 < uint64(e.inbox.pairs.SlotLimit()):
		if pair := e.inbox.pairs.At(dedup.Slot(c.index + 1)); pair.Slot != 0 && pair.Position < c.mark {
			pair.Position = e.log.End()
			e.emitPair(pair, func(copied *record.Record) {
				copied.Kind, copied.PairAge = record.KindAgedPair, e.inbox.pairs.MeasureAge(now, pair)
				emit(copied)
			})
		}
	case c.phase == phaseMessages && c.index < uint64(len(c.messages)):
		if retained := c.messages[c.index]; retained.isRetained {
			if err := e.emitMessage(retained, emit); err != nil {
				return err
			}
			retained.position = c.lastPosition
			c.budget -= readCost
		}
	case c.phase == phaseHistory && max(c.index, firstChunk) < endChunk:
		c.index = max(c.index, firstChunk)
		if chunk := e.outbox.history.GetChunk(c.index); chunk.Position < c.mark {
			chunk.Position = e.log.End()
			e.emitHistory(chunk.Entries, emit)
		}
	default:
		if c.phase, c.index, c.messages = c.phase+1, 0, nil; c.phase == phaseMessages {
			c.messages = e.outbox.listMessages(func(retained *outgoing) bool { return retained.position < c.mark })
		}
		return nil
	}
	c.index++
	return nil
}

// compactAccount copies an account's events as far as the budget allows, and then its settings.
func (e *Engine) compactAccount(owner *account, emit emitRecord) error {
	c, state := &e.compactor, owner.state
	if state == nil {
		c.index++
		return nil
	}
	entries := state.mailbox.GetEntriesAfter(c.stamp)
	for index := range entries {
		if c.budget -= examineCost / 4; c.budget <= 0 {
			return nil
		}
		entry := &entries[index]
		if entry.Position < c.mark {
			if err := e.emitEvent(entry, emit); err != nil {
				return err
			}
			entry.Position = c.lastPosition
			c.budget -= readCost
		}
		c.stamp = entry.Stamp
	}
	if state.settingsPosition < c.mark {
		state.settingsPosition = e.log.End()
		emitSettings(owner, emit)
	}
	if state.settingsPosition != noPosition {
		c.measuredBytes += int64(2+len(owner.keys)+len(state.tokens)+len(state.blocked))*settingSize + int64(len(state.absorbed))*acceptedSize + measureOwnerSettings(state)
	}
	c.index, c.stamp = c.index+1, protocol.Sequence{}
	return nil
}
