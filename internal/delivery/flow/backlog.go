package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// A new message cannot overtake its pair's backlog. So a backlog of up to maxAwaitedCount messages is awaited:
	// awaitedCreditBytes of it pass the destination's window, ahead of all other backlogs, and are not deferrable.
	maxAwaitedCount, awaitedCreditBytes = 64, 64 << 10
	// That lasts for awaitedDuration, which covers the queues of a relay that has just returned. For a destination that is
	// reported as unreachable it ends with the urgency, or most of an outage's backlog would be awaited at its end.
	awaitedDuration = 15 * time.Second
	// awaitedWindowBytes replaces a smaller window of the relay for those. It carries 10,000 small requests a second
	// at a round trip of 250 ms.
	awaitedWindowBytes = 2 << 20

	// A destination pauses after a deferral, twice as long after each further one.
	minDeferralPause, maxDeferralDoublings = 250 * time.Millisecond, 3
)

// RecordAwaitedBacklog follows RecordNewMessage. waitingCount of the pair's messages have stalled, or follow one that has.
func (c *Controller) RecordAwaitedBacklog(now clock.Instant, f *Flow, waitingCount int) {
	if waitingCount > maxAwaitedCount {
		return
	}
	if waitingCount > 0 {
		f.awaitedBytes = awaitedCreditBytes
	}
	if f.awaitedUntil = f.urgentUntil; f.destination.state != StateAbsent {
		f.awaitedUntil = now.Add(awaitedDuration)
	}
}

// isAwaited reports whether f belongs in Controller.awaited. It keeps its position there however long it waits.
func (c *Controller) isAwaited(now clock.Instant, f *Flow) bool {
	return f.awaitedBytes > 0 && f.destination.state == StateOpen && (now < f.awaitedUntil || f.node.list == &c.awaited)
}

func (c *Controller) canSendAwaited() bool {
	return !c.awaited.isEmpty() && c.window.usedBytes < max(c.window.size, awaitedWindowBytes)
}

// RecordDeferral records the untrusted report that a congested relay has refused a deferrable request of f.
// It returns false if f has none in flight. Otherwise the caller starts over with its oldest message.
func (c *Controller) RecordDeferral(now clock.Instant, f *Flow) (isValid bool) {
	if f.scheduledBytes == 0 {
		return false
	}
	d := f.destination
	c.window.shrink(f.scheduledBytes/4, initialWindowBytes)
	d.window.shrink(f.scheduledBytes/2, minWindowBytes)
	d.deferredUntil = now.Add(c.AddJitter(minDeferralPause << d.deferralCount))
	d.deferralCount = min(d.deferralCount+1, maxDeferralDoublings)
	if d.state != StateOpen {
		c.outages.setState(d, StateProbing)
		d.queueReport, d.outage.probeAt, d.outage.timeoutAt = reportNone, d.deferredUntil, 0
		if f.isUrgent(now) {
			d.outage.probeAt = now
		}
	}
	c.ReleaseAll(now, f)
	return true
}
