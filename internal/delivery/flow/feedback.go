package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// Answer describes an authenticated answer.
type Answer struct {
	SentAt   clock.Instant // of the request
	IsSample bool          // SentAt is certain, and the recipient did not wait for another request
	IsLocal  bool          // this relay hosts the recipient

	Home       identity.RelayTag // of the shard that has answered
	QueueDelay time.Duration     // of that shard
	IsLate     bool              // the message had used up half of its lifetime
}

// getTolerance returns the queueing delay to which a backlog does not yield. A late one would otherwise miss its deadline.
func (a *Answer) getTolerance() time.Duration {
	if a.IsLate {
		return maxTargetQueueDelay
	}
	return 0
}

// RecordAnswer opens the destination of f and its home, adjusts the windows and releases the request of ticket.
func (c *Controller) RecordAnswer(now clock.Instant, f *Flow, ticket *Ticket, answer Answer) {
	urgentBytes, scheduledBytes := f.getBytes(*ticket)
	d, roundTrip := f.destination, now.Sub(answer.SentAt)
	wasRouted := !c.isKnown(d.home)
	queueDelay := min(answer.QueueDelay, roundTrip)                   // a shard serves its peers in turn, so this relay may not be in that queue
	d.home.queueEndsAt = max(d.home.queueEndsAt, now.Add(queueDelay)) // other requests that are routed may meet it too
	c.SetHome(now, d, answer.Home)
	h := d.home
	if now.Sub(h.answeredAt) >= maxTimeout {
		h.answeredFrom = now
	}
	if queueDelay > 0 {
		h.reportedQueueAt = now
	}
	h.answeredSentAt, h.answeredAt, h.queueEndsAt = max(h.answeredSentAt, answer.SentAt), now, max(h.queueEndsAt, now.Add(queueDelay))
	h.adjustCredit(ticket.getUrgentBytes(), roundTrip, queueDelay)
	f.failureCount, d.answeredSentAt, d.isPresumedOpen = 0, max(d.answeredSentAt, answer.SentAt), false
	if d.state != StateOpen {
		c.probes.addCredit(now, returnCredit)
		c.endOutage(now, d, answer.SentAt)
	} else if !answer.IsLocal {
		c.probes.addCredit(now, answerCredit)
	}
	if h.isDown {
		c.reopenHome(now, h)
	}
	d.queueReport = reportNone
	if answer.IsSample {
		c.addSample(now, h, roundTrip, wasRouted, answer.IsLocal)
	}
	c.adjustHomeWindow(h, urgentBytes, scheduledBytes, roundTrip, queueDelay, answer.getTolerance())
	c.adjustRelayWindow(now, urgentBytes, scheduledBytes, answer.getTolerance())
	c.Release(now, f, ticket)
}

// adjustHomeWindow doubles the window of scheduled requests in each round trip. It halves while the home has a queue or
// urgent requests wait, and shrinks by a quarter while the round trips show a queue on the path. A backlog keeps an
// eighth of what urgent requests have in flight.
func (c *Controller) adjustHomeWindow(h *home, urgentBytes, scheduledBytes int64, roundTrip, queueDelay, tolerance time.Duration) {
	window, isIdle := &h.scheduled.window, h.scheduled.isEmpty()
	switch {
	case window.size < slowStartFloorBytes && roundTrip <= maxPathRoundTrip && !isIdle:
		window.grow(urgentBytes+scheduledBytes, min(slowStartFloorBytes, c.config.MaxWindowBytes))
	case queueDelay > tolerance || !h.urgent.isEmpty() && tolerance == 0:
		window.shrink(scheduledBytes/2, slowStartFloorBytes)
	case isQueued(roundTrip-tolerance, h.roundTrip.Minimum()):
		window.shrink(scheduledBytes/4, initialWindowBytes)
	case isIdle:
		window.decay(urgentBytes+scheduledBytes, initialWindowBytes)
	case window.size < 2*c.window.size: // a size that the relay's window has never let through is no evidence
		window.grow(urgentBytes+scheduledBytes, c.config.MaxWindowBytes)
	}
	window.size = max(window.size, h.urgent.window.usedBytes/8)
}

// adjustRelayWindow handles the end of requests. In each round trip a full window grows by half, or shrinks by a
// quarter during congestion. Urgent requests may go to other relays than a backlog does, so they grow it only to what they have in flight.
func (c *Controller) adjustRelayWindow(now clock.Instant, urgentBytes, scheduledBytes int64, tolerance time.Duration) {
	provenBytes := max(initialWindowBytes, c.urgentBytes)
	switch {
	case c.config.GetCongestion(now).AsDelay() >= max(tolerance, ratelimit.CongestedDelay):
		c.window.shrink(scheduledBytes/4, minWindowBytes)
	case c.window.size < provenBytes:
		c.window.grow(urgentBytes+scheduledBytes/2, provenBytes)
	case !c.hasScheduledRequest():
		c.window.decay(urgentBytes+scheduledBytes, initialWindowBytes)
	default:
		c.window.grow(scheduledBytes/2, maxRelayWindowBytes)
	}
	c.window.size = max(c.window.size, c.getMinWindowBytes())
}

