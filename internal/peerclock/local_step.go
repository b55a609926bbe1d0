package peerclock

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// If all clocks step together, renewed samples show no offset, and an export from before the step seems older or newer
// than it is. The consensus from before the step still converts it, so it is kept with the time of the local step.

// localStep is the last step of the local calendar clock.
type localStep struct {
	observedAt      clock.Instant
	formerConsensus time.Time
}

// ObserveLocalClock detects a step of the local calendar clock since the last call.
func (c *Clock) ObserveLocalClock(now clock.Instant) {
	origin := c.getLocalOrigin(now)
	if !isAgreeing(origin, c.localOrigin) {
		c.lastStep = localStep{observedAt: now, formerConsensus: c.consensus}
	}
	c.localOrigin = origin
}

// MeasureFormerOffset returns how far the local clock is ahead of the consensus from before its last step, and the time of
// that step. The offset is unknown unless the peers' clocks have stepped too.
func (c *Clock) MeasureFormerOffset(now clock.Instant) (offset clock.Offset, steppedAt clock.Instant) {
	former := c.lastStep.formerConsensus
	if former.IsZero() || isAgreeing(former, c.consensus) {
		return 0, 0
	}
	return clock.NewOffset(c.getLocalOrigin(now).Sub(former)), c.lastStep.observedAt
}
