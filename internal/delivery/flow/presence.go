package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// Presence checks that are due together, as after a pause, are at most maxCheckSpacing apart. checkBurst
	// covers one batch of the driver.
	maxCheckSpacing, checkBurst = time.Millisecond, 10 * time.Millisecond
	// checkResolution lets the checks of a quiet relay share wake-ups.
	checkResolution = 500 * time.Millisecond
)

// presenceSchedule bounds the delay after a lost return hint. Only the origin survives every loss of a watch, so it
// asks for a route to each destination in StateAbsent that has had no request for MaxProbeInterval. Unlike
// a probe, such a presence check carries no message. See journal/bugs/delivery/backlog-waits-after-lost-hint.md.
type presenceSchedule struct {
	timers      clock.TimerHeap[*Destination]
	pausedUntil clock.Instant
}

func (s *presenceSchedule) getDeadline() clock.Instant {
	return max(s.timers.Deadline(), s.pausedUntil)
}

// schedulePresenceCheck sets the next check of d, whose latest probe or check was at sentAt.
func (c *Controller) schedulePresenceCheck(d *Destination, sentAt clock.Instant) {
	if d.state == StateAbsent {
		c.outages.presence.timers.SetTimer(&d.outage.presenceTimer, d, c.config.Phase.RoundUp(sentAt.Add(c.config.MaxProbeInterval), checkResolution))
	}
}

// TakePresenceCheck does a constant amount of the work that is due. It returns a flow whose destination
// needs a presence check, or nil. The caller passes the check's answer to RecordReturnHint.
func (c *Controller) TakePresenceCheck(now clock.Instant) *Flow {
	schedule := &c.outages.presence
	if schedule.getDeadline() > now {
		return nil
	}
	d := schedule.timers.PopEarliest()
	c.schedulePresenceCheck(d, now)
	if d.queue.isEmpty() {
		return nil
	}
	spacing := min(c.config.MaxProbeInterval/time.Duration(2*c.outages.counts[StateAbsent]), maxCheckSpacing)
	if c.config.GetCongestion(now).IsPresent() {
		spacing = congestedInterval
	}
	schedule.pausedUntil = max(schedule.pausedUntil, now.Add(-checkBurst)).Add(spacing)
	return d.queue.front.item
}
