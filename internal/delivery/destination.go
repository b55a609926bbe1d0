package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// destination is a recipient that at least one conversation sends to. While it is unreachable,
// its conversations are parked, and it sends one of their messages at a time as a probe.
type destination struct {
	id                identity.AccountID
	firstConversation *conversation // see registry.conversations
	conversationCount int
	pending           pendingCounts
	path              pathChoice
	shortAt           clock.Instant // when a message last found no long queue
	roundTrip         roundTripEstimator
	sampledAt         clock.Instant // when it last contributed to the relay-wide estimates

	drain *drain // from the end of a long outage until its backlog is delivered

	parked        []*conversation // in the order in which they probe; some have ended
	timer         clock.Timer
	unreachableAt clock.Instant
	probedAt      clock.Instant // of the latest probe, or of the attempt before the first
	probeCount    uint8
	reason        record.Reason
	isUnreachable bool
	isWatched     bool // the latest attempt ended with forward.FailureTargetAbsent
	isProbeDue    bool // the next probe waits only for its timer or the pacer
	isExpedited   bool // the next probe stands in for a new message's first attempt
	// The first route change of an outage explains the failures, so the next attempts need not vary their path.
	// Later ones do not, or a relay could attract every attempt with false reports.
	hasRouteChanged   bool
	shortestPathUntil clock.Instant
}

// markUnreachable starts an outage of c's destination, unless one has begun, and parks c.
func (e *Engine) markUnreachable(now clock.Instant, c *conversation) {
	if target := c.destination; !target.isUnreachable {
		target.isUnreachable, target.unreachableAt, target.probedAt = true, now, c.queue.Front().sentAt
		target.probeCount, target.hasRouteChanged = 0, false
	}
	e.parkConversation(now, c)
}

func (e *Engine) parkConversation(now clock.Instant, c *conversation) {
	if c.isParked {
		return
	}
	target := c.destination
	c.isParked, target.parked = true, append(target.parked, c)
	target.reason = cmp.Or(c.reason, target.reason)
	e.markWaiting(c)
	if !target.timer.IsRunning() {
		e.setProbeTimer(now, target, target.probedAt.Add(e.computeProbeInterval(now, target)))
	}
}

// releaseNewMessages unparks the conversations that have a recent message and no more backlog than
// that message expedites. They then precede the other backlogs by the round trip of a probe.
func (e *Engine) releaseNewMessages(now clock.Instant, target *destination) {
	target.parked = slices.DeleteFunc(target.parked, func(c *conversation) bool {
		if c.isParked = now >= c.expeditedUntil || c.queue.Len() > int(c.expeditedCount); !c.isParked {
			c.rewindWindow()
			e.scheduler.markReady(c)
		}
		return !c.isParked
	})
}

// resumeDestination unparks the conversations of a destination that has answered the attempt of
// answeredSentAt. Earlier attempts are taken as lost. Answers to the others are probably on the way.
func (e *Engine) resumeDestination(now clock.Instant, target *destination, answeredSentAt clock.Instant) {
	for _, c := range target.parked {
		c.isParked, c.timeoutCount, c.reason = false, 0, record.ReasonNone
		if c.sentCount > 0 && c.queue.Front().sentAt >= answeredSentAt {
			c.retryAt = now.Add(e.getRoundTrip(c).getTimeout())
		} else {
			c.rewindWindow()
		}
		e.scheduler.markReady(c)
	}
	target.parked, target.isUnreachable, target.reason = nil, false, record.ReasonNone
	e.scheduler.timers.StopTimer(&target.timer)
	e.scheduler.probeBudget.creditSuccess(now)
	if outage := now.Sub(target.unreachableAt); outage > e.limits.ProbeInterval.Duration {
		e.scheduler.probeBudget.creditReturn(now, outage)
		if target.drain == nil {
			target.drain = new(drain)
		}
	}
}
