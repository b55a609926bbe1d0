package relay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A driver batches while it averages minInputsPerBatch over batchesPerWindow intervals.
const (
	minInputsPerBatch = 3
	batchesPerWindow  = 8
)

// batcher decides whether the driver advances the node after every input, or once an interval.
//
// Left alone, a relay with spare CPU answers each datagram with its own packets and sync, so its
// cost per message falls only near saturation. Batching brings that saving at moderate load for a
// delay of at most one interval a step. A quiet relay is never delayed.
type batcher struct {
	interval    time.Duration // 0 turns batching off
	windowStart clock.Instant
	inputCount  int
	active      bool
}

// updateMode ends the current window if it is over, or if it already has enough inputs.
func (b *batcher) updateMode(now clock.Instant) {
	const inputsPerWindow = batchesPerWindow * minInputsPerBatch
	window, elapsed := batchesPerWindow*b.interval, now.Sub(b.windowStart)
	if elapsed >= window || b.inputCount >= inputsPerWindow {
		b.active = window > 0 && time.Duration(b.inputCount) >= inputsPerWindow*elapsed/window
		b.windowStart, b.inputCount = now, 0
	}
}
