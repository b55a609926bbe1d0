package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/rtt"
)

const (
	minProbeInterval = 250 * time.Millisecond
	// ProbeSpacing is the pause between probes for each destination that is probed. So a relay sends two
	// probes a second in all, within the bounds on the interval.
	ProbeSpacing = 500 * time.Millisecond

	// A report of absence may be false. An audit ignores it for initialProbeCount probes, which with the retry
	// before them take two pairs of complementary paths. Nearly all reports are true, and with a tenth of all
	// relays offline, auditing each would take half of the network's packets. So every audit that confirms a
	// report halves the share that is audited, and a false report restores it. Later probes are audits at
	// the same share, each by itself.
	initialProbeCount, maxAuditHalvings = 3, 4
	// A false FailureCrowded delays a message most, so it counts only after minCrowdedHalvings confirmed reports.
	minCrowdedHalvings = 2
	// Probes that end elsewhere do not outdate a report of absence for absenceLifetime: its watch remains.
	absenceLifetime     = 30 * time.Second
	absentBackoffFactor = 8
	absentSpacingFactor = 4
	maxAbsentInterval   = 2 * time.Minute
	// A busy relay has most of the earlier requests in its queues, and will answer them.
	busyBackoffFactor = 4
	// New messages probe an absent or busy destination this rarely. If each did, the whole traffic of a popular
	// account would end at its ring neighbour, or reach its overloaded relay as copies of older messages.
	rareProbeInterval = 10 * time.Second
	// crowdedProbeInterval keeps the probes of 40,000 relays for one account to 1,300 a second.
	crowdedProbeInterval = 30 * time.Second

	// returnDelay is about how long before its sender notices that an outage ends.
	returnDelay = 500 * time.Millisecond

	// probesPerReturn makes probing spread like an epidemic once over an eighth of the unreachable
	// destinations have returned, as when a partition heals.
	probesPerReturn = 8
)

// outageSet holds the destinations that are not in StateOpen.
type outageSet struct {
	destinations  []*Destination
	counts        [stateCount]int // except of StateOpen
	timers        clock.TimerHeap[*Destination]
	presence      presenceSchedule
	auditHalvings int
	cursor        int // in destinations; see probeOthers
}

func (s *outageSet) setState(d *Destination, state State) {
	switch {
	case state == d.state:
		return
	case d.state == StateOpen:
		d.outage.index, s.destinations = len(s.destinations), append(s.destinations, d)
	case state == StateOpen:
		lastIndex := len(s.destinations) - 1
		moved := s.destinations[lastIndex]
		moved.outage.index = d.outage.index
		s.destinations[moved.outage.index] = moved
		s.destinations[lastIndex] = nil
		s.destinations = s.destinations[:lastIndex]
		s.timers.StopTimer(&d.timer)
	}
	s.presence.timers.StopTimer(&d.outage.presenceTimer)
	s.counts[d.state]--
	s.counts[state]++
	d.state = state
}

func (c *Controller) startOutage(now clock.Instant, d *Destination, sentAt clock.Instant, failure Failure) {
	d.outage = outage{startedAt: sentAt, backoffAt: sentAt, probedAt: sentAt, isAudited: c.drawAudit()}
	d.outage.deflection = deflectionSchedule{pairAt: sentAt, endsAt: now.Add(c.config.MessageLifetime)}
	if failure.isAbsence() {
		d.outage.absentAt, d.outage.isCrowded = now, failure == FailureCrowded
	}
	c.outages.setState(d, selectState(failure))
	c.scheduleProbe(d)
	if failure == FailureTimeout { // a quick probe would join whatever queue delays the others
		d.outage.probeAt = sentAt.Add(c.AddJitter(c.config.ProbeInterval))
	}
	c.requeueFlows(now, d)
}

// requeueFlows moves the queued flows of d to the queue for its state and its home.
func (c *Controller) requeueFlows(now clock.Instant, d *Destination) {
	for f := range d.flows.listItems() {
		if f.node.list != nil {
			c.Enqueue(now, f)
		}
	}
}

