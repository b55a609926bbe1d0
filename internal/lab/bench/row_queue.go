package bench

import (
	"context"
	"sync"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/lab/history"
)

// rowQueue passes trace rows to one goroutine, and never blocks the dispatcher.
type rowQueue struct {
	wake chan struct{}

	mutex  sync.Mutex
	queued deque.Deque[history.Number]
}

func newRowQueue() *rowQueue { return &rowQueue{wake: make(chan struct{}, 1)} }

func (q *rowQueue) submit(number history.Number) {
	q.mutex.Lock()
	q.queued.PushBack(number)
	q.mutex.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// takeBatch waits for queued rows. It returns none once ctx has ended.
func (q *rowQueue) takeBatch(ctx context.Context, batch []history.Number) []history.Number {
	for batch = batch[:0]; ; {
		q.mutex.Lock()
		for q.queued.Len() > 0 && len(batch) < maxBatchSize {
			batch = append(batch, q.queued.PopFront())
		}
		q.mutex.Unlock()
		if len(batch) > 0 {
			return batch
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
			return nil
		}
	}
}
