package sim

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// machine is a relay's part in a group, as in package relay: for each shard that it stores a member, and one term after another. Its logs
// are in the relay's data directory. It has no API, so no request is held or forwarded, and a handover interrupts clients as a failover does.
type machine struct {
	relay *relay
	group *relayGroup
	id    layout.MachineID
	marks map[string]*mark // by the name of a log

	// These are nil while the process is down.
	members []*member // by shard; nil where it has none
	hosting *node.HostingIndex
}

// member is a machine's copy of a shard's log.
type member struct {
	*group.Member
	machine *machine
	shard   *groupShard
	id      group.MemberID
	term    *term // nil once it is removed
}

// term is an engine on one group.Log, and the node around it once that leads.
type term struct {
	member  *member
	log     *group.Log
	config  node.Config
	standby *node.Standby
	node    *node.Node // nil while it follows

	hasBeenReady bool
}

// directLog is a node.GroupLog whose member runs in the same steps.
type directLog struct{ *group.Log }

func (directLog) Advance(clock.Instant)   {}
func (directLog) Deadline() clock.Instant { return clock.Never }

// mark implements group.MarkStore.
type mark struct {
	relay  *relay
	stored group.Mark
	bootID uint64
}

func (m *mark) LoadMark() group.Mark {
	if m.bootID != m.relay.bootID {
		return group.Mark{}
	}
	return m.stored
}

func (m *mark) StoreMark(stored group.Mark) { m.stored, m.bootID = stored, m.relay.bootID }

// logNameFormat takes the index of a shard and the ID of a member.
const logNameFormat = "group%d_%d_"

// start opens the stored member with the highest ID of each shard.
func (m *machine) start() error {
	createsGroup, ids := m.id == 1 && len(m.marks) == 0, make([]group.MemberID, len(m.group.shards))
	m.members, m.hosting = make([]*member, len(ids)), new(node.HostingIndex)
	names, err := m.relay.shards[0].data.List()
	for _, name := range names {
		var index int
		var id group.MemberID
		if _, err := fmt.Sscanf(name, logNameFormat, &index, &id); err == nil {
			ids[index] = max(ids[index], id)
		}
	}
	for index, id := range ids {
		if err == nil && (id != 0 || createsGroup) {
			err = m.openMember(index, cmp.Or(id, m.id))
		}
		if err == nil && createsGroup {
			err = m.members[index].CreateGroup(m.relay.Now())
		}
	}
	return err
}

// openMember replaces any earlier member of the shard. It leaves that one's files.
func (m *machine) openMember(shardIndex int, id group.MemberID) (err error) {
	if former := m.members[shardIndex]; former != nil {
		former.Close()
		former.closeTerm()
		m.members[shardIndex] = nil
	}
	r, limits, name := m.relay, group.DefaultLimits(), fmt.Sprintf(logNameFormat, shardIndex, id)
	limits.MinSegmentBytes = r.world.plan.Limits.Replica.MinSegmentBytes
	m.marks[name] = cmp.Or(m.marks[name], &mark{relay: r})
	opened := &member{machine: m, shard: m.group.shards[shardIndex], id: id}
	opened.Member, err = group.Open(r.Now(), group.Config{
		ID: id, Name: name, Directory: r.shards[0].data, Send: opened.sendFrame, Marks: m.marks[name],
		Random: r.NewRandom(), Logger: r.logger, Syncs: new(counter.Counter), Limits: limits,
	})
	if err == nil {
		m.members[shardIndex] = opened
		opened.openTerm()
	}
	return err
}

// sendFrame loses and delays frames more than TCP would, which the member must tolerate.
func (m *member) sendFrame(to group.MemberID, frame []byte) {
	g, source := m.machine.group, m.machine.relay
	w, target, delay := g.world, g.machines[layout.GetMachine(to)-1], g.plan.Latency
	if w.isDegraded {
		delay += time.Duration(w.network.Random.Int64N(int64(w.plan.Degraded.Jitter) + 1))
	}
	if !w.network.IsReachable(source.Host, target.relay.Host) || w.isDegraded && w.network.Random.Float64() < w.plan.Degraded.LossRate {
		return
	}
	frame = slices.Clone(frame)
	target.relay.After(delay, func() {
		if target.members == nil {
			return
		}
		switch receiver := target.members[m.shard.index]; {
		case receiver == nil || receiver.id < to:
			if err := target.openMember(m.shard.index, to); err != nil {
				target.relay.handleExit(err)
				return
			}
		case receiver.id == to && receiver.Receive(target.relay.Now(), m.id, frame) != nil:
			source.reportViolation("machine %d has sent a malformed frame", m.machine.id)
		}
		target.relay.hasInput = true
	})
}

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

// listMembers accepts a nil m.
func (m *machine) listMembers() iter.Seq[*member] {
	return func(yield func(*member) bool) {
		for index := 0; m != nil && index < len(m.members); index++ {
			if m.members[index] != nil && !yield(m.members[index]) {
				return
			}
		}
	}
}

func (m *member) getDeadline() clock.Instant {
	if t := m.term; t != nil && t.node != nil && t.node.Links.HasInput() {
		return 0
	} else if t != nil && t.node != nil {
		return min(m.Deadline(), t.node.Deadline())
	}
	return m.Deadline()
}

// advance returns why the process must exit, or nil.
func (m *member) advance(now clock.Instant) error {
	if m.Advance(now); m.Err() != nil || m.term == nil {
		return m.Err()
	}
	t := m.term
	err := t.advance(now)
	switch cause := t.log.Err(); {
	case cause == nil:
		return err
	case m.Err() != nil:
		return m.Err()
	}
	if m.closeTerm(); !errors.Is(t.log.Err(), group.ErrRemoved) {
		m.openTerm()
	}
	return nil
}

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
	config.Links = r.links.Attach(now, channel.Attachment{Key: s.key, Term: t.log.Generation(), WithheldFeatures: link.FeatureReplication, Counters: config.Counters})
	groupClock := t.member.GetClock()
	if groupClock.ID != s.clockID {
		s.clockID, s.newClocks = groupClock.ID, append(s.newClocks, r.world.getOffset(now))
	}
	if t.node, err = t.standby.Promote(now, config, groupClock); err == nil && len(s.group.shards) > 1 {
		t.node.SetShardCount(len(s.group.shards))
	}
	return err
}

// stop runs when the process ends. It accepts a nil m.
func (m *machine) stop() {
	for stopped := range m.listMembers() {
		stopped.closeTerm()
	}
	if m != nil {
		m.members, m.hosting = nil, nil
	}
}

// closeTerm also runs when the process ends. A leader that is deposed has to withdraw its node.
func (m *member) closeTerm() {
	t, r, s := m.term, m.machine.relay, m.shard
	if m.term = nil; t == nil || t.node == nil {
		return
	}
	if t.log.Err() == nil {
		if err := t.node.Delivery.CheckReplay(r.Now()); errors.Is(err, state.ErrDiverged) || err != nil && !r.isDamaged {
			r.reportViolation("replay: shard %d of the group on relay %d: %v", s.index, r.Index, err)
		}
	} else {
		r.links.Detach(r.Now(), t.node.Links)
	}
	if peers := t.node.Overlay.ListPeers(); len(peers) > 0 {
		s.peers = peers
	}
	if t.node.Overlay.GetRouteRevision() != (overlay.RouteRevision{}) {
		s.routes = t.node.Overlay.SnapshotRoutes()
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
