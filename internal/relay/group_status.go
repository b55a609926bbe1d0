package relay

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// getHome implements api.Config.GetHome.
func (r *Relay) getHome() client.Home {
	m := r.machine
	if m == nil {
		return client.Home{RelayID: r.key.Public().String()}
	}
	view := m.view.Load()
	home, leaders, mostShards := client.Home{RelayID: m.getRelayID().String(), ShardURLs: make([]string, len(view.shards))}, view.listLeaders(), 0
	factor := m.links.ScaleTimeout(time.Second).Seconds()
	for _, report := range view.reports { // a client waits no longer for a slow machine than the others do
		factor = min(factor, cmp.Or(report.TimeoutFactor, factor))
	}
	home.TimeoutFactor = math.Round(100*factor) / 100
	for _, machine := range m.listMachines(view.roster.Configuration.ListMembers()) {
		if machine.URL != "" {
			home.URLs = append(home.URLs, machine.URL)
		}
		for index, leader := range leaders {
			if leader == machine.ID && !view.isRemoved {
				home.ShardURLs[index] = machine.URL
			}
		}
		if count := layout.CountShards(leaders, machine.ID); count > mostShards && !view.isRemoved {
			home.LeaderURL, mostShards = machine.URL, count
		}
	}
	return home
}

// listMachineURLs implements api.Config.ListMachineURLs.
func (r *Relay) listMachineURLs() (urls []string) {
	if r.machine != nil {
		for _, machine := range r.machine.links.ListMachines() {
			urls = append(urls, machine.URL)
		}
	}
	return urls
}

// listNames returns the names of the machines that run members, in the order in which they have joined.
func (m *groupMachine) listNames(members ...group.MemberID) []string {
	names := []string{}
	for _, machine := range m.listMachines(layout.ListMachines(members)) {
		names = append(names, machine.Name)
	}
	return names
}

func (m *groupMachine) formatNames(members ...group.MemberID) string {
	return strings.Join(m.listNames(members...), ", ")
}

func (m *groupMachine) describeGroup() client.GroupStatus {
	view, self := m.view.Load(), m.settings.Self
	described := client.GroupStatus{RelayID: m.getRelayID().String(), Machine: self.Name, Draining: m.isDraining.Load(), Machines: []client.GroupMachine{}, Balanced: view.isBalanced}
	for index := range view.shards {
		described.Shards = append(described.Shards, m.describeShard(view, index))
	}
	for _, machine := range m.listMachines(view.listMachineIDs()) {
		described.Machines = append(described.Machines, client.GroupMachine{
			ID: uint64(machine.ID), Name: machine.Name, Address: machine.Address, URL: machine.URL, Role: view.getRole(machine.ID),
			Reachable: machine.ID == self.ID || m.links.FindLink(machine.ID) != nil, Draining: view.reports[machine.ID].IsDraining,
		})
	}
	return described
}

func (v *groupView) getRole(machine layout.MachineID) client.MachineRole {
	switch roster := &v.roster.Configuration; {
	case !slices.Contains(roster.TargetVoters, machine):
		return client.RoleLeaving
	case !roster.IsVoter(machine) || slices.ContainsFunc(v.shards, func(viewed shardView) bool {
		return slices.Contains(viewed.assigned, machine) && viewed.ID != 0 && layout.FindMember(viewed.Configuration.Voters, machine) == 0
	}):
		return client.RoleLearner
	}
	return client.RoleVoter
}

func (m *groupMachine) describeShard(view *groupView, index int) client.GroupShard {
	viewed := &view.shards[index]
	described := client.GroupShard{
		Voters: m.listNames(viewed.Configuration.Voters...), Term: viewed.Term, Outage: m.explainOutage(view, index).String(), Serving: viewed.IsServing,
		SpareVoters: viewed.SpareVoters, LostRedundancy: viewed.HasLostRedundancy || viewed.leader != 0 && countVoters(viewed.Status) < minRedundantVoters,
		Followers: []client.GroupFollower{},
	}
	if viewed.leader != 0 {
		described.Leader = m.formatNames(viewed.leader)
	}
	for _, follower := range viewed.Followers {
		if report, hasReport := view.reports[layout.GetMachine(follower.ID)]; hasReport && report.Members[index].Leader == 0 {
			follower.CanLead = false // the leader's report may describe an earlier process
		}
		described.Followers = append(described.Followers, client.GroupFollower{
			Machine: m.formatNames(follower.ID), Responsive: follower.IsResponsive, CaughtUp: follower.IsCaughtUp, CanLead: follower.CanLead, LagBytes: uint64(follower.LagBytes),
		})
	}
	return described
}

// hostProblemCodes concern the host's own log, which has no account, or its readiness to serve one.
var hostProblemCodes = []problem.Code{problem.NotReady, problem.ReplicationUnhealthy, problem.ReplicationWarning}
