package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/runner"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
)

const (
	// minServingVoters keeps a group from confirming what only one disk has.
	minServingVoters = 2
	// A new leader holds requests for up to admissionTimeout, while its node finds a peer and confirms its epoch.
	// A leader that has lacked either for as long hands over to a machine that has both.
	admissionTimeout = 2 * time.Second
	// A leader that hands over waits up to handoverTimeout for each of: its requests, its messages in flight, and its successor.
	handoverTimeout  = 500 * time.Millisecond
	termPollInterval = 5 * time.Millisecond
	// termCheckInterval separates the checks of the conditions that cause no event.
	termCheckInterval = 100 * time.Millisecond
)

// term is the group's relay on one machine, for the life of one group.Log. It follows the log, leads if the member is
// elected, and is then discarded, because its engine may hold records that are never committed.
type term struct {
	*Relay
	machine *groupMachine
	log     *runner.Log
	hosted  []node.Account // see groupMachine.initialAccounts
	standby *node.Standby
	api     *api.Term // nil until it leads

	sharingMutex sync.Mutex
	informed     map[*grouplink.Link]bool // see sharePeerList
}

// runTerms runs one term after another, until the relay stops or the machine is removed.
func (m *groupMachine) runTerms(front *api.Handler) {
	for m.host.running.Err() == nil {
		t, err := m.openTerm()
		if err == nil {
			err = t.followLog()
		}
		if err == nil {
			err = t.lead(front)
		}
		t.close()
		t.log.Advance(0)
		switch cause := cmp.Or(t.log.Err(), err); {
		case errors.Is(cause, group.ErrRemoved):
			m.host.logger.Warn("this machine was removed from its group, and serves no request")
			return
		case t.log.Err() == nil && err != nil:
			m.host.fail(err)
		}
	}
}

// openTerm returns a term that must be closed, also after an error.
func (m *groupMachine) openTerm() (*term, error) {
	host, loaded := m.host, m.host.configuration
	loaded.key, loaded.limits.Process.MaxShards = m.key, 1
	running, fail := context.WithCancelCause(host.running)
	r := newRelay(running, fail, loaded, host.process)
	r.shardKeys, r.shardIDs = []*identity.PrivateKey{m.key}, []identity.RelayID{m.getRelayID()}
	r.createCoordinator(nil)
	t := &term{Relay: r, machine: m, log: m.member.OpenLog()}
	hosted, err := r.accounts.coordinator.PlaceRecords(m.initialAccounts, 1)
	if err = cmp.Or(err, r.openPusher(running), r.openDriver(r.primary)); err != nil {
		return t, err
	}
	t.hosted = hosted[0]
	t.standby = node.NewStandby(r.primary.beginStep(), t.log, t.configureNode(knownEndpoints{}))
	return t, nil
}

func (t *term) configureNode(endpoints knownEndpoints) node.Config {
	configured := t.Relay.configureNode(t.primary, t.hosted, endpoints)
	configured.IsOwnMachine = t.machine.isOwnMachine
	configured.Logger = t.logger.With("node", "group")
	return configured
}

func (m *groupMachine) isOwnMachine(id identity.RelayID) bool {
	text := id.String()
	return id == m.getRelayID() || slices.ContainsFunc(m.links.ListMachines(), func(machine grouplink.Machine) bool { return machine.RelayID == text })
}

func countVoters(status group.Status) int {
	return len(status.Configuration.Voters)
}

// followLog replays the log until it leads. The member leaves the leadership to others while the machine drains,
// is behind with the replay or the epochs, or is cut off from the mesh.
func (t *term) followLog() error {
	m, ticker := t.machine, time.NewTicker(termCheckInterval)
	defer ticker.Stop()
	setAvoiding := func(avoids bool) {
		m.member.RunStep(func(_ clock.Instant, member *group.Member) { member.SetDraining(avoids) })
	}
	setAvoiding(true)
	for isAvoiding, isCurrent := true, m.host.primary.isCurrent(); ; {
		isComplete, err := t.standby.ReplayRecords(t.systemClock.readClock())
		if err = cmp.Or(err, context.Cause(t.running)); err != nil {
			return err
		}
		if avoids := !isComplete || !isCurrent || m.isDraining.Load(); avoids != isAvoiding {
			isAvoiding = avoids
			setAvoiding(avoids)
		}
		if !isComplete {
			continue
		}
		if t.log.IsLeading() {
			if status := m.member.GetStatus(); status.State == group.StateLeader && countVoters(status) >= minServingVoters && (!isAvoiding || findSuccessor(status) == 0) {
				return nil
			}
		}
		select {
		case <-t.log.Changes():
		case <-ticker.C:
			isCurrent = m.host.primary.isCurrent()
		case <-t.running.Done():
		}
	}
}

