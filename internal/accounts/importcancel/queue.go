package importcancel

import (
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// The limits of a requestQueue. The lower one keeps one peer from filling it.
const (
	maxQueuedPerRequester = 64
	maxQueued             = 1024
)

// receivedRequest is a request or a query. A query has no signature.
type receivedRequest struct {
	requester identity.RelayTag
	subject   Subject
	signature identity.Signature
}

// requestQueue holds the requests that are waiting or being answered. It is safe for concurrent use.
type requestQueue struct {
	mutex    sync.Mutex
	requests []receivedRequest // one worker runs while it is not empty
}

// enqueueRequest drops request if it is already queued or exceeds a limit. The worker passes answerBatch
// all requests that have arrived before that call.
func (q *requestQueue) enqueueRequest(request receivedRequest, startWorker func(func()), answerBatch func([]receivedRequest)) {
	q.mutex.Lock()
	wasEmpty := len(q.requests) == 0
	if q.canAdmit(request) {
		q.requests = append(q.requests, request)
	}
	q.mutex.Unlock()
	if wasEmpty {
		startWorker(func() {
			for batch := q.removeAnswered(0); len(batch) > 0; batch = q.removeAnswered(len(batch)) {
				answerBatch(batch)
			}
		})
	}
}

func (q *requestQueue) canAdmit(request receivedRequest) bool {
	requesterCount := 0
	for _, queued := range q.requests {
		if queued.requester == request.requester {
			requesterCount++
		}
	}
	return len(q.requests) < maxQueued && requesterCount < maxQueuedPerRequester && !slices.Contains(q.requests, request)
}

// removeAnswered removes the first answeredCount requests, and returns a copy of the others.
func (q *requestQueue) removeAnswered(answeredCount int) []receivedRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = slices.Delete(q.requests, 0, answeredCount)
	return slices.Clone(q.requests)
}
