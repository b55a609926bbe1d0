package embed

import "mosaiccommons.example/hypermesh/internal/prefetch"

// sortByAngle returns the first size nodes in order of angle, then node number. The next sweep or
// sort overwrites the result.
func (l *layout) sortByAngle(size int) []sortKey {
	l.pool.forEachBlock(size, func(start, end int) {
		keys := l.sorter.keys[start:end]
		for offset, state := range l.states[start:end] {
			keys[offset] = newSortKey(state.angle, uint32(start+offset))
		}
	})
	return l.sorter.sortKeys(size)
}

// getWidth returns the relative length of the arc that a node occupies: about the root of its degree.
func (s nodeState) getWidth() uint64 { return uint64(s.weight) * uint64(s.weight) / 64 }

// spreadNodes keeps the order of the first size nodes and puts each in the middle of an arc
// proportional to its width. This is the only repulsion: without it the sweeps would contract the
// graph to a point, and with equal widths the hubs would gather in one narrow arc.
func (l *layout) spreadNodes(size int) {
	ring := l.sortByAngle(size)
	blockStarts, totalWidth := l.pool.sumBlocks(size, func(start, end int) (width uint64) {
		prefetch.Elements(l.states, ring[start:end])
		for _, key := range ring[start:end] {
			width += l.states[key.getPayload()].getWidth()
		}
		return width
	})
	halfWidthAngle := 1 << 63 / totalWidth // Q32
	l.pool.forEachBlock(size, func(start, end int) {
		prefetch.Elements(l.states, ring[start:end])
		position := blockStarts[start/blockSize]
		for _, key := range ring[start:end] {
			state := &l.states[key.getPayload()]
			state.angle = uint32((2*position + state.getWidth()) * halfWidthAngle >> 32)
			position += state.getWidth()
		}
	})
}
