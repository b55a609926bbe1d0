package accounts

import (
	"math/bits"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// readinessTimeout is how long a command waits for the shards or the epoch before it is refused.
const readinessTimeout = 10 * time.Second

// shardStates is the progress of each shard from its discovery to its reconciliation. Each set has a bit for each shard.
// It is safe for concurrent use.
type shardStates struct {
	known      atomic.Uint32 // there is evidence that it exists; a log may know better than an old backup
	replayed   atomic.Uint32 // its log has been read, or is known to be empty
	registered atomic.Uint32 // the shard registry has committed a membership of this run, so it may be given accounts
	reconciled atomic.Uint32 // the Placement and the Store agree with its log
	// addedEmpty has the shards that this run has added, or that the registry shows never to have had an account.
	addedEmpty atomic.Uint32

	isSearching atomic.Bool
}

// addKnownShard includes the lower indexes, because shards are created in order.
func (s *shardStates) addKnownShard(index int) { s.known.Or(2<<index - 1) }

// CountKnownShards returns the number of shards that are known to exist, whether or not they run.
func (s *shardStates) CountKnownShards() int { return bits.Len32(s.known.Load()) }

func (s *shardStates) isRegistered(index int) bool { return s.registered.Load()&(1<<index) != 0 }

// WasAddedEmpty reports whether the shard at index cannot have had a log before this run.
func (s *shardStates) WasAddedEmpty(index int) bool { return s.addedEmpty.Load()&(1<<index) != 0 }

// IsSpare reports whether the shard at index is an added one that cannot have been given an account yet. It does not count for readiness.
func (s *shardStates) IsSpare(index int) bool {
	return s.WasAddedEmpty(index) && !s.isRegistered(index)
}

// SetSearching says whether Process.CompleteRegistry is asking the peers for shards.
func (s *shardStates) SetSearching(isSearching bool) { s.isSearching.Store(isSearching) }

// IsSearching returns the latest argument of SetSearching.
func (s *shardStates) IsSearching() bool { return s.isSearching.Load() }

// isReconciled reports whether the Placement and the Store agree with the logs of all shards.
func (s *shardStates) isReconciled() bool { return s.reconciled.Load() == s.known.Load()|1 }

// checkReconciled returns why the relay cannot account for all of its shards and accounts, or nil.
func (s *shardStates) checkReconciled() error {
	if s.isReconciled() {
		return nil
	}
	if s.IsSearching() {
		return message.RefuseTemporarily(message.CodeNotReady, "the relay is asking its peers, from another UDP port, for shards that are newer than its keys directory; "+
			`it has found %d in all, and only the answers of a whole network of up to 10 relays rule out more; if this lasts over a minute, run "hypermesh confirm-shard-count COUNT"`,
			s.CountKnownShards())
	}
	if missing := s.known.Load() &^ s.replayed.Load(); missing != 0 {
		return message.RefuseTemporarily(message.CodeNotReady, "the log of shard %d is not recovered and replicated yet, so accounts or keys may be missing", bits.TrailingZeros32(missing))
	}
	return message.RefuseTemporarily(message.CodeNotReady, "the relay is updating its keys directory from its logs")
}

// CheckServable returns why the relay's accounts are not ready, or nil. It ignores the added shards, whose start takes nothing from those.
func (s *shardStates) CheckServable() error {
	known := s.known.Load() | 1 // first, because a shard is added before it is known
	if known&^s.addedEmpty.Load()&^s.reconciled.Load() == 0 {
		return nil
	}
	return s.checkReconciled()
}

// waitUntilReconciled precedes every command that adds, removes or discloses keys.
func (c *Coordinator) waitUntilReconciled(t *Task) error {
	if t.waitUntil(readinessTimeout, c.placement.isReconciled) {
		return nil
	}
	if readValue(c.shards.getFirst(), func(n *node.Node) bool { return !n.Replication.IsVerifying() && !n.Replication.HasHistory() }) {
		return message.RefuseTemporarily(message.CodeNotReady, "the relay has no replica yet, so a key would be on one disk only; "+
			`it needs a link to another relay, and a new network needs two relays; "hypermesh status" says what it waits for`)
	}
	return c.placement.checkReconciled()
}

// waitUntilResolvable returns the refusal of node.Node.CheckAccountName if that lasts for readinessTimeout.
func (set *shardSet) waitUntilResolvable(t *Task, name string) error {
	var refusal *message.Refusal
	if set.getFirst().waitUntil(t, readinessTimeout, func(n *node.Node) bool {
		refusal = n.CheckAccountName(t.scheduler.now, name)
		return refusal == nil
	}) {
		return nil
	}
	return refusal
}
