package relay

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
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
		r.markReplayed(s)
		return
	}
	r.primary.waitUntil(ctx, (*node.Node).IsRecovered)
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

// applyShardRegistry has every registered shard started, and leads those that are recovering to their replicas.
func (r *Relay) applyShardRegistry() {
	var memberships map[uint8][]byte
	r.primary.query(func(n *node.Node) {
		if n.IsRecovered() {
			memberships = n.Delivery.ListRegisteredShards()
		}
	})
	shards := r.listShards()
	for index, membership := range memberships {
		if int(index) >= api.MaxShards {
			r.fail(fmt.Errorf("the log records shard %d, and this program supports %d shards", index, api.MaxShards))
			return
		}
		r.placement.knownShards.Or(2<<index - 1)
		if int(index) >= len(shards) {
			continue
		}
		shards[index].run(func(now clock.Instant) {
			if replicator := shards[index].node.Replicator; len(membership) > 0 {
				replicator.OfferMembership(now, membership)
			} else {
				_ = replicator.ConfirmFirstStart(now) // it never held an account; fails if it needs no confirmation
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
