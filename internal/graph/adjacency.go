package graph

import (
	"iter"
	"slices"

	"mosaiccommons.example/hypermesh/internal/parallel"
)

// accountsPerTask is the unit of work of parallel loops.
const accountsPerTask = 256

// adjacency is a list of index lists in compressed sparse row form.
type adjacency struct {
	offsets []uint32 // row i is targets[offsets[i]:offsets[i+1]]
	targets []Index
}

func (a adjacency) countRows() Index { return Index(len(a.offsets) - 1) }

func (a adjacency) getRow(index Index) []Index { return a.getRows(index, index+1) }

// getRows returns the concatenation of the rows from startRow up to, but excluding, endRow.
func (a adjacency) getRows(startRow, endRow Index) []Index {
	start, end := a.offsets[startRow], a.offsets[endRow]
	return a.targets[start:end:end]
}

// groupPairs is a stable counting sort of (row, target) pairs by row. It iterates pairs twice.
func groupPairs(rowCount int, pairs iter.Seq2[Index, Index]) adjacency {
	// cursors[row+1] is the next free position of the row, and so ends as the row's end offset.
	cursors := make([]uint32, rowCount+2)
	for row := range pairs {
		cursors[row+2]++
	}
	for row := 1; row < len(cursors); row++ {
		cursors[row] += cursors[row-1]
	}
	targets := make([]Index, cursors[rowCount+1])
	for row, target := range pairs {
		targets[cursors[row+1]] = target
		cursors[row+1]++
	}
	return adjacency{cursors[:rowCount+1], targets}
}

// transpose reverses every edge. The rows of the result are sorted.
func (a adjacency) transpose() adjacency {
	return groupPairs(int(a.countRows()), func(yield func(Index, Index) bool) {
		for row := range a.countRows() {
			for _, target := range a.getRow(row) {
				if !yield(target, row) {
					return
				}
			}
		}
	})
}

// normalizeRows sorts each row and removes its duplicates, in place.
func (a *adjacency) normalizeRows() {
	parallel.ForEachChunk(0, int(a.countRows()), accountsPerTask, func(_, start, end int) {
		for row := start; row < end; row++ {
			slices.Sort(a.getRow(Index(row)))
		}
	})
	var start, length uint32
	for row := range a.countRows() {
		end := a.offsets[row+1]
		length += uint32(copy(a.targets[length:], slices.Compact(a.targets[start:end])))
		start, a.offsets[row+1] = end, length
	}
	a.targets = a.targets[:length]
}
