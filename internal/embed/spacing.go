package embed

// sortByAngle returns the first size nodes in order of angle, then node number. The next sweep or
// sort overwrites the result.
func (l *layout) sortByAngle(size int) []sortKey {
	l.pool.forEachChunk(size, blockSize, func(_, start, end int) {
		for node := start; node < end; node++ {
			l.keys[node] = newSortKey(l.states[node].angle, uint32(node))
		}
	})
	return sortKeys(l.pool, l.keys[:size], l.scratch[:size])
}

// getWidth returns the relative length of the arc that a node occupies: about the root of its degree.
func (s nodeState) getWidth() uint64 { return uint64(s.weight) * uint64(s.weight) / 64 }

// spreadNodes keeps the order of the first size nodes and puts each in the middle of an arc
// proportional to its width. This is the only repulsion: without it the sweeps would contract the
// graph to a point, and with equal widths the hubs would gather in one narrow arc.
func (l *layout) spreadNodes(size int) {
	ring := l.sortByAngle(size)
	blockStarts := make([]uint64, countBlocks(size)+1)
	l.pool.forEachChunk(size, blockSize, func(_, start, end int) {
		var width uint64
		for _, key := range ring[start:end] {
			width += l.states[key.getPayload()].getWidth()
		}
		blockStarts[start/blockSize+1] = width
	})
	for block := 1; block < len(blockStarts); block++ {
		blockStarts[block] += blockStarts[block-1]
	}
	halfWidthAngle := 1 << 63 / blockStarts[len(blockStarts)-1] // Q32
	l.pool.forEachChunk(size, blockSize, func(_, start, end int) {
		position := blockStarts[start/blockSize]
		for _, key := range ring[start:end] {
			state := &l.states[key.getPayload()]
			state.angle = uint32((2*position + state.getWidth()) * halfWidthAngle >> 32)
			position += state.getWidth()
		}
	})
}
