package api

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/gammazero/deque"
	"golang.org/x/sync/semaphore"

	"mosaiccommons.example/hypermesh/internal/message"
)

// unansweredLinesPerShard sizes the window of a send stream. When it is full, the relay stops reading.
const unansweredLinesPerShard = 16384

func (h *Handler) getWindowSize() int64 {
	return int64(unansweredLinesPerShard * h.countShards())
}

type sendResult struct {
	saved    message.Saved
	err      error
	complete func(message.Saved, error) // allocated once, and reused with the batch
	// gateRefusal replaces a final result that the gate has not passed.
	gateRefusal error
	// remoteMembers is the JSON after the index, if a remote shard or an adopter has answered.
	remoteMembers []byte
}

// resultBatch collects the results of one lineBatch, which any shard can complete.
type resultBatch struct {
	results []sendResult // its length is a power of two
	size    int          // the number of results in use
	// pendingCount counts the incomplete results, and 1 until every shard has read its lines.
	pendingCount atomic.Int32
	notify       func()
}

// resultBatchPools[i] holds the batches with 1<<i results, so that a short batch holds little memory.
var resultBatchPools [bits.UintSize]sync.Pool

func getResultBatchPool(size int) (pool *sync.Pool, capacity int) {
	class := bits.Len(uint(max(size, 1) - 1))
	return &resultBatchPools[class], 1 << class
}

func allocateResultBatch(size int, notify func()) *resultBatch {
	pool, capacity := getResultBatchPool(size)
	batch, _ := pool.Get().(*resultBatch)
	if batch == nil {
		batch = &resultBatch{results: make([]sendResult, capacity)}
		for index := range batch.results {
			result := &batch.results[index]
			result.complete = func(saved message.Saved, err error) {
				result.saved, result.err = saved, err
				batch.releaseCount()
			}
		}
	}
	batch.size, batch.notify = size, notify
	batch.pendingCount.Store(int32(size) + 1)
	return batch
}

func (b *resultBatch) releaseCount() {
	notify := b.notify // the batch can be reused as soon as the count is 0
	if b.pendingCount.Add(-1) == 0 {
		notify()
	}
}

// heldResults are those of one lineBatch and shard that must pass its gate.
type heldResults struct {
	indexes []int
	kind    answerKind
}

func (h *heldResults) addResult(index int, kind answerKind) {
	if kind != ungatedAnswer {
		h.indexes, h.kind = append(h.indexes, index), max(h.kind, kind)
	}
}

// passGate keeps the results of lines incomplete until the gate has decided. A line that it refuses suspends no pair: a later
// line can be saved only if the state was the latest, and so the repetition gets the answer that was withheld.
func (h *heldResults) passGate(lines *lineBatch, shardIndex int) {
	if len(h.indexes) == 0 || lines.owner.handler.leases == nil {
		return
	}
	batch, indexes := lines.results, h.indexes
	batch.pendingCount.Add(1)
	lines.owner.handler.getShard(shardIndex).gate.addWaiter(h.kind, func(err error) {
		for _, index := range indexes {
			batch.results[index].gateRefusal = err
		}
		batch.releaseCount()
	})
}

// applyGateRefusals prepares gateRefusal for its next use.
func (b *resultBatch) applyGateRefusals() {
	for index := range b.size {
		if result := &b.results[index]; result.gateRefusal != nil {
			result.err, result.gateRefusal = replaceAnswer(result.err, result.gateRefusal), nil
		}
	}
}

// resultQueue passes batches from a stream's reader to its pump, in order. The pump is notified
// when a batch completes, not when it is queued.
type resultQueue struct {
	notify                func()
	window, accountWindow *semaphore.Weighted
	windowSize            int64
	nextIndex             uint64 // owned by the pump
	prefix                string // of each result; set before the first batch

	mutex   sync.Mutex
	batches deque.Deque[*resultBatch]
}

// pushBatch waits until the windows have space for size results, and returns their batch.
func (q *resultQueue) pushBatch(ctx context.Context, size int) (*resultBatch, error) {
	if err := q.window.Acquire(ctx, int64(size)); err != nil {
		return nil, err
	}
	if err := q.accountWindow.Acquire(ctx, int64(size)); err != nil {
		q.window.Release(int64(size))
		return nil, err
	}
	batch := allocateResultBatch(size, q.notify)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batches.PushBack(batch)
	return batch, nil
}

// releaseLines returns the lines whose results were written to the windows.
func (q *resultQueue) releaseLines(count int) {
	q.accountWindow.Release(int64(count))
	q.window.Release(int64(count))
}

// popCompleteBatch returns the oldest batch if it is complete, and otherwise nil.
func (q *resultQueue) popCompleteBatch() *resultBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.batches.Len() == 0 || q.batches.Front().pendingCount.Load() > 0 {
		return nil
	}
	return q.batches.PopFront()
}

// appendComplete appends about flushSize bytes of results at most, and returns their number.
func (q *resultQueue) appendComplete(output []byte, destination *stream) (_ []byte, count int) {
	for len(output) < flushSize {
		batch := q.popCompleteBatch()
		if batch == nil {
			return output, count
		}
		batch.applyGateRefusals()
		destination.handler.resolveRefusals(batch.size, func(index int) error { return batch.results[index].err })
		for index := range batch.size {
			output = append(output, q.prefix...)
			if result := &batch.results[index]; len(result.remoteMembers) > 0 {
				output = appendRemoteResult(output, q.nextIndex, result)
			} else if result.err == nil {
				output = appendSaved(output, q.nextIndex, &result.saved)
			} else {
				output = appendRefused(output, q.nextIndex, destination.handler.reportError(result.err))
			}
			output = append(output, destination.format.resultSuffix...)
			q.nextIndex++
		}
		count += batch.size
		batch.notify = nil
		pool, _ := getResultBatchPool(batch.size)
		pool.Put(batch)
	}
	q.notify()
	return output, count
}
