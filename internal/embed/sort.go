package embed

import "slices"

// sortKey packs a value above a unique payload, so that keys are distinct and every sorting
// algorithm puts them in the same order.
type sortKey uint64

func newSortKey(value, payload uint32) sortKey { return sortKey(value)<<32 | sortKey(payload) }

func (k sortKey) getValue() uint32 { return uint32(k >> 32) }

func (k sortKey) getPayload() uint32 { return uint32(k) }

const (
	digitBits  = 11
	digitCount = 1 << digitBits
	// minRadixCount is the number of keys below which a comparison sort is faster.
	minRadixCount = 512
	// A segment is the keys that one task moves. Its counters are summed serially, so segments are few.
	minSegmentSize    = 8 * digitCount
	segmentsPerWorker = 4
)

// sorter is a parallel radix sort with reusable buffers.
type sorter struct {
	pool          *workerPool
	keys, scratch []sortKey
	cursors       [][digitCount]uint32 // by segment
}

func newSorter(pool *workerPool, capacity int) *sorter {
	return &sorter{pool: pool, keys: makeArray[sortKey](pool, capacity), scratch: makeArray[sortKey](pool, capacity)}
}

// sortKeys returns the first count of s.keys in order. Their payloads must be increasing. The result
// aliases s.keys or s.scratch.
func (s *sorter) sortKeys(count int) []sortKey {
	keys, scratch := s.keys[:count], s.scratch[:count]
	if count < minRadixCount {
		slices.Sort(keys)
		return keys
	}
	for shift := uint(32); shift < 64; shift += digitBits {
		s.sortByDigit(scratch, keys, shift)
		keys, scratch = scratch, keys
	}
	return keys
}

// sortByDigit is a stable counting sort from keys to sorted, by the digit at bit shift.
func (s *sorter) sortByDigit(sorted, keys []sortKey, shift uint) {
	segmentSize := max(minSegmentSize, len(keys)/(segmentsPerWorker*s.pool.workerCount)+1)
	segmentCount := (len(keys) + segmentSize - 1) / segmentSize
	s.cursors = slices.Grow(s.cursors[:0], segmentCount)[:segmentCount]
	s.pool.ForEachChunk(len(keys), segmentSize, func(_, start, end int) {
		counts := &s.cursors[start/segmentSize]
		clear(counts[:])
		for _, key := range keys[start:end] {
			counts[key>>(shift%64)%digitCount]++
		}
	})
	digitStarts := s.accumulateCounts()
	s.pool.ForEachChunk(len(keys), segmentSize, func(_, start, end int) {
		cursors := s.cursors[start/segmentSize]
		for digit := range cursors {
			cursors[digit] += digitStarts[digit]
		}
		for _, key := range keys[start:end] {
			cursor := &cursors[key>>(shift%64)%digitCount]
			sorted[*cursor] = key
			*cursor++
		}
	})
}

// accumulateCounts replaces each count in s.cursors by that of the earlier segments, and returns
// the number of keys with a lower digit.
func (s *sorter) accumulateCounts() *[digitCount]uint32 {
	var totals [digitCount]uint32
	for segment := range s.cursors {
		counts := &s.cursors[segment]
		for digit, count := range counts {
			counts[digit], totals[digit] = totals[digit], totals[digit]+count
		}
	}
	var start uint32
	for digit, total := range &totals {
		totals[digit], start = start, start+total
	}
	return &totals
}
