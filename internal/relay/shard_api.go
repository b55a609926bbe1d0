package relay

import (
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/message"
)

// ShardCount implements api.Backend.
func (r *Relay) ShardCount() int { return 1 }

// GetShard implements api.Backend.
func (r *Relay) GetShard(int) api.Shard { return r }

// FindShard implements api.Backend.
func (r *Relay) FindShard(string) int { return 0 }

// GetPlacementVersion implements api.Backend.
func (r *Relay) GetPlacementVersion() uint64 { return 0 }

// Query implements api.Shard.
func (r *Relay) Query(work func(service message.Service)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	work(r.node.Delivery)
}
