package graph

import (
	"iter"
	"slices"

	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

// edgeBatchLength is the number of edges whose cache misses one call of prefetch.Elements overlaps.
const edgeBatchLength = 1024

// edge is one element of an adjacency. Its row is in the low bits, which prefetch.Elements reads.
type edge uint64

func newEdge(row, target Index) edge { return edge(target)<<32 | edge(row) }

func (e edge) getRow() Index { return Index(e) }

func (e edge) getTarget() Index { return Index(e >> 32) }

// groupEdges is a stable counting sort of edges by row. It iterates lists twice, and overwrites them
// the second time.
func groupEdges(rowCount int, lists iter.Seq[[]edge]) adjacency {
	// cursors[row+1] is the next free position of the row, and so ends as the row's end offset.
	cursors := make([]uint32, rowCount+2)
	for edges := range lists {
		incrementCounts(cursors[2:], edges)
	}
	for row := 1; row < len(cursors); row++ {
		cursors[row] += cursors[row-1]
	}
	targets := mmap.MakeHugeSlice[Index](int(cursors[rowCount+1]))
	for edges := range lists {
		scatterEdges(targets, cursors[1:], edges)
	}
	return adjacency{cursors[:rowCount+1], targets}
}

// incrementCounts increments the count at the low 32 bits of each of indexes.
func incrementCounts[I Index | edge](counts []uint32, indexes []I) {
	for batch := range slices.Chunk(indexes, edgeBatchLength) {
		prefetch.Elements(counts, batch)
		for _, index := range batch {
			counts[uint32(index)]++
		}
	}
}

// scatterEdges stores each edge's target at the cursor of its row, which it advances. It overwrites edges.
func scatterEdges(targets []Index, cursors []uint32, edges []edge) {
	for batch := range slices.Chunk(edges, edgeBatchLength) {
		prefetch.Elements(cursors, batch)
		for index, e := range batch {
			batch[index] = newEdge(Index(cursors[e.getRow()]), e.getTarget())
			cursors[e.getRow()]++
		}
		prefetch.Elements(targets, batch)
		for _, e := range batch {
			targets[e.getRow()] = e.getTarget()
		}
	}
}

// reverseEdges yields the reverse of each edge whose target is one of the targetCount from firstTarget,
// with rows relative to firstTarget. It calls getRow for each row below rowCount, in order.
func reverseEdges(rowCount Index, getRow func(Index) []Index, firstTarget, targetCount Index) iter.Seq[[]edge] {
	return func(yield func([]edge) bool) {
		var batch [edgeBatchLength]edge
		count := 0
		for row := range rowCount {
			for _, target := range getRow(row) {
				offset := target - firstTarget // wraps around for a target below firstTarget
				batch[count] = newEdge(offset, row)
				count += int((uint64(offset) - uint64(targetCount)) >> 63) // offset < targetCount, without a branch
				if count == len(batch) {
					count = 0
					if !yield(batch[:]) {
						return
					}
				}
			}
		}
		yield(batch[:count])
	}
}
