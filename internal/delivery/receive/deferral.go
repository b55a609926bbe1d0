package receive

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A backlog keeps a share of a congested shard, so that lasting congestion lets no message miss its deadline:
// one request for every requestsPerDeferrable others, and at least one every maxDeferrableInterval.
const requestsPerDeferrable, maxDeferrableInterval = 8, 15 * time.Millisecond

// deferralGate refuses deferrable requests while the shard is congested, before they cost a key agreement or a
// record. Those are ephemeral messages, and the backlog of a relay of release dc4c931b, which follows no credit.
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
