package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
)

const (
	// balanceDelay is how long the leaders must have been uneven, among the same machines, before they are moved. It keeps a
	// handover apart from a failover. The timeout factor does not apply, because uneven leaders make a group slow.
	balanceDelay = 3 * time.Second
	// absenceDelay is how long a machine may be silent, or have a failing disk, before it loses the copies that it has not finished.
	absenceDelay = 10 * time.Second
	// balanceRequestLifetime is how long "group rebalance" waives balanceDelay.
	balanceRequestLifetime = 5 * time.Second
	// settlingTime is how long no leader must have changed, so that all machines plan from the same reports.
	settlingTime = 200 * time.Millisecond
	// detourDelay exceeds the time in which all voters notice a failed leader.
	detourDelay = time.Second
	// removedMemberLifetime lets a removed member tell the others that its removal is committed, in case the leader fails.
	removedMemberLifetime = time.Minute
)

// supervisor turns the state of a machine's members and the others' reports into a groupView, and acts on that. No
// machine decides for another: all compute the same layout, and each moves only the shards that it leads.
type supervisor struct {
	*groupMachine
	servingLeaders, runningMachines []layout.MachineID
	changedAt                       clock.Instant                      // of servingLeaders
	balancedAt                      clock.Instant                      // when those last were even, or runningMachines changed
	stalledAt                       clock.Instant                      // when a member of this machine last had a stalled disk; 0 if none has
	heardAt                         map[layout.MachineID]clock.Instant // when each machine last had a report
	healthyAt                       map[layout.MachineID]clock.Instant // when that last showed a working disk
}

func (s *supervisor) superviseUntilStopped() {
	for s.host.running.Err() == nil {
		changed := s.changes.watch()
		s.updateView()
		select {
		case <-changed:
		case <-time.After(clock.GetTickDelay(termCheckInterval)):
		case <-s.host.running.Done():
		}
	}
}

func (s *supervisor) updateView() {
	now, self, former := s.host.systemClock.readClock(), s.settings.Self.ID, s.view.Load()
	s.heardAt[self] = now
	s.suspectEndedLeader(s.roster)
	view := &groupView{roster: s.roster.GetStatus(), shards: make([]shardView, len(s.shards)), rosterLedAt: former.rosterLedAt}
	// An outdated roster, as on a restored disk, must not move a shard.
	machines, isRosterLed := view.roster.Configuration.TargetVoters, view.roster.Leader != 0
	if reported := former.reports[former.findRosterLeader()].RosterTarget; reported != nil && (view.roster.State == group.StateRemoved || !isRosterLed && !slices.Contains(reported, self)) {
		machines, isRosterLed = reported, true // this machine may have the only copy of a shard, and a roster that names no present machine
	}
	isRosterCurrent := isRosterLed || view.roster.State == group.StateRemoved
	planned := layout.AssignVoters(machines, len(s.shards), s.settings.VoterCount)
	assignVoters := func(index int, current *group.Configuration) []layout.MachineID {
		if current.Index == 0 {
			return planned[index]
		}
		voters := layout.ListMachines(current.Voters)
		return layout.SubstituteAbsent(planned[index], voters, machines, index, func(machine layout.MachineID) bool {
			return s.isAvailable(now, machine, slices.Contains(voters, machine))
		})
	}
	own := machineReport{IsDraining: s.isDraining.Load(), RequestsBalance: now < clock.Instant(s.balanceRequestEnd.Load()), Members: map[int]memberReport{}}
	own.StolenPercent, own.TimeoutFactor, own.LinkedMachines = s.stolenPercent.Load(), s.links.ScaleTimeout(time.Second).Seconds(), s.listLinkedMachines()
	if view.roster.Leader == self {
		own.RosterTarget = machines
	}
	for index, shard := range s.shards {
		if member := shard.member.Load(); member != nil {
			s.suspectEndedLeader(member)
			report := shard.reportMember(member)
			if report.IsDiskStalled {
				s.stalledAt = now
			}
			assigned := assignVoters(index, &report.Configuration)
			report.MustMove = report.IsServing && (report.MustMove || own.IsDraining || isRosterCurrent && !slices.Contains(assigned, self))
			if own.Members[index] = report; isRosterLed && report.State == group.StateLeader {
				reconcileVoters(member, &report.Status, assigned)
			}
		}
	}
	own.HasStalledLately = s.stalledAt != 0 && now.Sub(s.stalledAt) < absenceDelay
	view.reports, view.isRemoved = s.exchangeReports(now, own), view.roster.State == group.StateRemoved
	if view.rosterLeader = cmp.Or(view.roster.Leader, view.findRosterLeader()); view.rosterLeader != 0 {
		view.rosterLedAt = now
	}
	for machine, report := range view.reports {
		if s.heardAt[machine] = now; !report.hasFailingDisk() {
			s.healthyAt[machine] = now
		}
	}
	for index, shard := range s.shards {
		viewed := &view.shards[index]
		*viewed = viewShard(self, index, view.reports)
		viewed.assigned = assignVoters(index, &viewed.Configuration)
		s.updateRoute(now, view, index, &former.shards[index])
		if member := shard.member.Load(); member != nil && member.id == own.Members[index].ID {
			view.isRemoved = trackRemoval(now, member, own.Members[index].Status, viewed) && view.isRemoved
		}
	}
	view.isRemoved = view.isRemoved || s.links.HasLeft() || s.settings.HasLeft
	view.recordVersion = findRecordVersion(s.listMachines(view.listMachineIDs()))
	s.planLeaders(now, view)
	s.view.Store(view)
	s.viewChanges.notify()
}

