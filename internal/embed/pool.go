package embed

import (
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// blockSize is the number of iterations per task in loops whose iterations take nanoseconds.
const blockSize = 1 << 15

// workerPool runs loops whose iterations are independent, so that results do not depend on workerCount.
type workerPool struct {
	workerCount     int
	done            <-chan struct{}   // may be nil
	progress        func(percent int) // may be nil
	reportedPercent int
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
	if percent -= percent % 10; p.progress != nil && percent > p.reportedPercent {
		p.reportedPercent = percent
		p.progress(percent)
	}
}

func (p *workerPool) forEachChunk(count, chunkSize int, body func(worker, start, end int)) {
	parallel.ForEachChunk(p.workerCount, count, chunkSize, body)
}

func countBlocks(count int) int { return (count + blockSize - 1) / blockSize }

// forEachAccountChunk calls body for chunks of all accounts, until cancellation. It releases the
// snapshot's pages as it advances, because the follows and the network's copy of them would double
// the peak memory if both were resident.
func (p *workerPool) forEachAccountChunk(snapshot *graph.Snapshot, body func(worker int, start, end graph.Index)) {
	const batchSize, chunkSize = 1 << 17, 512
	for first := 0; first < snapshot.AccountCount() && !p.isCancelled(); first += batchSize {
		p.forEachChunk(min(batchSize, snapshot.AccountCount()-first), chunkSize, func(worker, start, end int) {
			body(worker, graph.Index(first+start), graph.Index(first+end))
		})
		snapshot.ReleasePages()
	}
}
