package channel

import (
	"iter"
	"sync"
	"sync/atomic"
)

// A batch releases a capacity above maxRetainedBytes after maxSmallUseCount consecutive uses that needed a small part of it.
const maxRetainedBytes, maxSmallUseCount = 64 << 10, 64

type recordKind uint8

const (
	// For a Port.
	recordUp recordKind = iota
	recordSilent
	recordResponsive
	recordDown
	recordFrame

	// For the Switch.
	recordSend
	recordSendAwaitingReply
	recordSendBulk
	recordSendUnreliable
	recordConnect // expected ID, endpoint
	recordClose   // duration of the ban
	recordHold    // holder, keepalive
	recordRelease // holder
	recordAllowDormancy
)

// record is one call, whose other arguments are size bytes of its batch.
type record struct {
	channel *channel
	kind    recordKind
	size    uint32
}

type batch struct {
	records       []record
	data          []byte
	smallUseCount int
}

func (b *batch) listRecords() iter.Seq2[record, []byte] {
	return func(yield func(record, []byte) bool) {
		data := b.data
		for _, r := range b.records {
			if !yield(r, data[:r.size:r.size]) {
				return
			}
			data = data[r.size:]
		}
	}
}

func (b *batch) reset() {
	if b.smallUseCount++; cap(b.data) <= maxRetainedBytes || len(b.data) > cap(b.data)/16 {
		b.smallUseCount = 0
	} else if b.smallUseCount == maxSmallUseCount {
		*b = batch{}
	}
	clear(b.records)
	b.records, b.data = b.records[:0], b.data[:0]
}

// queue passes records from any goroutine to one consumer, which takes all at once.
type queue struct {
	size atomic.Int64 // of the waiting records and their data; it changes under the mutex

	mutex   sync.Mutex
	waiting batch
	taken   batch // the consumer's
}

// recordOverhead is the size of a record.
const recordOverhead = 16

// push copies data, and reports whether the queue was empty.
func (q *queue) push(c *channel, kind recordKind, data []byte) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting.records = append(q.waiting.records, record{c, kind, uint32(len(data))})
	q.waiting.data = append(q.waiting.data, data...)
	q.size.Add(int64(recordOverhead + len(data)))
	return len(q.waiting.records) == 1
}

func (q *queue) isEmpty() bool { return q.size.Load() == 0 }

// takeBatch returns the waiting records, which are valid until the next call. It returns no iterator, because
// it cannot be inlined, and each loop would then allocate its variables.
func (q *queue) takeBatch() *batch {
	q.taken.reset()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting, q.taken = q.taken, q.waiting
	q.size.Store(0)
	return &q.taken
}
