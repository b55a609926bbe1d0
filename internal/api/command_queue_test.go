package api

import (
	"testing"
	"testing/synctest"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestReadAheadGrowsWithTheSubscriptionsUpToItsLimit(t *testing.T) {
	const shardCount, batchBytes = 2, 32 << 10
	for subscriptionCount, expectedBytes := range map[int]int{0: shardCount * minReadAheadBytes, 1024: 1024 * readAheadPerSubscription, 1 << 20: shardCount * maxReadAheadBytes} {
		synctest.Test(t, func(t *testing.T) {
			queue := newCommandQueue(shardCount)
			queue.resize(shardCount, subscriptionCount)
			go func() {
				defer queue.close()
				for range 100 {
					queue.pushBatch(&commandBatch{text: make([]byte, batchBytes-batchOverheadBytes)})
				}
			}()
			synctest.Wait()
			takenCount := len(queue.takeBatches())
			if takenCount*batchBytes != expectedBytes {
				t.Errorf("%d subscriptions: takeBatches returned %d bytes, expected %d", subscriptionCount, takenCount*batchBytes, expectedBytes)
			}
			for batches := queue.takeBatches(); batches != nil; batches = queue.takeBatches() {
				takenCount += len(batches)
			}
			if takenCount != 100 {
				t.Errorf("%d subscriptions: the rounds have %d batches, expected 100", subscriptionCount, takenCount)
			}
		})
	}
}

type serviceWithoutPrefetch struct{ message.Service }

func (serviceWithoutPrefetch) PrefetchSubmissions([]message.SubmissionFrom) {}

func TestBacklogsOfCommandsAndOtherTasksShareEachStep(t *testing.T) {
	queue, taskCount, commandCount := &shardQueue{}, 0, 0
	for range 3 * maxCallsPerStep {
		queue.tasks.PushBack(funcTask(func(clock.Instant, message.Service) { taskCount++ }))
		queue.commands.PushBack(funcTask(func(clock.Instant, message.Service) { commandCount++ }))
	}
	if queue.runBatchLocked(1, serviceWithoutPrefetch{}); taskCount != maxCallsPerStep || commandCount != maxCallsPerStep || !queue.hasBacklog {
		t.Errorf("a step ran %d tasks and %d commands, expected %d of each and a backlog", taskCount, commandCount, maxCallsPerStep)
	}
}
