package sim

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// The actions that concern the machines of a group. Every other action applies to a machine as to any relay.
const (
	// Lead has one shard's leader hand over to the machine, if that can lead.
	Lead workload.Action = "lead"
	// Replace exchanges the machine for the group's next spare, once any earlier replacement is complete.
	Replace workload.Action = "replace"
)

// balanceInterval separates the rounds of handovers that even out a group's leaders.
const balanceInterval = 10 * time.Second

// GroupPlan makes relays the machines of a group.
type GroupPlan struct {
	// Machines has the indexes of those relays. The group hosts the accounts of the first, and the others have none.
	Machines []int
	// MachineCount of them are its initial machines, and the rest are spares. VoterCount store each of its shards.
	MachineCount, VoterCount, ShardCount int
	Latency                              time.Duration // of a frame between two of them
	// IsOneRelay aims the faults of the first machine at the group. That then counts as up throughout, and its clients leave a paused leader.
	IsOneRelay bool
}

// relayGroup is what outlasts the machines of a group: its keys, its operator and its clients. It stands for the
// roster and the reports, from which package layout places the shards.
type relayGroup struct {
	world    *world
	plan     GroupPlan
	machines []*machine // by ID, from 1
	shards   []*groupShard
	shardIDs []identity.RelayID
	// rosters has the machines that the operator has asked for, in order. The first is pending or in effect.
	rosters    [][]layout.MachineID
	balancedAt clock.Instant
}

// groupShard is what outlasts the members of a shard.
type groupShard struct {
	group    *relayGroup
	index    int
	key      *identity.PrivateKey
	accounts []node.Account
	clients  []*client
	// home is the term that the clients use, or nil. They keep to it until it ends, so they also test a deposed leader.
	home      *term
	peers     overlay.PeerList       // of the latest leader
	routes    *overlay.RouteSnapshot // likewise; may be nil
	clockID   uint32
	newClocks []time.Duration // the offsets at which a leader has started another clock
}

// addGroup follows the derivation of the relays' accounts.
func (w *world) addGroup(plan GroupPlan) {
	first := w.relays[plan.Machines[0]]
	g := &relayGroup{world: w, plan: plan, rosters: make([][]layout.MachineID, 1)}
	for index := range plan.ShardCount {
		added := &groupShard{group: g, index: index, key: drawKey(w.network.Random)}
		g.shards, g.shardIDs = append(g.shards, added), append(g.shardIDs, identity.RelayID(added.key.Public()))
	}
	for _, record := range first.keyFiles.accounts.listRecords() {
		for _, key := range record.Keys {
			home, account := g.findShard(record.ID), identity.Account{ID: record.ID, Key: key, Lineage: record.Lineage, Handle: record.Handle}
			home.accounts = append(home.accounts, node.Account{Account: account, Tokens: record.Tokens})
		}
	}
	clear(first.keyFiles.accounts)
	for offset, index := range plan.Machines {
		r := w.relays[index]
		r.machine = &machine{relay: r, group: g, id: layout.MachineID(offset + 1), marks: map[string]*mark{}}
		if g.machines = append(g.machines, r.machine); offset < plan.MachineCount {
			g.rosters[0] = append(g.rosters[0], r.machine.id)
		}
	}
	w.groups = append(w.groups, g)
}

func (g *relayGroup) findShard(id identity.AccountID) *groupShard {
	return g.shards[accounts.HashToShard(id, len(g.shards))]
}

func (g *relayGroup) findLargestSkew() time.Duration {
	return slices.MaxFunc(g.machines, func(a, b *machine) int { return cmp.Compare(a.relay.ClockSkew, b.relay.ClockSkew) }).relay.ClockSkew
}

func (g *relayGroup) isOwnMachine(id identity.RelayID) bool {
	return slices.Contains(g.shardIDs, id) || slices.ContainsFunc(g.machines, func(m *machine) bool { return m.relay.shardIDs[0] == id })
}

// listMembers returns those of all processes, paused ones included.
func (s *groupShard) listMembers() (members []*member) {
	for _, m := range s.group.machines {
		if m.members != nil && m.members[s.index] != nil {
			members = append(members, m.members[s.index])
		}
	}
	return members
}

// findLeader returns the running member that leads in the highest term, or nil.
func (s *groupShard) findLeader() (leader *member, status group.Status) {
	for _, candidate := range s.listMembers() {
		if r := candidate.machine.relay; r.IsRunning() {
			if own := candidate.GetStatus(r.Now()); own.State == group.StateLeader && own.Term > status.Term {
				leader, status = candidate, own
			}
		}
	}
	return leader, status
}

// reconcileVoters repeats the change to the assigned machines, and reports whether it is complete.
func (s *groupShard) reconcileVoters(assigned []layout.MachineID) (described layout.Leadership, isInEffect bool) {
	leader, status := s.findLeader()
	if leader == nil {
		return described, false
	}
	current, r := &status.Configuration, leader.machine.relay
	isOutdated := leader.term.checkOutdated(r.Now())
	described = layout.Leadership{Leader: leader.machine.id, MustMove: !slices.Contains(assigned, leader.machine.id)}
	var currentSuccessors []layout.MachineID // in package relay, the others cannot lead
	for _, follower := range status.Followers {
		if follower.CanLead {
			successor := s.group.machines[layout.GetMachine(follower.ID)-1]
			described.Successors = append(described.Successors, successor.id)
			if isOutdated && successor.relay.IsRunning() && successor.relay.node.IsCurrent(successor.relay.Now()) {
				currentSuccessors = append(currentSuccessors, successor.id)
			}
		}
	}
	if len(currentSuccessors) > 0 {
		described.MustMove, described.Successors = true, currentSuccessors
	}
	if target := layout.ChooseTarget(current, assigned, leader.id); !slices.Equal(target, current.TargetVoters) {
		_ = leader.SetVoters(r.Now(), target) // the next poll repeats it
		r.Poll()
	}
	return described, slices.Equal(layout.ListMachines(current.Voters), assigned) && len(current.ListMembers()) == len(assigned)
}

