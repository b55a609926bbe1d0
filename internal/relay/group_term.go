package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/runner"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
)

const (
	// minServingVoters keeps a group from confirming what only one disk has.
	minServingVoters = 2
	// A new leader holds requests for up to admissionTimeout, while its node finds a peer and confirms its epoch.
	// A leader that has lacked either for as long hands over.
	admissionTimeout = 2 * time.Second
	// A leader that hands over waits up to handoverTimeout for each of: its requests, its messages in flight, and its successor.
	handoverTimeout  = 500 * time.Millisecond
	termPollInterval = 5 * time.Millisecond
	// termCheckInterval separates the checks of the conditions that cause no event.
	termCheckInterval = 100 * time.Millisecond
	// termRetryInterval separates a failed term from the next, which replays the whole log again.
	termRetryInterval = 10 * time.Second
)

// term is one shard of the group on one machine, for the life of one group.Log. It follows the log, leads if that does, and
// is then discarded, because its engine may hold records that are never committed. To its Relay it is the only shard.
type term struct {
	*Relay
	machine  *groupMachine
	owner    *groupShard
	member   *groupMember
	log      *runner.Log
	hosted   []node.Account // see groupMachine.initialAccounts
	standby  *node.Standby
	shardMap shardMap
	pairKeys *sealing.KeyCache // outlasts the term; see lendPairKeys

	isReplayed, isLeading atomic.Bool // as of the latest batch, while it follows
	replayChanges         broadcast   // of those

	number        uint64 // of the Raft term in which it began to lead
	front         *api.Handler
	api           *api.Term // nil until it leads
	exchangeCount atomic.Int64
	health        atomic.Pointer[termHealth]
	sharing       peerSharing
	close         func() // may be called again
}

// runTerms runs one term after another, until the member ends or is removed.
func (s *groupShard) runTerms(member *groupMember, front *api.Handler) {
	pairKeys := sealing.NewReplicatedKeyCache(s.machine.host.limits.Delivery.PairKeys)
	for member.lifetime.Err() == nil {
		t, err := s.openTerm(member, front, pairKeys)
		if err == nil {
			err = t.followLog()
		}
		if err == nil {
			t.lendPairKeys()
			err = t.lead()
		}
		t.close()
		switch t.log.Advance(0); {
		case errors.Is(t.log.Err(), group.ErrRemoved):
			return
		case t.log.Err() == nil && err != nil && member.lifetime.Err() == nil:
			s.suspendTerms(member, err)
		}
	}
}

// suspendTerms waits after a term has failed although its log is intact, as at a record that the engine cannot apply. Every
// machine may meet that record, so the process goes on: the member stores entries and votes, and leaves the leadership to others.
func (s *groupShard) suspendTerms(member *groupMember, cause error) {
	if s.failure.Swap(&cause) == nil {
		s.machine.host.logger.Error("this machine cannot lead a shard, and only stores its log", "group_shard", s.index, "error", cause)
	}
	member.SetDraining(true)
	member.OpenLog() // which steps down
	clock.Sleep(member.lifetime, termRetryInterval)
}

// openTerm returns a term that must be closed, also after an error.
func (s *groupShard) openTerm(member *groupMember, front *api.Handler, pairKeys *sealing.KeyCache) (*term, error) {
	m, loaded := s.machine, s.machine.host.configuration
	loaded.key, loaded.limits.Process.MaxShards = m.shardKeys[0], 1
	loaded.limits.Process.SignUpPool = dividePool(loaded.limits.Process.SignUpPool, len(m.shards))
	running, fail := context.WithCancelCause(member.lifetime)
	r := newRelay(running, fail, loaded, m.host.process)
	member.SetDraining(true)
	t := &term{Relay: r, machine: m, owner: s, member: member, log: member.OpenLog(), front: front, pairKeys: pairKeys}
	t.close = sync.OnceFunc(t.releaseResources)
	r.shardKeys, r.shardIDs = m.shardKeys[s.index:s.index+1], m.shardIDs[s.index:s.index+1]
	r.primary.listedIndex, r.primary.batcher.countExchanges = s.index, t.exchangeCount.Load
	r.createCoordinator(accounts.Config{
		RelayIDs: m.shardIDs, QueryOtherPools: t.queryOtherPools, IsOwnAccount: func(id identity.AccountID) bool { return t.shardMap.findShard(id) == s.index },
	})
	t.shardMap = shardMap{r.placement, len(m.shards)}
	var initial []accountstore.Record
	for _, record := range m.initialAccounts {
		if t.shardMap.findShard(record.ID) == s.index {
			initial = append(initial, record)
		}
	}
	hosted, err := r.accounts.coordinator.PlaceRecords(initial, 1)
	if err = cmp.Or(err, r.openPusher(running), r.openDriver(r.primary)); err != nil {
		return t, err
	}
	t.hosted = hosted[0]
	t.standby = node.NewStandby(r.primary.beginStep(), t.log, t.configureNode(knownEndpoints{}))
	return t, nil
}

