package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// The actions that concern the machines of a group. Every other action applies to a machine as to any relay.
const (
	// Lead has the leader hand over to the machine, if that can lead.
	Lead workload.Action = "lead"
	// Replace exchanges the machine for the group's next spare, once any earlier replacement is complete.
	Replace workload.Action = "replace"
)

// GroupPlan makes relays the machines of a group.
type GroupPlan struct {
	// Machines has the indexes of those relays. The group hosts the accounts of the first, and the others have none.
	Machines []int
	// VoterCount of them are the initial voters, and the rest are spares.
	VoterCount int
	Latency    time.Duration // of a frame between two of them
}

// relayGroup is what outlasts the machines of a group: its key, its operator and its clients.
type relayGroup struct {
	world    *world
	plan     GroupPlan
	key      *identity.PrivateKey
	machines []*machine // by member ID, from 1
	accounts []node.Account

	// targets has the voters that the operator has asked for, in order. The first is pending or in effect.
	targets [][]group.MemberID
	// home is the machine that the clients use. They keep to it until its term ends, so they also test a deposed leader.
	home      *machine
	peers     overlay.PeerList // of the latest leader
	clockID   uint32
	newClocks []time.Duration // the offsets at which a leader has started another clock
}

// addGroup follows the derivation of the relays' accounts.
func (w *world) addGroup(plan GroupPlan) {
	first := w.relays[plan.Machines[0]]
	g := &relayGroup{world: w, plan: plan, key: drawKey(w.network.Random), targets: make([][]group.MemberID, 1)}
	for _, record := range first.keyFiles.accounts.listRecords() {
		for _, key := range record.Keys {
			account := identity.Account{ID: record.ID, Key: key, Lineage: record.Lineage, Handle: record.Handle}
			g.accounts = append(g.accounts, node.Account{Account: account, Tokens: record.Tokens})
		}
	}
	clear(first.keyFiles.accounts)
	for offset, index := range plan.Machines {
		r := w.relays[index]
		r.machine = &machine{relay: r, group: g, id: group.MemberID(offset + 1)}
		if g.machines = append(g.machines, r.machine); offset < plan.VoterCount {
			g.targets[0] = append(g.targets[0], r.machine.id)
		}
	}
	g.home, w.groups = first.machine, append(w.groups, g)
}

func (g *relayGroup) getID() identity.RelayID { return identity.RelayID(g.key.Public()) }

func (g *relayGroup) isOwnMachine(id identity.RelayID) bool {
	return id == g.getID() || slices.ContainsFunc(g.machines, func(m *machine) bool { return m.relay.shardIDs[0] == id })
}

// findLeader returns the running machine that leads in the highest term, or nil.
func (g *relayGroup) findLeader() (leader *machine) {
	var highestTerm uint64
	for _, m := range g.machines {
		if m.relay.IsRunning() && m.member != nil {
			if status := m.member.GetStatus(m.relay.Now()); status.State == group.StateLeader && status.Term > highestTerm {
				leader, highestTerm = m, status.Term
			}
		}
	}
	return leader
}

// changeVoters repeats the operator's pending request. It reports whether none remains.
func (g *relayGroup) changeVoters() (isFinished bool) {
	leader := g.findLeader()
	if leader == nil {
		return false
	}
	now := leader.relay.Now()
	current := leader.member.GetStatus(now).Configuration
	switch isInEffect := slices.Equal(current.Voters, g.targets[0]) && len(current.OutgoingVoters) == 0; {
	case isInEffect && len(g.targets) == 1:
		return true
	case isInEffect:
		g.targets = g.targets[1:]
	case !slices.Equal(current.TargetVoters, g.targets[0]):
		_ = leader.member.SetVoters(now, g.targets[0]) // the next poll repeats it
		leader.relay.Poll()
	}
	return false
}

func (g *relayGroup) replaceMachine(removed *machine) {
	latest := g.targets[len(g.targets)-1]
	if spare := slices.Max(latest) + 1; slices.Contains(latest, removed.id) && int(spare) <= len(g.machines) {
		g.targets = append(g.targets, append(slices.DeleteFunc(slices.Clone(latest), func(id group.MemberID) bool { return id == removed.id }), spare))
	}
}

func (g *relayGroup) transferLeadership(successor *machine) {
	if leader := g.findLeader(); leader != nil {
		_ = leader.member.TransferLeadership(leader.relay.Now(), successor.id) // it need not be able to lead
	}
}

// moveClients takes the clients to a machine that serves, if theirs does not.
func (g *relayGroup) moveClients() {
	index := slices.IndexFunc(g.machines, func(m *machine) bool { return m.term.isServing() })
	if index < 0 || g.home.term.isServing() && g.home.term.hasClients {
		return
	}
	former, next := g.home.relay, g.machines[index].relay
	g.home, next.machine.term.hasClients = next.machine, true
	next.clients, former.clients = former.clients, next.clients // which is none, unless they are the same
	for _, c := range next.clients {
		c.relay = next
		c.scheduleInput(0, c.openSession)
	}
}

// recordAvailability records the group as the relay that the workload names.
func (g *relayGroup) recordAvailability() {
	r, t := g.home.relay, g.home.term
	r.recordState(g.plan.Machines[0], t.isServing() && t.hasClients && t.hasBeenReady && r.IsRunning())
}

// areGroupsReady also advances the changes of their voters.
func (w *world) areGroupsReady() bool {
	areReady := true
	for _, g := range w.groups {
		areReady = g.changeVoters() && g.home.term.isServing() && g.home.term.hasBeenReady && areReady
	}
	return areReady
}

// checkGroups runs when every group should have recovered.
func (w *world) checkGroups() {
	for _, g := range w.groups {
		now := w.network.Now()
		if t := g.home.term; !t.isServing() {
			var outages []*group.Outage
			for _, m := range g.machines {
				if m.member != nil {
					outages = append(outages, m.member.GetStatus(now).Outage)
				}
			}
			w.checker.addViolation("liveness: the group has no leader at %v: %v", w.getOffset(now), outages)
		} else if err := t.node.CheckReady(now); err != nil {
			w.checker.addViolation("liveness: the group is not ready at %v: %v", w.getOffset(now), err)
		} else if status := g.home.member.GetStatus(now); status.HasLostRedundancy || !g.changeVoters() {
			w.checker.addViolation("liveness: the group has the status %+v at %v, expected the caught-up voters %v", status, w.getOffset(now), g.targets)
		}
	}
}
