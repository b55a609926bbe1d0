// Package parallel splits index ranges among goroutines, and reuses goroutines for short tasks.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ForEachChunk calls body for each chunk [start, end) of [0, count) and returns when all calls have
// returned. Chunk boundaries are multiples of chunkSize whatever workerCount is, so results that
// depend only on the chunk are reproducible. worker is below workerCount and identifies the calling
// goroutine, for scratch buffers. A workerCount of 0 selects GOMAXPROCS.
func ForEachChunk(workerCount, count, chunkSize int, body func(worker, start, end int)) {
	if workerCount <= 0 {
		workerCount = runtime.GOMAXPROCS(0)
	}
	l := newLoop(count, chunkSize, body)
	for worker := 1; worker < min(workerCount, l.chunkCount); worker++ {
		go l.runChunks(worker)
	}
	l.runChunks(0)
	l.completion.Wait()
}

// loop hands out the chunks of one range. It is complete when they are, so a worker that the
// operating system starts late delays nothing.
type loop struct {
	count, chunkSize, chunkCount int
	body                         func(worker, start, end int)
	claimedCount, remainingCount atomic.Int64
	completion                   sync.WaitGroup
}

func newLoop(count, chunkSize int, body func(worker, start, end int)) *loop {
	l := &loop{count: count, chunkSize: chunkSize, chunkCount: (count + chunkSize - 1) / chunkSize, body: body}
	if l.chunkCount > 0 {
		l.remainingCount.Store(int64(l.chunkCount))
		l.completion.Add(1)
	}
	return l
}

func (l *loop) runChunks(worker int) {
	var completedCount int64
	for chunk := int(l.claimedCount.Add(1)) - 1; chunk < l.chunkCount; chunk = int(l.claimedCount.Add(1)) - 1 {
		l.body(worker, chunk*l.chunkSize, min(l.count, (chunk+1)*l.chunkSize))
		completedCount++
	}
	if completedCount > 0 && l.remainingCount.Add(-completedCount) == 0 {
		l.completion.Done()
	}
}
