// Package store implements a relay's only storage: an append-only, checksummed, segmented log
// with group commit, and a small atomic register. Both are state machines over package disk.
//
// A log is a byte stream of entries, cut into preallocated segment files. Its manifest, a
// Register, lists the segments and the position of the first live record.
package store

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
)

const (
	noTruncation Position = math.MaxUint64
	// fullRetryInterval separates attempts to obtain space on a full disk.
	fullRetryInterval = time.Second
)

// Options holds a log's dependencies and limits.
type Options struct {
	Directory disk.Directory
	Syncs     *counter.Counter // counts durable writes of records
	// MinSegmentBytes and MaxSegmentBytes bound the size of a segment, which follows the write rate.
	MinSegmentBytes, MaxSegmentBytes int64
	// HasFreeSpace is false while the records exceed MaxBytes, the disk has less than MinFreeBytes, or no segment can be created.
	MaxBytes, MinFreeBytes int64
	// GetSegmentLimit, if set, bounds the next segment. A result below MinSegmentBytes has the effect of a full disk.
	GetSegmentLimit func(now clock.Instant) int64
	// MinRecentBytes of synced records stay in memory for Read; more at a high write rate. Zero keeps none.
	MinRecentBytes int64

	// Summarizer, if set, lets Open skip all but the last records of a large log. Those are then verified in the
	// background, with Offload for the loads. HandleDamage receives the first one that is damaged.
	Summarizer   Summarizer
	Offload      func(work func(), done func(now clock.Instant))
	HandleDamage func(position Position, err error)
}

// Log is an append-only sequence of records. Start() <= Synced() <= End() always holds.
// At most one write of records and one maintenance operation are in progress at a time.
type Log struct {
	options Options
	name    string
	health  Health
	err     error

	start, synced, end Position
	tail               ring          // ends at end; starts at or before synced
	cache              window        // the last range that was read from the disk
	lastLoad           atomic.Uint64 // one more than the position of the load that ran last; see FindLoad

	lastProbe Position // one more than the start of the range that FindEntryLoad has found loaded since the last Advance
	readAhead readAhead
	scrubber  scrubber
	summary   summaryState
	writer    writer
	allocator allocator
	manifest  manifestState
	segments  []*segment // contiguous, in ascending order

	// isActive is false until the first mutation, so that opening a log never erases the
	// evidence of its damage.
	isActive bool
	hasWork  bool
	retryAt  clock.Instant // while the disk is full; Never otherwise
}

// Start returns the position of the first record.
func (l *Log) Start() Position { return l.start }

// End returns the position that the next record will have.
func (l *Log) End() Position { return l.end }

// Synced returns the position before which all records are durable.
func (l *Log) Synced() Position { return l.synced }

// Health returns the state in which Open found the log.
func (l *Log) Health() Health { return l.health }

// Err returns the write error that stopped the log. Synced never advances after one.
func (l *Log) Err() error { return l.err }

// HasFreeSpace reports whether space is ample. Append works regardless, from the space in reserve.
func (l *Log) HasFreeSpace() bool {
	return !l.allocator.isLow && int64(l.end-l.start) < l.options.MaxBytes
}

// Append copies record to the end of the log and returns its position. It becomes durable after
// ScheduleSync. Append panics if record exceeds MaxRecordSize.
func (l *Log) Append(record []byte) Position {
	if len(record) > MaxRecordSize {
		panic(fmt.Sprintf("store: record of %d bytes exceeds MaxRecordSize", len(record)))
	}
	position := l.end
	l.extendTail(len(record) + EntryOverhead)
	header := encodeHeader(position, record)
	l.tail.putBytes(l.tail.putBytes(l.tail.putBytes(position, header[:]), record), []byte{trailer})
	return position
}

// AppendBatch appends the records of batch. It panics unless batch starts at End.
func (l *Log) AppendBatch(batch Batch) {
	if batch.start != l.end {
		panic(fmt.Sprintf("store: batch starts at %d, but the log ends at %d", batch.start, l.end))
	}
	l.extendTail(len(batch.entries))
	l.tail.putBytes(batch.start, batch.entries)
	for position := range batch.All() {
		l.tail.getSpan(position, l.end)[0] = kindPlain // the source's syncs say nothing about this log
	}
}

