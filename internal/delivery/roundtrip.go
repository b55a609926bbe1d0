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
	maxRetryTimeout  = 4 * time.Second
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

func (r *roundTripEstimator) getMean() time.Duration { return cmp.Or(r.smoothed, initialRoundTrip) }

// getTimeout returns how long an attempt may go unanswered. Receipts arrive in batches whose
// samples are alike, which hides the deviation, so the margin is at least half of the mean.
func (r *roundTripEstimator) getTimeout() time.Duration {
	return min(maxRetryTimeout, r.getMean()+max(4*r.deviation, r.getMean()/2, minTimeoutMargin))
}
