package delivery

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/receive"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	fullLogPassInterval  = time.Second
	compactionErrorPause = 10 * time.Second

	// The fingerprints of the pairs in memory take at most this part of the log's capacity.
	releasedCapacityDivisor = 32

	// A nearly full log is trimmed once its dead records take this part of the live ones' size.
	minGainDivisor = 4
	// A cycle begins only after this part of the log's size has been appended or freed, or the second if the log refuses messages.
	cycleChangeDivisor, fullChangeDivisor = 8, 32

	// Estimates of sizes in the log, in bytes.
	pairSize            = receive.PairSize
	fingerprintSize     = 12
	historyEntrySize    = 44
	eventReferenceSize  = 28
	sharedEntrySize     = 53
	contentLocationSize = 24
	deliverySize        = state.RecordOverhead + 160 // of one delivery's own record, without its shared content
)

// compactor keeps the log, a restart's replay and the memory bounded. It runs three kinds of job:
//
//	a trim        copies what depends on the oldest part of the log, and then discards that part  pass.go
//	a checkpoint  restates what a replay would take from the log so far, but copies no content     pass.go, checkpoint.go
//	an archival   moves old history or idle pairs from memory to a run in the log                  archival.go
//
// A typical relay needs only the first.
type compactor struct {
	pacer
	sender   *send.Sender
	receiver *receive.Receiver

	job         job              // nil while idle
	resumeAt    clock.Instant    // no job starts before it
	marks       []store.Position // candidate marks of a trim: ascending record boundaries
	trim        plannedTrim
	trimmed     store.Position // the mark of the last finished trim
	cycle       trimCycle
	checkpoints checkpointState
	archivalAt  clock.Instant // no pairs are sampled before it

	settingsBytes int64 // the size of all settings, as the last pass measured it
}

// plannedTrim is zero unless a trim is in progress.
type plannedTrim struct {
	mark store.Position
	end  store.Position // of its copies, which must be committed first; 0 until all are appended
}

// trimCycle is the trims that together copy each live record once. The estimate of the live bytes can be too low, and
// the copies cause checkpoints, so the log may seem to need a trim again. Only other appends and freed data can make one useful.
type trimCycle struct {
	end       store.Position // the log's end when the cycle began; it is complete once that is trimmed
	liveBytes int64          // the estimate at that time
	passBytes int64          // that trims and checkpoints have appended since
}

// measureChange returns how many bytes have been appended outside passes, or freed, since the cycle began.
func (t *trimCycle) measureChange(end store.Position, liveBytes int64) int64 {
	return int64(end-t.end) - t.passBytes + max(0, t.liveBytes-liveBytes)
}

func (c *compactor) estimateLiveBytes() int64 {
	return c.State.GetEventBytes() + int64(c.State.EventCount())*(state.RecordOverhead-state.ChargeOverhead) + c.estimateMessageBytes() + c.estimateIndexBytes() +
		c.State.Transcripts.Usage().Bytes
}

func (c *compactor) estimateMessageBytes() int64 {
	return c.State.MessageCounts().RecordBytes + int64(c.State.MessageCount())*state.RecordOverhead
}

// estimateIndexBytes returns the size in the log of the live data that is no message or event.
func (c *compactor) estimateIndexBytes() int64 {
	return c.estimateResidentBytes() + c.State.Archive().ByteCount() + c.settingsBytes
}

// estimateResidentBytes returns the size in the log of the pairs and the history that are in memory, and of the runs' own records.
func (c *compactor) estimateResidentBytes() int64 {
	pairs := c.State.Pairs()
	return int64(pairs.Len())*pairSize + int64(pairs.AcceptedCount())*state.AcceptedSize + int64(pairs.ReleasedCount())*fingerprintSize +
		int64(c.State.History().ResidentCount())*historyEntrySize + int64(c.State.Archive().CountRuns())*state.SettingSize
}

func (c *compactor) getCompactionSlack() int64 {
	return min(c.Limits.CompactionSlackBytes, c.Log.GetCapacity()/8)
}

// getTargetSize returns the size of the log from which a trim is due. Each appended byte causes about
// live / (size - live) bytes of copies, which also go to both replicas, but the dead records take space on all three.
// So up to three quarters of a small log may be dead, and half of a large one. A large archive means a high rate of
// appends, whose copies cost more than the space, so three quarters apply to it too.
func (c *compactor) getTargetSize(live, slack int64) int64 {
	return 2*live + slack + 2*min(live, slack+c.State.Archive().ByteCount())
}

// isTrimDue reports whether the log asks for a trim, whatever its size.
func (c *compactor) isTrimDue() bool {
	due := c.Log.GetDueTrim()
	return due > c.trimmed && c.IsPromoted() && due > c.Log.Start()
}

func (c *compactor) isIdle() bool { return c.job == nil && c.trim.end == 0 }

func (c *compactor) getDeadline() clock.Instant {
	if c.isIdle() && c.isTrimDue() {
		return c.resumeAt
	}
	return c.stepAt
}

func (c *compactor) advanceCompaction(now clock.Instant) {
	switch {
	case now < c.getDeadline():
	case c.job == nil:
		c.checkCompaction(now)
	default:
		c.stepJob(now)
	}
}

// checkCompaction ends a trim whose copies are committed, and starts the next job that is due.
func (c *compactor) checkCompaction(now clock.Instant) {
	c.limitFingerprints()
	if c.trim.end != 0 && c.Log.Committed() >= c.trim.end {
		c.Log.Trim(now, c.trim.mark)
		c.trimmed, c.trim = c.trim.mark, plannedTrim{}
	}
	start, end := max(c.Log.Start(), c.trimmed), c.Log.End()
	span := c.offerMark(start, end)
	c.repeatCheckpointRecord(now, start)
	if c.isIdle() && now >= c.resumeAt && (c.isTrimDue() || !c.beginArchival(now, start) && !c.beginCheckpoint(now, start)) {
		c.beginTrim(now, start, end, span)
	}
}

