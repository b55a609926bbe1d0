// Package congestion decides how fast one link may send.
//
// The window follows CUBIC (RFC 9438), and sending is paced as RFC 9002, section 7.7, describes. Only
// the signal differs from TCP's. A relay's messages share the uplink with its log, so the window
// shrinks before a large buffer fills; and a loss that no queue explains is not congestion, or a
// lossy radio link could not carry a log. The type detector has the rules.
package congestion

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/rtt"
)

const (
	// SegmentSize is the unit of the window's growth, in bytes: one full datagram.
	SegmentSize = 1200
	// initialWindow carries the largest message in one flight.
	initialWindow = 16 * SegmentSize
	minWindow     = 4 * SegmentSize
	maxWindow     = 4 << 20
	// windowLifetime is the idle time after which a window is out of date.
	windowLifetime = 2 * time.Second
	// minYieldingRate, in bytes a second, is a fifth of the slowest uplink that a relay is meant for. Below it
	// a queue is another flow's, and yielding would starve the relay behind a large buffer that TCP fills.
	minYieldingRate = 125_000

	// While the path shows no queue, the window grows by 1/refillDivisor a round, as in the conservative
	// slow start of RFC 9406. After a loss only a window above lowWindow does, so that TCP keeps its
	// share of a slow line with a short buffer; RFC 3649 draws the same line.
	refillDivisor = 4
	lowWindow     = 128 * SegmentSize
	// Such a loss halves the window, as in Reno, since a relay has several links on the line and TCP has one.
	slowLineBeta = 0.5

	// The constants of RFC 9438.
	cubicBeta  = 0.7
	cubicScale = 0.4 * SegmentSize // bytes per cubed second
	renoAlpha  = 3 * (1 - cubicBeta) / (1 + cubicBeta)
)

// Feedback is what one acknowledgement says about the path.
type Feedback struct {
	AckedNumber uint64 // the packet that the acknowledgement names
	SentNumber  uint64 // the latest packet sent
	LostNumber  uint64 // the latest packet newly found lost, or 0
	AckedBytes  int
	LostBytes   int
	IsRefused   bool // LostBytes reached the peer, which had no time for them
	// PeakFlightBytes is the most that has been in flight since the link last had nothing to send.
	PeakFlightBytes int
	Sample          time.Duration // the round trip of packet AckedNumber, or 0
}

// Controller is the congestion state of one link. Call Restart before its first use.
type Controller struct {
	window, slowStartLimit float32 // in bytes
	renoWindow             float32 // what Reno would have reached since the last reduction
	plateau                float32 // the window that CUBIC returns to; W_max in RFC 9438
	refusedWindow          float32 // the largest that refusals have reduced since the path last did
	mayRefill              bool
	plateauAt              clock.Instant
	lastAckAt              clock.Instant
	recoveryNumber         uint64 // packets up to this one were sent before the last reduction

	detector detector
	pacer    pacer
}

// Restart forgets the capacity of the path, after an idle period or a change of path.
func (c *Controller) Restart() {
	*c = Controller{window: initialWindow, slowStartLimit: maxWindow, recoveryNumber: c.recoveryNumber}
}

// InheritWindow follows Restart on a link that replaces previous on the same path (RFC 9040). After a long pause
// every link is replaced, and slow start would keep a busy relay's log from its replica for seconds.
func (c *Controller) InheritWindow(previous *Controller) { c.window = max(c.window, previous.window) }

// DiscountPause keeps a pause of this relay from counting as idle time.
func (c *Controller) DiscountPause(pause time.Duration) {
	if c.lastAckAt != 0 {
		c.lastAckAt = c.lastAckAt.Add(pause)
	}
}

// RestartIfIdle is called while nothing is in flight. The idle time runs from the last acknowledgement
// and not the last send, because between saturated relays a round trip alone can be that long.
func (c *Controller) RestartIfIdle(now clock.Instant) {
	if c.lastAckAt != 0 && now.Sub(c.lastAckAt) > windowLifetime+c.detector.batchInterval {
		c.Restart()
	}
}

// HandleOutage starts again from the least window, as after persistent congestion in RFC 9002. A
// thousand peers with a backlog would otherwise overflow the socket of a relay that has just resumed.
// The outage explains the loss of the packets up to probeNumber, so that does not end the slow start.
func (c *Controller) HandleOutage(probeNumber uint64) {
	c.Restart()
	c.window, c.recoveryNumber = minWindow, probeNumber
}