// Failure says how a request failed.
type Failure uint8

// The failures. Reports come from untrusted relays, so they only change when the next request is sent.
const (
	FailureTimeout Failure = iota + 1
	FailureNoRoute         // a relay on the path reported it
	FailureAbsent          // the recipient's ring neighbour reported it, and will send a return hint
	FailureCrowded         // the same, and it has reported that to over a thousand other relays
)

func (f Failure) isAbsence() bool { return f == FailureAbsent || f == FailureCrowded }

// getLimit returns after how many failures of one flow in a row, the last of this kind, a destination leaves
// StateOpen. A timeout has taken longer than a report of no route, and a report of absence is more definite.
func (f Failure) getLimit() uint8 {
	return [...]uint8{FailureNoRoute: maxFailureCount, FailureTimeout: 2, FailureAbsent: 2, FailureCrowded: 1}[f]
}

const (
	maxFailureCount = 3
	// firstReportDelay gives the overlay time to repair a route.
	firstReportDelay = 20 * time.Millisecond
)

// RecordReport records a relay's report that it has dropped a request of f. It returns how long the
// caller waits for an answer all the same, before it calls RecordFailure.
func (c *Controller) RecordReport(now clock.Instant, f *Flow) time.Duration {
	c.endRequests(now, f)
	if f.destination.state != StateOpen {
		return 0
	}
	return firstReportDelay << (2 * f.failureCount)
}

// RecordQueueReport records a relay's report that a request of f, of about byteCount bytes, has met a long
// queue in or before the recipient's relay. A copy would only join it, so the report takes the place of the
// first timeout and its retry. That relay may host many destinations, so the report also counts as congestion
// for this one request: together with the growth at its end, the relay's window loses a quarter of it.
func (c *Controller) RecordQueueReport(now clock.Instant, f *Flow, byteCount int64, report QueueReport) {
	f.destination.queueReport, f.destination.queueReportAt = report, now
	f.failureCount = max(f.failureCount, 1)
	if outage := &f.destination.outage; report == ReportQueued {
		outage.timeoutAt = outage.probedAt.Add(c.GetTimeout(now, f))
	}
	c.window.shrink(min(byteCount, f.scheduledBytes)*3/4, c.getMinWindowBytes())
}

// getMinWindowBytes is a quarter of what urgent requests have in flight, since congestion may have other
// causes than the scheduled ones.
func (c *Controller) getMinWindowBytes() int64 { return max(minWindowBytes, c.urgentBytes/4) }

func (c *Controller) endRequests(now clock.Instant, f *Flow) {
	c.adjustRelayWindow(now, 0, f.scheduledBytes, 0)
	c.ReleaseAll(now, f)
}

// RecordFailure records the failure of the oldest request of f, which was sent at sentAt. If the
// destination is still in StateOpen, the caller repeats that request. Otherwise it starts over.
func (c *Controller) RecordFailure(now clock.Instant, f *Flow, sentAt clock.Instant, failure Failure) {
	const maxBackoffCount = 4
	d, h := f.destination, f.destination.home
	f.failureCount = min(f.failureCount+1, maxBackoffCount)
	if failure == FailureCrowded && c.outages.auditHalvings < minCrowdedHalvings {
		failure = FailureAbsent
	}
	wasBusy := d.isBusy()
	h.failCredit(now, f.urgentBytes)
	if failure != FailureTimeout {
		d.queueReport = reportNone
	}
	switch {
	case d.state != StateOpen:
		c.recordProbeFailure(now, d, failure, wasBusy)
	case d.answeredSentAt > sentAt: // a later request has been answered, so only this one was lost
	case failure == FailureTimeout && c.isKnown(h) && now < h.queueEndsAt: // overload is no outage
		f.failureCount = 1
	case f.failureCount >= failure.getLimit():
		c.startOutage(now, d, sentAt, failure)
		h.isDown = h.isDown || c.isKnown(h) && h.answeredSentAt < sentAt && !d.isPresumedOpen
	case failure == FailureTimeout && c.isKnown(h):
		h.scheduled.window.shrink(f.scheduledBytes/2, minWindowBytes)
	}
	if d.state != StateOpen {
		f.failureCount = 1
	}
	c.endRequests(now, f)
	c.updateDestination(now, d)
}
