package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"
)

const (
	// sweepInterval is the resolution of a Sender's retry delays and timeouts.
	sweepInterval      = 50 * time.Millisecond
	maxBufferedResults = 256
)

type pair struct{ from, to string }

// pairQueue holds one pair's messages from the oldest incomplete one on. Unless the queue is
// suspended, each incomplete message has a line on the WebSocket. A suspended queue is resent
// from its start, and only when it has no unanswered line, so that nothing can overtake a retry.
// Without a WebSocket every queue is suspended. A message to several recipients merges the queues of its pairs.
type pairQueue struct {
	keys            []pair // its entries in queuesByName
	expectedKeys    []pair // likewise in queuesByExpectedID
	messages        deque.Deque[*PendingMessage]
	unansweredCount int
	isSuspended     bool
	retryAt         time.Time // zero unless a line was refused since the queue was last sent
	retries         backoff
	mergedInto      *pairQueue // once it is not nil, the queue is empty
}

// sendLoop is the state of a Sender's goroutine.
type sendLoop struct {
	*Sender
	queueIndex
	enqueuedCount, lineCount uint64
	queues                   map[*pairQueue]bool
	// refusedKeys has the pairs of the refused lines, which the relay suspends on that connection until a line has Resume.
	refusedKeys map[pair]bool

	connection      *sendConnection // nil while disconnected
	currentOpener   *Account        // opener, until the relay refuses it
	usesBatches     bool
	batchSizes      batchSizer
	results         chan receivedResult
	unanswered      deque.Deque[*PendingMessage] // in the order of their lines
	connectionError error                        // why there is no connection
	reconnectAt     time.Time
	reconnects      backoff
}

func (l *sendLoop) run(ctx context.Context) {
	defer close(l.stopped)
	var sweepDue <-chan time.Time
	for {
		l.connect(ctx)
		if sweepDue == nil && len(l.queues)+l.unassigned.Len() > 0 {
			sweepDue = time.After(sweepInterval)
		}
		select {
		case pending := <-l.enqueued:
			l.enqueuedCount++
			pending.sequence, pending.enqueuedAt, pending.expiresAt = l.enqueuedCount, time.Now(), l.opener.client.computeSendExpiry()
			l.unassigned.PushBack(pending)
			l.assignMessages(ctx)
		case result := <-l.lookups:
			l.handleLookup(ctx, result)
		case result := <-l.checks:
			l.handleCheck(result)
		case received := <-l.results:
			l.handleResult(received)
		case <-sweepDue:
			sweepDue = nil
			for history := range l.heldHistories {
				l.releaseMessages(ctx, history)
			}
			clear(l.heldHistories)
			l.sweepQueues(l.opener.client.readClocks())
			l.assignMessages(ctx)
		case <-ctx.Done():
			l.disconnect(ErrClosed)
			l.sweepQueues(l.opener.client.computeSendExpiry())
			return
		}
	}
}

func (l *sendLoop) addMessage(queue *pairQueue, pending *PendingMessage) {
	pending.queue = queue
	queue.messages.PushBack(pending)
	if l.addToHistory(pending); !queue.isSuspended {
		l.writeLine(pending, false)
	}
}

func (l *sendLoop) applyPins(pending *PendingMessage) {
	l.opener.client.pins.applyPins(pending.keys, l.getToken(pending), &pending.request.Message)
}

func (l *sendLoop) hasSocket() bool { return l.connection != nil && !l.usesBatches }

// addUnanswered takes resumes only if no unanswered line shares a pair with pending.
func (l *sendLoop) addUnanswered(pending *PendingMessage, resumes bool) {
	l.applyPins(pending)
	pending.queue = pending.queue.followMerges()
	if pending.request.Resume = (resumes || pending.queue.unansweredCount == 0) && pending.lookupRefusal == nil; pending.request.Resume {
		for _, key := range pending.keys {
			delete(l.refusedKeys, key)
		}
	}
	if l.currentOpener != l.opener {
		pending.request.Token = l.getToken(pending) // a line without one would use that of currentOpener
	}
	pending.queue.unansweredCount++
	l.unanswered.PushBack(pending)
	l.lineCount++
	pending.lineNumber = l.lineCount
	l.updateHistory(pending)
}

// failIfExpired precedes each attempt, and reports whether pending has expired. pending must have no unanswered line.
func (l *sendLoop) failIfExpired(pending *PendingMessage, now dualTime) bool {
	isExpired := now.hasReached(pending.expiresAt)
	if isExpired {
		l.completeWithLastError(pending)
	}
	return isExpired
}

// failIfUnlisted precedes each attempt that has waited in its queue, and reports whether it has failed pending with its
// lookupRefusal. One with a lost result is checked first.
func (l *sendLoop) failIfUnlisted(pending *PendingMessage) bool {
	if pending.lookupRefusal != nil && !pending.hasLostResult() {
		pending.failure.recordAttempt(pending.lookupRefusal)
		l.completeMessage(pending)
	}
	return pending.isComplete
}

func (l *sendLoop) writeLine(pending *PendingMessage, resumes bool) {
	if l.failIfExpired(pending, l.opener.client.readClocks()) {
		return
	}
	l.addUnanswered(pending, resumes)
	// The window already bounds the unsent bytes. If the WebSocket has failed, l.results reports it.
	_ = writeSends(l.connection, []SendRequest{pending.request}, []SocketRequest{{Operation: OperationSend, SendRequest: pending.request}}, math.MaxInt, pending.enqueuedAt)
}

