// Package parallel splits index ranges among goroutines.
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
	chunkCount := (count + chunkSize - 1) / chunkSize
	var claimed atomic.Int64
	run := func(worker int) {
		for chunk := int(claimed.Add(1)) - 1; chunk < chunkCount; chunk = int(claimed.Add(1)) - 1 {
			body(worker, chunk*chunkSize, min(count, (chunk+1)*chunkSize))
		}
	}
	var group sync.WaitGroup
	for worker := 1; worker < min(workerCount, chunkCount); worker++ {
		group.Go(func() { run(worker) })
	}
	run(0)
	group.Wait()
}
