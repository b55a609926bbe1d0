package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	probeBurstSeconds      = 2
	extraProbeBurst        = 128
	extraProbesPerDelivery = 0.25
	// A success earns many probes, so probing accelerates as soon as one destination in that many
	// has returned, as happens when a partition heals.
	probesPerSuccess = 16

	recoveryProbesPerReturn = 8
	recoveryLifetime        = 10 * time.Second // routes return over several seconds
)

// probeBudget limits probes and cancel requests. With a tenth of all relays offline, probing each
// dead destination every Limits.ProbeInterval would take several times the packets of all other
// traffic. So a probe that comes sooner than plain exponential backoff counts as extra, and has a
// much smaller budget.
type probeBudget struct {
	total, extra  ratelimit.Bucket
	cancelReserve float64

	// A recovery lasts while destinations keep returning. It does not wait for their neighbours' reports.
	recoveryProbes int
	recoveryUntil  clock.Instant
	longestOutage  time.Duration // that has ended in this recovery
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

// takeRecoveryProbe reports whether target's outage may have ended together with those of the
// destinations that have just returned. A much older one has another cause.
func (b *probeBudget) takeRecoveryProbe(now clock.Instant, target *destination) bool {
	if b.recoveryProbes == 0 || now >= b.recoveryUntil || now.Sub(target.unreachableAt) > 2*b.longestOutage {
		return false
	}
	b.recoveryProbes--
	return true
}

// takeCancel is like takeProbe, but leaves half of each budget to pending messages.
func (b *probeBudget) takeCancel(now clock.Instant, isExtra bool) bool {
	return b.total.Available(now) >= b.cancelReserve && (!isExtra || b.extra.Available(now) >= extraProbeBurst/2) && b.takeProbe(now, isExtra)
}

func (b *probeBudget) creditDelivery(now clock.Instant) { b.extra.Charge(now, -extraProbesPerDelivery) }

func (b *probeBudget) creditSuccess(now clock.Instant) {
	b.total.Charge(now, -probesPerSuccess)
	b.extra.Charge(now, -probesPerSuccess)
}

// creditReturn records that a destination has answered after a long outage.
func (b *probeBudget) creditReturn(now clock.Instant, outage time.Duration) {
	if now >= b.recoveryUntil {
		b.recoveryProbes, b.longestOutage = 0, 0
	}
	b.recoveryProbes += recoveryProbesPerReturn
	b.recoveryUntil, b.longestOutage = now.Add(recoveryLifetime), max(b.longestOutage, outage)
}