// hasSpaceFor reports whether a job that frees no space may append byteCount bytes.
func (c *compactor) hasSpaceFor(start store.Position, byteCount int64) bool {
	return c.Log.HasFreeSpace() && c.Log.GetCompactionBudget(start) > 2*byteCount
}

// isTrimUseful reports whether the log has reached its target size. When it is nearly full, a smaller gain is worth a trim.
// The estimate live only advises: a cycle follows a minimum of change, and in a nearly full log enough change forces one.
func (c *compactor) isTrimUseful(start, end store.Position, live int64) bool {
	size, slack, hasSpace := int64(end-start), c.getCompactionSlack(), c.Log.HasFreeSpace()
	isNearlyFull := size >= c.Log.GetCapacity()/4*3
	minGain, minChange := live/minGainDivisor, size/cycleChangeDivisor
	if !hasSpace { // no acknowledgement will free the transcripts, whose size is known exactly
		minGain = (live-c.State.Transcripts.Usage().Bytes)/minGainDivisor + c.State.Transcripts.Usage().Bytes/fullChangeDivisor
		minChange = size / fullChangeDivisor
	}
	hasGain := size >= c.getTargetSize(live, slack) || (isNearlyFull || !hasSpace) && size >= live+minGain+slack/256
	if start < c.cycle.end {
		return hasGain || isNearlyFull
	}
	change := c.cycle.measureChange(end, live)
	return hasGain && change >= minChange || isNearlyFull && change >= size/minGainDivisor
}

func (c *compactor) beginTrim(now clock.Instant, start, end, span store.Position) {
	if live := c.estimateLiveBytes(); !c.isTrimDue() {
		if !c.isTrimUseful(start, end, live) {
			return
		}
		if start >= c.cycle.end {
			c.cycle = trimCycle{end: end, liveBytes: live}
		}
		if !c.Log.HasFreeSpace() && int64(end-start) < c.getTargetSize(live, c.getCompactionSlack()) {
			c.resumeAt = now.Add(fullLogPassInterval)
		}
	}
	mark, copyBytes := c.planTrim(start, end, span)
	if mark <= start {
		c.resumeAt = now.Add(fullLogPassInterval)
		return
	}
	c.trim.mark, c.job = mark, c.newPass(mark, false, func(_ clock.Instant, end store.Position) { c.trim.end = end })
	c.beginJob(now, copyBytes)
}

// getTrimSpan returns how much of a log of size bytes one trim covers. An eighth bounds the extra disk space that it
// needs. In a large log it is less, because no checkpoint can start meanwhile.
func (c *compactor) getTrimSpan(size store.Position) store.Position {
	return max(store.Position(c.getCompactionSlack()/2+1), min(size/8, store.Position(c.getCheckpointInterval()/4)))
}

// offerMark adds a record boundary to the candidate marks if it is at least span after the last.
func (c *compactor) offerMark(start, boundary store.Position) (span store.Position) {
	last := start
	if len(c.marks) > 0 {
		last = c.marks[len(c.marks)-1]
	}
	if span = c.getTrimSpan(boundary - start); boundary >= last+span {
		c.marks = append(c.marks, boundary)
	}
	return span
}

func (c *compactor) stepJob(now clock.Instant) {
	c.addCredit(now)
	if c.Log.IsBacklogged(now) || c.Log.IsAllocating() || c.credit <= 0 {
		c.stepAt = now.Add(compactionBackoff)
		return
	}
	// The budget can shrink during a job, and the estimate can be too low. The next job is measured again.
	budgetBytes := c.Log.GetCompactionBudget(max(c.trim.mark, c.Log.Start()))
	if budgetBytes < max(c.pendingBytes, 1) {
		c.abortJob(now)
		return
	}
	if _, isPass := c.job.(*pass); isPass {
		defer func(formerEnd store.Position) { c.cycle.passBytes += int64(c.Log.End() - formerEnd) }(c.Log.End())
	}
	c.credit, c.stepAt = min(c.credit, budgetBytes), now.Add(compactionStepInterval)
	for c.budget = compactionStepCost; c.budget > 0 && c.credit > 0; c.budget -= examineCost {
		switch isDone, err := c.job.runItem(now); {
		case err != nil:
			c.Logger.Error("log compaction failed", "error", err)
			c.abortJob(now.Add(compactionErrorPause))
			return
		case isDone:
			c.job = nil
			c.endJob()
			return
		}
	}
	c.Log.ReserveCompactionSpace(c.pendingBytes)
}

// abortJob trims nothing. The copies so far stay valid, so no later trim repeats them.
func (c *compactor) abortJob(resumeAt clock.Instant) {
	c.job, c.trim, c.resumeAt = nil, plannedTrim{}, resumeAt
	c.endJob()
}

func (c *compactor) limitFingerprints() {
	c.State.Pairs().SetMaxReleasedCount(int(min(int64(c.Limits.MaxHistoryMessages), c.Log.GetCapacity()/releasedCapacityDivisor/fingerprintSize)))
}

// dropMarksThrough forgets the candidate marks that a trim to start has passed.
func (c *compactor) dropMarksThrough(start store.Position) {
	c.marks = slices.DeleteFunc(c.marks, func(mark store.Position) bool { return mark <= start })
}
