package node

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
)

const (
	// A recoveryQueue keeps the newest requests within these limits. Their senders have retried the others.
	maxRecoveryQueueBytes = 16 << 20
	maxRecoveryQueueAge   = 10 * time.Second
	queuedRequestOverhead = 128 // bytes
	// requestsPerAdvance takes a few milliseconds.
	requestsPerAdvance = 256
)

// recoveryQueue passes requests to the delivery engine, and repeats those that arrive before the log is replayed once it is.
// The engine reports them as busy, and their senders back off for seconds. The answer to the repetition, which is
// like a datagram that the network has delayed, ends that. It is a forward.Handler and an epoch.Observer.
type recoveryQueue struct {
	forward.Handler
	isRecovered bool
	requests    deque.Deque[queuedRequest]
	byteCount   int
}

type queuedRequest struct {
	forward.Arrival
	arrivedAt clock.Instant
}

func (r *queuedRequest) getSize() int { return queuedRequestOverhead + len(r.Return) + len(r.Payload) }

// HandleRequest implements forward.Handler.
func (q *recoveryQueue) HandleRequest(now clock.Instant, arrival forward.Arrival) {
	if !q.isRecovered {
		queued := queuedRequest{arrival, now}
		queued.Payload = slices.Clone(arrival.Payload)
		q.requests.PushBack(queued)
		for q.byteCount += queued.getSize(); q.byteCount > maxRecoveryQueueBytes; {
			q.popRequest()
		}
	}
	q.Handler.HandleRequest(now, arrival)
}

func (q *recoveryQueue) popRequest() queuedRequest {
	oldest := q.requests.PopFront()
	q.byteCount -= oldest.getSize()
	return oldest
}

// Deadline returns when Advance is next needed.
func (q *recoveryQueue) Deadline() clock.Instant {
	if q.isRecovered && q.requests.Len() > 0 {
		return 0
	}
	return clock.Never
}

// Advance repeats the next requests.
func (q *recoveryQueue) Advance(now clock.Instant) {
	for range min(q.requests.Len(), requestsPerAdvance) {
		if oldest := q.popRequest(); now.Sub(oldest.arrivedAt) <= maxRecoveryQueueAge {
			q.Handler.HandleRequest(now, oldest.Arrival)
		}
	}
	if q.requests.Len() == 0 {
		q.requests = deque.Deque[queuedRequest]{}
	}
}

// AddEpoch implements epoch.Observer.
func (*recoveryQueue) AddEpoch(clock.Instant, *epoch.Epoch) {}

// ActivateEpoch implements epoch.Observer.
func (*recoveryQueue) ActivateEpoch(clock.Instant, *epoch.Epoch) {}

// RemoveEpoch implements epoch.Observer. It drops every request, which is rare and costs only retries.
func (q *recoveryQueue) RemoveEpoch(clock.Instant, *epoch.Epoch) {
	q.requests, q.byteCount = deque.Deque[queuedRequest]{}, 0
}
