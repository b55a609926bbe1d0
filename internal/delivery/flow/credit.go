package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	// A home without a queue grants maxCreditBytes, which no relay uses up. minCreditBytes is about ten small requests.
	minCreditBytes, maxCreditBytes = 8 << 10, maxRelayWindowBytes
	// targetQueueDelay is the queue at which credit stays the same. A shorter one costs a saturated shard its large batches.
	targetQueueDelay = 300 * time.Millisecond
	// A quarter of the wait for credit is added to the target, up to maxTargetQueueDelay. So all of a home's senders wait about
	// equally long, and a delay that none of them causes, such as a slow disk's, does not keep many flows at minCreditBytes.
	waitsPerTarget, maxTargetQueueDelay = 4, 4 * targetQueueDelay
)

// adjustCredit handles the queueing delay that h has reported in its answer to a request of urgentBytes,
// which may have timed out. In a round trip, the credit doubles without a queue, and halves at one and a half times the target.
func (h *home) adjustCredit(urgentBytes int64, roundTrip, queueDelay time.Duration) {
	credit, target := &h.urgent.window, targetQueueDelay
	if !h.urgent.isEmpty() {
		next := h.urgent.queues.front.item
		target = min(target+h.measureWait(next.flows.front.item.queuedAt)/waitsPerTarget, maxTargetQueueDelay)
		// Any relay can answer in the name of h. An answer reports at most 2.6 s, so no report holds up a destination for long.
		target = max(target, h.measureWait(next.queuedAt)/waitsPerTarget)
	}
	switch change := int64(float64(urgentBytes) * max(1-float64(queueDelay)/float64(target), -0.5)); {
	case change < 0:
		if credit.size == maxCreditBytes {
			credit.size = credit.usedBytes
		}
		credit.size = max(credit.size+change, computeMinCredit(roundTrip))
	case !h.urgent.isEmpty():
		credit.grow(change, maxCreditBytes)
	case queueDelay == 0:
		credit.size = maxCreditBytes
	}
}

// computeMinCredit keeps a rate of minCreditBytes in each maxPathRoundTrip, which a conversation does not exceed.
func computeMinCredit(roundTrip time.Duration) int64 {
	const maxRoundTrip = 3 * maxTimeout
	return minCreditBytes * int64(min(max(roundTrip, maxPathRoundTrip), maxRoundTrip)) / int64(maxPathRoundTrip)
}

// failCredit follows the failure of requests of urgentBytes. While h has a queue they are probably still in it, so others must not
// replace them. Afterwards the credit ends, or requests that get no answer could use up a small one for minutes.
func (h *home) failCredit(now clock.Instant, urgentBytes int64) {
	if credit := &h.urgent.window; now >= h.queueEndsAt {
		credit.size = maxCreditBytes
	} else if credit.size < maxCreditBytes {
		credit.shrink(urgentBytes, minCreditBytes)
	}
}

// measureWait counts only until the latest answer, because silence is an outage and no overload.
func (h *home) measureWait(queuedAt clock.Instant) time.Duration {
	return max(0, h.answeredAt.Sub(queuedAt))
}

// GetCreditWait returns how long the first destination in line has waited for the credit of the shard with tag.
func (c *Controller) GetCreditWait(tag identity.RelayTag) time.Duration {
	if h := c.homes.Get(tag); h != nil && !h.urgent.isEmpty() {
		return h.measureWait(h.urgent.queues.front.item.queuedAt)
	}
	return 0
}

// GetCreditWait returns how long the first flow in line for d has waited for the credit of its home.
func (d *Destination) GetCreditWait() time.Duration {
	if d.urgent.flows.isEmpty() {
		return 0
	}
	return d.home.measureWait(d.urgent.flows.front.item.queuedAt)
}

// ProjectCreditWait returns how long a destination that joins the line would wait for the credit of the shard with tag.
func (c *Controller) ProjectCreditWait(tag identity.RelayTag) time.Duration {
	if h := c.homes.Get(tag); h != nil && !h.urgent.isEmpty() {
		return projectWait(c.GetCreditWait(tag), h.urgent.queues.front.item.joinedLength, h.urgent.queues.length)
	}
	return 0
}

// ProjectCreditWait returns how long a flow that joins the line for d would wait for the credit of its home.
func (d *Destination) ProjectCreditWait() time.Duration {
	if d.urgent.flows.isEmpty() {
		return 0
	}
	return projectWait(d.GetCreditWait(), d.urgent.flows.front.item.joinedLength, d.urgent.flows.length)
}

// projectWait returns the wait behind length items. The first of them has needed firstWait to pass joinedLength others.
func projectWait(firstWait time.Duration, joinedLength, length int32) time.Duration {
	const minTurnCount = 8 // credit returns in batches, so fewer turns are no sample of its rate
	return firstWait / time.Duration(joinedLength+minTurnCount) * time.Duration(length)
}

// LacksCredit reports whether a new message would wait for the credit of the shard with tag, although that answers.
func (c *Controller) LacksCredit(now clock.Instant, tag identity.RelayTag) bool {
	h := c.homes.Get(tag)
	return h != nil && !h.urgent.window.hasSpace() && !h.isSilent(now)
}

// LacksCredit reports whether a new message for d would wait for the credit of its home.
func (d *Destination) LacksCredit() bool { return !d.home.urgent.window.hasSpace() }