// lead starts the node, and serves until the term ends. It returns nil after a handover.
func (t *term) lead(front *api.Handler) (err error) {
	m := t.machine
	if err := t.startNode(); err != nil {
		return err
	}
	if t.api, err = front.NewTerm(t.configureAPI(t.key)); err != nil {
		return err
	}
	t.waitUntil(admissionTimeout, func(now clock.Instant, n *node.Node) bool {
		return n.IsAdmitting(now) && t.placement.CheckServable() == nil
	})
	if t.running.Err() == nil {
		m.setServing(t)
		t.logger.Info("this machine serves the group")
	}
	for currentAt := t.systemClock.readClock(); ; {
		changed, now := m.changes.watch(), t.systemClock.readClock()
		if t.primary.isCurrent() {
			currentAt = now
		}
		if m.isDraining.Load() || now.Sub(currentAt) > admissionTimeout {
			if successor := findSuccessor(m.member.GetStatus()); successor != 0 {
				t.handOver(successor)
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

func (m *groupMachine) setServing(serving *term) {
	m.serving.Store(serving)
	m.changes.notify()
}

func (t *term) startNode() (err error) {
	m, s := t.machine, t.primary
	var groupClock clock.Boot
	m.member.RunStep(func(_ clock.Instant, member *group.Member) {
		member.SetDraining(false) // from now on the term hands over, because its clients must finish first
		groupClock = member.GetClock()
	})
	configured := t.configureNode(m.listKnownEndpoints())
	configured.Loader, configured.EpochState, configured.FormerPeers = t.newTermLoader(), t.distribution.State(), *m.peers.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	configured.Links = t.attachShard(s, channel.Attachment{Term: t.log.Generation(), WithheldFeatures: link.FeatureReplication})
	promoted, err := t.standby.Promote(s.beginStep(), configured, groupClock)
	if err != nil {
		return err
	}
	t.connectNode(s, promoted)
	t.accounts.coordinator.AddShards(0, s)
	t.shards.Store(&[]*shard{s})
	s.stopped = false
	s.awaitInput()
	t.maintenance.Go(func() { t.accounts.runUntilStopped(t.running, t.systemClock.readClock) })
	t.maintenance.Go(t.reportLogChanges)
	t.maintenance.Go(t.maintainSharedPeers)
	return nil
}

// listKnownEndpoints adds the host's present peers to those that it has saved.
func (m *groupMachine) listKnownEndpoints() knownEndpoints {
	known := m.host.getKnownEndpoints()
	m.host.primary.ReadNode(func(n *node.Node) {
		known.remembered.Endpoints = append(n.Overlay.ListRememberedEndpoints(), known.remembered.Endpoints...)
	})
	return known
}

func (t *term) reportLogChanges() {
	for {
		select {
		case <-t.log.Changes():
			t.primary.postCompletion(func(clock.Instant) {})
		case <-t.running.Done():
			return
		}
	}
}

// waitUntil polls the node until condition holds, timeout has passed or the term has ended.
func (t *term) waitUntil(timeout time.Duration, condition func(now clock.Instant, n *node.Node) bool) {
	ctx, cancel := context.WithTimeout(t.running, timeout)
	defer cancel()
	for isMet := false; ; {
		if t.postToAll(func(now clock.Instant, n *node.Node) { isMet = condition(now, n) }); isMet || !clock.Sleep(ctx, termPollInterval) {
			return
		}
	}
}

func (s *shard) isCurrent() (isCurrent bool) {
	s.ReadNode(func(n *node.Node) { isCurrent = n.IsCurrent(s.readClock()) })
	return isCurrent
}

// findSuccessor returns a machine that a leader can hand over to, or 0.
func findSuccessor(status group.Status) group.MemberID {
	for _, follower := range status.Followers {
		if follower.CanLead {
			return follower.ID
		}
	}
	return 0
}

// finishRequests holds new requests for the next leader, and lets those in progress end.
func (t *term) finishRequests() {
	t.machine.setServing(nil)
	t.api.Drain()
	t.waitUntil(handoverTimeout, func(clock.Instant, *node.Node) bool { return t.api.IsIdle() })
}

// handOver refuses no request. The successor sends the messages that are still pending again.
func (t *term) handOver(successor group.MemberID) {
	m := t.machine
	t.logger.Info("this machine hands the group over", "successor", successor)
	t.sharePeerList()
	t.finishRequests()
	t.waitUntil(handoverTimeout, func(now clock.Instant, n *node.Node) bool { return n.Delivery.UnbindForShutdown(now) })
	t.primary.postCompletion(func(now clock.Instant) { t.log.ScheduleCommit(now) })
	t.close() // which tells the peers, so that they stop sending here
	m.member.RunStep(func(now clock.Instant, member *group.Member) {
		_ = member.TransferLeadership(now, successor) // without it, the next term's log makes the member step down
		member.SetDraining(true)
	})
	ctx, cancel := context.WithTimeout(m.host.running, handoverTimeout)
	defer cancel()
	m.waitUntil(ctx, func(status group.Status) bool { return status.Leader != m.settings.Self.ID })
}

// close may be called again.
func (t *term) close() {
	if t.standby == nil && t.cleanups == nil {
		return
	}
	m := t.machine
	if m.setServing(nil); t.api != nil {
		t.api.Close()
	}
	t.shards.Store(&[]*shard{t.primary}) // its driver is open even if it has no node
	t.Relay.close()
	t.standby, t.cleanups = nil, nil
}
