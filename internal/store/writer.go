package store

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

const (
	maxWriteSize = 4 << 20
	// A write of at most maxFilledWriteSize that reaches unwritten blocks is padded with zeroFillSize
	// zeros. The next writes then overwrite blocks in place and sync no file system metadata. Every
	// block is then written twice, which a busy log cannot afford.
	maxFilledWriteSize = 2 * disk.BlockSize
	zeroFillSize       = 64 << 10
)

// zeroFill is never modified.
var zeroFill = disk.NewBuffer(zeroFillSize)

// writer is the state of group commit: each write takes everything appended since the last began.
type writer struct {
	written  Position // bytes before it are durable; it may lie inside an entry
	issued   Position // the same once the write in progress completes
	dirtyEnd Position // the segments hold only zeros from here on
	zeroEnd  Position // the blocks before it have been written at least once
	limit    Position // zero until SetWriteLimit is called

	lastBlock    []byte // a copy of the block in which a write ends, since appends change the original
	parts        [disk.MaxWriteParts][]byte
	segment      *segment        // the target of the write in progress
	complete     disk.Completion // Log.completeWrite, bound once
	endsAtRecord bool            // issued is a record boundary
	isBusy       bool
	isBlocked    bool // by a full disk
	syncAt       clock.Instant
	startedAt    clock.Instant // of the write in progress
	latency      time.Duration // a moving average

	recentStart  Position // of the records written from recentSince on
	recentSince  clock.Instant
	wrapPosition Position // the log's end when the tail last completed a cycle
	shrinkAt     clock.Instant
}

// IsWriting reports whether a write is in progress. Its completion makes the log due.
func (l *Log) IsWriting() bool { return l.writer.isBusy }

// SyncLatency returns the mean duration of recent writes of records.
func (l *Log) SyncLatency() time.Duration { return l.writer.latency }

func (w *writer) resetPositions(end Position) {
	w.written, w.issued, w.dirtyEnd, w.zeroEnd = end, end, end, end
	w.syncAt = clock.Never
}

// SetWriteLimit keeps the records from position limit on in memory only, until a later call raises it.
func (l *Log) SetWriteLimit(limit Position) { l.writer.limit = limit }

func (l *Log) getWritableEnd() Position { return min(l.end, cmp.Or(l.writer.limit, l.end)) }

func (l *Log) advanceWriter(now clock.Instant) {
	w := &l.writer
	if now >= w.shrinkAt {
		w.shrinkAt, w.recentStart = clock.Never, l.synced
		l.replaceTail(l.getRequiredTailStart(), 0)
	}
	switch {
	case w.isBusy || w.isBlocked:
	case l.manifest.truncation != noTruncation:
		l.advanceErasure()
	case now >= w.syncAt && l.canWriteRecords():
		l.writeRecords(now)
	}
}

func (l *Log) canWriteRecords() bool {
	w := &l.writer
	if w.isBusy || w.isBlocked || w.written >= l.getWritableEnd() ||
		l.manifest.truncation != noTruncation || l.manifest.savedTruncation != noTruncation {
		return false
	}
	segment := l.findSegment(w.written)
	return segment != nil && segment.isListed
}

func (l *Log) writeRecords(now clock.Instant) {
	w := &l.writer
	l.adaptTail(now)
	segment, from := l.findSegment(w.written), disk.AlignDown(w.written)
	w.issued = min(l.getWritableEnd(), segment.getEnd(), from+maxWriteSize)
	w.endsAtRecord = w.issued == l.end
	if w.endsAtRecord {
		w.syncAt = clock.Never
	}
	if w.written == l.synced {
		l.tail.getSpan(l.synced, l.end)[0] = kindAfterSync
	}
	to := disk.AlignUp(w.issued)
	if to > w.zeroEnd && to-from <= maxFilledWriteSize {
		to = min(to+zeroFillSize, segment.getEnd())
	}
	w.startedAt = now
	w.dirtyEnd, w.zeroEnd = max(w.dirtyEnd, w.issued), max(w.zeroEnd, to)
	l.writeBlocks(from, w.issued, to, w.complete)
}

// writeBlocks writes the blocks [from, to) of one segment: the tail's bytes before end, and then zeros.
func (l *Log) writeBlocks(from, end, to Position, done disk.Completion) {
	w := &l.writer
	parts := w.parts[:0]
	for position := from; position < to; position += Position(len(parts[len(parts)-1])) {
		switch {
		case position < disk.AlignDown(end):
			parts = append(parts, l.tail.getSpan(position, disk.AlignDown(end)))
		case position < end:
			clear(w.lastBlock[copy(w.lastBlock, l.tail.getSpan(position, end)):])
			parts = append(parts, w.lastBlock)
		case to-position <= zeroFillSize:
			parts = append(parts, zeroFill[:to-position])
		default:
			parts = append(parts, disk.NewBuffer(int(to-position)))
		}
	}
	w.isBusy, w.segment = true, l.findSegment(from)
	w.segment.file.Write(parts, int64(from-w.segment.start), done)
	clear(parts) // they would retain a released tail
}

func (l *Log) completeWrite(now clock.Instant, err error) {
	w := &l.writer
	w.isBusy = false
	w.latency += (now.Sub(w.startedAt) - w.latency) / 4
	if !l.checkResult(now, err, &w.isBlocked) || l.err != nil {
		w.issued, w.syncAt = w.written, now
		return
	}
	l.options.Syncs.Increment()
	if l.options.MinFreeBytes > 0 {
		l.RefreshFreeSpace(now)
	}
	w.written = w.issued
	if w.endsAtRecord {
		l.synced = w.written
	}
	for l.synced < w.written {
		next := l.synced + Position(getEntrySize(l.loadBytes(l.synced, headerSize), l.synced))
		if next > w.written {
			break
		}
		l.synced = next
	}
}

// scheduleErasure arranges for the bytes after the log's end to be zeroed before any record is
// written there. Until that is done the manifest holds the truncation point.
func (l *Log) scheduleErasure() {
	if l.writer.dirtyEnd <= l.end {
		return
	}
	l.manifest.truncation, l.manifest.isDirty = min(l.manifest.truncation, l.end), true
	index := slices.IndexFunc(l.segments, func(s *segment) bool { return s.start >= l.end })
	if index >= 0 && l.segments[index].start < l.writer.dirtyEnd {
		l.writer.dirtyEnd, l.writer.zeroEnd = l.segments[index].start, l.end
		l.discardSegments(index, len(l.segments))
	}
}

// advanceErasure zeroes the last dirty blocks, or ends the truncation if there are none.
func (l *Log) advanceErasure() {
	w, truncation := &l.writer, l.manifest.truncation
	if l.manifest.savedTruncation != truncation || !l.IsManifestSaved() {
		return
	}
	if w.dirtyEnd <= truncation {
		l.manifest.truncation, l.manifest.isDirty = noTruncation, true
		return
	}
	from, to := disk.AlignDown(truncation), disk.AlignUp(w.dirtyEnd)
	if to-from > maxWriteSize {
		from = to - maxWriteSize
	}
	l.writeBlocks(from, truncation, to, func(now clock.Instant, err error) {
		w.isBusy = false
		if l.checkResult(now, err, &w.isBlocked) {
			w.dirtyEnd = min(w.dirtyEnd, max(from, truncation))
		}
	})
}
