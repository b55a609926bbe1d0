package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// Without answers, a shard sends one probe in each probeCost, 500 a second, after a burst of maxProbeCredit.
	probeCost, maxProbeCredit = 2 * time.Millisecond, 4 * time.Second
	// An answer that ends an outage earns two probes, so their rate grows while over half are answered.
	answerCredit, returnCredit = probeCost / 2, 2 * probeCost
)

// probeBudget bounds the probes of all destinations together by the rate of answers. The backoff bounds only those
// of one, and the window does not slow requests that fail quickly. See journal/probe-budget.md.
type probeBudget struct {
	availableAt clock.Instant     // of the next permit
	waiting     list[Destination] // whose probe is due, and has no permit
}

func (b *probeBudget) addCredit(now clock.Instant, credit time.Duration) {
	b.availableAt = max(b.availableAt.Add(-credit), now.Add(-maxProbeCredit))
}

// takePermit reports whether d may send its next probe.
func (b *probeBudget) takePermit(now clock.Instant, d *Destination) bool {
	if !d.outage.hasPermit && now >= b.availableAt {
		b.availableAt, d.outage.hasPermit = max(b.availableAt, now.Add(-maxProbeCredit)).Add(probeCost), true
	}
	return d.outage.hasPermit
}

// requestPermit is takePermit in the order of b.waiting, which d joins otherwise. A probe for a
// new message or after a return hint goes to the front.
func (b *probeBudget) requestPermit(now clock.Instant, d *Destination) bool {
	switch {
	case d.outage.hasPermit || b.waiting.isEmpty() && b.takePermit(now, d):
		return true
	case d.outage.isHinted || d.queue.front.item.isUrgent(now):
		d.node.unlink()
		b.waiting.pushFront(&d.node)
	case d.node.list != &b.waiting:
		d.node.unlink()
		b.waiting.pushBack(&d.node)
	}
	return false
}

func (b *probeBudget) getDeadline() clock.Instant {
	if b.waiting.isEmpty() {
		return clock.Never
	}
	return max(b.availableAt, 0)
}
