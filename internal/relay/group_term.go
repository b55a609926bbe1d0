package relay

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/runner"
	"mosaiccommons.example/hypermesh/internal/node"
)

const (
	// minServingVoters keeps a group from confirming what only one disk has.
	minServingVoters = 2
	// A new leader holds requests for up to admissionTimeout, while its nodes find a peer and confirm their epoch.
	// A leader that has lacked either for as long, or the leadership of a shard, hands over.
	admissionTimeout = 2 * time.Second
	// A leader that hands over waits up to handoverTimeout for each of: its requests, its messages in flight, and its successor.
	handoverTimeout  = 500 * time.Millisecond
	termPollInterval = 5 * time.Millisecond
	// termCheckInterval separates the checks of the conditions that cause no event.
	termCheckInterval = 100 * time.Millisecond
)

// term is the group's relay on one machine, for the life of one group.Log of each shard. It follows the logs, leads if
// all of them do, and is then discarded, because its engines may hold records that are never committed.
type term struct {
	*Relay
	machine *groupMachine
	parts   []*termShard
	api     *api.Term // nil until it leads
	sharing peerSharing
	close   func() // may be called again
}

// termShard is a shard with its log.
type termShard struct {
	*shard
	log     *runner.Log
	hosted  []node.Account // see groupMachine.initialAccounts
	standby *node.Standby

	isReplayed, isLeading atomic.Bool // as of the latest batch, while it follows
}

// runTerms runs one term after another, until the relay stops or the machine is removed.
func (m *groupMachine) runTerms(front *api.Handler) {
	for m.host.running.Err() == nil {
		t, err := m.openTerm()
		if err == nil {
			err = t.followLogs()
		}
		if err == nil {
			err = t.lead(front)
		}
		t.close()
		switch end := t.findLogEnd(); {
		case errors.Is(end, group.ErrRemoved):
			m.host.logger.Warn("this machine was removed from its group, and serves no request")
			m.members[0].SetDraining(true)
			return
		case end == nil && err != nil:
			m.host.fail(err)
		}
	}
}

// findLogEnd returns the errors of the logs that have ended. The term must be closed.
func (t *term) findLogEnd() (end error) {
	for _, part := range t.parts {
		part.log.Advance(0)
		end = errors.Join(end, part.log.Err())
	}
	return end
}

// openTerm returns a term that must be closed, also after an error.
func (m *groupMachine) openTerm() (*term, error) {
	host, loaded := m.host, m.host.configuration
	loaded.key, loaded.limits.Process.MaxShards = m.shardKeys[0], len(m.members)
	running, fail := context.WithCancelCause(host.running)
	r := newRelay(running, fail, loaded, host.process)
	r.shardKeys, r.shardIDs = m.shardKeys, m.shardIDs
	r.createCoordinator(nil)
	t := &term{Relay: r, machine: m}
	t.close = sync.OnceFunc(t.releaseResources)
	hosted, err := r.accounts.coordinator.PlaceRecords(m.initialAccounts, len(m.members))
	if err = cmp.Or(err, r.openPusher(running)); err != nil {
		return t, err
	}
	m.members[0].SetDraining(true)
	for index, member := range m.members {
		part := &termShard{shard: r.primary, log: member.OpenLog(), hosted: hosted[index]}
		if t.parts = append(t.parts, part); index > 0 {
			part.shard = r.newShard(index)
		}
		if err := r.openDriver(part.shard); err != nil {
			return t, err
		}
		part.standby = node.NewStandby(part.beginStep(), part.log, t.configureNode(part, knownEndpoints{}))
	}
	return t, nil
}

func (t *term) configureNode(part *termShard, endpoints knownEndpoints) node.Config {
	configured := t.Relay.configureNode(part.shard, part.hosted, endpoints)
	configured.IsOwnMachine, configured.Logger = t.machine.isOwnMachine, t.logger.With("group_shard", part.index)
	return configured
}

func (t *term) listPartShards() (shards []*shard) {
	for _, part := range t.parts {
		shards = append(shards, part.shard)
	}
	return shards
}

func (t *term) releaseResources() {
	if t.machine.setServing(nil); t.api != nil {
		t.api.Close()
	}
	t.shards.Store(new(t.listPartShards())) // their drivers are open even if they have no nodes
	t.Relay.close()
}

// followLogs replays the logs until all of them lead. The machine leaves the leadership to others while it drains,
// is behind with the replay or the epochs, is cut off from the mesh, or cannot get the leadership of all shards.
func (t *term) followLogs() error {
	var replayers sync.WaitGroup
	defer replayers.Wait()
	following, stop := context.WithCancel(t.running)
	defer stop()
	m := t.machine
	for _, part := range t.parts {
		replayers.Go(func() { part.replayLog(following, &m.replayChanges) })
	}
	for unelectedAt := t.systemClock.readClock(); ; {
		changed, now := m.replayChanges.watch(), t.systemClock.readClock()
		areReplayed, areLeading := true, true
		for _, part := range t.parts {
			areReplayed, areLeading = areReplayed && part.isReplayed.Load(), areLeading && part.isLeading.Load()
		}
		if areLeading || !t.parts[0].isLeading.Load() {
			unelectedAt = now
		}
		avoidsLeading := !areReplayed || m.isDraining.Load() || !m.host.primary.isCurrent() || now.Sub(unelectedAt) > admissionTimeout
		if m.members[0].SetDraining(avoidsLeading); areReplayed && areLeading {
			status := m.members.GetStatus()
			if status.State == group.StateLeader && countVoters(status) >= minServingVoters && (!avoidsLeading || findSuccessor(status) == 0) {
				return nil
			}
		}
		select {
		case <-changed:
		case <-time.After(termCheckInterval):
		case <-t.running.Done():
			return context.Cause(t.running)
		}
	}
}

// replayLog ends the term at an error. It notifies changes of the part's flags.
func (p *termShard) replayLog(ctx context.Context, changes *broadcast) {
	for ctx.Err() == nil {
		isComplete, err := p.standby.ReplayRecords(p.readClock())
		if err != nil {
			p.fail(err)
			return
		}
		wasComplete, wasLeading := p.isReplayed.Swap(isComplete), p.isLeading.Swap(p.log.IsLeading())
		if wasComplete != isComplete || wasLeading != p.log.IsLeading() {
			changes.notify()
		}
		if isComplete {
			select {
			case <-p.log.Changes():
			case <-ctx.Done():
			}
		}
	}
}

func (s *shard) isCurrent() (isCurrent bool) {
	s.ReadNode(func(n *node.Node) { isCurrent = n.IsCurrent(s.readClock()) })
	return isCurrent
}

func countVoters(status group.Status) int { return len(status.Configuration.Voters) }

// findSuccessor returns a machine that a leader can hand over to, or 0.
func findSuccessor(status group.Status) group.MemberID {
	for _, follower := range status.Followers {
		if follower.CanLead {
			return follower.ID
		}
	}
	return 0
}
