package graph

import (
	"iter"
	"math/bits"
	"slices"

	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// keysPerBucket is the least mean number of keys in a bucket of a column.
const keysPerBucket = 4

type columnRow struct {
	key   uint32
	value []byte
}

// rowSource returns the rows of a column by ascending key, and then false, after which it must not
// be called. A value is valid until the next call.
type rowSource func() (columnRow, bool)

func (next rowSource) iterate() iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		for row, exists := next(); exists && yield(row.key, row.value); {
			row, exists = next()
		}
	}
}

// mergeRows returns the rows of consecutive sources. Lists of toggles with one key are merged; of
// other values the last wins.
func mergeRows(sources []rowSource, holdsToggles bool) rowSource {
	type cursor struct {
		columnRow
		next       rowSource
		isConsumed bool
	}
	var cursors []*cursor
	for _, source := range sources {
		cursors = append(cursors, &cursor{next: source, isConsumed: true})
	}
	var merger toggleMerger
	var values [][]byte
	var buffer []byte
	return func() (columnRow, bool) {
		key, remaining := ^uint32(0), cursors[:0]
		for _, c := range cursors {
			exists := true
			if c.isConsumed {
				c.columnRow, exists = c.next()
			}
			if exists {
				key, remaining = min(key, c.key), append(remaining, c)
			}
		}
		cursors, values = remaining, values[:0]
		for _, c := range cursors {
			c.isConsumed = c.key == key
			if c.isConsumed {
				values = append(values, c.value)
			}
		}
		if len(values) == 0 {
			return columnRow{}, false
		} else if len(values) == 1 || !holdsToggles {
			return columnRow{key, values[len(values)-1]}, true
		}
		merger.reset()
		for _, value := range values {
			merger.addList(value)
		}
		buffer = encodeToggles(buffer[:0], merger.mergeLists())
		return columnRow{key, buffer}, true
	}
}

// column is a mapped, sorted table whose size is proportional to its rows. Its sections are the
// values, the keys, the offsets of the values and the first row of each bucket of keys.
type column struct {
	values                 []byte
	keys, offsets, buckets []uint32
	bucketShift            int
}

// computeBuckets divides the range of keys into bucketCount buckets of 2^shift keys.
func computeBuckets(keys []uint32) (shift, bucketCount int) {
	if len(keys) == 0 {
		return 0, 0
	}
	span := uint64(keys[len(keys)-1] - keys[0])
	shift = bits.Len64(span * keysPerBucket / uint64(len(keys)))
	return shift, int(span>>shift) + 1
}

// writeSparseColumn writes the sections of a column, and returns the two sizes that mapColumn needs.
func writeSparseColumn(w *sectionWriter, rows rowSource) (rowCount, valueSize uint32) {
	keys, offsets := []uint32(nil), []uint32{0}
	for key, value := range rows.iterate() {
		w.writeBytes(value)
		valueSize += uint32(len(value))
		keys, offsets = append(keys, key), append(offsets, valueSize)
	}
	w.writeSection(nil)
	shift, bucketCount := computeBuckets(keys)
	buckets := make([]uint32, bucketCount+1)
	for _, key := range keys {
		buckets[(key-keys[0])>>shift+1]++
	}
	for bucket := range bucketCount {
		buckets[bucket+1] += buckets[bucket]
	}
	for _, section := range [][]uint32{keys, offsets, buckets} {
		w.writeSection(mmap.CastSlice[byte](section))
	}
	return uint32(len(keys)), valueSize
}

// mapColumn consumes the sections of a column from reader, which is aligned.
func mapColumn(reader *wire.Reader, rowCount, valueSize uint32) (c column) {
	readSection := func(size int64) []byte {
		section := reader.Next(int(min(size, int64(reader.Len())+1)))
		reader.Next(int(computePadding(size)))
		return section
	}
	c.values = readSection(int64(valueSize))
	c.keys = mmap.CastSlice[uint32](readSection(4 * int64(rowCount)))
	c.offsets = mmap.CastSlice[uint32](readSection(4 * (int64(rowCount) + 1)))
	shift, bucketCount := computeBuckets(c.keys)
	c.bucketShift, c.buckets = shift, mmap.CastSlice[uint32](readSection(4*(int64(bucketCount)+1)))
	return c
}

func (c *column) getValue(row int) []byte { return c.values[c.offsets[row]:c.offsets[row+1]] }

func (c *column) findValue(key uint32) ([]byte, bool) {
	if len(c.keys) == 0 || key < c.keys[0] || key > c.keys[len(c.keys)-1] {
		return nil, false
	}
	bucket := (key - c.keys[0]) >> c.bucketShift
	start := c.buckets[bucket]
	position, found := slices.BinarySearch(c.keys[start:c.buckets[bucket+1]], key)
	if !found {
		return nil, false
	}
	return c.getValue(int(start) + position), true
}

func (c *column) readRows() rowSource {
	row := -1
	return func() (columnRow, bool) {
		row++
		if row == len(c.keys) {
			return columnRow{}, false
		}
		return columnRow{c.keys[row], c.getValue(row)}, true
	}
}
