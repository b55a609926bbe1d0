package congestion

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// The rate is this many windows a round trip. It exceeds 1 so that the window stays the limit.
	pacingGain, slowStartPacingGain = 1.25, 2
	// A link sends at most burstDuration of its rate at once, or the initial window if that is more.
	// That covers one batch interval of a busy relay. Half of a longer one that the detector has seen
	// replaces it; the whole would let bursts and the batches that they cause grow without end.
	burstDuration = 10 * time.Millisecond
	// wakeInterval is the least wait for the pacer, because each wake-up costs more than a datagram.
	wakeInterval = 2 * time.Millisecond
)

// pacer is a token bucket of bytes whose rate follows the window.
type pacer struct {
	credit     float32
	isBlocking bool // only the pacer kept bytes from being sent in the last flush
	refilledAt clock.Instant
}

// getRate returns the pacing rate in bytes a second.
func (c *Controller) getRate(roundTrip time.Duration) float64 {
	gain := pacingGain
	if c.isInSlowStart() {
		gain = slowStartPacingGain
	}
	return gain * float64(c.window) / roundTrip.Seconds()
}

// RefillPacer starts a flush. A link that was waiting for the pacer loses no credit to a late timer.
func (c *Controller) RefillPacer(now clock.Instant, roundTrip time.Duration) {
	p, rate := &c.pacer, c.getRate(roundTrip)
	limit := max(rate*max(burstDuration, c.detector.batchInterval/2).Seconds(), initialWindow)
	if p.isBlocking {
		limit = max(limit, float64(c.window))
	}
	p.credit = float32(min(float64(p.credit)+rate*now.Sub(p.refilledAt).Seconds(), limit))
	p.refilledAt = now
}

// HasPacerCredit reports whether the pacer allows another datagram in this flush.
func (c *Controller) HasPacerCredit() bool { return c.pacer.credit > 0 }

// ChargePacer records that size bytes were sent.
func (c *Controller) ChargePacer(size int) { c.pacer.credit -= float32(size) }

// EndFlush ends a flush. hasSendableBytes says that the window has space for bytes that are waiting.
func (c *Controller) EndFlush(hasSendableBytes bool) { c.pacer.isBlocking = hasSendableBytes }

// GetPacerDeadline returns when the next flush is due, or clock.Never unless bytes wait for the pacer.
func (c *Controller) GetPacerDeadline(roundTrip time.Duration) clock.Instant {
	if !c.pacer.isBlocking {
		return clock.Never
	}
	wait := time.Duration(float64(SegmentSize-c.pacer.credit) / c.getRate(roundTrip) * float64(time.Second))
	return c.pacer.refilledAt.Add(max(wait, wakeInterval))
}
