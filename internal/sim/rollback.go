package sim

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/link"
)

// rollback tracks the one assumption of the fault model that a random scenario can break. A relay
// that loses both its keys directory and its data no longer knows its replicas. It can catch up
// only if they reach it within replica.Limits.DiscoveryTimeout.
type rollback struct {
	hasOldKeys, hasLostData bool          // since the last recovery
	primary                 *relay        // of the last process that had recovered
	unreachableAt           clock.Instant // the latest time at which primary could not reach the relay
}

func (b *rollback) recordAction(action workload.Action) {
	switch action {
	case RestoreKeys:
		b.hasOldKeys = true
	case workload.Wipe, RestoreData, RestoreImage, FlipBits:
		b.hasLostData = true
	}
}

func (r *relay) rememberPrimary() {
	if !r.isServing {
		return
	}
	for _, member := range r.node.Replicator.Status().Replicas {
		if host := r.world.network.FindHost(member.Endpoint); host != nil && member.Primary {
			r.rollback.primary = r.world.relays[host.Index]
		}
	}
}

// observePrimary runs before every fault, and so at the end of every outage.
func (r *relay) observePrimary() {
	if b := &r.rollback; b.hasOldKeys && b.hasLostData && b.primary != nil && !r.canExchangeWith(b.primary.Host) {
		b.unreachableAt = r.Now()
	}
}

// checkRollbackAssumption runs when a process has recovered.
func (r *relay) checkRollbackAssumption(now clock.Instant) {
	r.observePrimary()
	isLinked := func(other *relay) bool {
		peer := r.node.Transport.FindByEndpoint(other.Endpoint)
		return peer != link.NoPeer && !r.node.Transport.Info(peer).Silent
	}
	if b := r.rollback; b.unreachableAt != 0 && !isLinked(b.primary) &&
		now.Sub(b.unreachableAt) < r.world.plan.Limits.Replica.DiscoveryTimeout.Duration/2 {
		r.RunShared(func() {
			r.world.result.BrokenAssumption = fmt.Sprintf(
				"relay %d lost both its keys directory and its data, and its primary replica, relay %d, could not reach it in time", r.Index, b.primary.Index)
		})
	}
	r.rollback = rollback{}
}

// isExplainedByRollback reports whether a relay started from an old log because of a broken
// assumption, and the history has no kind of violation that an old log cannot cause.
func (r *Result) isExplainedByRollback() bool {
	unrelatedCount := r.Loops + r.Corrupted + r.Misdelivered + r.Phantoms + r.RefusedDelivered
	return r.BrokenAssumption != "" && r.Counters["replica_late_records"] > 0 && unrelatedCount == 0
}
