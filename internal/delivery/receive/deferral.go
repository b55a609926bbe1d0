package receive

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A backlog keeps a share of a congested shard, so that lasting congestion lets no message miss its deadline:
// one request for every requestsPerDeferrable others, and at least one every maxDeferrableInterval.
const requestsPerDeferrable, maxDeferrableInterval = 8, 15 * time.Millisecond

// deferralGate refuses deferrable requests while the shard is congested, before they cost a key agreement or
// a record. So its queues hold only new messages, and the backlog that those wait behind.
type deferralGate struct {
	otherCount int // since admittedAt
	admittedAt clock.Instant
}

func (g *deferralGate) admitRequest(now clock.Instant, isDeferrable, isCongested bool) bool {
	switch {
	case !isDeferrable:
		g.otherCount = min(g.otherCount+1, requestsPerDeferrable)
	case isCongested && g.otherCount < requestsPerDeferrable && now.Sub(g.admittedAt) < maxDeferrableInterval:
		return false
	default:
		g.otherCount, g.admittedAt = 0, now
	}
	return true
}
