package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"mosaiccommons.example/hypermesh/internal/disk"
)

const (
	// A read from the disk fetches at least minReadSize, and windowSize if it is sequential and need not wait for that.
	minReadSize   = 2 * disk.BlockSize
	windowSize    = 64 << 10
	batchLoadSize = 1 << 20
)

// fingerprintSpan is the size of a fingerprint and the entry's trailer.
const fingerprintSpan = 8 + 1

// ErrOutOfRange reports a position outside [Start, End).
var ErrOutOfRange = errors.New("position is outside the log")

// window is a copy in memory of the log's bytes from start on.
type window struct {
	start Position
	data  []byte
}

func (w window) getEnd() Position { return w.start + Position(len(w.data)) }

// getBytesFrom returns nil if the window does not contain position.
func (w window) getBytesFrom(position Position) []byte {
	if position < w.start || position > w.getEnd() {
		return nil
	}
	return w.data[position-w.start:]
}

// Read returns the record at position. The slice is valid until the next call of any method.
// The error is ErrOutOfRange, or ErrDamaged if no valid entry starts there.
func (l *Log) Read(position Position) ([]byte, error) {
	if err := l.checkRange(position); err != nil {
		return nil, err
	}
	record, isValid := l.readEntry(position)
	if !isValid {
		return nil, l.reportDamage(position)
	}
	return record, nil
}

// readEntry is Read for a position at which no entry need start.
func (l *Log) readEntry(position Position) (record []byte, isValid bool) {
	if position >= l.end {
		return nil, false
	}
	data := l.loadBytes(position, headerSize)
	if size := getEntrySize(data, position); size > len(data) {
		data = l.loadBytes(position, size)
	}
	return decodeEntry(data, position)
}

// SearchEntryStart returns the start of the entry that contains position, or position if there is no valid one. It
// reads backwards from position, in steps of stepSize bytes.
func (l *Log) SearchEntryStart(position Position, stepSize int) Position {
	if _, isValid := l.readEntry(position); isValid {
		return position
	}
	limit := max(l.start, position-min(position, MaxEntrySize))
	for end := position; end > limit; {
		from := max(limit, end-min(end, Position(stepSize)))
		data := l.loadBytes(from, int(end-from)+headerSize)
		for offset := min(int(end-from), len(data)) - 1; offset >= 0; offset-- {
			start := from + Position(offset)
			if data[offset] != kindPlain && data[offset] != kindAfterSync || start+Position(getEntrySize(data[offset:], start)) <= position {
				continue
			}
			if _, isValid := l.readEntry(start); isValid {
				return start
			}
			data = l.loadBytes(from, offset+headerSize) // that read may have replaced it
			offset = min(offset, len(data))
		}
		end = from
	}
	return position
}

// FindLoad is disk.File.FindLoad for Read(position).
func (l *Log) FindLoad(position Position) (load func()) {
	return l.FindEntryLoad(position, position+MaxEntrySize)
}

// FindEntryLoad is FindLoad for an entry that lies within [from, to). It returns nil once for the range whose load ran
// last, so that a caller makes progress even if the load fails.
func (l *Log) FindEntryLoad(from, to Position) (load func()) {
	if from >= l.tail.start || l.lastLoad.CompareAndSwap(uint64(from)+1, 0) {
		return nil
	}
	cached := l.cache.getBytesFrom(from)
	if size := getEntrySize(cached, from); size > 0 && size <= len(cached) || Position(len(cached)) >= to-from {
		return nil
	}
	if load = l.findRangeLoad(from, max(to, from+minReadSize)); load == nil {
		l.lastProbe = from + 1
		return nil
	}
	return joinLoads([]func(){load, func() { l.lastLoad.Store(uint64(from) + 1) }})
}

func (l *Log) findRangeLoad(from, to Position) (load func()) {
	var loads []func()
	for part := range l.iterateFileRanges(from, to) {
		if loadPart := part.file.FindLoad(part.offset, part.size); loadPart != nil {
			loads = append(loads, loadPart)
		}
	}
	if loads == nil {
		return nil
	}
	return joinLoads(loads)
}

type fileRange struct {
	file   disk.File
	offset int64
	size   int
}

// iterateFileRanges yields the parts of [from, to) that a read takes from the disk.
func (l *Log) iterateFileRanges(from, to Position) iter.Seq[fileRange] {
	return func(yield func(fileRange) bool) {
		for position, end := from, min(to, l.tail.start); position < end; {
			segment := l.findSegment(position)
			if segment == nil || segment.file == nil ||
				!yield(fileRange{segment.file, int64(position - segment.start), int(min(end, segment.getEnd()) - position)}) {
				return
			}
			position = segment.getEnd()
		}
	}
}

// FindBatchLoad is disk.File.FindLoad for ReadBatch at position from. The load includes the following batches.
func (l *Log) FindBatchLoad(from Position) (load func()) {
	if l.findRangeLoad(from, from+MaxEntrySize) == nil {
		return nil
	}
	return l.findRangeLoad(from, from+batchLoadSize)
}

// AwaitLoad is disk.File.AwaitLoad for Read, ReadFingerprint and Truncate at position.
func (l *Log) AwaitLoad(position Position) (isLoaded bool) {
	if position < l.start || position > l.end {
		return true
	}
	return l.AwaitEntryLoad(disk.AlignDown(max(position, l.start+fingerprintSpan)-fingerprintSpan), position+MaxEntrySize)
}

