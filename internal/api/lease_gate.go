package api

import (
	"context"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const renewalRetryInterval = time.Second

// leaseGate applies the rule of admitWithoutLease to the subscriptions of a stream of many accounts. One that
// starts without a lease is held until a renewal succeeds or it has a failure notice. The shard's mutex guards it.
type leaseGate struct {
	leases     Leases
	shardIndex int
	events     *feed
	streaming  context.Context

	// Renewals are numbered from 1, in the order in which they start.
	requestedRenewal, startedRenewal, confirmedRenewal uint64
}

// requestRenewalLocked returns 0 if the shard has a lease, and otherwise the number of the renewal to wait for.
// g may be nil.
func (g *leaseGate) requestRenewalLocked() uint64 {
	if g == nil || g.leases.HasLease(g.shardIndex) {
		return 0
	}
	if g.requestedRenewal <= g.confirmedRenewal {
		go g.renewUntilConfirmed()
	}
	g.requestedRenewal = g.startedRenewal + 1
	return g.requestedRenewal
}

func (g *leaseGate) renewUntilConfirmed() {
	for isPending := true; isPending && g.streaming.Err() == nil; {
		g.events.shard.Query(func(message.Service) { g.startedRenewal++ })
		if g.leases.RenewLease(g.shardIndex) != nil {
			clock.Sleep(g.streaming, renewalRetryInterval)
			continue
		}
		g.events.shard.Query(func(message.Service) {
			g.confirmedRenewal = g.startedRenewal
			isPending = g.requestedRenewal > g.confirmedRenewal
			for _, source := range g.events.subscriptions {
				if source.awaitedRenewal != 0 {
					g.events.enqueueLocked(source)
				}
			}
		})
	}
}

// isHeldLocked releases source if it may be read.
func (g *leaseGate) isHeldLocked(service message.Service, source *subscription) bool {
	if source.awaitedRenewal != 0 && (source.awaitedRenewal <= g.confirmedRenewal ||
		source.failure == nil && g.events.filter.leadsToFailure(service, source.session, source.cursor)) {
		source.awaitedRenewal = 0
	}
	return source.awaitedRenewal != 0
}
