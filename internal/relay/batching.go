package relay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// A relay batches while it averages at least minInputsPerBatch over batchesPerWindow intervals.
	minInputsPerBatch = 2
	batchesPerWindow  = 32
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

// updateMode ends the current window if it is over.
func (b *batcher) updateMode(now clock.Instant) {
	if elapsed := now.Sub(b.windowStart); b.interval > 0 && elapsed >= batchesPerWindow*b.interval {
		b.active = time.Duration(b.inputCount) >= minInputsPerBatch*elapsed/b.interval
		b.windowStart, b.inputCount = now, 0
	}
}
