package transport

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/rtt"
)

// maxRoundTrip caps samples, which include the time for which either process was paused.
const maxRoundTrip = 2 * time.Second

// newRoundTripEstimator presumes a steadier path than RFC 6298 does: most links carry too few frames
// for a large first deviation to decay, and it would delay every detour.
func newRoundTripEstimator(sample time.Duration) rtt.Estimator {
	sample = min(sample, maxRoundTrip)
	return rtt.New(sample, sample/16)
}

// gatewayCounts holds the number of gateways on the latest paths in each direction, and on those that
// the link's round trip describes. Another path has another round trip, which is not a queue.
type gatewayCounts struct{ sent, received, sampledSent, sampledReceived uint8 }

// sampleDelay updates the estimators from the acknowledgement of a new packet, and returns its round
// trip or 0. Its sentAt is 0 if a probe has replaced that packet. Every acknowledgement is like that
// once the delay exceeds the timeout, so the length of the wait stands in for the round trip.
func (t *Transport) sampleDelay(now clock.Instant, s *session, sentAt clock.Instant, ackDelay time.Duration) time.Duration {
	if s.probeCount > 0 {
		sentAt = cmp.Or(sentAt, s.waitingSince)
	}
	t.monitor.RecordDelivery(sentAt)
	isResuming := t.DetectResume(now)
	if isResuming && !t.IsStarved() || s.revivedAt != 0 && sentAt < s.revivedAt { // the wait was a pause of either end
		return 0
	}
	if !s.wasStalled {
		t.monitor.AddAcknowledgement(now, s.probeCount)
	}
	s.wasStalled = false
	sample := now.Sub(sentAt) - ackDelay
	if sentAt == 0 || sample < 0 {
		return 0
	}
	if counts := &s.gatewayCounts; counts.sent != counts.sampledSent || counts.received != counts.sampledReceived {
		counts.sampledSent, counts.sampledReceived = counts.sent, counts.received
		s.roundTrip, s.hasRoundTripSample = newRoundTripEstimator(sample), false
	}
	t.monitor.AddQueueDelay(now, sample-s.roundTrip.Minimum())
	if s.queuedUntil = 0; sample-s.roundTrip.Minimum() >= longQueueDelay {
		s.queuedUntil = now.Add(2 * sample)
	}
	if s.hasRoundTripSample {
		s.roundTrip.AddSample(min(sample, maxRoundTrip))
	} else { // the handshake's sample includes key agreement and retransmissions
		s.roundTrip, s.hasRoundTripSample = newRoundTripEstimator(sample), true
	}
	return sample
}

// GetCongestion returns how much queues or loss delay most links.
func (t *Transport) GetCongestion(now clock.Instant) ratelimit.Congestion {
	return t.monitor.GetLevel(now)
}

// GetQueueDelay returns GetCongestion as a delay.
func (t *Transport) GetQueueDelay(now clock.Instant) time.Duration {
	return t.GetCongestion(now).AsDelay()
}
