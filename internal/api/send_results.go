package api

import (
	"sync"
	"sync/atomic"

	"github.com/gammazero/deque"
	"golang.org/x/sync/semaphore"

	"mosaiccommons.example/hypermesh/internal/message"
)

// maxUnansweredLines is the window of a send stream. When it is full, the relay stops reading.
const maxUnansweredLines = 16384

type sendResult struct {
	saved    message.Saved
	err      error
	complete func(message.Saved, error) // allocated once, and reused with the batch
}

// resultBatch collects the results of the lines of one Backend.Do. Until isComplete is set, the
// relay's mutex guards it.
type resultBatch struct {
	results      []sendResult
	size         int // the number of results in use
	pendingCount int
	isComplete   atomic.Bool
	completed    signal
}

var resultBatchPool = sync.Pool{New: func() any { return new(resultBatch) }}

func (b *resultBatch) setResult(index int, saved message.Saved, err error) {
	b.results[index].saved, b.results[index].err = saved, err
	if b.pendingCount--; b.pendingCount == 0 {
		completed := b.completed // the batch can be reused as soon as isComplete is set
		b.isComplete.Store(true)
		completed.notify()
	}
}

// resultQueue passes batches from a stream's reader to its writer, in order. The writer is woken
// only when a batch completes, not when it is queued.
type resultQueue struct {
	window    *semaphore.Weighted
	completed signal
	mutex     sync.Mutex
	batches   deque.Deque[*resultBatch]
	isClosed  bool
}

func newResultQueue() *resultQueue {
	return &resultQueue{window: semaphore.NewWeighted(maxUnansweredLines), completed: newSignal()}
}

// allocateBatch returns a batch of size results. The caller has acquired size from the window.
func (q *resultQueue) allocateBatch(size int) *resultBatch {
	batch := resultBatchPool.Get().(*resultBatch)
	for len(batch.results) < size {
		index := len(batch.results)
		batch.results = append(batch.results, sendResult{complete: func(saved message.Saved, err error) { batch.setResult(index, saved, err) }})
	}
	batch.size, batch.pendingCount, batch.completed = size, size, q.completed
	batch.isComplete.Store(false)
	return batch
}

func (q *resultQueue) releaseBatch(batch *resultBatch) {
	q.window.Release(int64(batch.size))
	resultBatchPool.Put(batch)
}

func (q *resultQueue) pushBatch(batch *resultBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batches.PushBack(batch)
	if batch.isComplete.Load() {
		q.completed.notify()
	}
}

// popCompleteBatch returns the oldest batch if it is complete, and otherwise nil.
func (q *resultQueue) popCompleteBatch() *resultBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.batches.Len() == 0 || !q.batches.Front().isComplete.Load() {
		return nil
	}
	return q.batches.PopFront()
}

func (q *resultQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.completed.notify()
}

func (q *resultQueue) isDrained() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isClosed && q.batches.Len() == 0
}
