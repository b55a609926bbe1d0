package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// minSustainedCount is the number of active messages that even an idle relay admits.
const minSustainedCount = 128

// pendingCounts counts pending messages. One is active until its conversation stalls, and waiting from
// then on. The two are limited separately: a long active queue means overload, and calls for prompt
// refusals, while a long waiting queue must not affect other conversations.
type pendingCounts struct{ active, waiting int }

func (p *pendingCounts) getTotal() int { return p.active + p.waiting }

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
		if counted.isWaiting {
			counts.waiting += sign
		} else {
			counts.active += sign
		}
	}
	if counted.IsRetry() {
		c.floor.retryCount += sign
	}
	e.outbox.load.updateLargest(c.destination)
}

// sendLoad tells an overloaded relay from one slow recipient. The destination with the most messages
// is judged by the whole queue, and every other one by the queue without them.
// See journal/admission-isolation.md.
type sendLoad struct {
	mostActive, mostWaiting *destination  // either may be nil, or closed and empty
	burstUntil              clock.Instant // see HandleResume
	all, others             overloadDetector
}

// HandleResume must be called when the relay runs again after a long pause. It then gets the sends
// of that pause at once, and has to replace its links first. That queue is not overload.
func (e *Engine) HandleResume(now clock.Instant) {
	const resumeDuration = 5 * time.Second
	e.outbox.load.burstUntil = now.Add(resumeDuration)
}

func (l *sendLoad) updateLargest(changed *destination) {
	if changed.pending.active > l.mostActive.getCounts().active {
		l.mostActive = changed
	}
	if changed.pending.waiting > l.mostWaiting.getCounts().waiting {
		l.mostWaiting = changed
	}
}

func (l *sendLoad) isLargest(target *destination) bool {
	return target == l.mostActive || target == l.mostWaiting
}

func (l *sendLoad) excludeLargest(total pendingCounts) pendingCounts {
	return pendingCounts{total.active - l.mostActive.getCounts().active, total.waiting - l.mostWaiting.getCounts().waiting}
}

// overloadDetector follows the length of one queue.
type overloadDetector struct {
	shortQueueAt   clock.Instant // when the active messages were last under one second of work
	sustainedCount int           // the limit on active messages beyond a burst
	wasCongested   bool          // since shortQueueAt

	congestedUntil      clock.Instant // congestion before it continues the previous one
	earlierWaitingCount int           // when that congestion began
}

// hasStandingQueue reports whether the active messages are over three seconds of work, and have been
// over one second of work for longer than a burst. On a slow relay Limits.ActiveMessages is far more
// than that: its messages would time out in queues, and their retries would displace first attempts.
func (d *overloadDetector) hasStandingQueue(now clock.Instant, queue pendingCounts, throughput int, congestion ratelimit.Congestion) bool {
	const burstDuration, toleratedCongestion = time.Second, 2
	sustainedCount := minSustainedCount + 2*throughput
	if queue.active < sustainedCount/2 {
		d.shortQueueAt, d.sustainedCount, d.wasCongested = now, sustainedCount*3/2, false
	}
	// Behind a long queue, receipts pause and then come in bursts. Neither is the capacity, so after
	// congestion the limit does not grow until the queue has been short. On a long path it must grow.
	if d.wasCongested = d.wasCongested || congestion.IsPresent(); !d.wasCongested {
		d.sustainedCount = max(d.sustainedCount, sustainedCount)
	}
	if congestion > toleratedCongestion { // a burst would only add to the links' queues
		return queue.active >= d.sustainedCount*2/3
	}
	return queue.active >= d.sustainedCount && now.Sub(d.shortQueueAt) > burstDuration
}

// hasStalledQueue reports whether the present congestion has stalled too many messages. Those that
// waited before it began, as for offline recipients, do not count.
func (d *overloadDetector) hasStalledQueue(now clock.Instant, queue pendingCounts) bool {
	const maxCongestionGap = 30 * time.Second
	if now >= d.congestedUntil || queue.waiting < d.earlierWaitingCount {
		d.earlierWaitingCount = queue.waiting
	}
	d.congestedUntil = now.Add(maxCongestionGap)
	return queue.getTotal()-d.earlierWaitingCount >= 2*max(d.sustainedCount, minSustainedCount)
}
