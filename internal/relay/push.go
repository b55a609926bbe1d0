package relay

import (
	"context"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/webpush"
)

// openPusher needs the relay's key, and precedes the shards.
func (r *Relay) openPusher(ctx context.Context) (err error) {
	seed := r.key.Seed()
	r.pusher, err = webpush.New(ctx, r.settings.API.Push, seed[:], r.logger, r.hasPushSubscription, r.dropPushSubscription)
	return err
}

// hasPushSubscription asks every shard, because a rebalance may have moved the account since the wake-up.
func (r *Relay) hasPushSubscription(wakeUp message.WakeUp) (found bool) {
	for _, s := range r.listShards() {
		s.ReadNode(func(n *node.Node) { found = found || n.Delivery.HasPushSubscription(wakeUp) })
	}
	return found
}

func (r *Relay) dropPushSubscription(ended message.WakeUp) {
	index, isHosted := r.placement.FindByID(ended.Account)
	if shards := r.listShards(); isHosted && int(index) < len(shards) {
		home := shards[index]
		home.postCompletion(func(now clock.Instant) { home.node.Delivery.DropPushSubscription(now, ended) })
	}
}