// applyLayout does what the machines' supervisors do, and repeats the operator's pending request. It reports whether none remains.
func (g *relayGroup) applyLayout() (isFinished bool) {
	assigned, leaderships, isInEffect := layout.AssignVoters(g.rosters[0], len(g.shards), g.plan.VoterCount), make([]layout.Leadership, len(g.shards)), true
	for index, s := range g.shards {
		var hasVoters bool
		leaderships[index], hasVoters = s.reconcileVoters(assigned[index])
		isInEffect = isInEffect && hasVoters
	}
	planned := layout.EvacuateLeaders(leaderships)
	if now := g.world.network.Now(); now.Sub(g.balancedAt) >= balanceInterval || g.world.traceStart == 0 {
		planned, g.balancedAt = layout.BalanceLeaders(leaderships), now
	}
	successors := layout.ChooseSuccessors(leaderships)
	for index, s := range g.shards {
		if planned[index] != leaderships[index].Leader {
			s.transferLeadership(planned[index])
			isInEffect = false
		} else if _, status := s.findLeader(); successors[index] != 0 {
			for _, voter := range s.listMembers() {
				voter.PreferSuccessor(layout.FindMember(status.Configuration.Voters, successors[index]))
			}
		}
	}
	if isInEffect && len(g.rosters) > 1 {
		g.rosters = g.rosters[1:]
		return false
	}
	return isInEffect
}

func (g *relayGroup) replaceMachine(removed *machine) {
	latest := g.rosters[len(g.rosters)-1]
	if spare := slices.Max(latest) + 1; slices.Contains(latest, removed.id) && int(spare) <= len(g.machines) {
		g.rosters = append(g.rosters, append(slices.DeleteFunc(slices.Clone(latest), func(id layout.MachineID) bool { return id == removed.id }), spare))
	}
}

// transferLeadership reports whether it has begun. successor need not be able to lead.
func (s *groupShard) transferLeadership(successor layout.MachineID) (hasBegun bool) {
	leader, status := s.findLeader()
	if leader == nil {
		return false
	}
	r := leader.machine.relay
	defer r.Poll()
	leader.term.shareRoutes()
	return leader.TransferLeadership(r.Now(), layout.FindMember(status.Configuration.Voters, successor)) == nil
}

func (g *relayGroup) transferAnyLeadership(successor *machine) {
	_ = slices.ContainsFunc(g.shards, func(s *groupShard) bool { return s.transferLeadership(successor.id) })
}

// moveClients takes the clients to a term that serves, if they have none.
func (s *groupShard) moveClients() {
	former := s.home
	if former != nil && (!s.group.plan.IsOneRelay || former.member.machine.relay.IsRunning()) {
		return
	}
	for _, candidate := range s.listMembers() {
		if candidate.term != former && candidate.term.isServing() {
			s.home = candidate.term
			for _, c := range s.clients {
				if former != nil {
					c.handleDisconnect()
				}
				c.relay = candidate.machine.relay
				c.scheduleInput(0, c.openSession)
			}
			return
		}
	}
}

func (s *groupShard) isAvailable() bool { return s.home != nil && s.home.hasBeenReady }

// recordAvailability records the group as the relay that the workload names. It is up while all of its shards are.
func (m *machine) recordAvailability() {
	m.relay.recordState(m.group.plan.Machines[0], m.group.plan.IsOneRelay || !slices.ContainsFunc(m.group.shards, func(s *groupShard) bool {
		return !s.isAvailable() || !s.home.member.machine.relay.IsRunning()
	}))
}

// areGroupsReady also advances the moves of their replicas and leaders.
func (w *world) areGroupsReady() bool {
	areReady := true
	for _, g := range w.groups {
		areReady = g.applyLayout() && !slices.ContainsFunc(g.shards, func(s *groupShard) bool { return !s.isAvailable() }) && areReady
	}
	return areReady
}

// checkGroups runs when every group should have recovered.
func (w *world) checkGroups() {
	for _, g := range w.groups {
		now, leaders := w.network.Now(), []layout.MachineID{}
		for _, s := range g.shards {
			if s.home == nil {
				var outages []*group.Outage
				for _, failed := range s.listMembers() {
					outages = append(outages, failed.GetStatus(now).Outage)
				}
				w.checker.addViolation("liveness: shard %d of the group has no leader at %v: %v", s.index, w.getOffset(now), outages)
			} else if err := s.home.node.CheckReady(now); err != nil {
				w.checker.addViolation("liveness: shard %d of the group is not ready at %v: %v", s.index, w.getOffset(now), err)
			} else if status := s.home.member.GetStatus(now); status.HasLostRedundancy {
				w.checker.addViolation("liveness: shard %d of the group has the status %+v at %v, expected caught-up voters", s.index, status, w.getOffset(now))
			} else {
				leaders = append(leaders, s.home.member.machine.id)
			}
		}
		share := (len(g.shards) + len(g.rosters[0]) - 1) / len(g.rosters[0])
		if !g.applyLayout() || slices.ContainsFunc(leaders, func(leader layout.MachineID) bool { return layout.CountShards(leaders, leader) > share }) {
			w.checker.addViolation("liveness: the group has the leaders %v at %v, expected its shards evenly on the machines %v", leaders, w.getOffset(now), g.rosters)
		}
	}
}
