package relay

import (
	"context"
	"errors"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
)

// lead starts the nodes, and serves until the term ends. It returns nil after a handover.
func (t *term) lead(front *api.Handler) (err error) {
	m := t.machine
	if err := t.startNodes(); err != nil {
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
			if successor := findSuccessor(m.members.GetStatus()); successor != 0 {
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

func (t *term) startNodes() error {
	m, endpoints, shards := t.machine, t.machine.listKnownEndpoints(), t.listPartShards()
	var groupClock clock.Boot
	m.members[0].RunStep(func(_ clock.Instant, member *group.Member) {
		member.SetDraining(false) // from now on the term hands over, because its clients must finish first
		groupClock = member.GetClock()
	})
	var starters sync.WaitGroup
	failures := make([]error, len(t.parts))
	for index, part := range t.parts {
		configured := t.configureNode(part, endpoints)
		configured.Loader, configured.EpochState, configured.FormerPeers = t.newTermLoader(part.shard), t.distribution.State(), *m.peers[index].Load()
		part.mutex.Lock() // no completion may run before all of them exist
		starters.Go(func() { failures[index] = t.promoteShard(part, configured, groupClock) })
	}
	starters.Wait()
	err := errors.Join(failures...)
	if err == nil {
		for _, s := range shards {
			t.accounts.coordinator.AddShards(s.index, s)
		}
		t.shards.Store(&shards)
	}
	for _, s := range shards {
		s.stopped = err != nil
		s.mutex.Unlock()
	}
	if err != nil {
		return err
	}
	if len(shards) > 1 {
		t.linkShards(shards)
	}
	for _, part := range t.parts {
		t.maintenance.Go(func() { part.reportLogChanges(t.running) })
	}
	t.maintenance.Go(func() { t.accounts.runUntilStopped(t.running, t.systemClock.readClock) })
	t.maintenance.Go(t.maintainSharedPeers)
	return nil
}

// promoteShard builds the node of a shard whose mutex is held.
func (t *term) promoteShard(part *termShard, configured node.Config, groupClock clock.Boot) error {
	configured.Links = t.attachShard(part.shard, channel.Attachment{Term: part.log.Generation(), WithheldFeatures: link.FeatureReplication})
	promoted, err := part.standby.Promote(part.beginStep(), configured, groupClock)
	if err == nil {
		t.connectNode(part.shard, promoted)
		part.awaitInput()
	}
	return err
}

// listKnownEndpoints adds the host's present peers to those that it has saved.
func (m *groupMachine) listKnownEndpoints() knownEndpoints {
	known := m.host.getKnownEndpoints()
	m.host.primary.ReadNode(func(n *node.Node) {
		known.remembered.Endpoints = append(n.Overlay.ListRememberedEndpoints(), known.remembered.Endpoints...)
	})
	return known
}

func (p *termShard) reportLogChanges(ctx context.Context) {
	for {
		select {
		case <-p.log.Changes():
			p.postCompletion(func(clock.Instant) {})
		case <-ctx.Done():
			return
		}
	}
}

// waitUntil polls the nodes until condition holds for all, timeout has passed or the term has ended.
func (t *term) waitUntil(timeout time.Duration, condition func(now clock.Instant, n *node.Node) bool) {
	ctx, cancel := context.WithTimeout(t.running, timeout)
	defer cancel()
	t.pollEvery(ctx, termPollInterval, condition)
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
	t.sharePeerLists()
	t.finishRequests()
	t.waitUntil(handoverTimeout, func(now clock.Instant, n *node.Node) bool {
		n.Log.ScheduleCommit(now) // of receipts and acknowledgements, which otherwise wait for a later record
		return n.Delivery.UnbindForShutdown(now)
	})
	t.close() // which tells the peers, so that they stop sending here
	m.members[0].RunStep(func(now clock.Instant, member *group.Member) {
		_ = member.TransferLeadership(now, successor) // without it, the next term's log makes the member step down
		member.SetDraining(true)
	})
	ctx, cancel := context.WithTimeout(m.host.running, handoverTimeout)
	defer cancel()
	m.waitUntil(ctx, func(group.Status) bool { return !m.members.LeadsAny(m.settings.Self.ID) })
}
