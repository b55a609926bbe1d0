package store

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

const (
	maxWriteSize   = 4 << 20
	smallWriteSize = 32 << 10
	// A write of at most maxFilledWriteSize that reaches unwritten blocks is padded with zeroFillSize
	// zeros. The next writes then overwrite blocks in place and sync no file system metadata. Every
	// block is then written twice, which a busy log cannot afford.
	maxFilledWriteSize = 2 * disk.BlockSize
	zeroFillSize       = 64 << 10

	// Buffers that exceed idleBufferSize are released after shrinkDelay without a write that needs them.
	idleBufferSize = 512 << 10
	shrinkDelay    = 5 * time.Second
)

// writer is the state of group commit: each write takes everything appended since the last began.
type writer struct {
	written  Position // bytes before it are durable; it may lie inside an entry
	issued   Position // the same once the write in progress completes
	dirtyEnd Position // the segments hold only zeros from here on
	zeroEnd  Position // the blocks before it have been written at least once

	buffer       []byte
	segment      *segment        // the target of the write in progress
	complete     disk.Completion // Log.completeWrite, bound once
	endsAtRecord bool            // issued is a record boundary
	isBusy       bool
	isBlocked    bool          // by a full disk
	startedAt    clock.Instant // of the latest write of records
	syncAt       clock.Instant
	shrinkAt     clock.Instant
	filledAt     clock.Instant // when a write last used over an eighth of buffer
	pacer        pacer
}

func (w *writer) resetPositions(end Position) {
	w.written, w.issued, w.dirtyEnd, w.zeroEnd = end, end, end, end
	w.syncAt = clock.Never
}

func (l *Log) advanceWriter(now clock.Instant) {
	w := &l.writer
	if now >= w.shrinkAt {
		w.buffer, w.shrinkAt = nil, clock.Never
		l.releaseTail()
	}
	switch {
	case w.isBusy || w.isBlocked:
	case l.manifest.truncation != noTruncation:
		l.advanceErasure(now)
	case now >= w.syncAt && l.canWriteRecords():
		l.writeRecords(now)
	}
}

func (l *Log) canWriteRecords() bool {
	w := &l.writer
	if w.isBusy || w.isBlocked || w.written == l.end ||
		l.manifest.truncation != noTruncation || l.manifest.savedTruncation != noTruncation {
		return false
	}
	segment := l.findSegment(w.written)
	return segment != nil && segment.isListed
}

func (l *Log) writeRecords(now clock.Instant) {
	w := &l.writer
	if len(w.buffer) > idleBufferSize && now.Sub(w.filledAt) >= shrinkDelay {
		w.buffer = nil
		l.rotateTail(0)
	}
	if w.startedAt = now; l.hasOversizedTail(now) {
		l.releaseTail()
	}
	segment, from := l.findSegment(w.written), disk.AlignDown(w.written)
	w.issued = min(l.end, segment.getEnd(), from+maxWriteSize)
	if w.endsAtRecord = w.issued == l.end; w.endsAtRecord {
		w.syncAt = clock.Never
	}
	if w.written == l.synced {
		l.tail.data[l.synced-l.tail.start] = kindAfterSync
	}
	to := disk.AlignUp(w.issued)
	if to > w.zeroEnd && to-from <= maxFilledWriteSize {
		to = min(to+zeroFillSize, segment.getEnd())
	}
	w.pacer.beginWrite(now, int(w.issued-w.written))
	w.dirtyEnd, w.zeroEnd = max(w.dirtyEnd, w.issued), max(w.zeroEnd, to)
	l.writeBlocks(now, from, to, l.tail.getBytesFrom(from)[:w.issued-from], w.complete)
}

// writeBlocks writes data, padded with zeros, to the blocks [from, to) of one segment.
func (l *Log) writeBlocks(now clock.Instant, from, to Position, data []byte, done disk.Completion) {
	w, size := &l.writer, int(to-from)
	if size > len(w.buffer) {
		w.buffer = disk.NewBuffer(min(disk.AlignUp(size+size/4), maxWriteSize))
	}
	if size > len(w.buffer)/8 {
		w.filledAt = now
	}
	if max(len(w.buffer), l.getBufferedCapacity()) > idleBufferSize {
		w.shrinkAt = now.Add(shrinkDelay)
	}
	clear(w.buffer[copy(w.buffer, data):size])
	w.isBusy = true
	w.segment = l.findSegment(from)
	w.segment.file.Write(w.buffer[:size], int64(from-w.segment.start), done)
}

func (l *Log) completeWrite(now clock.Instant, err error) {
	w := &l.writer
	w.isBusy = false
	w.pacer.completeWrite(now)
	if !l.checkResult(now, err, &w.isBlocked) || l.err != nil {
		w.issued, w.syncAt = w.written, now
		return
	}
	l.options.Syncs.Increment()
	w.written = w.issued
	if w.endsAtRecord {
		l.synced = w.written
	}
	for l.synced < w.written {
		next := l.synced + Position(getEntrySize(l.tail.getBytesFrom(l.synced), l.synced))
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
func (l *Log) advanceErasure(now clock.Instant) {
	w, truncation := &l.writer, l.manifest.truncation
	if l.manifest.savedTruncation != truncation || !l.IsManifestSaved() {
		return
	}
	if w.dirtyEnd <= truncation {
		l.manifest.truncation, l.manifest.isDirty = noTruncation, true
		return
	}
	from, to := disk.AlignDown(truncation), disk.AlignUp(w.dirtyEnd)
	kept := l.tail.getBytesFrom(from)[:truncation-from]
	if to-from > maxWriteSize {
		from, kept = to-maxWriteSize, nil
	}
	l.writeBlocks(now, from, to, kept, func(now clock.Instant, err error) {
		w.isBusy = false
		if l.checkResult(now, err, &w.isBlocked) {
			w.dirtyEnd = min(w.dirtyEnd, max(from, truncation))
		}
	})
}
