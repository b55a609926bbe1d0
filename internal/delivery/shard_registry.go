package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// LateShardFlag marks the index of a registry entry from a late tail, whose shard may since have been created again.
const LateShardFlag = 0x80

// RegisterShard appends an entry of the shard registry, and retains membership. It must not be called before Promote.
func (e *Engine) RegisterShard(now clock.Instant, index uint8, membership []byte) {
	e.events.AppendRecord(now, &record.Record{Kind: record.KindShard, ShardIndex: index, ShardMembership: membership}, true)
}

// ListRegisteredShards returns the last membership that RegisterShard was given for each index.
func (e *Engine) ListRegisteredShards() map[uint8][]byte { return e.State.ListShards() }

func (e *Engine) mergeShardEntry(now clock.Instant, index uint8, membership []byte) {
	if len(e.State.ListShards()[index]) == 0 {
		e.RegisterShard(now, index, membership)
	}
	if len(membership) > 0 {
		e.RegisterShard(now, index|LateShardFlag, membership)
	}
}
