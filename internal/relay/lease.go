package relay

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/store"
)

// leaseMargin is how late a step may be before the lease ends.
const leaseMargin = 2 * time.Second

// lease is the time for which a shard takes its state to be the latest. A process cannot tell a pause from a
// restore of its VM, so a pause ends the lease. The commit of a record appended after the pause renews it.
type lease struct {
	expiresAt atomic.Int64 // a clock.Instant

	// The driver's mutex guards these.
	pauseAt  clock.Instant  // a later step follows a pause; 0 before recovery
	pauseEnd store.Position // the log's end after the latest pause

	renewalMutex commitMutex
	renewalCount atomic.Uint64 // of those that have started
	renewalError error
}

// extend follows an Advance of n at now. The next one is due at deadline.
func (l *lease) extend(now, deadline clock.Instant, n *node.Node) {
	if !n.IsRecovered() { // the node refuses every request itself
		l.expiresAt.Store(int64(clock.Never))
		return
	}
	log := n.Log
	if l.pauseAt != 0 && now > l.pauseAt {
		l.pauseEnd = log.End()
	}
	l.pauseAt = min(max(deadline, now), clock.Never.Add(-leaseMargin)).Add(leaseMargin)
	if log.Committed() > l.pauseEnd {
		l.expiresAt.Store(int64(l.pauseAt))
	} else {
		l.expiresAt.Store(0)
	}
}

var _ api.Leases = (*Relay)(nil)

// HasLease implements api.Leases.
func (r *Relay) HasLease(shardIndex int) bool {
	return r.systemClock.readClock() <= clock.Instant(r.listShards()[shardIndex].lease.expiresAt.Load())
}

// RenewLease implements api.Leases. The callers that arrive during one commit share the next.
func (r *Relay) RenewLease(shardIndex int) error {
	s := r.listShards()[shardIndex]
	l := &s.lease
	earlierCount := l.renewalCount.Load()
	l.renewalMutex.Lock()
	defer l.renewalMutex.Unlock()
	if l.renewalCount.CompareAndSwap(earlierCount, earlierCount+1) {
		l.renewalError = api.AwaitCommit(r.running, s, func(now clock.Instant, _ message.Service, done func(error)) {
			l.extend(now, now, s.node)                                                            // notes a pause before the record is appended
			if err := s.node.Delivery.CheckSettingSpace(); err != nil && r.HasLease(shardIndex) { // any client can cause a denial
				done(err)
				return
			}
			s.node.CommitBarrier(now, done)
		})
		if l.renewalError != nil {
			l.renewalError = api.ErrUnconfirmed
			s.ReadNode(func(n *node.Node) { l.renewalError = cmp.Or(n.Delivery.CheckSettingSpace(), l.renewalError) })
		}
	}
	return l.renewalError
}

// AwaitReadBarrier implements api.Leases.
func (r *Relay) AwaitReadBarrier(ctx context.Context, shardIndex int) (api.BarrierResult, error) {
	s := r.listShards()[shardIndex]
	err := api.AwaitCommit(ctx, s, func(now clock.Instant, _ message.Service, done func(error)) {
		s.node.Replication.AwaitReadBarrier(now, done)
	})
	isUnanswered := errors.Is(err, replica.ErrNoAnswer)
	switch {
	case err != nil && !isUnanswered:
		return api.StateUnconfirmed, api.ErrUnconfirmed
	case !r.HasLease(shardIndex):
		return api.StateUnconfirmed, nil
	case isUnanswered:
		return api.StatePresumed, nil
	}
	return api.StateConfirmed, nil
}