// Window returns the number of bytes that may be in flight.
func (c *Controller) Window() int { return int(c.window) }

// HandleFeedback adjusts the window, and reports whether it was reduced.
func (c *Controller) HandleFeedback(now clock.Instant, feedback Feedback, roundTrip *rtt.Estimator) (isReduced bool) {
	sinceLastAck := now.Sub(c.lastAckAt)
	c.lastAckAt = now
	if feedback.AckedNumber <= c.recoveryNumber {
		return false
	}
	if feedback.LostNumber <= c.recoveryNumber {
		feedback.LostBytes = 0
	}
	if feedback.LostBytes > 0 && feedback.IsRefused {
		c.yieldToPeer(feedback.SentNumber)
		return true
	}
	c.detector.addFeedback(now, feedback, c.window)
	isWindowUsed := c.Window() < 2*feedback.PeakFlightBytes
	switch {
	case isWindowUsed && c.isYieldingDue(), feedback.LostBytes > 0 && c.detector.isLossCongestion(roundTrip.Minimum(), c.window):
		c.mayRefill = feedback.LostBytes == 0 || c.window > lowWindow
		c.reduceWindow(now, feedback.SentNumber)
		return true
	case !isWindowUsed:
		c.plateauAt = c.plateauAt.Add(sinceLastAck) // the curve stands still while the application limits the rate
	case c.isInSlowStart() && c.detector.isQueueForming(feedback.Sample): // the signal would come two doublings later
		c.window = min(c.window+float32(feedback.AckedBytes)/refillDivisor, maxWindow)
	case c.isInSlowStart():
		c.window = min(c.window+float32(feedback.AckedBytes), maxWindow)
	case c.window < c.refusedWindow, c.mayRefill && c.detector.isPathEmpty(roundTrip.Minimum()): // the delay was a stall of either relay
		c.window = min(c.window+float32(feedback.AckedBytes)/refillDivisor, maxWindow)
	default:
		c.growWindow(now, float64(feedback.AckedBytes), roundTrip.Smoothed())
	}
	return false
}

// yieldToPeer halves the window of a link whose peer is short of CPU time. That says nothing about the path, so the
// window refills within a few rounds. On the cubic curve, a second's overload would slow the busiest links for ten more.
func (c *Controller) yieldToPeer(sentNumber uint64) {
	c.refusedWindow = max(c.refusedWindow, c.window)
	c.window = max(c.window/2, minWindow)
	c.slowStartLimit, c.recoveryNumber = c.window, sentNumber
	c.detector.resetBaseline(sentNumber)
}

// isYieldingDue reports whether the window should shrink although nothing was lost.
func (c *Controller) isYieldingDue() bool {
	return c.detector.hasQueueGrown() && float64(c.window) > minYieldingRate*c.detector.delay.Seconds()
}

func (c *Controller) isInSlowStart() bool { return c.window < c.slowStartLimit }

func (c *Controller) reduceWindow(now clock.Instant, sentNumber uint64) {
	if c.window < c.plateau { // fast convergence: another flow has joined
		c.plateau = c.window * (1 + cubicBeta) / 2
	} else {
		c.plateau = c.window
	}
	beta := float32(cubicBeta)
	if !c.mayRefill {
		beta = slowLineBeta
	}
	c.window = max(c.window*beta, minWindow)
	c.slowStartLimit, c.renoWindow, c.refusedWindow, c.recoveryNumber = c.window, c.window, 0, sentNumber
	c.plateauAt = now.Add(time.Duration(math.Cbrt(float64(c.plateau-c.window)/cubicScale) * float64(time.Second)))
	c.detector.resetBaseline(sentNumber)
}

// growWindow moves the window toward the cubic curve's value one round trip from now.
func (c *Controller) growWindow(now clock.Instant, ackedBytes float64, roundTrip time.Duration) {
	window, seconds := float64(c.window), now.Add(roundTrip).Sub(c.plateauAt).Seconds()
	target := min(max(float64(c.plateau)+cubicScale*seconds*seconds*seconds, window), 1.5*window)
	c.renoWindow += float32(renoAlpha * SegmentSize * ackedBytes / window)
	c.window = min(max(float32(window+(target-window)*ackedBytes/window), c.renoWindow), maxWindow)
}
