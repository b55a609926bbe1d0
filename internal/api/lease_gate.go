package api

import (
	"context"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const renewalRetryInterval = time.Second

// leaseGate applies the rule of admitRead to the subscriptions of a stream of many accounts. Each is held
// until the read barrier or a renewal has passed, or it has a failure notice. The shard's mutex guards it.
type leaseGate struct {
	leases     Leases
	shardIndex int
	events     *feed
	streaming  context.Context
	held       map[*subscription]struct{}

	// Renewals are numbered from 1, in the order in which they start. One is attempted once its
	// read barrier has found no later state.
	requestedRenewal, startedRenewal, attemptedRenewal, confirmedRenewal uint64
}

// requestRenewalLocked returns the number of the renewal to wait for, or 0 if g is nil.
func (g *leaseGate) requestRenewalLocked() uint64 {
	if g == nil {
		return 0
	}
	if g.requestedRenewal <= g.confirmedRenewal {
		go g.renewUntilConfirmed()
	}
	g.requestedRenewal = g.startedRenewal + 1
	return g.requestedRenewal
}

// admitDenialLocked reports whether a subscription may be refused, and otherwise requests a renewal. g may be nil.
func (g *leaseGate) admitDenialLocked() bool {
	return g != nil && g.confirmedRenewal > 0 && g.leases.HasLease(g.shardIndex) || g.requestRenewalLocked() == 0
}

func (g *leaseGate) renewUntilConfirmed() {
	for isPending := true; isPending && g.streaming.Err() == nil; {
		g.events.shard.Query(func(message.Service) { g.startedRenewal++ })
		isConfirmed, err := g.leases.AwaitReadBarrier(g.streaming, g.shardIndex)
		if err == nil && !isConfirmed {
			g.recordProgress(&g.attemptedRenewal)
			err = g.leases.RenewLease(g.shardIndex)
		}
		if err == nil {
			isPending = g.recordProgress(&g.confirmedRenewal)
		} else {
			clock.Sleep(g.streaming, renewalRetryInterval)
		}
	}
}

// recordProgress sets renewal to the one in progress, and has the held subscriptions examined again.
func (g *leaseGate) recordProgress(renewal *uint64) (isPending bool) {
	g.events.shard.Query(func(message.Service) {
		*renewal = g.startedRenewal
		isPending = g.requestedRenewal > g.confirmedRenewal
		for source := range g.held {
			g.events.enqueueLocked(source)
		}
		g.held = nil
	})
	return isPending
}

// isHeldLocked releases source if it may be read.
func (g *leaseGate) isHeldLocked(service message.Service, source *subscription) bool {
	if g == nil || source.awaitedRenewal <= g.confirmedRenewal {
		return false
	}
	isCutOff := g.attemptedRenewal > g.confirmedRenewal
	if isCutOff && source.failure == nil && g.events.filter.leadsToFailure(service, source.session, source.cursor) {
		source.awaitedRenewal = 0
		return false
	}
	if g.held == nil {
		g.held = map[*subscription]struct{}{}
	}
	g.held[source] = struct{}{}
	return true
}
