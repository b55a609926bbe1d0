package relay

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// The shard registry is in the first shard's log, which any backup of the keys leads to. It has the
// membership of every other shard, and so serves as a recent backup of that shard's keys directory.

const (
	// registryUpdateInterval bounds the age of a registered membership. An older one still leads to the replicas.
	registryUpdateInterval = 3 * time.Second
	// registryPollInterval bounds the delay until an entry from a late tail is applied.
	registryPollInterval = 10 * time.Second
)

// handleRecoveredShard runs from the replay of the log of s until ctx ends.
func (r *Relay) handleRecoveredShard(ctx context.Context, s *shard, outdated []identity.AccountID) {
	r.administration.placeRestoredAccounts(s, outdated)
	r.administration.findInterruptedMoves(s)
	r.inspectDiscardedAccounts(s)
	if s == r.primary {
		r.applyShardRegistry()
		r.completeShardRegistry(ctx)
		if ctx.Err() == nil {
			r.markReplayed(s)
		}
		return
	}
	r.primary.waitUntil(ctx, (*node.Node).IsRecovered)
	// Its first registration lets s host accounts, which must not make a ready relay unready.
	for r.isSpare(s) && s.checkReady() != nil && r.primary.checkReady() == nil && ctx.Err() == nil {
		clock.Sleep(ctx, conditionPollInterval)
	}
	var registered, current []byte
	for ctx.Err() == nil {
		s.query(func(n *node.Node) { current = n.Replicator.GetSealedMembership() })
		if !bytes.Equal(current, registered) && r.registerShard(ctx, s.index, current) == nil {
			registered = current
			r.markReplayed(s)
		}
		clock.Sleep(ctx, registryUpdateInterval)
	}
}

// isSpare reports whether s is an added shard that cannot have been given an account yet. It does not count for readiness.
func (r *Relay) isSpare(s *shard) bool {
	return r.placement.wasAddedEmpty(s.index) && !s.isRegistered.Load()
}

func (r *Relay) markReplayed(s *shard) {
	s.isRegistered.Store(true)
	r.placement.replayedShards.Or(1 << s.index)
	r.requestMaintenance()
}

// registerShard commits an entry. The first shard must have recovered.
func (r *Relay) registerShard(ctx context.Context, index int, membership []byte) error {
	return api.AwaitCommit(ctx, r.primary, func(now clock.Instant, _ message.Service, done func(error)) {
		r.primary.node.Delivery.RegisterShard(now, uint8(index), membership)
		r.primary.node.Delivery.AwaitCommit(now, done)
	})
}

// hasLostRegistry reports whether the registry may lack a shard that has run. The first shard must have recovered.
func (r *Relay) hasLostRegistry() (hasLost bool) {
	r.primary.query(func(n *node.Node) { hasLost = n.Replicator.Log().DataLossGeneration() > 0 })
	return hasLost
}

// applyShardRegistry has every registered shard started, and leads it to its replicas.
func (r *Relay) applyShardRegistry() {
	var memberships map[uint8][]byte
	r.primary.query(func(n *node.Node) {
		if n.IsRecovered() {
			memberships = n.Delivery.ListRegisteredShards()
		}
	})
	shards := r.listShards()
	r.excludeFirstStarts(memberships)
	for key, membership := range memberships {
		index, isLate := key&^delivery.LateShardFlag, key&delivery.LateShardFlag != 0
		if int(index) >= api.MaxShards {
			r.fail(fmt.Errorf("the log records shard %d, and this program supports %d shards", index, api.MaxShards))
			return
		}
		r.placement.knownShards.Or(2<<index - 1)
		switch {
		case int(index) >= len(shards):
		case len(membership) > 0:
			r.offerMembership(shards[index], membership, isLate)
		case !isLate:
			// It never held an account. The call fails if it needs no confirmation.
			shards[index].run(func(now clock.Instant) { _ = shards[index].node.Replicator.ConfirmFirstStart(now) })
			if !r.hasLostRegistry() { // account commands need not wait until it has a replica
				r.placement.emptyAddedShards.Or(1 << index)
				r.placement.replayedShards.Or(1 << index)
			}
		}
	}
}

// offerMembership clears a late entry once s has no more use for it.
func (r *Relay) offerMembership(s *shard, membership []byte, isLate bool) {
	var isFinished bool
	s.run(func(now clock.Instant) {
		s.node.Replicator.OfferMembership(now, membership)
		isFinished = isLate && s.node.Replicator.DialFormerReplicas(now, membership)
	})
	if key := uint8(s.index) | delivery.LateShardFlag; isFinished {
		r.primary.run(func(now clock.Instant) {
			if bytes.Equal(r.primary.node.Delivery.ListRegisteredShards()[key], membership) {
				r.primary.node.Delivery.RegisterShard(now, key, nil)
			}
		})
	}
}

// findShardIndex returns the index of the shard whose ID has tag, whether or not it runs, or -1.
func (r *Relay) findShardIndex(tag identity.RelayTag) int {
	for index, id := range r.shardIDs {
		if id.Tag() == tag {
			return index
		}
	}
	return -1
}

// inspectDiscardedAccounts finds the shards that s has moved accounts to, which a log without a registry
// does not name otherwise. It queues the accounts that have left the relay from s for reconcileAccounts.
func (r *Relay) inspectDiscardedAccounts(s *shard) {
	s.query(func(n *node.Node) {
		for id, destination := range n.Delivery.ListDiscardedAccounts() {
			if target := r.findShardIndex(destination); target > 0 {
				r.reportUsedShard(target)
			} else if s != r.primary {
				s.outdatedAccounts = append(s.outdatedAccounts, id)
			}
		}
	})
}