// openDestination ends the outage of d. After a long one, only the flows with a message since the return stay urgent,
// or most of the backlog would be.
func (c *Controller) openDestination(now clock.Instant, d *Destination) {
	returnedAt := now
	if d.home.returnedAt > d.outage.startedAt {
		returnedAt = max(d.home.returnedAt, now.Add(-maxTimeout))
	}
	if returnedAt.Sub(d.outage.startedAt) > c.config.ProbeInterval {
		for f := range d.flows.listItems() {
			f.expireUrgency(returnedAt.Add(urgentDuration - returnDelay))
		}
	}
	c.outages.setState(d, StateOpen)
	d.node.unlink()
	c.requeueFlows(now, d)
	c.config.HandleReturn(now, d)
}

func (c *Controller) drawAudit() bool { return c.config.Random.IntN(1<<c.outages.auditHalvings) == 0 }

func selectState(failure Failure) State {
	if failure.isAbsence() {
		return StateAbsent
	}
	return StateProbing
}

// recordProbeFailure keeps an early probe that advanceProbe has scheduled, unless the state changes.
// A hint can overtake the failure of an earlier probe, and no second hint would follow.
func (c *Controller) recordProbeFailure(now clock.Instant, d *Destination, failure Failure, wasBusy bool) {
	d.outage.timeoutAt = 0
	if d.state == StateProbing && wasBusy && failure == FailureNoRoute {
		// The previous probe reached the relay, so this one's varied path is at fault, not the destination.
		c.advanceProbe(now, d, minProbeInterval)
	}
	if failure.isAbsence() {
		d.outage.absentAt, d.outage.isCrowded = now, failure == FailureCrowded
		if d.outage.isAudited && d.outage.probeCount == initialProbeCount && !c.isLongBackoff(now, d) {
			c.outages.auditHalvings = min(c.outages.auditHalvings+1, maxAuditHalvings)
		}
	}
	isStillAbsent := d.state == StateAbsent && (!d.outage.isAudited || c.isLongBackoff(now, d)) && !d.isBusy() && now.Sub(d.outage.absentAt) < absenceLifetime
	if state := selectState(failure); state != d.state && !d.outage.isHinted && !isStillAbsent {
		c.outages.setState(d, state)
		c.scheduleProbe(d)
	}
}

// scheduleProbe waits as long as the backoff had lasted at the latest probe, which doubles the interval.
func (c *Controller) scheduleProbe(d *Destination) {
	age := d.outage.probedAt.Sub(d.outage.backoffAt)
	spacing := time.Duration(c.outages.counts[d.state]) * ProbeSpacing
	if d.isBusy() {
		age *= busyBackoffFactor
	}
	if d.queueReport == ReportQueued { // a queue gets copies in proportion to its delay over this interval
		spacing = max(spacing, c.config.MaxProbeInterval/2)
	}
	interval := min(age, max(spacing, c.config.ProbeInterval), c.config.MaxProbeInterval)
	if d.state == StateAbsent && (!d.outage.isAudited || d.outage.probeCount >= initialProbeCount || c.isLongBackoff(d.outage.probedAt, d)) {
		interval = min(absentBackoffFactor*max(age, urgentDuration), max(absentSpacingFactor*spacing, c.config.MaxProbeInterval), maxAbsentInterval)
		interval = max(interval, d.getMinAbsentInterval())
	}
	c.scheduleDeflection(d)
	if dueAt := d.outage.deflection.dueAt; dueAt <= d.outage.probedAt.Add(interval+interval/8) { // it replaces a probe shortly before it
		interval = dueAt.Sub(d.outage.probedAt)
	} else {
		interval = c.AddJitter(interval)
	}
	d.outage.probeAt = d.outage.probedAt.Add(max(interval, minProbeInterval))
	c.schedulePresenceCheck(d, d.outage.probedAt)
}

func (c *Controller) isLongBackoff(now clock.Instant, d *Destination) bool {
	return now.Sub(d.outage.backoffAt) > c.config.ProbeInterval
}

// recordProbe records that grant was used for a probe, and schedules the next. A hint releases one new
// message and then one probe of another flow, so that neither waits for the other's answer.
func (c *Controller) recordProbe(now clock.Instant, grant Grant) {
	d := grant.Flow.destination
	if d.outage.isHinted && d.outage.hintedFlow == nil && grant.isUrgent && !d.queue.isEmpty() {
		d.outage.hintedFlow = grant.Flow
		return
	}
	d.outage.probedAt, d.outage.isHinted, d.outage.hintedFlow, d.outage.hasPermit = now, false, nil, false
	d.outage.timeoutAt = now.Add(c.GetFirstTimeout(now, grant.Flow))
	d.outage.deflection.recordProbe(now)
	d.outage.probeCount++
	if d.outage.probeCount > initialProbeCount || c.isLongBackoff(now, d) {
		d.outage.isAudited = c.drawAudit()
	}
	c.scheduleProbe(d)
}

