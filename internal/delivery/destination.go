package delivery

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	minProbeInterval = 250 * time.Millisecond
	maxAlignedTimers = 256
	// The first probes repair transient failures between live relays, so they are never extra.
	// A report of absence, which may be false, does not delay them either: with the retry before
	// them they make two pairs of complementary paths (see sendRequest).
	initialProbeCount = 3

	// A watched destination is probed only in case its neighbour fails or lies.
	minWatchedInterval            = 1500 * time.Millisecond
	maxWatchedInterval            = 2 * time.Minute
	watchedIntervalPerDestination = time.Second
	absenceReportLifetime         = 10 * time.Second
	watchedBackoffFactor          = 7
)

// destination is a recipient that at least one conversation sends to. While it is unreachable,
// its conversations are parked, and it sends one of their messages at a time as a probe.
type destination struct {
	id                identity.AccountID
	firstConversation *conversation // see registry.conversations
	conversationCount int
	pending           pendingCounts
	roundTrip         roundTripEstimator
	sampledAt         clock.Instant // when it last contributed to scheduler.roundTrip

	drain *drain // from the end of a long outage until its backlog is delivered

	parked        []*conversation // in the order in which they probe; some have ended
	timer         clock.Timer
	unreachableAt clock.Instant
	probedAt      clock.Instant
	probeCount    uint8
	reason        record.Reason
	isUnreachable bool
	isWatched     bool // the latest attempt ended with forward.FailureTargetAbsent
	isProbeDue    bool // the next probe waits only for its timer or the pacer
	isExpedited   bool // the next probe stands in for a new message's first attempt
	// The first route change of an outage explains the failures, so one attempt need not vary its path.
	// Later ones do not, or a relay could attract every attempt with false reports.
	hasRouteChanged, usesShortestPath bool
}

func (e *Engine) parkConversation(now clock.Instant, c *conversation) {
	if c.isParked {
		return
	}
	target := c.destination
	c.isParked, target.parked = true, append(target.parked, c)
	target.reason = cmp.Or(c.reason, target.reason)
	e.markWaiting(c)
	if !target.isUnreachable {
		target.isUnreachable, target.probeCount, target.unreachableAt, target.probedAt = true, 0, now, now
		target.hasRouteChanged = false
	}
	if !target.timer.IsRunning() {
		e.scheduleProbe(now, target)
	}
}

// isOverloaded reports whether the destination is reachable, but has more requests than it can answer.
// A relay that has restarted since its last answer is also silent or busy, so that evidence expires.
func (d *destination) isOverloaded(now clock.Instant) bool {
	if d.reason == record.ReasonNetworkOverloaded {
		return d.drain != nil || d.probeCount > initialProbeCount
	}
	return d.drain != nil && now.Sub(d.drain.answeredAt) < overloadEvidenceLifetime && (d.drain.isLate || d.reason == record.ReasonRecipientBusy)
}

func (e *Engine) scheduleProbe(now clock.Instant, target *destination) {
	interval := e.computeBackoff(minProbeInterval, target.probeCount)
	if target.isOverloaded(now) {
		interval = e.addJitter(overloadedBackoffFactor * e.limits.ProbeInterval.Duration)
	} else if target.drain != nil {
		interval = e.addJitter(e.limits.ProbeInterval.Duration)
	} else if target.reason != record.ReasonNoRoute {
		interval = e.computeBackoff(minSilentProbeInterval, target.probeCount)
	}
	probeAt := now.Add(interval)
	// A few slow probes share wake-ups on whole seconds. Many stay spread out, to avoid bursts.
	if interval > 2*time.Second && e.scheduler.timers.Len() < maxAlignedTimers {
		probeAt = probeAt.Add(-time.Second).RoundUp(time.Second)
	}
	e.scheduler.timers.SetTimer(&target.timer, timerOwner{destination: target}, probeAt)
}

// isKnownAbsent reports whether a recent probe has found target absent for more than a pause. Without
// it, the whole traffic of an offline popular account would go to its ring neighbour, as probes.
func (e *Engine) isKnownAbsent(now clock.Instant, target *destination) bool {
	return target.isWatched && now.Sub(target.probedAt) < absenceReportLifetime && now.Sub(target.unreachableAt) > e.limits.ProbeInterval.Duration
}

// expediteProbe probes soon, so that a new message to a destination that has just returned does
// not wait for the backoff.
func (e *Engine) expediteProbe(now clock.Instant, target *destination) {
	target.isExpedited = true
	e.requestProbe(now, target)
}