func (t *term) configureNode(endpoints knownEndpoints) node.Config {
	m, configured := t.machine, t.Relay.configureNode(t.primary, t.hosted, endpoints)
	configured.ShardIndex, configured.ShardIDs, configured.Hosting = t.owner.index, m.shardIDs, &m.hosting
	configured.IsOwnMachine, configured.Logger = m.isOwnMachine, t.logger.With("group_shard", t.owner.index)
	configured.GetRecordVersion = m.getRecordVersion
	return configured
}

func (t *term) releaseResources() {
	if t.owner.setServing(nil); t.api != nil {
		t.api.Close()
	}
	t.shards.Store(&[]*shard{t.primary}) // its driver is open even if it has no node
	t.Relay.close()
}

// followLog replays the log until that leads. The machine leaves the leadership to others while it drains,
// is behind with the replay or the epochs, or is cut off from the mesh.
func (t *term) followLog() error {
	var workers sync.WaitGroup
	defer workers.Wait()
	following, stop := context.WithCancel(t.running)
	defer stop()
	workers.Go(func() { t.replayLog(following) })
	workers.Go(func() { t.replicatePairKeys(following) })
	for m := t.machine; ; {
		changed, viewChanged := t.replayChanges.watch(), m.viewChanges.watch()
		isReplayed := t.isReplayed.Load()
		avoidsLeading := !isReplayed || m.isDraining.Load() || !m.isHostCurrent.Load()
		if t.member.SetDraining(avoidsLeading); isReplayed && t.isLeading.Load() {
			status := t.member.GetStatus()
			if status.State == group.StateLeader && countVoters(status) >= minServingVoters && (status.CanLead || !hasSuccessor(status)) {
				return nil
			}
		}
		select {
		case <-changed:
		case <-viewChanged:
		case <-t.running.Done():
			return context.Cause(t.running)
		}
	}
}

// replayLog ends the term at an error. So does a panic, which affects only the engine that is then discarded.
func (t *term) replayLog(ctx context.Context) {
	defer func() {
		if value := recover(); value != nil {
			t.logger.Error("the replay of a log has panicked", "group_shard", t.owner.index, "stack", string(debug.Stack()))
			t.fail(fmt.Errorf("replay the log: %v", value))
		}
	}()
	for ctx.Err() == nil {
		isComplete, err := t.standby.ReplayRecords(t.systemClock.readClock())
		if err != nil {
			t.fail(err)
			return
		}
		wasComplete, wasLeading := t.isReplayed.Swap(isComplete), t.isLeading.Swap(t.log.IsLeading())
		if wasComplete != isComplete || wasLeading != t.log.IsLeading() {
			t.replayChanges.notify()
		}
		if isComplete {
			t.owner.failure.Store(nil)
			select {
			case <-t.log.Changes():
			case <-ctx.Done():
			}
		}
	}
}

func (s *shard) isCurrent() (isCurrent bool) {
	s.ReadNode(func(n *node.Node) { isCurrent = n.IsCurrent(s.readClock()) })
	return isCurrent
}

func hasSuccessor(leader group.Status) bool {
	return slices.ContainsFunc(leader.Followers, func(follower group.FollowerStatus) bool { return follower.CanLead })
}

func countVoters(status group.Status) int { return len(status.Configuration.Voters) }
