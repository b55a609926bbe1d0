package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/rtt"
)

const (
	initialRoundTrip = 400 * time.Millisecond
	// minTimeoutMargin covers a slow sync or a scheduling delay at the recipient.
	minTimeoutMargin = 150 * time.Millisecond
	// Hops are acknowledged and failures are reported, so silence mostly means a queue or a lost receipt.
	// minTimeout is the longest with which a message that is silently lost still arrives within a second.
	minTimeout = 600 * time.Millisecond
	// A repeated request waits for backoffFactor timeouts. Backoff and deviation raise a timeout to
	// maxBackoffTimeout at most, and only a longer mean does so to maxTimeout.
	backoffFactor     = 3
	maxBackoffTimeout = 4 * time.Second
	maxTimeout        = 10 * time.Second
)

// relayRoundTrip estimates the round trip to a home that has no sample of its own. Only the first samples of homes
// and of their new destinations count, so that a busy one does not dominate.
type relayRoundTrip struct {
	rtt.Estimator
	lateSampleAt clock.Instant
}

// addSample takes at most one sample above the timeout in each timeout interval, and limits it. One
// pause delays many answers by seconds, and must not slow down the retries that follow it. A lasting
// slowdown still doubles the timeout in each interval.
func (r *relayRoundTrip) addSample(now clock.Instant, sample time.Duration) {
	if timeout := computeTimeout(&r.Estimator); sample > timeout {
		if now.Sub(r.lateSampleAt) < timeout {
			return
		}
		r.lateSampleAt, sample = now, min(sample, 2*timeout)
	}
	r.AddSample(sample)
}

// addSample takes the round trip of a request to h, which wasRouted there before its home was known.
func (c *Controller) addSample(now clock.Instant, h *home, sample time.Duration, wasRouted, isLocal bool) {
	if sample > maxTimeout { // either relay was paused
		return
	}
	if !isLocal && (wasRouted || !h.roundTrip.HasSample()) {
		c.roundTrip.addSample(now, sample)
	}
	if !h.roundTrip.HasSample() {
		h.roundTrip = rtt.New(sample, sample/4)
	} else if !wasRouted {
		h.roundTrip.AddSample(sample)
	}
}

// computeTimeout keeps a margin of half of the mean, because answers arrive in batches whose samples
// are alike, which hides the deviation.
func computeTimeout(estimator *rtt.Estimator) time.Duration {
	if !estimator.HasSample() {
		return minTimeout
	}
	return max(min(estimator.ComputeTimeout(minTimeoutMargin), maxBackoffTimeout), min(estimator.Smoothed()*3/2, maxTimeout))
}

func (c *Controller) selectEstimator(f *Flow) *rtt.Estimator {
	if own := &f.destination.home.roundTrip; own.HasSample() {
		return own
	}
	return &c.roundTrip.Estimator
}

// GetRoundTrip returns the mean time from a request of f to its answer.
func (c *Controller) GetRoundTrip(f *Flow) time.Duration {
	if estimator := c.selectEstimator(f); estimator.HasSample() {
		return estimator.Smoothed()
	}
	return initialRoundTrip
}

// GetFirstTimeout is GetTimeout before any failure or queue report. The links show a growing queue several
// hops' delay sooner than an answer can, so congestion multiplies the lower bound. A queue that the home has reported adds to it.
func (c *Controller) GetFirstTimeout(now clock.Instant, f *Flow) time.Duration {
	lowerBound := time.Duration(float64(minTimeout) * float64(max(1, c.config.GetCongestion(now))))
	lowerBound += 2 * max(0, f.destination.home.queueEndsAt.Sub(now))
	return max(computeTimeout(c.selectEstimator(f)), min(lowerBound, maxTimeout))
}

// GetTimeout returns how long a request of f may go unanswered.
func (c *Controller) GetTimeout(now clock.Instant, f *Flow) time.Duration {
	timeout := c.GetFirstTimeout(now, f)
	if f.failureCount > 0 {
		return backOff(timeout)
	}
	return timeout
}

func backOff(timeout time.Duration) time.Duration {
	return max(timeout, min(backoffFactor*timeout, maxBackoffTimeout))
}

// GetTimeoutTime returns when a request of f that was sent at sentAt counts as lost. A home answers in about the order of
// arrival, so the timeout starts again with each answer to an earlier request, up to maxTimeout in all.
//
// A request that isOnLink has taken a responsive channel to its home, which loses nothing. So it counts as queued, unless
// the home has answered a much later one. If only its receipt was lost, the recipient is not waiting for it.
func (c *Controller) GetTimeoutTime(now clock.Instant, f *Flow, sentAt clock.Instant, isOnLink bool) clock.Instant {
	h, timeout := f.destination.home, c.GetTimeout(now, f)
	switch {
	case f.destination.state != StateOpen || !c.isKnown(h):
		return sentAt.Add(timeout)
	case isOnLink && h.answeredSentAt < sentAt.Add(timeout):
		timeout = backOff(c.GetFirstTimeout(now, f))
	case h.answeredSentAt > sentAt:
		return sentAt.Add(timeout)
	}
	return min(max(sentAt, h.answeredAt).Add(timeout), sentAt.Add(maxTimeout))
}
