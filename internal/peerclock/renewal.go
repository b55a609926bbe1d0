package peerclock

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A sample is extrapolated on the local monotonic clock. It therefore keeps confirming the local calendar clock after the
// peer's was corrected, and when both local clocks drift or stop together. A renewal replaces the samples regardless.

// renewalInterval keeps a drift of 500 ppm, the most that NTP corrects, within tolerance.
const renewalInterval = time.Hour

// RenewSamples queries the peers again, unless renewedAt is within settleTimeout.
func (c *Clock) RenewSamples(now clock.Instant) {
	if now.Sub(c.renewedAt) >= settleTimeout {
		c.queryPeers(now)
		c.renewedAt, c.isRenewing = now, len(c.queries) > 0
	}
}

// IsRenewing reports whether a renewal is waiting for answers, which it does for at most settleTimeout.
func (c *Clock) IsRenewing() bool { return c.isRenewing }

// getRenewalDeadline returns when the running renewal times out, or else when the next one is due.
func (c *Clock) getRenewalDeadline() clock.Instant {
	if c.isRenewing {
		return c.renewedAt.Add(settleTimeout)
	}
	return c.renewedAt.Add(renewalInterval)
}

func (c *Clock) advanceRenewal(now clock.Instant) {
	switch {
	case now < c.getRenewalDeadline():
	case c.isRenewing:
		c.finishRenewal(now)
	default:
		c.RenewSamples(now)
	}
}

func (c *Clock) finishRenewal(now clock.Instant) {
	c.isRenewing = false
	c.updateConsensus(now)
}

// isConsensusDisputed reports whether the samples since renewedAt agree on another time, to which one of their clocks has
// stepped. The peers that have not answered may have stepped too, or may still be right, so the offset is unknown.
func (c *Clock) isConsensusDisputed(now clock.Instant) bool {
	renewed := Clock{samples: slices.DeleteFunc(slices.Clone(c.samples), func(old sample) bool { return old.takenAt < c.renewedAt })}
	rival := renewed.findConsensus(c.getLocalOrigin(now))
	return !isAgreeing(rival, c.consensus) &&
		slices.ContainsFunc(renewed.samples, func(candidate sample) bool { return candidate.hasStepped && isAgreeing(candidate.origin, rival) })
}
