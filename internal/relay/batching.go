package relay

import (
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// A driver batches while it averages minInputsPerBatch over batchesPerWindow intervals.
	minInputsPerBatch = 3
	batchesPerWindow  = 8
	// exchangeCost is the CPU time of one exchange with a client on its own connection, about 90 µs,
	// in units of one datagram or disk completion, about 10 µs.
	exchangeCost = 9
	// costDecay is the weight of the earlier windows in the costs.
	costDecay = 0.875
)

// batcher decides whether the driver advances the node after every input, or once an interval.
//
// Left alone, a relay with spare CPU answers each datagram with its own packets and sync, so its
// cost per message falls only near saturation. Batching brings that saving at moderate load for a
// delay of at most one interval a step. A quiet relay is never delayed.
//
// A batch merges datagrams and disk writes, but not the exchanges with clients that have a connection
// each. The capacity that it can buy is thus limited by the first part's share of the cost (Amdahl's law),
// and the interval is that share of fullInterval. A saturated process runs its timer late, which
// lengthens its batches without any rule.
type batcher struct {
	fullInterval   time.Duration // 0 turns batching off
	countExchanges func() int64  // see api.Config.ExchangeCount

	lastPeer netip.AddrPort // of the latest datagram
	// followsPeer is set while the input comes from one peer alone. That peer has batched it as far
	// as it chose to, so neither its datagrams nor the disk writes that they cause count as inputs.
	followsPeer bool
	windowStart clock.Instant
	updatedAt   clock.Instant // of the latest call of updateMode
	inputCount  int
	active      bool

	mergeableCost, exchangesCost float64
	exchangeCount                int64 // at windowStart
	interval                     time.Duration
}

// recordDatagram counts a burst from one peer as one input. isFirst marks the first datagram of a step.
func (b *batcher) recordDatagram(source netip.AddrPort, isFirst bool) {
	isSamePeer := source == b.lastPeer
	if !isSamePeer && !isFirst {
		b.inputCount++
	}
	b.lastPeer, b.followsPeer = source, isSamePeer && (isFirst || b.followsPeer)
	if !isFirst {
		b.mergeableCost++
	}
}

// recordCompletion counts a step that no client has started.
func (b *batcher) recordCompletion() { b.mergeableCost++ }

func (b *batcher) recordStep() {
	if !b.followsPeer {
		b.inputCount++
	}
}

// updateMode ends the current window if it is over, or if it already has enough inputs.
func (b *batcher) updateMode(now clock.Instant) {
	const inputsPerWindow = batchesPerWindow * minInputsPerBatch
	b.excludeLateness(now)
	elapsed := now.Sub(b.windowStart)
	if elapsed < batchesPerWindow*b.interval && b.inputCount < inputsPerWindow {
		return
	}
	b.updateInterval()
	b.active = b.interval > 0 && time.Duration(b.inputCount)*b.interval >= minInputsPerBatch*elapsed
	b.windowStart, b.inputCount = now, 0
}

// excludeLateness makes a late batch count as one interval of the window. A process that waits for a CPU has
// few inputs a second but many in each batch, and ending its batches would raise its cost per message.
func (b *batcher) excludeLateness(now clock.Instant) {
	if b.active {
		b.windowStart = b.windowStart.Add(max(now.Sub(b.updatedAt)-b.interval, 0))
	}
	b.updatedAt = now
}

func (b *batcher) updateInterval() {
	exchangeCount := b.countExchanges()
	b.exchangesCost += exchangeCost * float64(max(exchangeCount-b.exchangeCount, 0))
	b.interval = time.Duration(float64(b.fullInterval) * (1 + b.mergeableCost) / (1 + b.mergeableCost + b.exchangesCost))
	b.exchangeCount, b.mergeableCost, b.exchangesCost = exchangeCount, costDecay*b.mergeableCost, costDecay*b.exchangesCost
}
