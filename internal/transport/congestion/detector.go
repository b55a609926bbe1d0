package congestion

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// queueAllowance is what a round trip may rise by, on top of a quarter of itself.
	queueAllowance = 20 * time.Millisecond
	// minQueueDelay is the least rise that counts as a queue, as in RFC 9406.
	minQueueDelay = 4 * time.Millisecond

	// Acknowledgements within batchSpan were read in one batch. A single one covers ackedSegments.
	batchSpan     = time.Millisecond
	ackedSegments = 2

	// The share of lost bytes is averaged over about lossSampleSize bytes.
	lossSampleSize = 512 << 10
	// Above maxRandomLoss, loss is congestion without any sign of a queue: a policer causes that.
	maxRandomLoss = 0.1
	// maxQueuedLoss is that limit while a queue stands. BBR version 2 has the same.
	maxQueuedLoss = 0.02
)

// detector tells a queue on the path from the noise in round trips.
//
// A queue delays every packet, so the detector uses the least sample of each round. It compares that
// with the least since the window was last reduced: a delay that a reduction did not remove is not
// this link's queue, and causes no further one.
//
// A slow line spaces packets out, while a busy relay reads them in batches. So if a share of the
// window is acknowledged at once, that share of the round trip is a batch interval, and each end
// can add one to a sample without any queue.
type detector struct {
	roundEndNumber uint64        // the round ends when a later packet is acknowledged
	roundDelay     time.Duration // the least sample of the running round, or 0
	delay          time.Duration // that of the last complete round, or 0
	baseline       time.Duration // the least delay since the last reduction, or 0

	batchInterval time.Duration // the longest seen, less an eighth for each round since
	batchAt       clock.Instant
	batchBytes    int32

	sampledBytes, lostBytes int32
}

// resetBaseline starts a round with the packets after sentNumber, which a smaller window paces.
// One burst of losses is no reason for a second reduction.
func (d *detector) resetBaseline(sentNumber uint64) {
	d.roundEndNumber, d.roundDelay, d.delay, d.baseline = sentNumber, 0, 0, 0
	d.lostBytes = min(d.lostBytes, int32(maxQueuedLoss*float64(d.sampledBytes)))
}

func (d *detector) addFeedback(now clock.Instant, feedback Feedback, window float32) {
	if d.sampledBytes > lossSampleSize {
		d.sampledBytes, d.lostBytes = d.sampledBytes/4*3, d.lostBytes/4*3
	}
	d.sampledBytes += int32(feedback.AckedBytes + feedback.LostBytes)
	d.lostBytes += int32(feedback.LostBytes)

	if now.Sub(d.batchAt) > batchSpan {
		d.batchAt, d.batchBytes = now, -ackedSegments*SegmentSize
	}
	d.batchBytes += int32(feedback.AckedBytes)
	if feedback.Sample == 0 {
		return
	}
	d.batchInterval = max(d.batchInterval, time.Duration(float32(feedback.Sample)*min(float32(d.batchBytes)/window, 1)))
	d.roundDelay = min(cmp.Or(d.roundDelay, feedback.Sample), feedback.Sample)
	if feedback.AckedNumber > d.roundEndNumber {
		d.roundEndNumber, d.delay, d.roundDelay = feedback.SentNumber, d.roundDelay, 0
		d.baseline = min(cmp.Or(d.baseline, d.delay), d.delay)
		d.batchInterval -= d.batchInterval / 8
	}
}

// getQueueDelay returns the rise of the round trip above baseline that batches do not explain.
func (d *detector) getQueueDelay(baseline time.Duration) time.Duration {
	return d.delay - baseline - 2*d.batchInterval
}

// hasQueueGrown bounds the queue that links build by themselves. Each reduction takes 30% off the
// round trip, so its peak p = 1.25 × 0.7p + 20 ms is 160 ms, or 1.25r + 20 ms on a longer path r.
func (d *detector) hasQueueGrown() bool {
	return d.getQueueDelay(d.baseline) > d.baseline/4+queueAllowance
}

// isQueueForming judges one sample, without waiting for the end of its round.
func (d *detector) isQueueForming(sample time.Duration) bool {
	return d.baseline != 0 && sample-d.baseline-2*d.batchInterval > queueAllowance
}

// isPathEmpty reports whether a whole round since the last reduction has shown no queue.
func (d *detector) isPathEmpty(minRoundTrip time.Duration) bool {
	return d.delay != 0 && d.getQueueDelay(minRoundTrip) <= minQueueDelay
}

// isLossCongestion reports whether a queue or the rate of loss shows that a buffer has overflowed.
func (d *detector) isLossCongestion(minRoundTrip time.Duration, window float32) bool {
	// Many flows keep a slow line's buffer full, so that the round trip is high and does not rise.
	isSlowLineFull := window <= lowWindow && d.getQueueDelay(minRoundTrip) > queueAllowance
	if isSlowLineFull || d.getQueueDelay(d.baseline) > minQueueDelay {
		return true
	}
	maxLoss := maxRandomLoss
	if d.getQueueDelay(minRoundTrip) > minQueueDelay {
		maxLoss = maxQueuedLoss
	}
	// A few datagrams say nothing about the rate on a new link.
	return float64(d.lostBytes-minWindow) > maxLoss*float64(d.sampledBytes)
}