func (l *sendLoop) handleResult(received receivedResult) {
	if received.err != nil || l.unanswered.Len() == 0 {
		l.disconnect(cmp.Or(received.err, ErrClosed))
		return
	}
	l.reconnects = backoff{}
	pending, refusal := l.unanswered.PopFront(), received.result.Error
	queue := pending.queue.followMerges()
	queue.unansweredCount--
	if refusal != nil && refusal.IsTemporary() && queue.retryAt.IsZero() {
		queue.isSuspended, queue.retryAt = true, time.Now()
		if refusal.Code != CodePredecessorRefused { // otherwise it only lacked Resume for another pair of a merged queue
			queue.retryAt = queue.retryAt.Add(queue.retries.computeDelay(refusal))
		}
	}
	switch {
	case pending.isComplete: // it expired while its line was unanswered
	case refusal == nil:
		pending.saved, queue.retries = received.result.Saved, backoff{}
		l.opener.client.pins.recordPins(pending.keys, l.getToken(pending), &pending.request.Message, &pending.saved)
		l.completeMessage(pending)
	default:
		pending.failure.recordMessageAttempt(refusal)
		if !refusal.IsTemporary() {
			l.completeMessage(pending)
		}
	}
	if refusal != nil && refusal.IsTemporary() {
		for _, key := range pending.keys {
			l.refusedKeys[key] = true
		}
	}
	if l.trimQueue(queue); queue.retryAt.IsZero() {
		l.resendQueue(queue)
	}
}

func (l *sendLoop) completeMessage(pending *PendingMessage) {
	pending.isComplete = true
	l.updateHistory(pending)
	close(pending.done)
	l.window.releaseSlot(pending.keys[0].from)
}

func (l *sendLoop) trimQueue(queue *pairQueue) {
	for queue.messages.Len() > 0 && queue.messages.Front().isComplete {
		queue.messages.PopFront()
	}
	if queue.messages.Len() == 0 && queue.unansweredCount == 0 {
		l.removeQueue(queue)
	}
}

// sweepQueues fails the expired messages and resends the queues whose retry delay has passed.
func (l *sendLoop) sweepQueues(now dualTime) {
	isRejected := isPermanent(l.connectionError)
	for l.unassigned.Len() > 0 && now.hasReached(l.unassigned.Front().expiresAt) {
		expired := l.unassigned.PopFront()
		expired.failure.Cause = cmp.Or(l.connectionError, l.lookupError, context.DeadlineExceeded)
		l.completeMessage(expired)
	}
	for queue := range l.queues {
		for l.trimQueue(queue); queue.messages.Len() > 0 && (isRejected || l.hasFrontExpired(queue, now)); l.trimQueue(queue) {
			l.failMessage(queue.messages.Front())
		}
	}
	if l.hasSocket() {
		for _, queue := range l.listDueQueues(now) {
			l.resendQueue(queue)
		}
	}
}

// listDueQueues returns the suspended queues whose retry delay has passed, oldest first, so that few messages are overtaken.
func (l *sendLoop) listDueQueues(now dualTime) (queues []*pairQueue) {
	for queue := range l.queues {
		if queue.isSuspended && queue.messages.Len() > 0 && !now.monotonic.Before(queue.retryAt) {
			queues = append(queues, queue)
		}
	}
	slices.SortFunc(queues, func(a, b *pairQueue) int {
		return cmp.Compare(a.messages.Front().sequence, b.messages.Front().sequence)
	})
	return queues
}

// resendQueue writes the lines of a suspended queue without an unanswered one. Resume covers all pairs of a line, so a line that
// needs it waits for the results of those that share a pair with it. The queue then stays suspended, and its later lines for those pairs wait too.
func (l *sendLoop) resendQueue(queue *pairQueue) {
	if !queue.isSuspended || !l.hasSocket() || queue.unansweredCount > 0 {
		return
	}
	// A handle and an ID can name one account, so with mixed forms any two lines may share a pair.
	hasMixedForms := slices.ContainsFunc(queue.keys, func(key pair) bool { return key.getForm() != queue.keys[0].getForm() })
	writtenKeys, heldKeys := map[pair]bool{}, map[pair]bool{}
	for pending := range queue.messages.Iter() {
		if pending.isComplete || l.failIfUnlisted(pending) {
			continue
		}
		keys, addedTo, needsResume := pending.listAliases(), writtenKeys, containsAny(l.refusedKeys, pending.keys)
		if hasMixedForms {
			keys = []pair{{}}
		}
		if containsAny(heldKeys, keys) || needsResume && containsAny(writtenKeys, keys) || l.holdIfOvertaken(pending) {
			addedTo = heldKeys
		} else {
			l.writeLine(pending, needsResume)
		}
		for _, key := range keys {
			addedTo[key] = true
		}
	}
	queue.isSuspended, queue.retryAt = len(heldKeys) > 0, time.Time{}
}

func containsAny(set map[pair]bool, keys []pair) bool {
	return slices.ContainsFunc(keys, func(key pair) bool { return set[key] })
}

// hasFrontExpired reports whether the oldest message of queue has expired. An unanswered line may have been accepted in time.
func (l *sendLoop) hasFrontExpired(queue *pairQueue, now dualTime) bool {
	oldest := queue.messages.Front()
	return now.hasReached(oldest.expiresAt) || queue.unansweredCount == 0 && l.opener.client.isPastAcceptBy(&oldest.request.Message)
}

func (l *sendLoop) failMessage(pending *PendingMessage) {
	if pending.queue.followMerges().unansweredCount > 0 {
		pending.failure.recordUnansweredAttempt()
	}
	l.completeWithLastError(pending)
}

func (l *sendLoop) completeWithLastError(pending *PendingMessage) {
	pending.failure.Cause = cmp.Or(l.connectionError, pending.failure.Cause, context.DeadlineExceeded)
	l.completeMessage(pending)
}
