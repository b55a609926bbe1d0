package relay

import (
	"context"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/webpush"
)

// openPusher needs the relay's key, and precedes the shards.
func (r *Relay) openPusher(ctx context.Context) (err error) {
	seed := r.key.Seed()
	r.pusher, err = webpush.New(ctx, r.settings.API.Push, seed[:], r.dropPushSubscription)
	return err
}

func (r *Relay) dropPushSubscription(ended message.WakeUp) {
	index, isHosted := r.placement.findByID(ended.Account)
	if shards := r.listShards(); isHosted && int(index) < len(shards) {
		home := shards[index]
		home.post(func(now clock.Instant) { home.node.Delivery.DropPushSubscription(now, ended) })
	}
}
