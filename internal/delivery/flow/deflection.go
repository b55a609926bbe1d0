package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// deflectionSchedule guards every absent destination against a false report, whether or not it is audited.
//
// Paths to one destination converge, so only a deflected path may lead around the relay that made the report. Of a
// complementary pair, one is deflected at that relay. A pair takes about 22 hops if the report is true, so a relay sends one
// in each MaxProbeInterval. But every destination gets two within the lifetime of a message, however many are absent.
type deflectionSchedule struct {
	pairAt       clock.Instant // of the latest pair, or the start of the outage
	dueAt        clock.Instant // of the next probe of a pair, or clock.Never
	endsAt       clock.Instant // when the destination's newest message fails
	isPairOpened bool          // the first probe of a pair has been sent
}

// IsDeflectionDue reports whether a request for d that is sent now must take a deflected path.
func (d *Destination) IsDeflectionDue(now clock.Instant) bool {
	return d.state != StateOpen && now >= d.outage.deflection.dueAt
}

// scheduleDeflection sets the time of the next deflected probe of d.
func (c *Controller) scheduleDeflection(d *Destination) {
	schedule := &d.outage.deflection
	if schedule.isPairOpened {
		schedule.dueAt = d.outage.probedAt
		return
	}
	maxInterval := c.config.MessageLifetime / 25 * 12 // leaves 4% of the lifetime for the second pair's answer
	interval := max(time.Duration(c.outages.counts[StateAbsent])*c.config.MaxProbeInterval, d.getMinAbsentInterval())
	schedule.dueAt = schedule.pairAt.Add(min(interval, maxInterval))
	if d.state != StateAbsent || schedule.dueAt > schedule.endsAt { // every probe in StateProbing takes a new path
		schedule.dueAt = clock.Never
	}
}

func (s *deflectionSchedule) recordProbe(now clock.Instant) {
	if now >= s.dueAt {
		s.pairAt, s.isPairOpened = now, !s.isPairOpened
	}
}
