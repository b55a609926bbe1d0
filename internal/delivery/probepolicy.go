package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// An unreachable destination's timer fires every computeProbeInterval. A probe is then sent if
// computeProbeBackoff has passed since the last one, or if the probeBudget allows an early one.

const (
	minProbeInterval = 250 * time.Millisecond
	// The first probes repair transient failures between live relays, so they have no backoff.
	// A report of absence, which may be false, does not delay them either: with the retry before
	// them they make two pairs of complementary paths (see sendRequest).
	initialProbeCount = 3

	overloadedIntervalFactor = 2
	overloadEvidenceLifetime = 15 * time.Second

	// A watched destination is probed only in case its neighbour fails or lies.
	watchedBackoffFactor         = 8
	maxWatchedBackoff            = 2 * time.Minute
	watchedBackoffPerDestination = time.Second // a relay with few destinations can afford a short one
	absenceReportLifetime        = 10 * time.Second
)

// computeProbeInterval is short only while probes fail quickly, and so join no queue.
func (e *Engine) computeProbeInterval(now clock.Instant, target *destination) time.Duration {
	switch {
	case target.isOverloaded(now):
		return e.addJitter(overloadedIntervalFactor * e.limits.ProbeInterval.Duration)
	case target.reason == record.ReasonNoRoute && target.drain == nil:
		return e.computeBackoff(minProbeInterval, target.probeCount)
	default:
		return e.addJitter(e.limits.ProbeInterval.Duration)
	}
}

// isOverloaded reports whether the destination is reachable, but has more requests than it can answer.
// A relay that has restarted since its last answer is also silent or busy, so that evidence expires.
func (d *destination) isOverloaded(now clock.Instant) bool {
	switch {
	case d.reason == record.ReasonNetworkOverloaded:
		return d.drain != nil || d.probeCount > initialProbeCount
	case d.drain == nil || now.Sub(d.drain.answeredAt) >= overloadEvidenceLifetime:
		return false
	default:
		return d.drain.isLate || d.reason == record.ReasonRecipientBusy
	}
}

// computeProbeBackoff returns the pause after a probe that was sent age into an outage.
func (e *Engine) computeProbeBackoff(target *destination, age time.Duration) time.Duration {
	if target.isWatched {
		return min(watchedBackoffFactor*age, time.Duration(len(e.scheduler.destinations))*watchedBackoffPerDestination, maxWatchedBackoff)
	}
	return min(age, e.limits.MaxProbeInterval.Duration-e.limits.ProbeInterval.Duration)
}

// takeScheduledProbe decides whether to probe when target's timer fires, and charges the budget.
func (e *Engine) takeScheduledProbe(now clock.Instant, target *destination) bool {
	switch budget, backoff := &e.scheduler.probeBudget, e.computeProbeBackoff(target, target.probedAt.Sub(target.unreachableAt)); {
	case target.probeCount < initialProbeCount || now.Sub(target.probedAt) >= backoff:
		return budget.takeProbe(now, false)
	case budget.takeRecoveryProbe(now, target):
		return true
	default:
		return !target.isWatched && budget.takeProbe(now, true)
	}
}

// takeNewMessageProbe decides whether a new message for an unreachable target causes a probe. If each did,
// the whole traffic of an offline popular account would go to its ring neighbour.
func (e *Engine) takeNewMessageProbe(now clock.Instant, target *destination) bool {
	isKnownAbsent := target.isWatched && now.Sub(target.probedAt) < absenceReportLifetime &&
		now.Sub(target.unreachableAt) > e.limits.ProbeInterval.Duration
	return !isKnownAbsent || e.scheduler.probeBudget.takeRecoveryProbe(now, target)
}
