package api

import "sync"

const (
	// A stream's read-ahead is readAheadPerSubscription for each of its subscriptions, within these bounds for each shard.
	// The upper one is about 8,000 commands, which hold a shard's mutex for about 15 ms.
	minReadAheadBytes, maxReadAheadBytes = 128 << 10, 1 << 20
	readAheadPerSubscription             = 512
	batchOverheadBytes                   = 4 << 10 // so that the number of small batches is bounded too
)

// commandQueue holds the commands that an event stream has read ahead while the shards apply earlier ones. A busy shard
// takes about ten rounds a second, so their size limits the rate of subscriptions. It grows with the subscriptions that
// the stream already has, and so stays in proportion to the stream's other memory.
type commandQueue struct {
	mutex     sync.Mutex
	changed   sync.Cond
	batches   []*commandBatch
	byteCount int
	maxBytes  int
	isClosed  bool
}

func newCommandQueue(shardCount int) *commandQueue {
	q := &commandQueue{}
	q.changed.L = &q.mutex
	q.resize(shardCount, 0)
	return q
}

func (q *commandQueue) resize(shardCount, subscriptionCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.maxBytes = min(max(subscriptionCount*readAheadPerSubscription, shardCount*minReadAheadBytes), shardCount*maxReadAheadBytes)
	q.changed.Broadcast()
}

// pushBatch returns once the queue has space for another batch.
func (q *commandQueue) pushBatch(batch *commandBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batches, q.byteCount = append(q.batches, batch), q.byteCount+len(batch.text)+batchOverheadBytes
	for q.changed.Broadcast(); q.byteCount >= q.maxBytes; {
		q.changed.Wait()
	}
}

// takeBatches waits for a batch, and returns all of them. It returns nil once the queue is closed and empty.
func (q *commandQueue) takeBatches() (batches []*commandBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.batches) == 0 && !q.isClosed {
		q.changed.Wait()
	}
	batches, q.batches, q.byteCount = q.batches, nil, 0
	q.changed.Broadcast()
	return batches
}

func (q *commandQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.changed.Broadcast()
}
