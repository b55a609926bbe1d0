package parallel

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestEachChunkRunsOnceOnAnExclusiveWorker(t *testing.T) {
	const workerCount = 5
	type loopBody = func(worker, start, end int)
	for name, forEachChunk := range map[string]func(count, chunkSize int, body loopBody){
		"function": func(count, chunkSize int, body loopBody) { ForEachChunk(workerCount, count, chunkSize, body) },
		"pool":     NewPool(workerCount).ForEachChunk,
	} {
		random := rand.New(rand.NewPCG(1, 1))
		var isBusy [workerCount]atomic.Bool
		for iteration := range 2000 {
			visitCounts, chunkSize := make([]int, random.IntN(100)), 1+random.IntN(10)
			forEachChunk(len(visitCounts), chunkSize, func(worker, start, end int) {
				if isBusy[worker].Swap(true) || start%chunkSize != 0 || end != min(start+chunkSize, len(visitCounts)) {
					t.Errorf("%s: worker %d is busy, or [%d, %d) is not a chunk of size %d", name, worker, start, end, chunkSize)
				}
				if (iteration+start)%200 == 0 {
					time.Sleep(2 * spinTimeout) // the other goroutines exit or block
				}
				for index := start; index < end; index++ {
					visitCounts[index]++
				}
				isBusy[worker].Store(false)
			})
			if slices.ContainsFunc(visitCounts, func(count int) bool { return count != 1 }) {
				t.Fatalf("%s: visit counts are %v, expected 1 each", name, visitCounts)
			}
		}
	}
}