// isAvailable reports whether a machine can store a shard. One that hasCopy needs no working disk to keep it.
func (s *supervisor) isAvailable(now clock.Instant, machine layout.MachineID, hasCopy bool) bool {
	availableAt, wasAvailable := s.healthyAt[machine]
	if hasCopy {
		availableAt, wasAvailable = s.heardAt[machine]
	}
	return wasAvailable && now.Sub(availableAt) < s.links.ScaleTimeout(absenceDelay)
}

// updateRoute sets the fields that guide the requests of the shard at index.
func (s *supervisor) updateRoute(now clock.Instant, view *groupView, index int, former *shardView) {
	viewed, self := &view.shards[index], s.settings.Self.ID
	viewed.hungVoters = viewed.findHungVoters(func(voter group.MemberID) bool {
		machine := layout.GetMachine(voter)
		member := view.reports[machine].Members[index]
		return member.IsDiskStalled && !member.IsDiskFull && !s.isAvailable(now, machine, false)
	})
	switch viewed.routedAt, viewed.readyAt = former.routedAt, former.readyAt; {
	case viewed.hungVoters != nil:
		viewed.IsServing = false
	case view.reports[self].Members[index].IsServing || s.links.FindLink(viewed.leader) != nil:
		viewed.routedAt = now
	case now.Sub(viewed.routedAt) > s.links.ScaleTimeout(detourDelay):
		viewed.detour = findDetour(self, index, view.reports)
	}
	if viewed.routedAt == now && viewed.IsServing && viewed.Refusal == "" || viewed.detour != 0 {
		viewed.readyAt = now
	}
}

// suspectEndedLeader keeps the failover after a crash fast in a slow group.
func (s *supervisor) suspectEndedLeader(member *groupMember) {
	if s.links.HasEndedWithin(layout.GetMachine(member.GetLeader()), s.links.ScaleTimeout(detourDelay)) {
		member.RunStep(func(now clock.Instant, member *group.Member) { member.SuspectLeader(now) })
	}
}

func (s *groupShard) reportMember(member *groupMember) memberReport {
	report := memberReport{Status: member.GetStatus(), ID: member.id}
	if serving := s.serving.Load(); serving != nil && report.Leader == member.id {
		health := serving.health.Load()
		report.IsServing, report.MustMove, report.Refusal = true, health.isOutdated, health.refusal
		report.IsOverloaded, report.IsDelayed = health.isOverloaded, health.isDelayed
	}
	return report
}

