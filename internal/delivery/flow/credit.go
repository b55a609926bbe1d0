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
	// equally long, and a delay that none of them causes, such as a slow disk's, does not keep them at minCreditBytes.
	waitsPerTarget, maxTargetQueueDelay = 4, 4 * targetQueueDelay
)

// recordQueueDelay handles the queueing delay that h has reported in its answer to a request of urgentBytes, which is
// still in flight. In a round trip, the credit doubles without a queue, and halves at one and a half times the target.
func (h *home) recordQueueDelay(now clock.Instant, urgentBytes int64, queueDelay time.Duration) {
	h.answeredAt, h.queueEndsAt = now, max(h.queueEndsAt, now.Add(queueDelay))
	credit := &h.urgent.window
	target := min(targetQueueDelay+h.getCreditWait()/waitsPerTarget, maxTargetQueueDelay)
	switch change := int64(float64(urgentBytes) * max(1-float64(queueDelay)/float64(target), -0.5)); {
	case change < 0:
		if credit.size == maxCreditBytes {
			credit.size = credit.usedBytes
		}
		credit.size = max(credit.size+change, minCreditBytes)
	case !h.urgent.flows.isEmpty():
		credit.grow(change, maxCreditBytes)
	case queueDelay == 0:
		credit.size = maxCreditBytes
	}
}

// getCreditWait counts only until the latest answer, because silence is an outage and no overload.
func (h *home) getCreditWait() time.Duration {
	if h.urgent.flows.isEmpty() {
		return 0
	}
	return max(0, h.answeredAt.Sub(h.urgent.flows.front.item.queuedAt))
}

// GetCreditWait returns how long the first flow in line has waited for the credit of the shard with tag. Unless that
// isKnown, it is the wait of the requests whose home is unknown.
func (c *Controller) GetCreditWait(tag identity.RelayTag, isKnown bool) time.Duration {
	h := &c.unknownHome
	if isKnown {
		h = c.homes.Get(tag)
	}
	if h == nil {
		return 0
	}
	return h.getCreditWait()
}
