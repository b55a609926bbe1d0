package replica

import (
	"errors"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// MaxRecordSize is the size limit of a record passed to Log.Append, in bytes.
const MaxRecordSize = 60 << 10

// Log is a relay's own replicated log. Until IsReady, only HasRoom and Committed may be
// called. Positions are not dense: obtain them from Append, Read, Start and End only.
type Log owner

// IsReady reports whether recovery has finished and all that it recovered is committed.
func (l *Log) IsReady() bool { return l.Committed() > 0 }

// Generation rises on every start. It is 1 only if the relay has provably never started before.
func (l *Log) Generation() uint64 { return l.header.term.getGeneration() }

// DataLossGeneration returns the last generation that started without a required replica or found a
// late tail, or 0. Positions from before that start may have been reused.
func (l *Log) DataLossGeneration() uint64 { return l.membership.lossTerm.getGeneration() }

// VoidGeneration returns the last generation that had evidence of missing records, or 0. Unlike DataLossGeneration,
// it does not rise when the operator ends the wait of a relay whose log is intact.
func (l *Log) VoidGeneration() uint64 { return l.membership.voidTerm.getGeneration() }

// Start returns the position of the first record. It may precede the last argument of Trim: by
// less than a bundle, or after a restart by more.
func (l *Log) Start() store.Position {
	return l.log.skipMarkers(max(l.log.Start(), l.requestedTrim))
}

// End returns a position that follows every record's, and does not follow the next one's.
func (l *Log) End() store.Position { return max(l.log.End(), l.bundles.unsealed.end) }

// Synced returns the position before which records are on the local disk.
func (l *Log) Synced() store.Position { return l.log.Synced() }

// Committed returns the position before which records are on the primary replica's disk as well, and which the commit marks hold.
func (l *Log) Committed() store.Position { return l.commitMark.writtenEnd }

// HasRoom reports whether new messages may be accepted: the local disk and a replica have space,
// and the uncommitted backlog is below its limit. Append works regardless.
func (l *Log) HasRoom() bool {
	// A trim of the whole log frees its space only once another record follows.
	awaitsRecord := l.requestedTrim == l.End() && int64(l.log.End()-l.log.Start()) >= l.Limits.MinSegmentBytes
	return l.IsReady() && ((*owner)(l).hasSpace() || awaitsRecord) &&
		int64(l.End()-l.Committed()) < l.Limits.MaxUncommittedBytes
}

// Append copies record, of at most MaxRecordSize bytes, to the log and returns its position.
// An urgent record is committed at once, with all earlier ones; any other within about a second.
func (l *Log) Append(now clock.Instant, record []byte, urgent bool) store.Position {
	position := (*owner)(l).appendToBundle(now, record)
	if urgent || l.End()-l.flushed >= lazyBatchSize {
		l.flushAt = 0
	} else if l.flushAt == clock.Never {
		// An urgent record usually follows within half an interval, and its commit includes this one.
		l.flushAt = now.Add(lazyFlushInterval / 2).RoundUp(lazyFlushInterval / 2)
	}
	if backlog := int64(position - l.log.Synced()); backlog/8 > max(l.Limits.MaxUncommittedBytes, streamWindow) {
		l.fail(fmt.Errorf("the disk has not accepted the last %d bytes of the log", backlog))
	}
	return position
}

// IsBacklogged reports whether a record appended now would wait for more than the log has lately
// committed in backlogDelay. Whatever appends in bulk must then wait, so that other records stay prompt.
func (l *Log) IsBacklogged(now clock.Instant) bool {
	return l.End()-l.Committed() > l.throughput.getBacklogLimit(now)
}

// Read returns the record at position in buffer's memory, and the position of the next record.
// An error that matches store.ErrDamaged also stops the relay: see Replicator.Err.
func (l *Log) Read(position store.Position, buffer []byte) (record []byte, next store.Position, err error) {
	found, err := (*owner)(l).findBundle(position)
	if err == nil {
		record, next = found.getRecord(position)
		return append(buffer[:0], record...), l.log.skipMarkers(next), nil
	}
	if errors.Is(err, store.ErrDamaged) {
		l.fail(err)
	}
	return nil, 0, err
}

// FindLoad is disk.File.FindLoad for Read(position).
func (l *Log) FindLoad(position store.Position) (load func()) {
	if l.isBundleInMemory(position) {
		return nil
	}
	return l.log.FindLoad(l.log.findEntryStart(position))
}

// AwaitLoad is disk.File.AwaitLoad for Read(position).
func (l *Log) AwaitLoad(position store.Position) (isLoaded bool) {
	return l.isBundleInMemory(position) || l.log.AwaitLoad(l.log.findEntryStart(position))
}

func (l *Log) isBundleInMemory(position store.Position) bool {
	recent := &l.bundles.recent
	return position >= l.log.End() || recent.Len() > 0 && position >= recent.Front().start || l.bundles.loaded.containsPosition(position)
}

// Trim declares the records before position before dead. It must be a record's position or End,
// and the records that replace the dead ones must be committed.
func (l *Log) Trim(_ clock.Instant, before store.Position) {
	l.requestedTrim = max(l.requestedTrim, l.log.findEntryStart(before))
	l.streamAt = 0
	if l.placement.isSuffixAlone {
		(*owner)(l).requestReview()
	}
}

// ScheduleCommit has the records appended so far committed from deadline on, or earlier.
func (l *Log) ScheduleCommit(deadline clock.Instant) { l.flushAt = min(l.flushAt, deadline) }
