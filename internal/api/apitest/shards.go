package apitest

import (
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
)

// ShardedBackend has several shards. A message is delivered in its sender's shard.
type ShardedBackend struct {
	api.Backend
	Shards           []*Backend
	overrides        sync.Map // shard indexes by handle
	placementVersion atomic.Uint64
}

// NewShardedBackend returns a backend with shardCount shards.
func NewShardedBackend(shardCount int) *ShardedBackend {
	b := &ShardedBackend{}
	for range shardCount {
		b.Shards = append(b.Shards, &Backend{MessageTimeout: time.Hour})
	}
	return b
}

// ShardCount implements api.Backend.
func (b *ShardedBackend) ShardCount() int { return len(b.Shards) }

// GetShard implements api.Backend.
func (b *ShardedBackend) GetShard(index int) api.Shard { return b.Shards[index] }

// FindShards implements api.Backend.
func (b *ShardedBackend) FindShards(handles []string, shardIndexes []int) {
	for index, handle := range handles {
		shardIndexes[index] = b.FindShard(handle)
	}
}

// FindShard returns the index of the shard of the account with that handle.
func (b *ShardedBackend) FindShard(handle string) int {
	if index, found := b.overrides.Load(handle); found {
		return index.(int)
	}
	return int(crc32.ChecksumIEEE([]byte(handle)) % uint32(len(b.Shards)))
}

// GetPlacementVersion implements api.Backend.
func (b *ShardedBackend) GetPlacementVersion() uint64 { return b.placementVersion.Load() }

// SetShard makes FindShard return index for handle, as a rename can.
func (b *ShardedBackend) SetShard(handle string, index int) {
	b.overrides.Store(handle, index)
	b.placementVersion.Add(1)
}

// FindHome returns the shard of the account with that handle.
func (b *ShardedBackend) FindHome(handle string) *Backend { return b.Shards[b.FindShard(handle)] }
