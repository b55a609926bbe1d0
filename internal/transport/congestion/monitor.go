package congestion

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	maxQueueDelay = 4 * time.Second
	// A sample counts as at most maxQueueDelayStep, or half of the mean, above the mean. So slow
	// peers move the mean little unless they are the majority.
	maxQueueDelayStep = 200 * time.Millisecond
	// A sample weighs the time since the previous one, within these shares of queueDelayPeriod.
	queueDelayPeriod                 = time.Second
	minSampleWeight, maxSampleWeight = queueDelayPeriod / 32, queueDelayPeriod / 8

	// The level is 1 if congestedProbeShare of the last probeSampleCount acknowledgements needed a probe.
	congestedProbeShare = 0.125
	probeSampleCount    = 32
	// MaxLossProbeCount is the most probes that loss explains. An acknowledgement after more ends an outage.
	MaxLossProbeCount = 3

	// Congestion suppresses the requests whose acknowledgements would show its end. So both means
	// decay once there has been no sample or timeout for decayDelay plus the mean queueing delay.
	decayDelay    = 500 * time.Millisecond
	decayInterval = 250 * time.Millisecond
	decayFactor   = 0.917 // for a half-life of 2 s
)

// Monitor produces a relay's one congestion signal from the acknowledgements of all its links. Most
// links are used too rarely to learn that the relay or its peers are overloaded, and every false
// timeout adds a retransmission, a detour and a repair to that load. The zero value is ready for use.
//
// A long queue shows as delay. A short one overflows before it delays, and shows as acknowledgements
// that needed a probe. Dead peers acknowledge nothing, so they count in neither. A stall of this relay or its network
// leaves no acknowledgement at all: see localHealth.
type Monitor struct {
	queueDelay time.Duration // the mean part of a round trip above its link's minimum
	probeShare float64
	sampledAt  clock.Instant // of queueDelay
	decayAt    clock.Instant
	health     localHealth
}

// AddAcknowledgement takes an acknowledgement that came after probeCount probes.
func (m *Monitor) AddAcknowledgement(now clock.Instant, probeCount uint8) {
	m.PostponeDecay(now)
	if probeCount <= MaxLossProbeCount {
		m.probeShare += (float64(min(probeCount, 1)) - m.probeShare) / probeSampleCount
	}
}

// RecordDelivery records that another machine has acknowledged a packet that was sent at sentAt or later.
func (m *Monitor) RecordDelivery(sentAt clock.Instant) { m.health.recordAcknowledgement(sentAt) }

// AddQueueDelay takes the part of an acknowledgement's round trip above its link's minimum.
func (m *Monitor) AddQueueDelay(now clock.Instant, delay time.Duration) {
	weight := min(max(now.Sub(m.sampledAt), minSampleWeight), maxSampleWeight)
	delay = min(max(delay, 0), m.queueDelay+max(maxQueueDelayStep, m.queueDelay/2), maxQueueDelay)
	m.queueDelay += (delay - m.queueDelay) / (queueDelayPeriod / weight)
	m.sampledAt = now
}

// PostponeDecay records that a link is waiting for an acknowledgement, which will be a sample.
func (m *Monitor) PostponeDecay(now clock.Instant) {
	m.ApplyDecay(now)
	m.decayAt = now.Add(decayDelay + m.queueDelay)
}

// ApplyDecay advances both means to now, for IsLossHeavy and GetTimeoutMargin.
func (m *Monitor) ApplyDecay(now clock.Instant) {
	for m.decayAt <= now && (m.queueDelay > time.Millisecond || m.probeShare > 1.0/probeSampleCount) {
		m.queueDelay = time.Duration(float64(m.queueDelay) * decayFactor)
		m.probeShare *= decayFactor
		m.decayAt = m.decayAt.Add(decayInterval)
	}
}

// GetLevel returns the signal. Loss counts once it is heavy.
func (m *Monitor) GetLevel(now clock.Instant) ratelimit.Congestion {
	decayed := *m
	decayed.ApplyDecay(now)
	level := ratelimit.Congestion(decayed.queueDelay) / ratelimit.Congestion(ratelimit.CongestedDelay)
	if m.health.isStalled(now) {
		level = max(level, stallLevel)
	}
	if decayed.IsLossHeavy() {
		return max(level, ratelimit.Congestion(decayed.probeShare/congestedProbeShare))
	}
	return level
}

// IsLossHeavy reports whether loss alone makes the level at least 1.
func (m *Monitor) IsLossHeavy() bool { return m.probeShare >= congestedProbeShare }

// GetTimeoutMargin returns the time to add to every link's timeout.
func (m *Monitor) GetTimeoutMargin() time.Duration { return 4 * m.queueDelay }

// GetDuplicateAckDelay returns how long the acknowledgement of a retransmitted segment that had already arrived may wait.
// Behind a long queue the first acknowledgement is probably still queued, and one for each probe of each peer would
// keep that queue full. The bound leaves a peer whose acknowledgement was lost the time to keep its link.
func (m *Monitor) GetDuplicateAckDelay(now clock.Instant) time.Duration {
	switch {
	case m.IsStalled(now): // the queue is too long for any sample to have returned
		return maxQueueDelay
	case m.queueDelay < ratelimit.CongestedDelay:
		return 0
	}
	return min(m.GetTimeoutMargin(), maxQueueDelay)
}
