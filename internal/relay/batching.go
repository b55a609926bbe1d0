package relay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// A relay starts to batch when it averages minInputsPerBatch over batchesPerWindow intervals. While
	// it waits for a CPU it stops only at a rate that is hysteresisFactor times lower.
	hysteresisFactor  = 4
	minInputsPerBatch = 3
	batchesPerWindow  = 8

	// The interval is intervalPerLateness times the mean lateness of the driver's timer.
	intervalPerLateness = 12
	latenessSampleCount = 32
	// When the disk sets the latency, more than batchesPerCommitPause batches cost CPU and save little.
	batchesPerCommitPause = 7

	// A relay that is busy only with one recipient batches from this lateness on. Below it, the
	// delivery engine batches that account's commits, and the other accounts do not wait.
	minHotLateness = 2500 * time.Microsecond
)

// batcher decides whether the driver advances the node after every input, or once an interval.
//
// Left alone, a relay with spare CPU answers each datagram with its own packets and sync, so its
// cost per message falls only near saturation. Batching brings that saving at moderate load for a
// delay of at most one interval a step. A quiet relay is never delayed.
//
// A late timer means that the relay waits for a CPU, so the interval grows with that lateness.
type batcher struct {
	limits          ProcessLimits
	lateness        time.Duration // moving average
	commitPause     time.Duration
	expiry          clock.Instant // of the driver's timer; clock.Never once lateness includes it
	windowStart     clock.Instant
	inputCount      int
	active          bool
	hasHotRecipient bool
}

// getInterval returns 0 if batching is turned off.
func (b *batcher) getInterval() time.Duration {
	shortest := b.limits.BatchInterval.Duration
	if shortest == 0 || b.hasHotRecipient && b.lateness < minHotLateness {
		return 0
	}
	return max(shortest, min(max(intervalPerLateness*b.lateness, b.commitPause/batchesPerCommitPause), b.limits.MaxBatchInterval.Duration))
}

// getLargeCommitInterval makes every second batch commit, or every one if the interval has grown. A
// commit is half of the fixed cost of a batch, but only one of a message's four waits.
func (b *batcher) getLargeCommitInterval() time.Duration {
	if !b.active {
		return 0
	}
	return b.limits.BatchInterval.Duration * 3 / 2
}

// recordLateness samples each expiry once, when the relay first runs after it. Samples are
// capped, so that one stall does not lengthen the interval for long.
func (b *batcher) recordLateness(now clock.Instant) {
	if now >= b.expiry {
		b.lateness += (min(now.Sub(b.expiry), b.limits.MaxBatchInterval.Duration/4) - b.lateness) / latenessSampleCount
		b.expiry = clock.Never
	}
}

// updateMode ends the current window if it is over, or if it already has enough inputs.
func (b *batcher) updateMode(now clock.Instant) {
	const inputsPerWindow = batchesPerWindow * minInputsPerBatch
	interval, elapsed := b.getInterval(), now.Sub(b.windowStart)
	window := batchesPerWindow * interval
	if b.active && interval > b.limits.BatchInterval.Duration {
		window *= hysteresisFactor
	}
	if elapsed >= window || b.inputCount >= inputsPerWindow {
		b.active = window > 0 && time.Duration(b.inputCount) >= inputsPerWindow*elapsed/window
		b.windowStart, b.inputCount = now, 0
	}
}
