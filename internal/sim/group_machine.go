package sim

import (
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
)

// machine is a relay's part in a group, as in package relay: a member, and one term after another. Its log is in the
// relay's data directory. It has no API, so no request is held or forwarded, and a handover interrupts clients as a failover does.
type machine struct {
	relay *relay
	group *relayGroup
	id    group.MemberID

	mark       group.Mark
	markBootID uint64

	// These are nil while the process is down.
	member *group.Member
	term   *term // also nil once the machine is removed
}

// term is an engine on one group.Log, and the node around it once that leads.
type term struct {
	machine *machine
	log     *group.Log
	config  node.Config
	standby *node.Standby
	node    *node.Node // nil while it follows

	hasBeenReady, hasClients bool
}

// directLog is a node.GroupLog whose member runs in the same steps.
type directLog struct{ *group.Log }

func (directLog) Advance(clock.Instant)   {}
func (directLog) Deadline() clock.Instant { return clock.Never }

// LoadMark implements group.MarkStore.
func (m *machine) LoadMark() group.Mark {
	if m.markBootID != m.relay.bootID {
		return group.Mark{}
	}
	return m.mark
}

// StoreMark implements group.MarkStore.
func (m *machine) StoreMark(mark group.Mark) { m.mark, m.markBootID = mark, m.relay.bootID }

func (m *machine) start() (err error) {
	r, limits := m.relay, group.DefaultLimits()
	limits.MinSegmentBytes = r.world.plan.Limits.Replica.MinSegmentBytes
	isFirstStart := m.markBootID == 0
	m.member, err = group.Open(r.Now(), group.Config{
		ID: m.id, Name: "group", Directory: r.shards[0].data, Send: m.sendFrame, Marks: m,
		Random: r.NewRandom(), Logger: r.logger, Syncs: new(counter.Counter), Limits: limits,
	})
	if err == nil && isFirstStart && m.id == 1 {
		err = m.member.CreateGroup(r.Now())
	}
	if err == nil {
		m.openTerm()
	}
	return err
}

// sendFrame loses and delays frames more than TCP would, which the member must tolerate.
func (m *machine) sendFrame(to group.MemberID, frame []byte) {
	w, source, target := m.relay.world, m.relay, m.group.machines[to-1]
	delay := m.group.plan.Latency
	if w.isDegraded {
		delay += time.Duration(w.network.Random.Int64N(int64(w.plan.Degraded.Jitter) + 1))
	}
	if !w.network.IsReachable(source.Host, target.relay.Host) || w.isDegraded && w.network.Random.Float64() < w.plan.Degraded.LossRate {
		return
	}
	frame = slices.Clone(frame)
	target.relay.After(delay, func() {
		if target.member == nil {
			return
		}
		if target.relay.hasInput = true; target.member.Receive(target.relay.Now(), m.id, frame) != nil {
			source.reportViolation("machine %d has sent a malformed frame", m.id)
		}
	})
}

func (m *machine) openTerm() {
	r, w := m.relay, m.relay.world
	t := &term{machine: m, log: m.member.OpenLog(r.Now())}
	t.config = node.Config{
		Key: m.group.key, Network: w.publisher.Network, Accounts: m.group.accounts, Limits: w.plan.Limits, IsOwnMachine: m.group.isOwnMachine,
		Wall: r.Wall, Random: r.NewRandom(), Counters: new(counter.Set), Logger: r.logger.With("node", "group"),
		Offload: func(work func(), done func(clock.Instant)) { r.Offload(work, t.guard(done)) },
	}
	m.term, t.standby = t, node.NewStandby(r.Now(), directLog{t.log}, t.config)
}

// guard returns action, but does nothing once the term has ended.
func (t *term) guard(action func(clock.Instant)) func(clock.Instant) {
	return func(now clock.Instant) {
		if t.machine.term == t {
			t.machine.relay.hasInput = true
			action(now)
		}
	}
}

// isServing accepts a nil t.
func (t *term) isServing() bool { return t != nil && t.node != nil && t.node.IsRecovered() }

func (m *machine) getDeadline() clock.Instant {
	deadline := m.member.Deadline()
	if t := m.term; t != nil && t.node != nil && t.node.Links.HasInput() {
		return 0
	} else if t != nil && t.node != nil {
		return min(deadline, t.node.Deadline())
	}
	return deadline
}

// advance returns why the process must exit, or nil.
func (m *machine) advance(now clock.Instant) error {
	if m.member.Advance(now); m.member.Err() != nil || m.term == nil {
		return m.member.Err()
	}
	t := m.term
	err := t.advance(now)
	switch cause := t.log.Err(); {
	case cause == nil:
		return err
	case m.member.Err() != nil:
		return m.member.Err()
	}
	if m.closeTerm(); !errors.Is(t.log.Err(), group.ErrRemoved) {
		m.openTerm()
	}
	return nil
}

func (t *term) advance(now clock.Instant) (err error) {
	m := t.machine
	if t.node == nil {
		isComplete, err := t.standby.ReplayRecords(now)
		m.relay.hasInput = m.relay.hasInput || !isComplete && err == nil
		if err != nil || !isComplete || !t.log.IsLeading() || len(m.member.GetStatus(now).Configuration.Voters) < 2 {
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
	m.group.moveClients()
	if !t.hasBeenReady && t.hasClients && t.node.CheckReady(now) == nil {
		t.config.Logger.Info("ready")
		t.hasBeenReady = true
		m.group.recordAvailability()
	}
	return t.node.Err()
}

func (t *term) startNode(now clock.Instant) (err error) {
	m, config := t.machine, t.config
	r, g := m.relay, m.group
	config.Loader, config.ListRenamed, config.EpochState, config.FormerPeers = &r.loader, r.loader.ListRenamed, r.files.epochState, g.peers
	config.Bootstrap, config.Remembered = r.listBootstrap(), r.node.Overlay.ListRememberedEndpoints()
	config.Links = r.links.Attach(now, channel.Attachment{Key: g.key, Term: t.log.Generation(), WithheldFeatures: link.FeatureReplication, Counters: config.Counters})
	groupClock := m.member.GetClock()
	if groupClock.ID != g.clockID {
		g.clockID, g.newClocks = groupClock.ID, append(g.newClocks, r.world.getOffset(now))
	}
	t.node, err = t.standby.Promote(now, config, groupClock)
	return err
}

// closeTerm also runs when the process ends. A leader that is deposed has to withdraw its node.
func (m *machine) closeTerm() {
	t, r := m.term, m.relay
	if m.term = nil; t == nil || t.node == nil {
		return
	}
	if t.log.Err() == nil {
		if err := t.node.Delivery.CheckReplay(r.Now()); errors.Is(err, state.ErrDiverged) || err != nil && !r.isDamaged {
			r.reportViolation("replay: the group on relay %d: %v", r.Index, err)
		}
	} else {
		r.links.Detach(r.Now(), t.node.Links)
	}
	if peers := t.node.Overlay.ListPeers(); len(peers) > 0 {
		m.group.peers = peers
	}
	history.AddCounts(r.pastCounts, t.config.Counters.Values())
	if t.hasClients {
		for _, c := range r.clients {
			c.handleDisconnect()
		}
		m.group.recordAvailability()
		m.group.moveClients()
	}
}