// ScheduleSync starts writing all appended records at deadline or earlier.
func (l *Log) ScheduleSync(deadline clock.Instant) {
	if l.writer.issued < l.end {
		l.writer.syncAt = min(l.writer.syncAt, deadline)
	}
}

// Trim discards the records before the one at position before, which must not exceed Synced.
// It is durable only once it frees a segment or MinSegmentBytes: a reopened log may start at an earlier argument.
func (l *Log) Trim(before Position) {
	l.start = max(l.start, before)
	count := 0
	for count < len(l.segments) && l.segments[count].getEnd() <= l.start {
		count++
	}
	if count > 0 || int64(l.start-l.manifest.savedStart) >= l.options.MinSegmentBytes {
		l.discardSegments(0, count)
	}
}

// Truncate discards the record at position end and all later ones. A crash leaves either all of
// them or none. It returns ErrDamaged, and changes nothing, if the preceding block is unreadable.
func (l *Log) Truncate(end Position) error {
	if err := l.checkRange(end); err != nil && end != l.end {
		return err
	}
	if end < l.tail.start {
		tail := newTail(end)
		if block := tail.getSpan(tail.start, end); end > l.start && l.readSegments(block, tail.start) < len(block) {
			return l.reportDamage(tail.start)
		}
		l.tail = tail
	}
	l.end, l.synced, l.cache = end, min(l.synced, end), window{}
	l.replaceTail(l.getRequiredTailStart(), 0) // the next records must not overwrite a write in progress
	l.writer.written, l.writer.issued = min(l.writer.written, end), min(l.writer.issued, end)
	l.scrubber.end = min(l.scrubber.end, end)
	l.summary.handleTruncation(end)
	l.scheduleErasure()
	l.requestAdvance()
	return nil
}

// Reset atomically discards every record and frees all segments. The next record gets position start.
func (l *Log) Reset(start Position) {
	l.discardSegments(0, len(l.segments))
	l.start, l.synced, l.end = start, start, start
	l.tail, l.cache = newTail(start), window{}
	l.writer.resetPositions(start)
	l.manifest.truncation, l.scrubber.end = noTruncation, 0
	l.summary.handleTruncation(0)
	l.allocator.isEnabled, l.allocator.isLow, l.allocator.hasFailed = false, false, false
}

// Advance starts the disk operations that are due.
func (l *Log) Advance(now clock.Instant) {
	l.hasWork, l.lastProbe = false, 0
	if l.err != nil {
		return
	}
	if l.advanceScrubber(now); !l.isActive {
		return
	}
	if now >= l.retryAt {
		l.retryAt = clock.Never
		l.writer.isBlocked, l.manifest.isBlocked, l.allocator.isBlocked = false, false, false
		l.checkFreeSpace(now)
	}
	l.advanceWriter(now)
	l.advanceMaintenance(now)
	l.advanceSummary()
}

// Deadline returns when Advance is next needed.
func (l *Log) Deadline() clock.Instant {
	switch {
	case l.hasWork: // also after a failed write, so that the caller sees Err
		return 0
	case l.err != nil:
		return clock.Never
	case l.canWriteRecords():
		return min(l.retryAt, l.writer.shrinkAt, l.scrubber.dueAt, l.writer.syncAt)
	}
	return min(l.retryAt, l.writer.shrinkAt, l.scrubber.dueAt)
}

// Close closes the log's files without writing anything.
func (l *Log) Close() {
	l.manifest.register.Close()
	if l.scrubber.end = 0; l.summary.register != nil {
		l.summary.register.Close()
	}
	for _, segment := range append(l.manifest.discarded, l.segments...) {
		segment.closeFile()
	}
}

func (l *Log) requestAdvance() { l.isActive, l.hasWork = true, true }

// checkResult reports whether an operation succeeded. A full disk sets isBlocked until the next
// retry; any other error stops the log.
func (l *Log) checkResult(now clock.Instant, err error, isBlocked *bool) bool {
	l.hasWork = true
	if errors.Is(err, disk.ErrFull) {
		*isBlocked = true
		l.reportLowSpace(now)
	} else if err != nil && l.err == nil {
		l.err = fmt.Errorf("write %s: %w", l.name, err)
	}
	return err == nil
}
