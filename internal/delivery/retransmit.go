package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

const (
	// maxTimeouts is the number of consecutive reported failures after which a conversation is parked.
	// Silence or a report of absence parks it after one less.
	maxTimeouts = 3
	// Hops are acknowledged and failures are reported, so silence mostly means a queue or a lost
	// receipt. Most senders to a popular account cannot learn its delay, and their early retries would
	// keep it overloaded. See journal/overload-recovery.md.
	minAttemptTimeout = 600 * time.Millisecond
	// These multiply the timeout of a repeated attempt, and of one from a backlog that is draining.
	repeatTimeoutFactor, drainTimeoutFactor = 3, 5
	// maxRetransmissionsPerTimeout limits what is resent before there is evidence of a path.
	maxRetransmissionsPerTimeout = 32
	// maxFastAttempts limits the attempts of one message that evidence of loss can trigger.
	maxFastAttempts = 4
	// minScanInterval keeps a long window from being scanned for each message in it.
	minScanInterval = 10 * time.Millisecond
	// hintDelay is the wait after a first failure hint. It gives the overlay time to repair.
	hintDelay = 20 * time.Millisecond
	// maxFailureCount saturates the counters that drive exponential backoff.
	maxFailureCount = 30
)

// getRoundTrip returns the best estimator for a conversation.
func (e *Engine) getRoundTrip(c *conversation) *roundTripEstimator {
	if c.destination.roundTrip.smoothed != 0 {
		return &c.destination.roundTrip
	}
	return &e.scheduler.roundTrip
}

// applyFailureHint brings the next timeout forward. A hint is untrusted, so it changes nothing
// else, and any authenticated answer cancels it.
func (e *Engine) applyFailureHint(now clock.Instant, c *conversation, reason record.Reason) {
	c.reason = reason
	if !c.hasFailureHint && !c.isParked {
		c.hasFailureHint = true
		c.retryAt = min(c.retryAt, now.Add(hintDelay<<(2*c.timeoutCount)))
		e.scheduler.markReady(c)
	}
}

// applyQueueReport handles the report that an attempt waits in or before the recipient's relay. It
// is untrusted, so it only replaces the first timeout and its retransmission. Probes follow as usual.
func (e *Engine) applyQueueReport(c *conversation) {
	e.counters.reportedQueued.Increment()
	if c.sentCount > 0 {
		c.timeoutCount = max(c.timeoutCount, 1)
	}
}

// isMissing reports whether other answers show that sent, or its receipt, was lost: a later attempt
// or a later message was delivered, or a later message is held behind a gap that includes it.
func (c *conversation) isMissing(sent *outgoing) bool {
	switch {
	case !sent.isHeld && sent.sentAt < c.deliveredSentAt:
		return true
	case sent.attempts >= maxFastAttempts:
		return false
	}
	return sent.Sequence.Less(c.highestDelivered) || !sent.isHeld && sent.Sequence.Less(c.highestHeld) && c.peerWatermark.Less(sent.Sequence)
}

// computeAttemptTimeout returns how long the front of c's queue may go unanswered.
func (e *Engine) computeAttemptTimeout(c *conversation) time.Duration {
	timeout, factor := max(e.getRoundTrip(c).getTimeout(), minAttemptTimeout), time.Duration(1)
	if c.queue.Front().isWaiting && c.destination.drain != nil {
		factor = drainTimeoutFactor
	} else if c.timeoutCount > 0 {
		factor = repeatTimeoutFactor
	}
	return max(timeout, min(factor*timeout, maxRetryTimeout))
}

// handleRetryTimer counts a timeout or a reported failure of c's oldest attempt, and then either
// retransmits or parks c.
func (e *Engine) handleRetryTimer(now clock.Instant, c *conversation) {
	isHinted := c.hasFailureHint
	c.retryAt, c.hasFailureHint = clock.Never, false
	if c.sentCount == 0 {
		return
	}
	front, timeout := c.queue.Front(), e.computeAttemptTimeout(c)
	if !isHinted && now < front.sentAt.Add(timeout) {
		e.retransmitOverdue(now, c, timeout, 0, false)
		return
	}
	c.destination.path.recordTimeout(front.variation)
	if c.timeoutCount++; c.timeoutCount >= maxTimeouts || c.timeoutCount > 1 && (!isHinted || c.destination.isWatched) {
		e.markUnreachable(now, c)
		return
	}
	if front.isHeld { // the recipient has lost its early buffer
		for index := range c.sentCount {
			c.queue.At(index).isHeld = false
		}
	}
	timeoutQuota := maxRetransmissionsPerTimeout
	if front.isWaiting { // a backlog more probably waits in a queue, so only its front is resent
		timeoutQuota = 0
	}
	e.retransmitOverdue(now, c, timeout, timeoutQuota, isHinted)
}

// retransmitOverdue sends again each message that is missing after one round trip, and up to
// timeoutQuota that are unanswered after timeout. The front needs no quota, and if isHinted no
// timeout. It sets c.retryAt.
func (e *Engine) retransmitOverdue(now clock.Instant, c *conversation, timeout time.Duration, timeoutQuota int, isHinted bool) {
	c.retryAt = now.Add(timeout)
	for index := range c.sentCount {
		sent := c.queue.At(index)
		dueAt := sent.sentAt.Add(timeout)
		switch {
		case !sent.isPending():
			continue
		case index == 0 && isHinted:
			dueAt = now
		case c.isMissing(sent):
			dueAt = sent.sentAt.Add(e.getRoundTrip(c).getMean() * 5 / 4)
		case index > 0 && (sent.isHeld || timeoutQuota <= 0):
			continue
		case dueAt <= now:
			timeoutQuota--
		}
		if dueAt > now {
			c.retryAt = min(c.retryAt, max(dueAt, now.Add(minScanInterval)))
		} else if !e.retransmitMessage(now, c, index) {
			return
		}
	}
}

// retransmitMessage reports whether the budget and the first hop allowed another attempt.
func (e *Engine) retransmitMessage(now clock.Instant, c *conversation, index int) bool {
	var backlog *drain
	if sent := c.queue.At(index); sent.isWaiting {
		if backlog = c.destination.drain; backlog.isInDebt() && !c.isMissing(sent) {
			return false
		}
	}
	if !e.scheduler.retryBudget.Take(now, 1) {
		e.counters.retriesOverBudget.Increment()
		return false
	}
	c.destination.path.recordLoss(c.queue.At(index).variation)
	result := e.transmitPaced(now, c, index, classRepair)
	backlog.chargeRequest(result)
	if result == sendRejected {
		e.applyFailureHint(now, c, record.ReasonNoRoute)
	}
	return result == sendStarted
}

// chargeSpuriousRetry records that a message was sent again while an earlier attempt was only
// queued. Many of those mean congestion, so each costs a share of a second's retries.
// The debt is at most one second's worth.
func (e *Engine) chargeSpuriousRetry(now clock.Instant) {
	const maxSpuriousPerSecond = 10
	if budget, perSecond := &e.scheduler.retryBudget, float64(e.limits.RetriesPerSecond); budget.Available(now) > -perSecond {
		budget.Charge(now, max(1, perSecond/float64(maxSpuriousPerSecond+e.outbox.measureThroughput(now)/10)))
	}
}
