package relay

import (
	"context"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/node"
)

// termHealth is what a leader reports about its node. The supervisor reads it without the node's mutex.
type termHealth struct {
	refusal      string // why it is not ready
	isOutdated   bool   // it has reached no peer, or lacked their epoch, for admissionTimeout
	isOverloaded bool   // see loadMeter
	isDelayed    bool   // the round trips to all other machines have exceeded maxLeaderRoundTrip for delayTimeout
}

// A silence of maxLeaderRoundTrip costs one slow machine its shards. A delay that grows gradually causes no silence.
const maxLeaderRoundTrip, delayTimeout = 1200 * time.Millisecond, 5 * time.Second

// lead starts the node, and serves until the term ends. It returns nil after a handover.
func (t *term) lead() (err error) {
	m, routes := t.machine, t.destinations
	var cancellations, queries api.ShardHandler
	routes.cancelImports, cancellations = t.routeImportCall(callCancelImports, routes.cancelImports)
	routes.answerQueries, queries = t.routeImportCall(callQueryImports, routes.answerQueries)
	if err := t.startNode(); err != nil {
		return err
	}
	configured := t.configureAPI(t.key)
	admin := &termAdministration{administration: administration{t.accounts, t.Relay}, term: t}
	configured.ShardMap, configured.ExchangeCount, configured.Administration = t.shardMap, &t.exchangeCount, admin
	if t.api, err = t.front.NewTerm(configured, t.owner.index, append(admin.listHandlers(), cancellations, queries)...); err != nil {
		return err
	}
	t.waitUntil(admissionTimeout, func(now clock.Instant, n *node.Node) bool {
		return n.IsAdmitting(now) && t.placement.CheckServable() == nil
	})
	t.updateHealth(termHealth{})
	if t.running.Err() == nil {
		t.owner.setServing(t)
		t.logger.Info("this machine serves a shard", "group_shard", t.owner.index)
	}
	t.maintenance.Go(t.watchHealth)
	t.maintenance.Go(admin.maintainBlocks)
	for {
		changed := m.viewChanges.watch()
		view := m.view.Load()
		if viewed := &view.shards[t.owner.index]; viewed.Term >= t.number && viewed.leader == m.settings.Self.ID && viewed.nextLeader != viewed.leader {
			successor := layout.FindMember(viewed.Configuration.ListMembers(), viewed.nextLeader)
			if !viewed.describeLeadership(view.reports).MustMove { // it only balances
				t.shareWithSuccessor(viewed.nextLeader, sharingTimeout)
			}
			if viewed.MustMove || t.awaitAcknowledgement(successor) { // a starved leader can still serve, so it waits too
				t.handOver(successor)
				return nil
			} else if t.running.Err() == nil {
				continue
			}
		}
		select {
		case <-changed:
		case <-t.running.Done():
			return context.Cause(t.running)
		}
	}
}

func (t *term) watchHealth() {
	currentAt := t.systemClock.readClock()
	load, delayedTime := loadMeter{sampledAt: currentAt}, time.Duration(0)
	for clock.SleepUntilTick(t.running, termCheckInterval) {
		var now clock.Instant
		t.primary.ReadNode(func(n *node.Node) {
			if now = t.systemClock.readClock(); n.IsCurrent(now) {
				currentAt = now
			}
			load.addSample(now, n.Links.GetCongestion(now), t.primary.busyTime)
		})
		if delayedTime += termCheckInterval; t.machine.links.GetShortestRoundTrip() <= maxLeaderRoundTrip { // a pause counts as one interval
			delayedTime = 0
		}
		t.updateHealth(termHealth{
			isOutdated: now.Sub(currentAt) > t.machine.links.ScaleTimeout(admissionTimeout), isOverloaded: load.isOverloaded(), isDelayed: delayedTime >= delayTimeout,
		})
	}
}

func (t *term) updateHealth(health termHealth) {
	if err := t.CheckReady(); err != nil {
		health.refusal = err.Error()
	}
	t.health.Store(&health)
}

func (s *groupShard) setServing(serving *term) {
	totals := &s.machine.formerCounters
	totals.mutex.Lock()
	defer totals.mutex.Unlock()
	if former := s.serving.Swap(serving); former != nil {
		former.pusher.AddCounters(totals.values)
		former.primary.ReadNode(func(*node.Node) {
			for count := range former.primary.counters.All() {
				totals.values[count.Key()] += count.Value
			}
		})
	}
	s.machine.changes.notify()
}

func (t *term) startNode() error {
	var groupClock clock.Boot
	t.member.RunStep(func(now clock.Instant, member *group.Member) {
		member.SetDraining(false) // from now on the term hands over, because its clients must finish first
		groupClock, t.number = member.GetClock(), member.GetStatus(now).Term
	})
	configured := t.configureNode(t.machine.listKnownEndpoints())
	configured.Loader, configured.EpochState, configured.FormerPeers = t.newTermLoader(t.primary), t.distribution.State(), *t.owner.peers.Load()
	configured.FormerRoutes = t.owner.routes.Load()
	if err := t.promoteStandby(configured, groupClock); err != nil {
		return err
	}
	t.maintenance.Go(t.reportLogChanges)
	t.maintenance.Go(func() { t.accounts.runUntilStopped(t.running, t.systemClock.readClock) })
	t.maintenance.Go(t.maintainSharedPeers)
	return nil
}

