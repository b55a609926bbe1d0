package apitest

import (
	"hash/crc32"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
)

// ShardedBackend has several shards. A message is delivered in its sender's shard.
type ShardedBackend struct {
	api.Backend
	Shards []*Backend
	// Overrides maps a handle to the shard index that FindShard returns for it, as after a rename.
	Overrides sync.Map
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

// FindShard implements api.Backend.
func (b *ShardedBackend) FindShard(handle string) int {
	if index, found := b.Overrides.Load(handle); found {
		return index.(int)
	}
	return int(crc32.ChecksumIEEE([]byte(handle)) % uint32(len(b.Shards)))
}

// FindHome returns the shard of the account with that handle.
func (b *ShardedBackend) FindHome(handle string) *Backend { return b.Shards[b.FindShard(handle)] }
