package graph

import (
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

// transpose reverses every edge. The rows of the result are sorted.
func (a adjacency) transpose() adjacency {
	return groupEdges(int(a.countRows()), reverseEdges(a.countRows(), a.getRow, 0, a.countRows()))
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

// allocateWindow gives a the first rows with the given lengths that have at most maxLength targets
// together, and at least one target if there is any. It reuses the memory of a.
func (a *adjacency) allocateWindow(rowLengths []uint32, maxLength uint32) {
	offsets, total := append(slices.Grow(a.offsets[:0], len(rowLengths)+1), 0), uint32(0)
	for _, length := range rowLengths {
		if total > 0 && total+length > maxLength {
			break
		}
		total += length
		offsets = append(offsets, total)
	}
	*a = adjacency{offsets, slices.Grow(a.targets[:0], int(total))[:total]}
}
