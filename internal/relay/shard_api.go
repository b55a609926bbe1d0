package relay

import (
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// ShardCount implements api.Backend.
func (r *Relay) ShardCount() int { return len(r.listShards()) }

func (r *Relay) countExchangesPerShard() int64 {
	return r.exchangeCount.Load() / int64(max(r.ShardCount(), 1))
}

// GetShard implements api.Backend.
func (r *Relay) GetShard(index int) api.Shard { return r.listShards()[index] }

// FindShards implements api.Backend.
func (r *Relay) FindShards(handles []string, shardIndexes []int) {
	clear(shardIndexes)
	if r.ShardCount() == 1 {
		return
	}
	for start := 0; start < len(handles); start += message.PrefetchCount {
		r.placement.FindByNames(handles[start:min(start+message.PrefetchCount, len(handles))], shardIndexes[start:])
	}
}

// Do implements api.Shard.
func (s *shard) Do(work func(now clock.Instant, service message.Service)) {
	s.runInput(func(now clock.Instant) { s.serveClients(now, work) })
}

// DoInBatch implements api.Shard.
func (s *shard) DoInBatch(work func(now clock.Instant, service message.Service)) {
	s.runInBatch(func(now clock.Instant) { s.serveClients(now, work) })
}

// DefersInput implements api.Shard. A shard's links have their own driver if it has siblings, or a group's host beside it.
func (s *shard) DefersInput() bool { return s.links.isIndependent.Load() }

func (s *shard) serveClients(now clock.Instant, work func(now clock.Instant, service message.Service)) {
	s.node.DetectResume(now) // before the sends of the pause are admitted
	work(now, s.node.Delivery)
}

// GetPlacementVersion implements api.Backend.
func (r *Relay) GetPlacementVersion() uint64 { return r.placement.GetVersion() }

// Query implements api.Shard.
func (s *shard) Query(work func(service message.Service)) {
	s.ReadNode(func(n *node.Node) { work(n.Delivery) })
}
