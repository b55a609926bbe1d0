package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	// A queue is short below one second of deliveries plus minShortCount, plus one message for every
	// accountsPerShortMessage hosted accounts: after a partition, deliveries understate a large relay's load.
	minShortCount           = 64
	accountsPerShortMessage = 8

	// Limits on a queue, as multiples of that length. A pair without a cached key costs an agreement
	// at each end, so overload refuses it first. See journal/overload-goodput.md.
	maxNewPairSeconds, maxActiveSeconds, maxStalledSeconds = 2, 3, 6

	// A burst may exceed those limits while the links and the log keep up with it.
	burstDuration      = time.Second
	maxBurstCongestion = 2
	maxBurstCommitWait = 200 * time.Millisecond
)

// isBurst reports whether a queue that was short at shortAt may have any length.
func isBurst(now, shortAt clock.Instant, congestion ratelimit.Congestion) bool {
	return now.Sub(shortAt) <= burstDuration && congestion <= maxBurstCongestion
}

// pendingCounts counts pending messages. One is active until its conversation stalls, and waiting from
// then on. The two are limited separately: a long active queue means overload, and calls for prompt
// refusals, while a long waiting queue must not affect other conversations.
type pendingCounts struct{ active, waiting int }

func (p *pendingCounts) getTotal() int { return p.active + p.waiting }

func (p *pendingCounts) addMessage(counted *outgoing, sign int) {
	if counted.isWaiting {
		p.waiting += sign
	} else {
		p.active += sign
	}
}

// getCounts accepts a nil receiver.
func (c *conversation) getCounts() pendingCounts {
	if c == nil {
		return pendingCounts{}
	}
	return c.pending
}

// getCounts accepts a nil receiver.
func (d *destination) getCounts() pendingCounts {
	if d == nil {
		return pendingCounts{}
	}
	return d.pending
}

// countPending adds a message to the counts of pending messages if sign is 1, and removes it if
// sign is -1.
func (e *Engine) countPending(counted *outgoing, sign int) {
	c := counted.conversation
	for _, counts := range [...]*pendingCounts{&e.outbox.pending, &c.sender.state.pending, &c.destination.pending, &c.pending} {
		counts.addMessage(counted, sign)
	}
	if counted.isShared {
		e.outbox.shared.addMessage(counted, sign)
	}
	if counted.IsRetry() {
		c.floor.retryCount += sign
	}
}

// sharedQueue counts the pending messages that found no long queue at their destination. It is long
// when the relay is overloaded, but not when a few recipients are slow.
// See journal/admission-isolation.md.
type sharedQueue struct {
	pendingCounts
	shortCount      int           // about one second of work
	shortAt         clock.Instant // when active was last below shortCount
	overloadedUntil clock.Instant // burstDuration after active last caused a refusal
	burstUntil      clock.Instant // see HandleResume

	congestedUntil      clock.Instant // congestion before it continues the previous one
	earlierWaitingCount int           // when that congestion began
}

// HandleResume must be called when the relay runs again after a long pause. It then gets the sends
// of that pause at once, and has to replace its links first. That queue is not overload.
func (e *Engine) HandleResume(now clock.Instant) {
	const resumeDuration = 5 * time.Second
	e.outbox.shared.burstUntil = now.Add(resumeDuration)
}

// hasLongQueue reports whether new messages for target, which may be nil, stay out of the shared queue.
func (e *Engine) hasLongQueue(target *destination) bool {
	return target != nil && target.pending.getTotal() >= e.outbox.shared.shortCount/2
}

// updateSharedQueue sets shortCount and shortAt. Behind a long queue receipts come in bursts, which
// overstate the throughput. The discount makes a queue at its limit shrink once the receipt time
// exceeds maxActiveSeconds.
func (e *Engine) updateSharedQueue(now clock.Instant) {
	shared, receiptSeconds := &e.outbox.shared, e.scheduler.roundTrip.getMean().Seconds()
	throughput := float64(e.outbox.measureThroughput(now)) / max(1, receiptSeconds*receiptSeconds/maxActiveSeconds)
	shared.shortCount = minShortCount + e.accounts.hostedCount/accountsPerShortMessage + int(throughput)
	if shared.active < shared.shortCount {
		shared.shortAt = now
	}
}

// countStalled returns the number of messages without those that waited before the present
// congestion began, as for offline recipients.
func (q *sharedQueue) countStalled(now clock.Instant) int {
	const maxCongestionGap = 30 * time.Second
	if now >= q.congestedUntil || q.waiting < q.earlierWaitingCount {
		q.earlierWaitingCount = q.waiting
	}
	q.congestedUntil = now.Add(maxCongestionGap)
	return q.getTotal() - q.earlierWaitingCount
}
