package relay

import (
	"errors"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// ShardCount implements api.Backend.
func (r *Relay) ShardCount() int { return len(r.listShards()) }

// GetShard implements api.Backend.
func (r *Relay) GetShard(index int) api.Shard { return r.listShards()[index] }

// FindShard implements api.Backend.
func (r *Relay) FindShard(handle string) int {
	if r.ShardCount() == 1 {
		return 0
	}
	return int(r.placement.findByName(handle))
}

// Do implements api.Shard.
func (s *shard) Do(work func(now clock.Instant, service message.Service)) {
	s.run(func(now clock.Instant) {
		s.node.DetectResume(now) // before the sends of the pause are admitted
		work(now, s.service)
	})
}

// GetPlacementVersion implements api.Backend.
func (r *Relay) GetPlacementVersion() uint64 { return r.placement.version.Load() }

// Query implements api.Shard.
func (s *shard) Query(work func(service message.Service)) {
	s.query(func(*node.Node) { work(s.service) })
}

var errOtherShard = &message.Refusal{Code: message.CodeNotReady, Detail: "the account is on another shard", RetryAfter: time.Second}

// shardService is the message.Service of one shard.
type shardService struct {
	message.Service
	placement *placement
	index     uint8
}

// Authenticate makes a refusal temporary if the request reached this shard just before the relay learned
// of the right one, as it does when the first epoch is activated.
func (s *shardService) Authenticate(handle string, token message.TokenHash) (message.Session, error) {
	session, err := s.Service.Authenticate(handle, token)
	if refusal, ok := errors.AsType[*message.Refusal](err); ok && refusal.Code == message.CodeUnauthorized && s.placement.findByName(handle) != s.index {
		return session, errOtherShard
	}
	return session, err
}
