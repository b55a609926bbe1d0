package api

import (
	"container/list"
	"crypto/tls"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// handshakeQueueTimeout bounds the wait of a handshake for a slot. Its client then retries.
const handshakeQueueTimeout = 10 * time.Second

var errHandshakeQueueTimeout = errors.New("the handshake timed out in the queue, because too many clients are connecting")

// handshakeQueue bounds the TLS handshakes that compute at the same time. Without a bound, the clients that return after a
// restart share the processors with each other and with the shards, and every handshake times out after it has been paid for.
//
// The newest handshake goes first. In an overload, the oldest is the one whose client is about to give up.
type handshakeQueue struct {
	getSlotCount func() int

	mutex       sync.Mutex
	activeCount int
	waiters     list.List // of chan struct{}, oldest first; each is closed and removed when it gets a slot

	timeoutCount atomic.Uint64
}

// countProcessors follows the relay, which adds processors while they are all busy.
func countProcessors() int { return runtime.GOMAXPROCS(0) }

// acquireSlot reports whether the caller has a slot, which it must then release.
func (q *handshakeQueue) acquireSlot() bool {
	admitted := make(chan struct{})
	q.mutex.Lock()
	element := q.waiters.PushBack(admitted)
	q.admitWaitersLocked()
	q.mutex.Unlock()
	timeout := time.NewTimer(handshakeQueueTimeout)
	defer timeout.Stop()
	select {
	case <-admitted:
		// A handshake computes without blocking. Unless it yields, the others wait in the scheduler's
		// queue, ahead of the shards, and each finds the slot free.
		runtime.Gosched()
		return true
	case <-timeout.C:
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-admitted:
		return true
	default:
		q.waiters.Remove(element)
		q.timeoutCount.Add(1)
		return false
	}
}

func (q *handshakeQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	q.admitWaitersLocked()
}

func (q *handshakeQueue) admitWaitersLocked() {
	for slotCount := q.getSlotCount(); q.activeCount < slotCount && q.waiters.Len() > 0; q.activeCount++ {
		close(q.waiters.Remove(q.waiters.Back()).(chan struct{}))
	}
}

// admitHandshake returns once the connection of hello has a slot. The connection releases it at its next write or when
// it is closed. The server reads nothing between a ClientHello and its answer, so no client can prolong the use of a slot.
func (q *handshakeQueue) admitHandshake(hello *tls.ClientHelloInfo) error {
	connection := hello.Conn.(*clientConnection)
	if connection.heldHandshakeSlot.Load() != nil {
		return nil
	}
	if !q.acquireSlot() {
		return errHandshakeQueueTimeout
	}
	connection.heldHandshakeSlot.Store(q)
	return connection.SetDeadline(time.Now().Add(headerTimeout)) // the time in the queue is not the client's
}

func (c *clientConnection) releaseHandshakeSlot() {
	if c.heldHandshakeSlot.Load() == nil { // avoids an atomic write for each Write
		return
	}
	if queue := c.heldHandshakeSlot.Swap(nil); queue != nil {
		queue.releaseSlot()
	}
}
