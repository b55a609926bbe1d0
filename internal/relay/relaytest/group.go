package relaytest

import (
	"fmt"
	"net/netip"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const groupPort = 7402

// Group is one relay on several machines, each of which is a Relay of the mesh and has its name.
type Group struct {
	// Machines has those that have joined, also if they were removed since.
	Machines []*Relay
	// ShardIndex selects the shard whose leader the methods return.
	ShardIndex int

	mesh       *Mesh
	limits     []string
	shardCount int
}

// StartGroup adds machineCount relays, and makes them a group with the operator's commands. See SetLimits for limits.
func (m *Mesh) StartGroup(machineCount int, limits ...string) *Group {
	return m.StartShardedGroup(machineCount, 1, limits...)
}

// StartShardedGroup is StartGroup with shardCount shards.
func (m *Mesh) StartShardedGroup(machineCount, shardCount int, limits ...string) *Group {
	return m.StartGroupWithVoters(machineCount, shardCount, 3, limits...)
}

// StartGroupWithVoters is StartShardedGroup with voterCount voters for each shard.
func (m *Mesh) StartGroupWithVoters(machineCount, shardCount, voterCount int, limits ...string) *Group {
	first := m.AddRelay(limits...)
	first.Start()
	Must(first.RunCommand("group", "create", "--shards", fmt.Sprint(shardCount), "--voters", fmt.Sprint(voterCount), "--name", first.String(), "--address", first.GetGroupAddress()))
	g := &Group{Machines: []*Relay{first}, mesh: m, limits: limits, shardCount: shardCount}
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

// FindShard returns the index of the shard that an account has, or would have, in the group.
func (g *Group) FindShard(account *Account) int {
	id, _ := identity.ParseAccountID(account.ID)
	return int(accounts.HashToShard(id, g.shardCount))
}

// CreateAccountOnEachShard returns new accounts by the index of their shard. Their handles start with prefix, and their Home is the first machine.
func (g *Group) CreateAccountOnEachShard(prefix string) []*Account {
	created := make([]*Account, g.shardCount)
	for number := 0; slices.Contains(created, nil); number++ {
		handle := fmt.Sprint(prefix, number)
		if index := accounts.HashToShard(identity.DeriveAccountID(handle), g.shardCount); created[index] == nil {
			created[index] = g.Machines[0].CreateAccount(handle)
		}
	}
	return created
}

// GetOwnGroupStatus returns the machine's own view of its group, or nil if it does not answer.
func (r *Relay) GetOwnGroupStatus() *client.GroupStatus {
	if r.IsRunning() && !r.run.process.isPaused() {
		return r.GetStatus().Group
	}
	return nil
}

// WaitForLeader returns the machine that serves the shard at ShardIndex, once that is not in excluded, and it knows of no shard that is not served.
func (g *Group) WaitForLeader(excluded ...*Relay) (leader *Relay) {
	WaitUntil("a machine serves the group", func() bool {
		index := slices.IndexFunc(g.Machines, func(r *Relay) bool {
			if slices.Contains(excluded, r) {
				return false
			}
			status := r.GetOwnGroupStatus()
			return status != nil && status.Shards[g.ShardIndex].Leader == r.String() && status.FindOutage() == "" && !slices.ContainsFunc(status.Shards, func(shard client.GroupShard) bool {
				machine := g.findMachine(shard.Leader)
				return machine == nil || !machine.IsRunning() || slices.Contains(excluded, machine)
			})
		})
		if index >= 0 {
			leader = g.Machines[index]
		}
		return index >= 0
	})
	return leader
}

func (g *Group) findMachine(name string) *Relay {
	if index := slices.IndexFunc(g.Machines, func(r *Relay) bool { return r.String() == name }); index >= 0 {
		return g.Machines[index]
	}
	return nil
}

// WaitForRedundancy returns the leader and the followers of the shard at ShardIndex, once the leaders are balanced, and every follower could take over.
func (g *Group) WaitForRedundancy() (leader *Relay, followers []*Relay) {
	var status *client.GroupStatus
	WaitUntil("the group is balanced, and every follower can lead", func() bool {
		leader = g.WaitForLeader()
		Check(leader.Admin.RebalanceGroup(g.mesh.t.Context()))
		status = leader.GetOwnGroupStatus()
		return status.Balanced && status.Shards[g.ShardIndex].Leader == leader.String() && !slices.ContainsFunc(status.Shards, func(shard client.GroupShard) bool {
			return slices.ContainsFunc(shard.Followers, func(follower client.GroupFollower) bool { return !follower.CanLead })
		})
	})
	for _, r := range g.Machines {
		if r != leader && slices.Contains(status.Shards[g.ShardIndex].Voters, r.String()) {
			followers = append(followers, r)
		}
	}
	return leader, followers
}
