package api

import (
	"context"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const renewalRetryInterval = time.Second

// leaseGate holds the subscriptions of a stream for their shard's gate: a new one until it may be read or has a failure
// notice, and one with a final failure until that may be reported. The shard's mutex guards it.
type leaseGate struct {
	gate      *gate
	events    *feed
	streaming context.Context
	held      map[*subscription]struct{}

	hasSingleAccount bool

	// Renewals are numbered from 1, in the order in which they start. One is attempted once its
	// read barrier has found no later state.
	requestedRenewal, startedRenewal, attemptedRenewal, confirmedRenewal uint64

	failed       map[*subscription]struct{} // for the next confirmation
	isConfirming bool
}

// requestRenewalLocked returns the number of the renewal to wait for, or 0 if g is nil or its stream has passed the gate as a read.
func (g *leaseGate) requestRenewalLocked() uint64 {
	if g == nil || g.hasSingleAccount {
		return 0
	}
	if g.requestedRenewal <= g.confirmedRenewal {
		go g.renewUntilConfirmed()
	}
	g.requestedRenewal = g.startedRenewal + 1
	return g.requestedRenewal
}

func (g *leaseGate) renewUntilConfirmed() {
	recordAttempt := func() bool {
		g.recordProgress(&g.attemptedRenewal)
		return false
	}
	for isPending := true; isPending && g.streaming.Err() == nil; {
		g.events.shard.Query(func(message.Service) { g.startedRenewal++ })
		if g.gate.awaitConfirmation(g.streaming, successAnswer, recordAttempt) == nil {
			isPending = g.recordProgress(&g.confirmedRenewal)
		} else {
			clock.Sleep(g.streaming, renewalRetryInterval)
		}
	}
}

// holdFailureLocked reports whether the failure of source must wait. It then enqueues source once it may be reported. g may be nil.
func (g *leaseGate) holdFailureLocked(source *subscription) bool {
	if g == nil || source.failure == nil || source.failureState == failureConfirmed || classifyAnswer(source.failure) == ungatedAnswer {
		return false
	}
	if source.failureState == failureNew {
		if g.failed == nil {
			g.failed = map[*subscription]struct{}{}
		}
		source.failureState, g.failed[source] = failureHeld, struct{}{}
		if !g.isConfirming {
			g.isConfirming = true
			go g.confirmFailures()
		}
	}
	return true
}

// failureState is the progress of a subscription's failure through the gate.
type failureState uint8

const (
	failureNew failureState = iota
	failureHeld
	failureConfirmed
)

func (g *leaseGate) confirmFailures() {
	for isConfirming := true; isConfirming && g.streaming.Err() == nil; {
		var taken []*subscription
		kind := refusalAnswer
		g.events.shard.Query(func(message.Service) {
			for source := range g.failed {
				taken, kind = append(taken, source), max(kind, classifyAnswer(source.failure))
			}
		})
		if g.gate.awaitConfirmation(g.streaming, kind, nil) != nil {
			clock.Sleep(g.streaming, renewalRetryInterval)
			continue
		}
		g.events.shard.Query(func(message.Service) {
			for _, source := range taken {
				source.failureState = failureConfirmed
				delete(g.failed, source)
				g.events.enqueueLocked(source)
			}
			g.isConfirming = len(g.failed) > 0
			isConfirming = g.isConfirming
		})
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
	if g == nil || source.awaitedRenewal <= g.confirmedRenewal || source.failure != nil {
		return false
	}
	isCutOff := g.attemptedRenewal > g.confirmedRenewal
	if isCutOff && g.events.filter.leadsToFailure(service, source.session, source.cursor) {
		source.awaitedRenewal = 0
		return false
	}
	if g.held == nil {
		g.held = map[*subscription]struct{}{}
	}
	g.held[source] = struct{}{}
	return true
}
