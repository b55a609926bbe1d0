package embed

import "slices"

// sortKey packs a value above a unique payload, so that keys are distinct and every sorting
// algorithm puts them in the same order.
type sortKey uint64

func newSortKey(value, payload uint32) sortKey { return sortKey(value)<<32 | sortKey(payload) }

func (k sortKey) getValue() uint32 { return uint32(k >> 32) }

func (k sortKey) getPayload() uint32 { return uint32(k) }

// sortKeys sorts keys, whose payloads must be increasing, with a parallel radix sort on the values.
// It overwrites keys and scratch, which have equal lengths, and returns the one that holds the result.
func sortKeys(pool *workerPool, keys, scratch []sortKey) []sortKey {
	const digitBits, minRadixCount = 11, 512
	const digitCount = 1 << digitBits
	if len(keys) < minRadixCount {
		slices.Sort(keys)
		return keys
	}
	cursors := make([][digitCount]uint32, countBlocks(len(keys)))
	for shift := uint(32); shift < 64; shift += digitBits {
		clear(cursors)
		pool.forEachChunk(len(keys), blockSize, func(_, start, end int) {
			counts := &cursors[start/blockSize]
			for _, key := range keys[start:end] {
				counts[key>>shift%digitCount]++
			}
		})
		total := uint32(0)
		for digit := range digitCount {
			for block := range cursors {
				cursors[block][digit], total = total, total+cursors[block][digit]
			}
		}
		pool.forEachChunk(len(keys), blockSize, func(_, start, end int) {
			blockCursors := &cursors[start/blockSize]
			for _, key := range keys[start:end] {
				cursor := &blockCursors[key>>shift%digitCount]
				scratch[*cursor] = key
				*cursor++
			}
		})
		keys, scratch = scratch, keys
	}
	return keys
}