// AwaitEntryLoad is disk.File.AwaitLoad for the Read of an entry that lies within [from, to).
func (l *Log) AwaitEntryLoad(from, to Position) (isLoaded bool) {
	if l.lastProbe == from+1 {
		return true
	}
	return awaitRanges(l.iterateFileRanges(from, max(to, from+minReadSize)))
}

// PrepareAwaitLoad returns a function that is disk.File.AwaitLoad for Read(position). That may run on any goroutine.
func (l *Log) PrepareAwaitLoad(position Position) (awaitLoad func() (isLoaded bool)) {
	parts := slices.Collect(l.iterateFileRanges(position, position+MaxEntrySize))
	return func() bool { return awaitRanges(slices.Values(parts)) }
}

func awaitRanges(parts iter.Seq[fileRange]) (areLoaded bool) {
	for part := range parts {
		if !part.file.AwaitLoad(part.offset, part.size) {
			return false
		}
	}
	return true
}

func joinLoads(loads []func()) func() {
	return func() {
		for _, load := range loads {
			load()
		}
	}
}

// ReadBatch appends to buffer at most MaxEntrySize bytes of whole entries in [from, to), and at
// least one entry. Both positions must be record boundaries. The errors are those of Read.
func (l *Log) ReadBatch(buffer []byte, from, to Position) (extended []byte, next Position, err error) {
	if err := l.checkRange(from); err != nil {
		return buffer, from, err
	}
	size := int(min(min(to, l.end)-from, MaxEntrySize))
	buffer = slices.Grow(buffer, size)
	entries := buffer[len(buffer):][:size]
	entries = entries[:l.copyBytes(entries, from)]
	for next = from; ; {
		entry := entries[next-from:]
		entrySize := getEntrySize(entry, next)
		isValid := entrySize > 0 && entrySize <= len(entry)
		if isValid && next < l.tail.start {
			_, isValid = decodeEntry(entry, next)
		}
		if !isValid {
			break
		}
		next += Position(entrySize)
	}
	if next == from {
		return buffer, from, l.reportDamage(from)
	}
	return buffer[:len(buffer)+int(next-from)], next, nil
}

// PrepareBatchRead returns a function that reads the entries in [from, to), which must be record boundaries within the log.
// That may run on any goroutine. Its Batch is empty if an entry is damaged, or has been trimmed meanwhile.
func (l *Log) PrepareBatchRead(from, to Position) func() Batch {
	diskEnd := min(to, max(from, l.tail.start))
	parts, tail := slices.Collect(l.iterateFileRanges(from, to)), make([]byte, to-diskEnd)
	l.copyBytes(tail, diskEnd)
	return func() Batch {
		entries, size := make([]byte, to-from), 0
		for _, part := range parts {
			_, _ = part.file.ReadAt(entries[size:][:part.size], part.offset) // ParseBatch notices what is missing
			size += part.size
		}
		copy(entries[diskEnd-from:], tail)
		batch, _ := ParseBatch(from, entries)
		return batch
	}
}

// ReadFingerprint returns the last 8 bytes of the record that ends at position end, or 0 if the log
// does not have them.
func (l *Log) ReadFingerprint(end Position) uint64 {
	var last [fingerprintSpan]byte
	if end < l.start+Position(len(last)) || end > l.end || l.copyBytes(last[:], end-Position(len(last))) < len(last) {
		return 0
	}
	return binary.LittleEndian.Uint64(last[:])
}

func (l *Log) checkRange(position Position) error {
	if position < l.start || position >= l.end {
		return fmt.Errorf("%s: %w: %d is not in [%d, %d)", l.name, ErrOutOfRange, position, l.start, l.end)
	}
	return nil
}

func (l *Log) reportDamage(position Position) error {
	l.noteDamage(position)
	return fmt.Errorf("%s: position %d: %w", l.name, position, ErrDamaged)
}

// loadBytes returns the bytes from position on: at least size of them, if that many are readable.
func (l *Log) loadBytes(position Position, size int) []byte {
	if data := l.tail.getSpan(position, l.end); len(data) >= size {
		return data
	}
	if data := l.cache.getBytesFrom(position); len(data) >= size {
		return data
	}
	size = max(size, minReadSize)
	if position > l.cache.start && position <= l.cache.getEnd()+disk.BlockSize && l.findRangeLoad(position, position+windowSize) == nil {
		size = max(size, windowSize)
	}
	size = int(min(Position(size), l.end-position))
	data := slices.Grow(l.cache.data[:0], size)[:size]
	l.cache = window{position, data[:l.copyBytes(data, position)]}
	return l.cache.data
}

// copyBytes fills destination from the disk and from memory, and returns how many bytes were readable.
func (l *Log) copyBytes(destination []byte, position Position) int {
	size := 0
	if position < l.tail.start {
		size = l.readSegments(destination[:min(Position(len(destination)), l.tail.start-position)], position)
	}
	for {
		count := copy(destination[size:], l.tail.getSpan(position+Position(size), l.end))
		size += count
		if count == 0 {
			return size
		}
	}
}

// readSegments fills destination from the disk, and returns how many bytes were readable.
// An I/O error is damage like any other, so callers need only the count.
func (l *Log) readSegments(destination []byte, position Position) int {
	l.noteRead(position, position+Position(len(destination)))
	total := 0
	for total < len(destination) {
		segment := l.findSegment(position)
		if segment == nil || segment.file == nil {
			break
		}
		part := destination[total:][:min(Position(len(destination)-total), segment.getEnd()-position)]
		size, _ := segment.file.ReadAt(part, int64(position-segment.start))
		total, position = total+size, position+Position(size)
		if size < len(part) {
			break
		}
	}
	return total
}