// reconcileVoters leaves changes to the successor of a leader whose disk is stalled, because that cannot serve a new member.
// If it has none, it withdraws its change: a voter that is to leave cannot lead.
func reconcileVoters(leader *groupMember, status *group.Status, assigned []layout.MachineID) {
	current := &status.Configuration
	if status.IsDiskStalled && hasSuccessor(*status) {
		return
	} else if status.IsDiskStalled {
		assigned = layout.ListMachines(current.Voters)
	}
	if target := layout.ChooseTarget(current, assigned, leader.id); !slices.Equal(target, current.TargetVoters) {
		leader.RunStep(func(now clock.Instant, member *group.Member) {
			if member.GetStatus(now).Configuration.Index == current.Index {
				_ = member.SetVoters(now, target) // the next round repeats it
			}
		})
	}
}

// trackRemoval reports whether member is removed, and ends it removedMemberLifetime later. The leader's report
// tells a member whose former peers have all left too.
func trackRemoval(now clock.Instant, member *groupMember, own group.Status, viewed *shardView) (isRemoved bool) {
	if own.State == group.StateRemoved || viewed.Configuration.IsRemoved(member.id) && slices.Equal(viewed.Configuration.RecoveryTerms, own.Configuration.RecoveryTerms) {
		member.removedAt.CompareAndSwap(0, int64(now))
	}
	removedAt := clock.Instant(member.removedAt.Load())
	if removedAt != 0 && now.Sub(removedAt) > removedMemberLifetime {
		member.end()
	}
	return removedAt != 0
}

// planLeaders sets each nextLeader, and isBalanced.
func (s *supervisor) planLeaders(now clock.Instant, view *groupView) {
	leaderships, servingLeaders, delay := make([]layout.Leadership, len(view.shards)), view.listLeaders(), chooseBalanceDelay(view)
	view.isBalanced = true
	for index := range view.shards {
		viewed := &view.shards[index]
		if leaderships[index] = viewed.describeLeadership(view.reports); !viewed.IsServing {
			servingLeaders[index] = 0
		}
		view.isBalanced = view.isBalanced && viewed.isSettled(view.reports)
	}
	if !slices.Contains(servingLeaders, 0) { // during a failover, the choice stays as it was
		s.preferSuccessors(view, layout.ChooseSuccessors(leaderships))
	}
	planned := layout.BalanceLeaders(leaderships)
	isEven := slices.Equal(planned, view.listLeaders())
	if running := slices.Sorted(maps.Keys(view.reports)); isEven || !slices.Equal(running, s.runningMachines) {
		s.runningMachines, s.balancedAt = running, now
	}
	if !slices.Equal(servingLeaders, s.servingLeaders) {
		s.servingLeaders, s.changedAt = servingLeaders, now
	}
	if now.Sub(s.balancedAt) < delay || now.Sub(s.changedAt) < settlingTime || slices.ContainsFunc(view.shards, isChangingLeader) {
		planned = layout.EvacuateLeaders(leaderships)
	}
	for index, leader := range planned {
		view.shards[index].nextLeader = leader
	}
	view.isBalanced = view.isBalanced && isEven
}

func chooseBalanceDelay(view *groupView) time.Duration {
	for _, report := range view.reports {
		if report.RequestsBalance {
			return settlingTime
		}
	}
	return balanceDelay
}

func isChangingLeader(viewed shardView) bool {
	return viewed.leader != 0 && !viewed.IsServing && countVoters(viewed.Status) >= minServingVoters
}

func (s *supervisor) preferSuccessors(view *groupView, successors []layout.MachineID) {
	for index, shard := range s.shards {
		if member := shard.member.Load(); member != nil {
			preferred := layout.FindMember(view.shards[index].Configuration.Voters, successors[index])
			member.RunStep(func(_ clock.Instant, member *group.Member) { member.PreferSuccessor(preferred) })
		}
	}
}
