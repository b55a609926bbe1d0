package delivery

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A checkpoint is a pass whose mark is the log's end, followed by a record of KindCheckpoint that names the mark. It is in
// the log, so it is replicated and encrypted, and is lost only together with every record after it. No file points to it:
// the record is repeated now and then, and a start looks for one near the log's end. Any of them is valid, and without
// one the replay begins at the log's start. See journal/aging.md.

const (
	// checkpointIntervalFactor makes the checkpoints of a large state take at most a third of the log, and usually a fifth.
	checkpointIntervalFactor = 3
	// However full the log is, checkpoints may take this part of its capacity.
	checkpointCapacityDivisor = 32
	// The record is repeated this many times in each Limits.CheckpointBytes, but no more often than minRepetitionBytes.
	checkpointRepetitionCount = 128
	minRepetitionBytes        = 2 << 10
	// maxSearchedRepetitions bounds the search, which a log without a checkpoint pays for in vain.
	maxSearchedRepetitions = 32
)

type checkpointState struct {
	replayStart store.Position // of the latest complete checkpoint, or 0
	completedAt store.Position // the log's end after that checkpoint, or 0 after a start
	repeatedAt  store.Position // of the latest record of KindCheckpoint
}

// estimateCheckpointBytes counts the settings of each account before a pass has measured them.
func (c *compactor) estimateCheckpointBytes() int64 {
	return c.estimateResidentBytes() + c.estimateMessageBytes() + int64(c.State.EventCount())*eventReferenceSize + c.State.Transcripts.Usage().IndexBytes +
		int64(c.State.SharedEntryCount())*sharedEntrySize + int64(c.State.Contents.Len())*contentLocationSize + max(c.settingsBytes, int64(c.State.HostedCount())*2*state.SettingSize)
}

// getCheckpointInterval returns the size of a replay from which a checkpoint is due.
func (c *compactor) getCheckpointInterval() int64 {
	// The index of the transcripts may take half of the log instead, so that a large history lengthens no replay.
	allBytes := c.estimateCheckpointBytes()
	return max(c.Limits.CheckpointBytes, checkpointIntervalFactor*(allBytes-c.State.Transcripts.Usage().IndexBytes), 2*allBytes)
}

// measureReplay returns how many bytes of the log a restart would replay.
func (c *compactor) measureReplay() int64 {
	return int64(c.Log.End() - max(c.Log.Start(), c.checkpoints.replayStart))
}

// fitsCheckpoint reports whether a log with checkpoints at the present interval has space for its live records, and for
// the dead ones that make a trim useful. Copies lengthen the replay too, so no trim reduces the checkpoints' part of the log.
// The estimates can be too low, so the last eighth of the capacity takes none.
func (c *compactor) fitsCheckpoint(start store.Position) bool {
	capacity, live := c.Log.GetCapacity(), c.estimateLiveBytes()
	if int64(c.Log.End()-start) >= capacity-capacity/8 {
		return false
	}
	spareBytes := max(capacity-live-live/minGainDivisor, capacity/checkpointCapacityDivisor)
	return float64(c.estimateCheckpointBytes())*float64(capacity) <= float64(spareBytes)*float64(c.measureReplay())
}

func (c *compactor) beginCheckpoint(now clock.Instant, start store.Position) (hasBegun bool) {
	// A checkpoint that is larger than its estimate must not make the next one due: no trim would start between them.
	interval := c.getCheckpointInterval()
	if c.measureReplay() < interval || int64(c.Log.End()-c.checkpoints.completedAt) < interval/4 || !c.fitsCheckpoint(start) || !c.hasSpaceFor(start, c.estimateCheckpointBytes()) {
		return false
	}
	if c.State.SharedEntryCount() > 0 && !c.CanAppend(record.KindSharedEntries) { // a replay would count each shared part for each of its events
		return false
	}
	mark := c.appendCheckpointRecord(now) // Log.End need not be the position of a record
	c.job = c.newPass(mark, true, func(now clock.Instant, _ store.Position) {
		c.checkpoints.replayStart = mark
		c.appendCheckpointRecord(now)
		c.checkpoints.completedAt = c.Log.End()
		c.Counters.Checkpoints.Increment()
	})
	c.beginJob(now, c.estimateCheckpointBytes())
	return true
}

func (c *compactor) appendCheckpointRecord(now clock.Instant) store.Position {
	c.checkpoints.repeatedAt, _ = c.events.AppendRecord(now, &record.Record{Kind: record.KindCheckpoint, ReplayStart: c.checkpoints.replayStart}, false)
	return c.checkpoints.repeatedAt
}

func (c *compactor) getRepetitionInterval() store.Position {
	return store.Position(max(minRepetitionBytes, c.Limits.CheckpointBytes/checkpointRepetitionCount))
}

func (c *compactor) repeatCheckpointRecord(now clock.Instant, start store.Position) {
	if c.checkpoints.replayStart > start && c.Log.End()-c.checkpoints.repeatedAt >= c.getRepetitionInterval() && c.Log.HasFreeSpace() {
		c.appendCheckpointRecord(now)
	}
}

// findReplayStart returns the position from which a replay up to end yields the whole state.
func (c *compactor) findReplayStart(start, end store.Position) (replayStart store.Position, err error) {
	if int64(end-start) <= c.Limits.CheckpointBytes {
		return start, nil
	}
	for count, searched := store.Position(2), end; count <= maxSearchedRepetitions && searched > start && replayStart == 0 && err == nil; count *= 4 {
		from := c.Log.FindRecord(end - min(end-start, count*c.getRepetitionInterval()))
		err = c.visitCheckpointRecords(from, searched, func(found store.Position) { replayStart = max(replayStart, found) })
		searched = from
	}
	return max(start, replayStart), err
}

// visitCheckpointRecords calls visit with the ReplayStart of each record of KindCheckpoint in [from, to).
func (c *compactor) visitCheckpointRecords(from, to store.Position, visit func(replayStart store.Position)) error {
	for position, found := from, &c.Buffers.Record; position < to; {
		data, next, err := c.Log.Read(position, c.Buffers.Read)
		if err == nil && record.PeekKind(data) == record.KindCheckpoint {
			if err = found.Decode(data); err == nil {
				visit(found.ReplayStart)
			}
		}
		if err != nil {
			return fmt.Errorf("read log position %d: %w", position, err)
		}
		c.Buffers.Read, position = data, next
	}
	return nil
}
