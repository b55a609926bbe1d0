package store

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

const (
	// Direct writes leave nothing in the page cache, so records stay in memory for recentLifetime.
	recentLifetime = time.Second
	maxRecentSize  = 16 << 20
	// recentSizeDivisor sets the size of a tail relative to that of all recent records.
	recentSizeDivisor = 16
)

// formerTail is a full buffer that stays readable.
type formerTail struct {
	window
	rotatedAt clock.Instant
}

// extendTail moves the log's end by size bytes, which the caller then appends to the tail.
func (l *Log) extendTail(size int) {
	if len(l.tail.data)+size > cap(l.tail.data) {
		l.rotateTail(size)
	}
	l.end += Position(size)
	if !l.allocator.isEnabled || l.needsSegment() {
		l.allocator.isEnabled = true
		l.requestAdvance()
	}
}

// rotateTail moves the records that are not synced to a buffer with room for size more bytes. That
// is normally the buffer of an expired formerTail.
func (l *Log) rotateTail(size int) {
	from, buffer, recentSize := disk.AlignDown(l.synced), l.tail.data, l.options.MinRecentBytes
	if recentSize > 0 && from > l.tail.start {
		l.recent = append(l.recent, formerTail{l.tail, l.writer.startedAt})
		buffer = l.expireFormerTails()
		recentSize = max(recentSize, int64(from-l.recent[0].start))
	}
	kept := l.tail.getBytesFrom(from)
	needed := len(kept) + size + int(recentSize/recentSizeDivisor)
	// A log with one buffer needs little just after a sync, and all of it again before the next.
	isOversized := cap(buffer)/8 > needed && (recentSize > 0 || cap(buffer) > idleBufferSize)
	if cap(buffer) < 2*needed || isOversized {
		buffer = make([]byte, 0, 3*needed)
	}
	l.tail = window{from, append(buffer[:0], kept...)}
}

// expireFormerTails returns the buffer of the last one that it removes, or nil.
func (l *Log) expireFormerTails() (buffer []byte) {
	for len(l.recent) > 1 {
		requiredSize := l.options.MinRecentBytes
		if l.writer.startedAt.Sub(l.recent[0].rotatedAt) < recentLifetime {
			requiredSize = maxRecentSize
		}
		if int64(l.synced-l.recent[1].start) < requiredSize {
			break
		}
		buffer = l.recent[0].data
		l.recent = slices.Delete(l.recent, 0, 1)
	}
	return buffer
}

// releaseTail keeps only the records that are not synced.
func (l *Log) releaseTail() {
	from := disk.AlignDown(l.synced)
	l.tail, l.recent = window{from, slices.Clone(l.tail.getBytesFrom(from))}, nil
}

// hasOversizedTail reports whether the buffers were sized for a higher write rate.
func (l *Log) hasOversizedTail(now clock.Instant) bool {
	return len(l.recent) > 0 && now.Sub(l.recent[len(l.recent)-1].rotatedAt) >= shrinkDelay && l.getBufferedCapacity() > idleBufferSize
}

// getBufferedBytes returns the bytes in memory from position on. They end with a whole entry.
func (l *Log) getBufferedBytes(position Position) []byte {
	if position >= l.tail.start {
		return l.tail.getBytesFrom(position)
	}
	for _, former := range slices.Backward(l.recent) {
		if position >= former.start {
			return former.getBytesFrom(position)
		}
	}
	return nil
}

func (l *Log) getBufferedCapacity() int {
	capacity := cap(l.tail.data)
	for _, former := range l.recent {
		capacity += cap(former.data)
	}
	return capacity
}
