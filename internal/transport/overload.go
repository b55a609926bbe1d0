package transport

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/rtt"
)

// queueDelayEstimator averages, over all links, the part of a round trip that exceeds the link's
// minimum. Most links are used too rarely to learn that this relay or its peers have become
// overloaded, and every false timeout adds a retransmission, a detour and a repair to that load.
type queueDelayEstimator struct {
	mean      time.Duration
	sampledAt clock.Instant
}

const (
	congestedQueueDelay = 100 * time.Millisecond
	maxQueueDelay       = 4 * time.Second
	// A sample counts as at most maxQueueDelayStep, or half of the mean, above the mean. So slow
	// peers move the mean little unless they are the majority.
	maxQueueDelayStep = 200 * time.Millisecond

	// A sample weighs the time since the previous one, within these shares of queueDelayPeriod.
	queueDelayPeriod                 = time.Second
	minSampleWeight, maxSampleWeight = queueDelayPeriod / 32, queueDelayPeriod / 8
)

func (e *queueDelayEstimator) addSample(now clock.Instant, delay time.Duration) {
	weight := min(max(now.Sub(e.sampledAt), minSampleWeight), maxSampleWeight)
	delay = min(max(delay, 0), e.mean+max(maxQueueDelayStep, e.mean/2), maxQueueDelay)
	e.mean, e.sampledAt = e.mean+(delay-e.mean)/(queueDelayPeriod/weight), now
}

// maxRoundTrip caps samples, which include the time for which either process was paused.
const maxRoundTrip = 2 * time.Second

// newRoundTripEstimator presumes a steadier path than RFC 6298 does: most links carry too few frames
// for a large first deviation to decay, and it would delay every detour.
func newRoundTripEstimator(sample time.Duration) rtt.Estimator {
	sample = min(sample, maxRoundTrip)
	return rtt.New(sample, sample/16)
}

// sampleDelay updates the estimators from the acknowledgement of a new packet, and returns its round
// trip or 0. Its sentAt is 0 if a probe has replaced that packet. Every acknowledgement is like that
// once the delay exceeds the timeout, so the length of the wait stands in for the round trip.
func (t *Transport) sampleDelay(now clock.Instant, s *session, sentAt clock.Instant, ackDelay time.Duration) time.Duration {
	if t.IsResuming(now) {
		return 0
	}
	t.postponeDecay(now)
	t.loss.addSample(s.probeCount)
	if s.probeCount > 0 {
		sentAt = cmp.Or(sentAt, s.waitingSince)
	}
	sample := now.Sub(sentAt) - ackDelay
	if sentAt == 0 || sample < 0 {
		return 0
	}
	t.queueDelay.addSample(now, sample-s.roundTrip.Minimum())
	if s.hasRoundTripSample {
		s.roundTrip.AddSample(min(sample, maxRoundTrip))
	} else { // the handshake's sample includes key agreement and retransmissions
		s.roundTrip, s.hasRoundTripSample = newRoundTripEstimator(sample), true
	}
	return sample
}

// Congestion suppresses the requests whose acknowledgements would show its end. So the estimators
// decay once there has been no sample for decayDelay plus the mean queueing delay.
const (
	decayDelay    = 500 * time.Millisecond
	decayInterval = 250 * time.Millisecond
	decayFactor   = 0.917 // for a half-life of 2 s
)

func (t *Transport) decayEstimators(now clock.Instant) {
	for ; t.decayAt <= now && (t.queueDelay.mean > time.Millisecond || t.loss.share > 1.0/lossSampleCount); t.decayAt = t.decayAt.Add(decayInterval) {
		t.queueDelay.mean = time.Duration(float64(t.queueDelay.mean) * decayFactor)
		t.loss.share *= decayFactor
	}
}

func (t *Transport) postponeDecay(now clock.Instant) {
	t.decayEstimators(now)
	t.decayAt = now.Add(decayDelay + t.queueDelay.mean)
}

// getMargin returns the time to add to every link's timeout.
func (e *queueDelayEstimator) getMargin() time.Duration { return 4 * e.mean }

// lossEstimator averages, over all links, the share of acknowledgements that needed a probe. A short
// queue overflows before it delays. Dead peers acknowledge nothing, so they do not count.
type lossEstimator struct {
	share        float64
	timeoutCount int // of links that have timed out since the last acknowledgement on any
}

const (
	congestedLossShare = 0.125
	lossSampleCount    = 32
	// An acknowledgement after more than maxLossProbeCount probes is the end of an outage.
	maxLossProbeCount = 3
	// Dead peers do not explain more timeouts in a row than this, even if they are half of all peers.
	maxConsecutiveTimeouts = 16
	// A partition or a pause of this relay causes them too, so alone they must not cause refusals.
	maxTimeoutCongestion = 1.5
)

func (e *lossEstimator) addSample(probeCount uint8) {
	if e.timeoutCount = 0; probeCount <= maxLossProbeCount {
		e.share += (float64(min(probeCount, 1)) - e.share) / lossSampleCount
	}
}

// addTimeout detects a queue that grows so fast that no acknowledgement returns to measure it.
func (e *lossEstimator) addTimeout() {
	if e.timeoutCount++; e.timeoutCount > maxConsecutiveTimeouts && e.getCongestion() < maxTimeoutCongestion {
		e.share += (1 - e.share) / lossSampleCount
	}
}

func (e *lossEstimator) getCongestion() ratelimit.Congestion {
	return ratelimit.Congestion(e.share / congestedLossShare)
}

// GetCongestion returns how much queues or loss delay most links.
func (t *Transport) GetCongestion(now clock.Instant) ratelimit.Congestion {
	t.decayEstimators(now)
	return max(ratelimit.Congestion(t.queueDelay.mean)/ratelimit.Congestion(congestedQueueDelay), t.loss.getCongestion())
}

// GetQueueDelay returns the mean, over all links, of the part of a round trip that is spent in
// queues. Heavy loss counts as the delay with the same congestion.
func (t *Transport) GetQueueDelay(now clock.Instant) time.Duration {
	if congestion := t.GetCongestion(now); congestion.IsPresent() {
		return time.Duration(congestion * ratelimit.Congestion(congestedQueueDelay))
	}
	return t.queueDelay.mean
}
