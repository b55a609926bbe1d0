package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"mosaiccommons.example/hypermesh/internal/disk"
)

// readAheadSize is how much a sequential read fetches from the disk.
const (
	readAheadSize = 64 << 10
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
	data := l.loadBytes(position, headerSize)
	if size := getEntrySize(data, position); size > len(data) {
		data = l.loadBytes(position, size)
	}
	record, isValid := decodeEntry(data, position)
	if !isValid {
		return nil, l.describeDamage(position)
	}
	return record, nil
}

// FindLoad is disk.File.FindLoad for Read(position). It returns nil once for the position whose load ran last, so
// that a caller makes progress even if the load fails.
func (l *Log) FindLoad(position Position) (load func()) {
	if position >= l.tail.start || l.lastLoad.CompareAndSwap(uint64(position)+1, 0) {
		return nil
	}
	cached := l.cache.getBytesFrom(position)
	if size := getEntrySize(cached, position); size > 0 && size <= len(cached) {
		return nil
	}
	var loads []func()
	for part := range l.iterateFileRanges(position, position+readAheadSize) {
		if loadPart := part.file.FindLoad(part.offset, part.size); loadPart != nil {
			loads = append(loads, loadPart)
		}
	}
	if loads == nil {
		return nil
	}
	return joinLoads(append(loads, func() { l.lastLoad.Store(uint64(position) + 1) }))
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
	var loads []func()
	for position, end := from, min(from+MaxEntrySize, l.tail.start); position < end; {
		segment := l.findSegment(position)
		if segment == nil || segment.file == nil {
			break
		}
		offset := int64(position - segment.start)
		if loadBatch := segment.file.FindLoad(offset, int(min(end, segment.getEnd())-position)); loadBatch != nil {
			loads = append(loads, loadBatch)
			if loadAhead := segment.file.FindLoad(offset, int(min(from+batchLoadSize, l.tail.start, segment.getEnd())-position)); loadAhead != nil {
				loads = append(loads, loadAhead)
			}
		}
		position = segment.getEnd()
	}
	if loads == nil {
		return nil
	}
	return joinLoads(loads)
}

// AwaitLoad is disk.File.AwaitLoad for Read, ReadFingerprint and Truncate at position.
func (l *Log) AwaitLoad(position Position) (isLoaded bool) {
	if position < l.start || position > l.end {
		return true
	}
	from := disk.AlignDown(max(position, l.start+fingerprintSpan) - fingerprintSpan)
	for part := range l.iterateFileRanges(from, position+readAheadSize) {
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
		return buffer, from, l.describeDamage(from)
	}
	return buffer[:len(buffer)+int(next-from)], next, nil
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

func (l *Log) describeDamage(position Position) error {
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
	size = max(size, disk.BlockSize)
	if position > l.cache.start && position <= l.cache.getEnd()+disk.BlockSize {
		size = readAheadSize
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
