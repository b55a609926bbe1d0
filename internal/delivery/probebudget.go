package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	probeBurstSeconds      = 2
	extraProbeBurst        = 128
	extraProbesPerDelivery = 0.25
	// A success earns many probes, so probing accelerates as soon as one destination in that many
	// has returned, as happens when a partition heals.
	probesPerSuccess        = 16
	watchedProbesPerSuccess = 2
)

// probeBudget limits probes and cancel requests. With a tenth of all relays offline, probing each
// dead destination every Limits.ProbeInterval would take several times the packets of all other
// traffic. So a probe that comes sooner than plain exponential backoff counts as extra, and has a
// much smaller budget.
type probeBudget struct {
	total, extra       ratelimit.Bucket
	cancelReserve      float64
	earlyWatchedProbes int // earned only by successes
}

func newProbeBudget(limits *Limits) probeBudget {
	perSecond := float64(limits.ProbesPerSecond)
	return probeBudget{
		total:         ratelimit.NewBucket(perSecond, perSecond*probeBurstSeconds),
		extra:         ratelimit.NewBucket(float64(limits.ExtraProbesPerSecond), extraProbeBurst),
		cancelReserve: perSecond * probeBurstSeconds / 2,
	}
}

func (b *probeBudget) takeProbe(now clock.Instant, isExtra bool) bool {
	return (!isExtra || b.extra.Take(now, 1)) && b.total.Take(now, 1)
}

// takeWatchedProbe is takeProbe for a destination whose neighbour will report its return.
func (b *probeBudget) takeWatchedProbe(now clock.Instant, isEarly bool) bool {
	if isEarly {
		if b.earlyWatchedProbes == 0 {
			return false
		}
		b.earlyWatchedProbes--
	}
	return b.total.Take(now, 1)
}

// takeCancel is like takeProbe, but leaves half of each budget to pending messages.
func (b *probeBudget) takeCancel(now clock.Instant, isExtra bool) bool {
	return b.total.Available(now) >= b.cancelReserve && (!isExtra || b.extra.Available(now) >= extraProbeBurst/2) && b.takeProbe(now, isExtra)
}

func (b *probeBudget) creditDelivery(now clock.Instant) { b.extra.Charge(now, -extraProbesPerDelivery) }

func (b *probeBudget) creditSuccess(now clock.Instant, wasLongOutage bool) {
	if wasLongOutage {
		b.earlyWatchedProbes = min(b.earlyWatchedProbes+watchedProbesPerSuccess, extraProbeBurst)
	}
	b.total.Charge(now, -probesPerSuccess)
	b.extra.Charge(now, -probesPerSuccess)
}
