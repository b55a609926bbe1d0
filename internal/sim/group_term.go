package sim

import (
	"errors"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// term is an engine on one group.Log, and the node around it once that leads.
type term struct {
	member  *member
	log     *group.Log
	config  node.Config
	standby *node.Standby
	node    *node.Node // nil while it follows

	hasBeenReady bool
	currentAt    clock.Instant // of the last check at which it had no node, or a current one

	shareAt         clock.Instant
	sharingInterval time.Duration
	sharedRevision  overlay.RouteRevision
}

const maxSharingInterval = 8 * time.Second

// outdatedTimeout is that of package relay, after which a leader that reaches no peer or lacks their epoch hands over.
const outdatedTimeout = 2 * time.Second

// checkOutdated accepts a nil t.
func (t *term) checkOutdated(now clock.Instant) bool {
	if t == nil {
		return false
	}
	if t.node == nil || t.currentAt == 0 || t.node.IsCurrent(now) {
		t.currentAt = now
	}
	return now.Sub(t.currentAt) > outdatedTimeout
}

// directLog is a node.GroupLog whose member runs in the same steps.
type directLog struct{ *group.Log }

func (directLog) Advance(clock.Instant)   {}
func (directLog) Deadline() clock.Instant { return clock.Never }

func (m *member) openTerm() {
	g, r := m.machine.group, m.machine.relay
	t := &term{member: m, log: m.OpenLog(r.Now())}
	t.config = node.Config{
		Key: m.shard.key, Network: g.world.publisher.Network, Accounts: m.shard.accounts, Limits: g.world.plan.Limits, IsOwnMachine: g.isOwnMachine,
		ShardIndex: m.shard.index, ShardIDs: g.shardIDs, Hosting: m.machine.hosting,
		Wall: r.Wall, Random: r.NewRandom(), Counters: new(counter.Set), Logger: r.logger.With("group_shard", m.shard.index),
		Offload: func(work func(), done func(clock.Instant)) { r.Offload(work, t.guard(done)) },
	}
	m.term, t.standby = t, node.NewStandby(r.Now(), directLog{t.log}, t.config)
}

// guard returns action, but does nothing once the term has ended.
func (t *term) guard(action func(clock.Instant)) func(clock.Instant) {
	return func(now clock.Instant) {
		if t.member.term == t {
			t.member.machine.relay.hasInput = true
			action(now)
		}
	}
}

// isServing accepts a nil t.
func (t *term) isServing() bool { return t != nil && t.node != nil && t.node.IsRecovered() }

func (t *term) advance(now clock.Instant) (err error) {
	m, r := t.member, t.member.machine.relay
	if t.node == nil {
		isComplete, err := t.standby.ReplayRecords(now)
		r.hasInput = r.hasInput || !isComplete && err == nil
		if err != nil || !isComplete || !t.log.IsLeading() || len(m.GetStatus(now).Configuration.Voters) < 2 {
			return err
		}
		if err := t.startNode(now); err != nil {
			return err
		}
	}
	if err := t.log.Err(); err != nil {
		return err
	}
	t.node.Links.ReadAllInput(now)
	t.node.Advance(now)
	if now >= t.shareAt {
		t.shareRoutes()
	}
	m.shard.moveClients()
	if !t.hasBeenReady && m.shard.home == t && t.node.CheckReady(now) == nil {
		t.config.Logger.Info("ready")
		t.hasBeenReady = true
		m.machine.recordAvailability()
	}
	return t.node.Err()
}

func (t *term) startNode(now clock.Instant) (err error) {
	config, r, s := t.config, t.member.machine.relay, t.member.shard
	config.Loader, config.ListRenamed, config.EpochState, config.FormerPeers = &r.loader, r.loader.ListRenamed, r.files.epochState, s.peers
	config.Bootstrap, config.Remembered, config.FormerRoutes = r.listBootstrap(), r.node.Overlay.ListRememberedEndpoints(), s.routes
	config.Links = r.links.Attach(now, config.DescribeTerm(t.log.Generation()))
	groupClock := t.member.GetClock()
	if groupClock.ID != s.clockID {
		s.clockID, s.newClocks = groupClock.ID, append(s.newClocks, r.world.getOffset(now))
	}
	if t.node, err = t.standby.Promote(now, config, groupClock); err == nil && len(s.group.shards) > 1 {
		t.node.SetShardCount(len(s.group.shards))
	}
	return err
}

// shareRoutes gives the next leader a snapshot, which is as old as in package relay when it takes over. It accepts a nil t.
func (t *term) shareRoutes() {
	if t == nil || t.node == nil {
		return
	}
	t.sharingInterval = min(max(2*t.sharingInterval, time.Second), maxSharingInterval)
	t.shareAt = t.member.machine.relay.Now().Add(t.sharingInterval)
	if routes, revision := t.node.Overlay.SnapshotChangedRoutes(t.sharedRevision); routes != nil {
		t.member.shard.routes, t.sharedRevision = routes, revision
	}
}

// checkReplay is relay.checkReplay for a leader or a follower. It accepts a nil t.
func (t *term) checkReplay() {
	if t == nil || t.log.Err() != nil {
		return
	}
	r := t.member.machine.relay
	if err := t.standby.CheckReplay(r.Now()); errors.Is(err, state.ErrDiverged) || err != nil && !r.isDamaged {
		r.reportViolation("replay: shard %d of the group on relay %d: %v", t.member.shard.index, r.Index, err)
	}
}

// closeTerm also runs when the process ends. A leader that is deposed has to withdraw its node.
func (m *member) closeTerm() {
	t, r, s := m.term, m.machine.relay, m.shard
	t.checkReplay()
	if m.term = nil; t == nil || t.node == nil {
		return
	}
	if t.log.Err() != nil {
		r.links.Detach(r.Now(), t.node.Links)
	}
	if peers := t.node.Overlay.ListPeers(); len(peers) > 0 {
		s.peers = peers
	}
	t.node.LeaveSiblings()
	history.AddCounts(r.pastCounts, t.config.Counters.Values())
	if s.home == t {
		s.home = nil
		for _, c := range s.clients {
			c.handleDisconnect()
		}
		m.machine.recordAvailability()
		s.moveClients()
	}
}
