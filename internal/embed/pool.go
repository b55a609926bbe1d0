package embed

import (
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// blockSize is the number of iterations per task in loops whose iterations take nanoseconds. One
// call of prefetch.Elements covers a block.
const blockSize = 1 << 11

// prefetchRowDistance is the number of accounts by which prefetching leads a pass over the follows.
const prefetchRowDistance = 4

// workerPool runs loops whose iterations are independent, so that results do not depend on workerCount.
type workerPool struct {
	*parallel.Pool
	workerCount     int
	done            <-chan struct{}   // may be nil
	progress        func(percent int) // may be nil
	reportedPercent int
}

func newWorkerPool(workerCount int) *workerPool {
	return &workerPool{Pool: parallel.NewPool(workerCount), workerCount: workerCount}
}

func (p *workerPool) isCancelled() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// reportProgress reports multiples of 10, once each.
func (p *workerPool) reportProgress(percent int) {
	percent -= percent % 10
	if p.progress != nil && percent > p.reportedPercent {
		p.reportedPercent = percent
		p.progress(percent)
	}
}

func (p *workerPool) forEachBlock(count int, body func(start, end int)) {
	p.ForEachChunk(count, blockSize, func(_, start, end int) { body(start, end) })
}

// mapBlocks returns the result of body for each block of [0, count).
func mapBlocks[T any](pool *workerPool, count int, body func(start, end int) T) []T {
	results := make([]T, (count+blockSize-1)/blockSize)
	pool.forEachBlock(count, func(start, end int) { results[start/blockSize] = body(start, end) })
	return results
}

// sumBlocks returns the sum of the results of body before each block of [0, count), and over all.
func (p *workerPool) sumBlocks(count int, body func(start, end int) uint64) (prefixSums []uint64, total uint64) {
	prefixSums = mapBlocks(p, count, body)
	for block, sum := range prefixSums {
		prefixSums[block], total = total, total+sum
	}
	return prefixSums, total
}

// forEachAccountChunk calls body for chunks of all accounts, until cancellation. It releases the
// snapshot's pages as it advances, because the follows and the network's copy of them would double
// the peak memory if both were resident.
func (p *workerPool) forEachAccountChunk(snapshot *graph.Snapshot, body func(worker int, start, end graph.Index)) {
	const chunkSize = 512
	releaseInterval := 1 << 17
	if snapshot.RevisionCount() > 0 { // layers can be several times as large as their base
		releaseInterval = 1 << 15
	}
	p.ForEachChunk(snapshot.AccountCount(), chunkSize, func(worker, start, end int) {
		if p.isCancelled() {
			return
		}
		body(worker, graph.Index(start), graph.Index(end))
		if end%releaseInterval == 0 || end == snapshot.AccountCount() {
			snapshot.ReleasePages()
		}
	})
}

// makeArray is mmap.MakeHugeSlice with the page faults divided among the workers. In a loop over
// blocks they would all fault on the same huge page, and the kernel would clear one for each.
func makeArray[T any](pool *workerPool, count int) []T {
	values := mmap.MakeHugeSlice[T](count)
	data := mmap.CastSlice[byte](values)
	pool.ForEachChunk(len(data), mmap.HugePageSize, func(_, start, _ int) { data[start] = 0 })
	return values
}

// countNonzero is sumBlocks for the number of values that are not 0.
func countNonzero(pool *workerPool, values []uint32) (prefixSums []uint64, total uint64) {
	return pool.sumBlocks(len(values), func(start, end int) (count uint64) {
		for _, value := range values[start:end] {
			count += uint64(min(value, 1))
		}
		return count
	})
}