func (e *Engine) requestProbe(now clock.Instant, target *destination) {
	target.isProbeDue = true
	e.scheduler.timers.SetTimer(&target.timer, timerOwner{destination: target}, max(now, target.probedAt.Add(minProbeInterval)))
}

// probeDestination sends the oldest message of the next parked conversation.
func (e *Engine) probeDestination(now clock.Instant, target *destination) {
	for len(target.parked) > 0 && target.parked[0].queue.Len() == 0 {
		target.parked[0].isParked = false
		target.parked[0].rewindWindow()
		target.parked = target.parked[1:]
	}
	if len(target.parked) == 0 {
		if target.drain != nil {
			e.setCredit(now, target, max(1, target.drain.credit))
		}
		return
	}
	if target.isProbeDue = target.isProbeDue || e.takeScheduledProbe(now, target); target.isProbeDue {
		e.sendProbe(now, target)
	} else {
		e.counters.probesOverBudget.Increment()
	}
	target.probeCount = min(target.probeCount+1, maxFailureCount)
	e.scheduleProbe(now, target)
}

func (e *Engine) sendProbe(now clock.Instant, target *destination) {
	c, class := target.parked[0], classBacklog
	if target.isExpedited || target.probeCount < initialProbeCount {
		class = classRepair
	}
	// A delayed probe joins the backlog. Otherwise all of them would be sent when congestion ends.
	if target.isExpedited = false; e.transmitPaced(now, c, 0, class) == sendDelayed {
		return
	}
	if len(target.parked) > 1 {
		target.parked = append(target.parked[1:], c)
	}
	e.counters.probes.Increment()
	target.probedAt, target.reason = now, cmp.Or(c.reason, target.reason)
	target.isProbeDue = false
}

// takeScheduledProbe decides whether the backoff calls for a probe now, and charges it.
func (e *Engine) takeScheduledProbe(now clock.Instant, target *destination) bool {
	age, waited := target.probedAt.Sub(target.unreachableAt), now.Sub(target.probedAt)
	if target.isWatched {
		isEarly := target.probeCount >= initialProbeCount && waited < e.computeWatchedInterval(age)
		return e.scheduler.probeBudget.takeWatchedProbe(now, isEarly)
	}
	// Plain backoff probes whenever the time of being unreachable has doubled.
	backoff := min(age, e.limits.MaxProbeInterval.Duration-e.limits.ProbeInterval.Duration)
	return e.scheduler.probeBudget.takeProbe(now, target.probeCount >= initialProbeCount && waited < backoff)
}

// computeWatchedInterval returns the pause after a probe that was sent age into an outage.
// A relay with few destinations can afford to keep it short.
func (e *Engine) computeWatchedInterval(age time.Duration) time.Duration {
	affordable := time.Duration(len(e.scheduler.destinations)) * watchedIntervalPerDestination
	return min(max(watchedBackoffFactor*age, minWatchedInterval), affordable, maxWatchedInterval)
}

// ParseSender is forward.Config.ParseSender.
func ParseSender(payload []byte) (graph.Index, error) {
	sender, _, err := sealing.ParseRequest(payload)
	return sender, err
}

// HandleRouteChange probes a destination whose neighbour has reported a route to it.
func (e *Engine) HandleRouteChange(now clock.Instant, held *epoch.Epoch, recipient graph.Index) {
	if target := e.scheduler.destinations[held.Snapshot.ID(recipient)]; target != nil {
		if target.isWatched = false; target.isUnreachable {
			target.usesShortestPath, target.hasRouteChanged = target.usesShortestPath || !target.hasRouteChanged, true
			e.requestProbe(now, target)
		}
	}
}

// resumeDestination unparks the conversations of a destination that has answered. If wasLost, it
// answered a repeated attempt, so the other messages are sent again at once. Otherwise it was only
// slow, and their answers are probably on the way.
func (e *Engine) resumeDestination(now clock.Instant, target *destination, wasLost bool) {
	for _, c := range target.parked {
		c.isParked, c.timeoutCount, c.reason = false, 0, record.ReasonNone
		c.retryAt = now.Add(e.getRoundTrip(c).getTimeout())
		if wasLost && !e.getCongestion(now).IsPresent() {
			c.rewindWindow()
		}
		e.scheduler.markReady(c)
	}
	target.parked, target.isUnreachable, target.reason = nil, false, record.ReasonNone
	e.scheduler.timers.StopTimer(&target.timer)
	wasLongOutage := now.Sub(target.unreachableAt) > e.limits.ProbeInterval.Duration
	if wasLongOutage && target.drain == nil {
		target.drain = new(drain)
	}
	e.scheduler.probeBudget.creditSuccess(now, wasLongOutage)
}
