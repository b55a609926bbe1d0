package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Answer describes an authenticated answer.
type Answer struct {
	SentAt   clock.Instant // of the request
	IsSample bool          // SentAt is certain, and the recipient did not wait for another request
	IsLocal  bool          // this relay hosts the recipient
}

// RecordAnswer opens the destination of f, adjusts both windows and releases the request of ticket.
func (c *Controller) RecordAnswer(now clock.Instant, f *Flow, ticket *Ticket, answer Answer) {
	urgentBytes, scheduledBytes := f.getBytes(*ticket)
	d, roundTrip := f.destination, now.Sub(answer.SentAt)
	f.failureCount, d.answeredSentAt = 0, max(d.answeredSentAt, answer.SentAt)
	if d.state != StateOpen {
		c.probes.addCredit(now, returnCredit)
		c.endOutage(now, d, answer.SentAt)
	} else if !answer.IsLocal {
		c.probes.addCredit(now, answerCredit)
	}
	d.queueReport, d.deferralCount = reportNone, 0
	if answer.IsSample {
		c.addSample(now, d, roundTrip, answer.IsLocal)
	}
	// The queue in front of one recipient shows only in the delay of its answers. The window doubles
	// in each round trip until it does, and then shrinks by a quarter.
	switch {
	case d.window.size < slowStartFloorBytes && roundTrip <= maxPathRoundTrip && !d.queue.isEmpty():
		d.window.grow(urgentBytes+scheduledBytes, min(slowStartFloorBytes, c.config.MaxWindowBytes))
	case isQueued(roundTrip, d.roundTrip.Minimum()):
		d.window.shrink(scheduledBytes/4, initialWindowBytes)
	case d.queue.isEmpty():
		d.window.decay(urgentBytes+scheduledBytes, initialWindowBytes)
	case d.window.size < 2*c.window.size: // a size that the relay's window has never let through is no evidence
		d.window.grow(urgentBytes+scheduledBytes, c.config.MaxWindowBytes)
	}
	c.adjustRelayWindow(now, urgentBytes, scheduledBytes)
	c.Release(now, f, ticket)
}

// adjustRelayWindow handles the end of requests. In each round trip a full window grows by half, or shrinks by a
// quarter during congestion. Urgent requests may go to other relays than a backlog does, so they grow it only to what they have in flight.
func (c *Controller) adjustRelayWindow(now clock.Instant, urgentBytes, scheduledBytes int64) {
	provenBytes := max(initialWindowBytes, c.urgentBytes)
	switch {
	case c.config.GetCongestion(now).IsPresent():
		c.window.shrink(scheduledBytes/4, minWindowBytes)
	case c.window.size < provenBytes:
		c.window.grow(urgentBytes+scheduledBytes/2, provenBytes)
	case c.ready.isEmpty():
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
	c.adjustRelayWindow(now, 0, f.scheduledBytes)
	c.ReleaseAll(now, f)
}

// RecordFailure records the failure of the oldest request of f, which was sent at sentAt. If the
// destination is still in StateOpen, the caller repeats that request. Otherwise it starts over.
func (c *Controller) RecordFailure(now clock.Instant, f *Flow, sentAt clock.Instant, failure Failure) {
	const maxBackoffCount = 4
	d := f.destination
	f.failureCount = min(f.failureCount+1, maxBackoffCount)
	if failure == FailureCrowded && c.outages.auditHalvings < minCrowdedHalvings {
		failure = FailureAbsent
	}
	wasBusy := d.isBusy()
	if failure != FailureTimeout {
		d.queueReport, f.awaitedUntil = reportNone, min(f.awaitedUntil, f.urgentUntil)
	}
	switch {
	case d.state != StateOpen:
		c.recordProbeFailure(now, d, failure, wasBusy)
	case d.answeredSentAt > sentAt: // a later request has been answered, so only this one was lost
	case f.failureCount >= failure.getLimit():
		c.startOutage(now, d, sentAt, failure)
	case failure == FailureTimeout:
		d.window.shrink(f.scheduledBytes/2, minWindowBytes)
	}
	if d.state != StateOpen {
		f.failureCount = 1
	}
	c.endRequests(now, f)
	c.updateDestination(now, d)
}
