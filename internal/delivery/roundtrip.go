package delivery

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	initialRoundTrip = 400 * time.Millisecond
	// minTimeoutMargin covers a slow sync or a scheduling delay at the recipient.
	minTimeoutMargin = 150 * time.Millisecond
	// maxRetryTimeout limits what deviation and backoff can make of a timeout. A mean above it
	// would make every retry spurious, so the mean alone can raise it to maxCongestedTimeout.
	maxRetryTimeout     = 4 * time.Second
	maxCongestedTimeout = 10 * time.Second
)

// roundTripEstimator smooths the time from an attempt to its receipt, as TCP does (RFC 6298).
type roundTripEstimator struct {
	smoothed, deviation time.Duration
	lateSampleAt        clock.Instant
}

// addSample takes at most one sample above the timeout in each timeout interval, and limits it. One
// pause delays many receipts by seconds, and must not slow down the retries that follow it. A
// lasting slowdown still nearly doubles the timeout in each interval.
func (r *roundTripEstimator) addSample(now clock.Instant, sample time.Duration) {
	if timeout := r.getTimeout(); sample > timeout {
		if now.Sub(r.lateSampleAt) < timeout {
			return
		}
		r.lateSampleAt, sample = now, min(sample, 2*timeout)
	}
	sample = max(sample, time.Microsecond)
	if r.smoothed == 0 {
		r.smoothed, r.deviation = sample, sample/4
		return
	}
	r.deviation += ((sample - r.smoothed).Abs() - r.deviation) / 8
	r.smoothed += (sample - r.smoothed) / 8
}

// inheritSlowdown starts r from the relay's estimator if both that and r's first sample are slow.
// Otherwise every destination would learn of one slowdown through its own spurious retries.
func (r *roundTripEstimator) inheritSlowdown(relayWide *roundTripEstimator, sample time.Duration) {
	if r.smoothed == 0 && min(sample, relayWide.smoothed) > r.getTimeout() {
		*r = *relayWide
	}
}

func (r *roundTripEstimator) getMean() time.Duration { return cmp.Or(r.smoothed, initialRoundTrip) }

// getTimeout returns how long an attempt may go unanswered. Receipts arrive in batches whose
// samples are alike, which hides the deviation, so the margin is at least half of the mean.
func (r *roundTripEstimator) getTimeout() time.Duration {
	mean := r.getMean()
	return max(min(maxCongestedTimeout, mean*3/2), min(maxRetryTimeout, mean+max(4*r.deviation, minTimeoutMargin)))
}
