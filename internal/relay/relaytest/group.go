package relaytest

import (
	"fmt"
	"net/netip"
	"slices"

	"mosaiccommons.example/hypermesh/client"
)

const groupPort = 7402

// Group is one relay on several machines, each of which is a Relay of the mesh and has its name.
type Group struct {
	// Machines has those that have joined, also if they were removed since.
	Machines []*Relay

	mesh   *Mesh
	limits []string
}

// StartGroup adds machineCount relays, and makes them a group with the operator's commands. See SetLimits for limits.
func (m *Mesh) StartGroup(machineCount int, limits ...string) *Group {
	return m.StartShardedGroup(machineCount, 1, limits...)
}

// StartShardedGroup is StartGroup with shardCount shards.
func (m *Mesh) StartShardedGroup(machineCount, shardCount int, limits ...string) *Group {
	first := m.AddRelay(limits...)
	first.Start()
	Must(first.RunCommand("group", "create", "--shards", fmt.Sprint(shardCount), "--name", first.String(), "--address", first.GetGroupAddress()))
	g := &Group{Machines: []*Relay{first}, mesh: m, limits: limits}
	for len(g.Machines) < machineCount {
		g.AddMachine()
	}
	return g
}

// GetGroupAddress returns the HOST:PORT at which the other machines of a group reach the relay.
func (r *Relay) GetGroupAddress() string {
	return netip.AddrPortFrom(r.machine.getAddress(), groupPort).String()
}

// AddMachine adds a relay, and returns once it is a voter.
func (g *Group) AddMachine() *Relay {
	added := g.mesh.AddRelay(g.limits...)
	added.Start()
	Check(added.TryJoin(g.CreateInvitation()))
	g.Machines = append(g.Machines, added)
	return added
}

// CreateInvitation asks the first machine that runs.
func (g *Group) CreateInvitation() string {
	running := g.Machines[slices.IndexFunc(g.Machines, (*Relay).IsRunning)]
	return Must(running.Admin.CreateGroupInvitation(g.mesh.t.Context(), 0)).Invitation
}

// TryJoin runs "group join". It replaces Client and Admin.
func (r *Relay) TryJoin(invitation string) error {
	defer r.connectClients()
	return GetError(r.RunCommand("group", "join", invitation, "--name", r.String(), "--address", r.GetGroupAddress()))
}

// GetOwnGroupStatus returns the machine's own view of its shard, or the zero value if it does not answer.
func (r *Relay) GetOwnGroupStatus() client.GroupShard {
	if r.IsRunning() && !r.run.process.isPaused() {
		if status := r.GetStatus().Group; status != nil {
			return status.Shards[0]
		}
	}
	return client.GroupShard{}
}

// WaitForLeader returns the machine that serves the group, once one other than those in excluded does.
func (g *Group) WaitForLeader(excluded ...*Relay) (leader *Relay) {
	WaitUntil("a machine serves the group", func() bool {
		index := slices.IndexFunc(g.Machines, func(r *Relay) bool { return !slices.Contains(excluded, r) && r.GetOwnGroupStatus().Serving })
		if index >= 0 {
			leader = g.Machines[index]
		}
		return index >= 0
	})
	return leader
}

// WaitForRedundancy returns the leader and its followers, once all of those could take over.
func (g *Group) WaitForRedundancy() (leader *Relay, followers []*Relay) {
	var shard client.GroupShard
	WaitUntil("every follower of the group can lead", func() bool {
		leader = g.WaitForLeader()
		shard = leader.GetOwnGroupStatus()
		return shard.Serving && !slices.ContainsFunc(shard.Followers, func(follower client.GroupFollower) bool { return !follower.CanLead })
	})
	for _, r := range g.Machines {
		if slices.ContainsFunc(shard.Followers, func(follower client.GroupFollower) bool { return follower.Machine == fmt.Sprint(r) }) {
			followers = append(followers, r)
		}
	}
	return leader, followers
}
