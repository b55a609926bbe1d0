package graph

import (
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// adjacency is a list of index lists in compressed sparse row form.
type adjacency struct {
	offsets []uint32 // row i is targets[offsets[i]:offsets[i+1]]
	targets []Index
}

func (a adjacency) rowCount() Index { return Index(len(a.offsets) - 1) }

func (a adjacency) row(index Index) []Index {
	start, end := a.offsets[index], a.offsets[index+1]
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
	return groupPairs(int(a.rowCount()), func(yield func(Index, Index) bool) {
		for row := range a.rowCount() {
			for _, target := range a.row(row) {
				if !yield(target, row) {
					return
				}
			}
		}
	})
}

// normalizeRows sorts each row and removes its duplicates, in place.
func (a *adjacency) normalizeRows() {
	forEachInParallel(int(a.rowCount()), func(row int) { slices.Sort(a.row(Index(row))) })
	var start, length uint32
	for row := range a.rowCount() {
		end := a.offsets[row+1]
		length += uint32(copy(a.targets[length:], slices.Compact(a.targets[start:end])))
		start, a.offsets[row+1] = end, length
	}
	a.targets = a.targets[:length]
}

// forEachInParallel calls visit once for each index below count, on all available cores.
func forEachInParallel(count int, visit func(index int)) {
	const batchSize = 256
	var claimed atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 1+count/batchSize) {
		workers.Go(func() {
			for end := 0; end < count; {
				end = int(claimed.Add(batchSize))
				for index := end - batchSize; index < min(end, count); index++ {
					visit(index)
				}
			}
		})
	}
	workers.Wait()
}