// advanceProbe brings the next probe forward to interval after the latest one.
func (c *Controller) advanceProbe(now clock.Instant, d *Destination, interval time.Duration) {
	d.outage.probeAt = min(d.outage.probeAt, d.outage.probedAt.Add(interval))
	c.updateDestination(now, d)
}

func (c *Controller) getNewMessageProbeInterval(now clock.Instant, d *Destination) time.Duration {
	switch isLong := now.Sub(d.outage.startedAt) > c.config.ProbeInterval; {
	case d.state == StateAbsent && d.outage.isCrowded && (isLong || !d.outage.isAudited):
		return crowdedProbeInterval
	case isLong && (d.state == StateAbsent || d.isBusy()):
		return rareProbeInterval
	}
	return minProbeInterval
}

// getMinAbsentInterval is the lower bound of the pause between scheduled probes in StateAbsent, except in an audit.
func (d *Destination) getMinAbsentInterval() time.Duration {
	if d.outage.isCrowded {
		return 3 * crowdedProbeInterval // they may be pairs, and leave space for the probes of new messages
	}
	return 0
}

// RecordLateReport records a relay's report that it has dropped a request which had already timed out. If that
// request was queued, d is not busy any more, and its next probe need not wait for the queue.
func (c *Controller) RecordLateReport(now clock.Instant, d *Destination) {
	if d.state != StateOpen && d.isBusy() {
		d.queueReport, d.outage.timeoutAt = reportNone, 0
		c.advanceProbe(now, d, c.AddJitter(c.config.ProbeInterval))
	}
}

// RecordReturnHint handles a neighbour's untrusted report that d has a route again. It restarts the backoff, with an
// audit: other routes to d are still being repaired, so the next probes may fail or be reported as absent.
func (c *Controller) RecordReturnHint(now clock.Instant, d *Destination) {
	if d.state != StateOpen {
		if d.outage.backoffAt == d.outage.startedAt { // the first hint explains why the latest probe has had no answer
			d.outage.timeoutAt = 0
		}
		c.outages.setState(d, StateProbing)
		d.outage.isHinted, d.outage.isAudited, d.outage.backoffAt, d.outage.probeCount = true, true, now, 0
		c.advanceProbe(now, d, minProbeInterval)
		c.config.HandleReturn(now, d)
	}
}

// endOutage opens d, which has answered the request of sentAt.
func (c *Controller) endOutage(now clock.Instant, d *Destination, sentAt clock.Instant) {
	// No hint has announced this answer. Long after the report that may be a lost hint, unless the probe was deflected.
	isDeflected := d.outage.deflection.pairAt == d.outage.probedAt
	if d.state == StateAbsent && (now.Sub(d.outage.startedAt) < absenceLifetime || isDeflected) {
		c.outages.auditHalvings = 0
	}
	c.openDestination(now, d)
	if duration := now.Sub(d.outage.startedAt); duration > c.config.ProbeInterval {
		if h := d.home; h.isDown || !h.roundTrip.HasSample() { // every relay may have a backlog for it
			h.scheduled.window.size, h.roundTrip = minWindowBytes, rtt.Estimator{}
		}
		if !d.isBusy() || d.queueReportAt < sentAt { // otherwise its relay has no space for more
			c.probeOthers(now, duration, d.isBusy())
		}
	}
}

// probeOthers follows the end of an outage of that duration. Destinations that failed together probably
// return together, and their hints may be lost. An outage that is over twice as long has another cause, and so
// has that of a busy destination unless this one wasBusy too.
func (c *Controller) probeOthers(now clock.Instant, duration time.Duration, wasBusy bool) {
	outages := &c.outages
	for range min(probesPerReturn, len(outages.destinations)) {
		outages.cursor = (outages.cursor + 1) % len(outages.destinations)
		other := outages.destinations[outages.cursor]
		if now.Sub(other.outage.startedAt) <= 2*duration && (wasBusy || !other.isBusy()) {
			c.advanceProbe(now, other, c.config.ProbeInterval)
			c.config.HandleReturn(now, other)
		}
	}
}
