package relay

import (
	"context"
	"slices"

	"mosaiccommons.example/hypermesh/internal/node"
)

// excludeFirstStarts keeps the operator from declaring a shard new once another one has a history. Only an entry
// without a membership in registry then proves that, and without one, an empty log is a data loss.
func (r *Relay) excludeFirstStarts(registry map[uint8][]byte) {
	shards := r.listShards()
	hasHistory := slices.ContainsFunc(shards, func(s *shard) (hasHistory bool) {
		s.query(func(n *node.Node) { hasHistory = n.Replicator.HasHistory() })
		return hasHistory
	})
	for _, s := range shards {
		membership, isRegistered := registry[uint8(s.index)]
		s.query(func(n *node.Node) {
			n.Replicator.SetFirstStartExcluded(hasHistory && (!isRegistered || len(membership) > 0))
		})
	}
}

// ConfirmFirstStart first examines the shards that have started since the last maintenance.
func (a settledAdministration) ConfirmFirstStart(ctx context.Context) error {
	for _, s := range a.relay.listShards() {
		s.waitUntil(ctx, func(n *node.Node) bool { return !n.Replicator.IsVerifying() })
	}
	a.relay.applyShardRegistry()
	return a.administration.ConfirmFirstStart(ctx)
}
