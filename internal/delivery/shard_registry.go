package delivery

import (
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// LateShardFlag marks the index of a registry entry from a late tail, whose shard may since have been created again.
const LateShardFlag = 0x80

// shardRegistry maps the index of each further shard of the relay to its sealed membership. Only the
// log of the first shard has entries.
type shardRegistry map[uint8][]byte

func (r *shardRegistry) setEntry(index uint8, membership []byte) {
	if *r == nil {
		*r = shardRegistry{}
	}
	(*r)[index] = membership
}

func (r *shardRegistry) emitEntries(emit emitRecord) {
	for _, index := range slices.Sorted(maps.Keys(*r)) {
		emit(&record.Record{Kind: record.KindShard, ShardIndex: index, ShardMembership: (*r)[index]})
	}
}

// RegisterShard appends an entry of the shard registry, and retains membership. It must not be called before Recover.
func (e *Engine) RegisterShard(now clock.Instant, index uint8, membership []byte) {
	e.compactor.shards.setEntry(index, membership)
	e.events.appendRecord(now, &record.Record{Kind: record.KindShard, ShardIndex: index, ShardMembership: membership}, true)
}

// ListRegisteredShards returns the last membership that RegisterShard was given for each index.
func (e *Engine) ListRegisteredShards() map[uint8][]byte { return maps.Clone(e.compactor.shards) }

func (e *Engine) absorbShardEntry(now clock.Instant, index uint8, membership []byte) {
	if len(e.compactor.shards[index]) == 0 {
		e.RegisterShard(now, index, membership)
	}
	if len(membership) > 0 {
		e.RegisterShard(now, index|LateShardFlag, membership)
	}
}
