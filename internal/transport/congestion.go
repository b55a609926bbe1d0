package transport

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// maxAckDelay is how long an acknowledgement waits for a datagram to share. It waits on links
	// whose round trip is below shortRoundTrip, and on others only if a reply is likely in that time.
	maxAckDelay    = 25 * time.Millisecond
	shortRoundTrip = 12 * time.Millisecond
	// ackThreshold is the count of stream bytes that is acknowledged without delay. It is below
	// minWindow, so a sender with a full window never waits for a delayed acknowledgement.
	ackThreshold = 8 << 10

	minWindow     = 8 * MaxDatagramSize
	initialWindow = 32 * MaxDatagramSize
	// maxWindow also bounds the distance from the first unacknowledged byte to the last byte sent,
	// and so a receiver's reassembly buffer.
	maxWindow = 1<<21 - 1<<17
	// windowLifetime is the idle time after which a congestion window is out of date.
	windowLifetime = 2 * time.Second

	// reorderThreshold is how many later packets must arrive before a packet counts as lost.
	reorderThreshold = 3
	// Loss is congestion if it exceeds 1/toleratedLossRatio of about the last lossSampleSize bytes,
	// or if the round trip shows a queue.
	toleratedLossRatio = 32
	lossSampleSize     = 512 << 10
	// batchingMargin is how much a round trip varies because busy relays read their sockets in batches.
	batchingMargin = 20 * time.Millisecond
	minTimerMargin = 10 * time.Millisecond
	// maxRoundTrip caps samples, which include the time for which either process was paused.
	maxRoundTrip = 2 * time.Second
)

// roundTripEstimator smooths samples with the gains of RFC 6298.
type roundTripEstimator struct {
	smoothed, deviation, minimum time.Duration
	baseline                     time.Duration // the lowest value of smoothed since the window last shrank
	hasSample                    bool          // the estimate no longer comes from the handshake
}

func newRoundTripEstimator(sample time.Duration) roundTripEstimator {
	sample = min(max(sample, time.Microsecond), maxRoundTrip)
	return roundTripEstimator{smoothed: sample, deviation: sample / 16, minimum: sample, baseline: sample}
}

func (e *roundTripEstimator) addSample(sample time.Duration) {
	fresh := newRoundTripEstimator(sample)
	if !e.hasSample { // the handshake's sample includes key agreement and retransmissions
		*e = fresh
		e.hasSample = true
		return
	}
	difference := fresh.smoothed - e.smoothed
	e.deviation += (difference.Abs() - e.deviation) / 4
	e.smoothed += difference / 8
	e.minimum, e.baseline = min(e.minimum, fresh.minimum), min(e.baseline, e.smoothed)
}

// showsQueue reports whether the round trip has clearly risen. A delay that a smaller window did not
// remove is no queue of this link, but the time that a busy relay takes to read its socket.
func (e *roundTripEstimator) showsQueue() bool {
	return e.smoothed > e.baseline+e.baseline/4+batchingMargin
}

func (e *roundTripEstimator) getUpperBound() time.Duration {
	return e.smoothed + max(4*e.deviation, minTimerMargin)
}

// congestionWindow limits the bytes in flight. It doubles each round trip until congestion,
// shrinks to 70% once per round trip with congestion, and otherwise grows by one datagram or 1/32 a
// round trip, whichever is more.
type congestionWindow struct {
	size, slowStartLimit         int32
	recoveryNumber               uint64 // losses up to this packet number belong to the last reduction
	recentBytes, recentLostBytes int32
}

func newCongestionWindow() congestionWindow {
	return congestionWindow{size: initialWindow, slowStartLimit: maxWindow}
}

func (w *congestionWindow) recordOutcome(outcome ackOutcome) {
	if w.recentBytes > lossSampleSize {
		w.recentBytes, w.recentLostBytes = w.recentBytes/4*3, w.recentLostBytes/4*3
	}
	w.recentBytes += int32(outcome.ackedBytes + outcome.lostBytes)
	w.recentLostBytes += int32(outcome.lostBytes)
}

// isLossHeavy discounts two datagrams, which say nothing about the rate on a new link.
func (w *congestionWindow) isLossHeavy() bool {
	return w.recentLostBytes-2*MaxDatagramSize > w.recentBytes/toleratedLossRatio
}

func (w *congestionWindow) grow(ackedBytes int) {
	increase := int64(ackedBytes)
	if w.size >= w.slowStartLimit {
		increase = max(increase*MaxDatagramSize/int64(w.size), increase/32)
	}
	w.size = int32(min(int64(w.size)+increase, maxWindow))
}

func (w *congestionWindow) shrink(sentNumber uint64) {
	w.size = max(w.size/10*7, minWindow)
	w.slowStartLimit, w.recoveryNumber = w.size, sentNumber
}

// replyPredictor learns whether this end answers a link's frames within maxAckDelay, as a replica
// does however long the link is.
type replyPredictor struct {
	expectedBy clock.Instant // 0 unless a frame is unanswered
	score      int8          // saturating, from -2 to 3
}

// isReplyLikely presumes a reply on a short link, where a receipt returns in time, and none on a long one.
func (p *replyPredictor) isReplyLikely(roundTrip time.Duration) bool {
	return p.score >= 2 || roundTrip < shortRoundTrip && p.score > -2
}

func (p *replyPredictor) recordArrival(now clock.Instant) {
	if now > p.expectedBy {
		p.recordSend(now)
		p.expectedBy = now.Add(maxAckDelay)
	}
}

func (p *replyPredictor) recordSend(now clock.Instant) {
	if now <= p.expectedBy {
		p.score = min(p.score+1, 3)
	} else if p.expectedBy != 0 {
		p.score = max(p.score-1, -2)
	}
	p.expectedBy = 0
}
