package relay

import (
	"net/netip"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A driver batches while it averages minInputsPerBatch over batchesPerWindow intervals.
const (
	minInputsPerBatch = 3
	batchesPerWindow  = 8
)

// From manyConnections on, most messages cost two reads and two writes on client sockets, which no
// batch can share. A batch of a tenth of the interval then has nearly all of the saving.
const (
	manyConnections        = 512
	manyConnectionsDivisor = 10
)

// batcher decides whether the driver advances the node after every input, or once an interval.
//
// Left alone, a relay with spare CPU answers each datagram with its own packets and sync, so its
// cost per message falls only near saturation. Batching brings that saving at moderate load for a
// delay of at most one interval a step. A quiet relay is never delayed.
type batcher struct {
	fullInterval    time.Duration // 0 turns batching off
	connectionCount *atomic.Int32 // of the relay's clients

	lastPeer netip.AddrPort // of the latest datagram
	// followsPeer is set while the input comes from one peer alone. That peer has batched it as far
	// as it chose to, so neither its datagrams nor the disk writes that they cause count as inputs.
	followsPeer bool
	windowStart clock.Instant
	inputCount  int
	active      bool
}

func (b *batcher) getInterval() time.Duration {
	if b.connectionCount.Load() >= manyConnections {
		return b.fullInterval / manyConnectionsDivisor
	}
	return b.fullInterval
}

// recordDatagram counts a burst from one peer as one input. isFirst marks the first datagram of a step.
func (b *batcher) recordDatagram(source netip.AddrPort, isFirst bool) {
	isSamePeer := source == b.lastPeer
	if !isSamePeer && !isFirst {
		b.inputCount++
	}
	b.lastPeer, b.followsPeer = source, isSamePeer && (isFirst || b.followsPeer)
}

func (b *batcher) recordStep() {
	if !b.followsPeer {
		b.inputCount++
	}
}

// updateMode ends the current window if it is over, or if it already has enough inputs.
func (b *batcher) updateMode(now clock.Instant) {
	const inputsPerWindow = batchesPerWindow * minInputsPerBatch
	window, elapsed := batchesPerWindow*b.getInterval(), now.Sub(b.windowStart)
	if elapsed >= window || b.inputCount >= inputsPerWindow {
		b.active = window > 0 && time.Duration(b.inputCount) >= inputsPerWindow*elapsed/window
		b.windowStart, b.inputCount = now, 0
	}
}
