package client

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/gammazero/deque"
)

// sweepInterval is the resolution of a Sender's retry delays and timeouts.
const sweepInterval = 50 * time.Millisecond

type pair struct{ from, to string }

// pairQueue holds one pair's messages from the oldest incomplete one on. Unless the queue is
// suspended, each incomplete message has a line on the current stream. A suspended queue is resent
// from its start, and only when it has no unanswered line, so that nothing can overtake a retry.
type pairQueue struct {
	key             pair
	messages        deque.Deque[*PendingMessage]
	unansweredCount int
	isSuspended     bool
	retryAt         time.Time
	retries         backoff
}

type receivedResult struct {
	result SendResult
	err    error
}

// sendLoop is the state of a Sender's goroutine.
type sendLoop struct {
	*Sender
	queues map[pair]*pairQueue

	stream      *SendStream // nil while disconnected
	results     chan receivedResult
	unanswered  deque.Deque[*PendingMessage] // in the order of their lines
	streamError error                        // why there is no stream
	reconnectAt time.Time
	reconnects  backoff
}

func (l *sendLoop) run(ctx context.Context) {
	defer close(l.stopped)
	var sweepDue <-chan time.Time
	for {
		if sweepDue == nil && len(l.queues) > 0 {
			sweepDue = time.After(sweepInterval)
		}
		select {
		case pending := <-l.enqueued:
			l.connect(ctx)
			l.addMessage(pending)
		case received := <-l.results:
			l.handleResult(received)
		case <-sweepDue:
			sweepDue = nil
			l.connect(ctx)
			l.sweepQueues(time.Now())
		case <-ctx.Done():
			l.disconnect(ErrClosed)
			l.sweepQueues(time.Now().Add(l.opener.client.sendTimeout))
			return
		}
	}
}

func (l *sendLoop) connect(ctx context.Context) {
	if l.stream != nil || time.Now().Before(l.reconnectAt) {
		return
	}
	stream, err := l.opener.openSendStream(ctx, "wait") // the window bounds the backlog
	if err != nil {
		l.disconnect(err)
		return
	}
	results := make(chan receivedResult, maxPendingMessages)
	l.stream, l.results, l.streamError = stream, results, nil
	go func() {
		defer close(results)
		for received := (receivedResult{}); received.err == nil; results <- received {
			received.err = stream.Receive(&received.result)
		}
	}()
}

func (l *sendLoop) disconnect(cause error) {
	if l.stream != nil {
		l.stream.Close()
		for isOpen := true; isOpen; {
			_, isOpen = <-l.results
		}
	}
	l.stream, l.results, l.streamError = nil, nil, cause
	l.reconnectAt = time.Now().Add(l.reconnects.computeDelay(cause))
	for l.unanswered.Len() > 0 {
		if pending := l.unanswered.PopFront(); !pending.isComplete {
			pending.failure.Delivery = DeliveryUnknown
		}
	}
	for _, queue := range l.queues {
		queue.unansweredCount, queue.isSuspended = 0, true
	}
}

func (l *sendLoop) addMessage(pending *PendingMessage) {
	key := pair{pending.request.From, pending.request.To}
	if l.queues[key] == nil {
		l.queues[key] = &pairQueue{key: key, isSuspended: l.stream == nil}
	}
	pending.queue, pending.expiresAt = l.queues[key], time.Now().Add(l.opener.client.sendTimeout)
	if pending.queue.messages.PushBack(pending); !pending.queue.isSuspended {
		l.writeLine(pending)
	}
}

func (l *sendLoop) writeLine(pending *PendingMessage) {
	pending.request.Resume = pending.queue.unansweredCount == 0
	pending.queue.unansweredCount++
	l.unanswered.PushBack(pending)
	// The window already bounds the unsent bytes. If the stream has failed, l.results reports it.
	_ = writeLines(l.stream.connection.requests, []SendRequest{pending.request}, math.MaxInt)
}

func (l *sendLoop) handleResult(received receivedResult) {
	if received.err != nil || l.unanswered.Len() == 0 {
		l.disconnect(cmp.Or(received.err, ErrClosed))
		return
	}
	l.reconnects = backoff{}
	pending, refusal := l.unanswered.PopFront(), received.result.Error
	queue := pending.queue
	queue.unansweredCount--
	if refusal != nil && refusal.IsTemporary() && !queue.isSuspended {
		queue.isSuspended, queue.retryAt = true, time.Now().Add(queue.retries.computeDelay(refusal))
	}
	switch {
	case pending.isComplete: // it expired while its line was unanswered
	case refusal == nil:
		pending.saved, queue.retries = received.result.Saved, backoff{}
		l.opener.client.trackMessage(queue.key.from, queue.key.to, pending.saved)
		l.completeMessage(pending)
	default:
		if pending.failure.recordAttempt(refusal); !refusal.IsTemporary() {
			l.completeMessage(pending)
		}
	}
	l.trimQueue(queue)
}

func (l *sendLoop) completeMessage(pending *PendingMessage) {
	pending.isComplete = true
	close(pending.done)
	<-l.window
}

func (l *sendLoop) trimQueue(queue *pairQueue) {
	for queue.messages.Len() > 0 && queue.messages.Front().isComplete {
		queue.messages.PopFront()
	}
	if queue.messages.Len() == 0 && queue.unansweredCount == 0 {
		delete(l.queues, queue.key)
	}
}

// sweepQueues fails the expired messages and resends the queues whose retry delay has passed.
func (l *sendLoop) sweepQueues(now time.Time) {
	isRejected := isPermanent(l.streamError)
	for _, queue := range l.queues {
		for l.trimQueue(queue); queue.messages.Len() > 0 && (isRejected || !now.Before(queue.messages.Front().expiresAt)); l.trimQueue(queue) {
			l.failMessage(queue.messages.Front())
		}
		if !queue.isSuspended || l.stream == nil || queue.unansweredCount > 0 || now.Before(queue.retryAt) {
			continue
		}
		queue.isSuspended = false
		for pending := range queue.messages.Iter() {
			if !pending.isComplete {
				l.writeLine(pending)
			}
		}
	}
}

func (l *sendLoop) failMessage(pending *PendingMessage) {
	pending.failure.Cause = cmp.Or(l.streamError, pending.failure.Cause, context.DeadlineExceeded)
	if pending.queue.unansweredCount > 0 {
		pending.failure.Delivery = DeliveryUnknown
	}
	l.completeMessage(pending)
}