func (t *term) promoteStandby(configured node.Config, groupClock clock.Boot) error {
	m, s := t.machine, t.primary
	s.mutex.Lock()
	defer s.mutex.Unlock()
	configured.Links = t.attachShard(s, configured.DescribeTerm(t.log.Generation()))
	promoted, err := t.standby.Promote(s.beginStep(), configured, groupClock)
	if err != nil {
		return err
	}
	t.connectNode(s, promoted)
	s.awaitInput()
	if len(m.shards) > 1 {
		promoted.SetShardCount(len(m.shards))
		promoted.Delivery.ShareKeys(m.sharedKeys)
	}
	t.cleanups = append(t.cleanups, func() { s.ReadNode((*node.Node).LeaveSiblings) })
	t.accounts.coordinator.AddShards(0, s)
	t.shards.Store(&[]*shard{s})
	s.stopped = false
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

// reportLogChanges shows a commit before the node's step, so that the barrier of its replies leaves with that step's proposal.
func (t *term) reportLogChanges() {
	showProgress := func(clock.Instant) { t.log.ShowProgress() }
	for {
		select {
		case <-t.log.Changes():
			t.primary.postCompletion(showProgress)
		case <-t.running.Done():
			return
		}
	}
}

// waitUntil polls the node until condition holds, timeout has passed or the term has ended.
func (t *term) waitUntil(timeout time.Duration, condition func(now clock.Instant, n *node.Node) bool) {
	ctx, cancel := context.WithTimeout(t.running, timeout)
	defer cancel()
	t.pollEvery(ctx, termPollInterval, condition)
}

// finishRequests holds new requests for the next leader, and lets those in progress end.
func (t *term) finishRequests() {
	t.owner.setServing(nil)
	t.api.Drain()
	t.waitUntil(handoverTimeout, func(clock.Instant, *node.Node) bool { return t.api.IsIdle() })
}

// awaitAcknowledgement reports whether successor acknowledges the present entries within the time that a handover would give it.
// A handover that fails has already ended the term, and the next one serves only once it has committed behind the same queue.
func (t *term) awaitAcknowledgement(successor group.MemberID) (hasAcknowledged bool) {
	ctx, cancel := context.WithTimeout(t.running, t.machine.links.ScaleTimeout(handoverTimeout))
	defer cancel()
	var lastIndex uint64
	t.member.RunStep(func(_ clock.Instant, member *group.Member) { lastIndex = member.GetLastIndex() })
	for isWaiting := true; isWaiting && !hasAcknowledged; { // the last check follows the timeout, which a starved machine may sleep through
		isWaiting = clock.Sleep(ctx, termPollInterval)
		t.member.RunStep(func(_ clock.Instant, member *group.Member) {
			hasAcknowledged = member.HasAcknowledged(successor, lastIndex)
		})
	}
	return hasAcknowledged
}

// handOver refuses no request. The successor sends the messages that are still pending again.
func (t *term) handOver(successor group.MemberID) {
	t.logger.Info("this machine hands a shard over", "group_shard", t.owner.index, "successor", layout.GetMachine(successor),
		"overloaded", t.health.Load().isOverloaded, "stolen_percent", t.machine.stolenPercent.Load(), "delayed", t.health.Load().isDelayed)
	// Each of the following steps needs the node, which a starved machine may not run for seconds. The member then transfers by itself.
	defer time.AfterFunc(4*handoverTimeout, func() { t.member.SetDraining(true) }).Stop()
	t.shareWithSuccessor(layout.GetMachine(successor), 0)
	t.finishRequests()
	t.waitUntil(handoverTimeout, func(now clock.Instant, n *node.Node) bool {
		n.Log.ScheduleCommit(now) // of receipts and acknowledgements, which otherwise wait for a later record
		return n.Delivery.UnbindForShutdown(now)
	})
	closed := make(chan struct{})
	defer func() { <-closed }()
	go func() {
		defer close(closed)
		t.close() // which tells the peers, so that they stop sending here
	}()
	select {
	case <-closed:
	case <-time.After(handoverTimeout): // work that waits for a disk or another relay must not keep the shard down
	}
	t.member.RunStep(func(now clock.Instant, member *group.Member) {
		_ = member.TransferLeadership(now, successor) // without it, the next term's log makes the member step down
		member.SetDraining(true)
	})
	ctx, cancel := context.WithTimeout(t.member.lifetime, t.machine.links.ScaleTimeout(handoverTimeout))
	defer cancel()
	t.member.waitUntil(ctx, func(status group.Status) bool { return status.Leader != t.member.id })
}
