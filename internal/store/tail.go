package store

import (
	"math/bits"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
)

const (
	// Direct writes leave nothing in the page cache, so the tail grows until it holds the records of
	// recentLifetime, or maxRecentSize of them.
	recentLifetime = 500 * time.Millisecond
	maxRecentSize  = 8 << 20
	// A tail above idleTailSize is released if it does not wrap around within shrinkDelay.
	idleTailSize = 256 << 10
	shrinkDelay  = 5 * time.Second
)

// ring is a circular buffer of the log's bytes from start on. Its blocks are aligned in memory, so
// they are written without a copy.
type ring struct {
	start Position // a block boundary
	data  []byte   // its length is a power of two
}

// getSpan returns the longest prefix of [from, to) that is contiguous in memory.
func (r *ring) getSpan(from, to Position) []byte {
	if from < r.start || from >= to {
		return nil
	}
	span := r.data[from&Position(len(r.data)-1):]
	return span[:min(Position(len(span)), to-from)]
}

// putBytes stores data at position, and returns the position after it.
func (r *ring) putBytes(position Position, data []byte) Position {
	copy(r.data, data[copy(r.data[position&Position(len(r.data)-1):], data):])
	return position + Position(len(data))
}

func (l *Log) getRequiredTailStart() Position {
	size := l.options.MinRecentBytes
	if size > 0 {
		size = max(size, min(int64(l.synced)-int64(l.writer.recentStart), maxRecentSize))
	}
	return max(l.tail.start, disk.AlignDown(l.synced-min(l.synced, Position(size))))
}

// extendTail moves the log's end by size bytes, which the caller then puts into the tail.
func (l *Log) extendTail(size int) {
	from, limit := l.getRequiredTailStart(), disk.AlignUp(l.end+Position(size))
	if int(limit-from) >= len(l.tail.data) {
		l.replaceTail(l.tail.start, max(2*len(l.tail.data), int(limit-from)))
	}
	l.tail.start = max(l.tail.start, limit-min(limit, Position(len(l.tail.data))))
	l.end += Position(size)
	if !l.allocator.isEnabled || l.needsSegment() {
		l.allocator.isEnabled = true
		l.requestAdvance()
	}
}

// replaceTail moves the bytes from the block boundary start on to a new ring of at least capacity
// bytes. A write in progress keeps the former one.
func (l *Log) replaceTail(start Position, capacity int) {
	capacity = max(capacity, int(l.end-start), disk.BlockSize)
	replacement := ring{start, disk.NewBuffer(1 << bits.Len(uint(capacity-1)))}
	wrap := replacement.putBytes(start, l.tail.getSpan(start, l.end))
	replacement.putBytes(wrap, l.tail.getSpan(wrap, l.end))
	l.tail = replacement
}

// newTail returns a ring of one block of zeros, for a log that ends at end.
func newTail(end Position) ring { return ring{disk.AlignDown(end), disk.NewBuffer(disk.BlockSize)} }

// adaptTail follows the write rate. It is called for each write.
func (l *Log) adaptTail(now clock.Instant) {
	w := &l.writer
	if now.Sub(w.recentSince) >= recentLifetime {
		w.recentStart, w.recentSince = l.synced, now
	}
	if l.end-w.wrapPosition >= Position(len(l.tail.data)) {
		w.wrapPosition, w.shrinkAt = l.end, clock.Never
	}
	if len(l.tail.data) > idleTailSize {
		w.shrinkAt = min(w.shrinkAt, now.Add(shrinkDelay))
	}
}
