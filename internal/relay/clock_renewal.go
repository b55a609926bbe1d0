package relay

import (
	"context"

	"mosaiccommons.example/hypermesh/internal/node"
)

// renewClockSamples measures the clock offsets of shards again, because they convert the deadlines of a move.
// It takes one round trip, or a second if a peer does not answer.
func renewClockSamples(ctx context.Context, shards ...*shard) {
	for _, s := range shards {
		s.run(s.node.Clock.RenewSamples)
	}
	for _, s := range shards {
		s.waitUntil(ctx, func(n *node.Node) bool { return !n.Clock.IsRenewing() })
	}
}
