package relay

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// minRedundantVoters is the least size at which a shard survives the loss of a machine.
const minRedundantVoters = 3

const (
	removedCause   = "this machine was removed from its group"
	overrideAdvice = `start them, or run "hypermesh accept-data-loss" if they are gone for good`
)

var errDraining = message.RefuseTemporarily(message.CodeNotReady, "this machine is draining")

// getHome implements api.Config.GetHome.
func (r *Relay) getHome() client.Home {
	m := r.machine
	if m == nil {
		return client.Home{RelayID: r.key.Public().String()}
	}
	view := m.view.Load()
	home, leaders, mostShards := client.Home{RelayID: m.getRelayID().String(), ShardURLs: make([]string, len(view.shards))}, view.listLeaders(), 0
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

var memberPattern = regexp.MustCompile(`member \d+`)

// nameMembers replaces the member IDs in an error of package group with the names of their machines.
func (m *groupMachine) nameMembers(text string) string {
	return memberPattern.ReplaceAllStringFunc(text, func(mention string) string {
		id, _ := strconv.ParseUint(strings.TrimPrefix(mention, "member "), 10, 64)
		return "machine " + m.formatNames(group.MemberID(id))
	})
}

// explainOutage returns why no machine serves a shard, as far as this one knows, or "".
func (m *groupMachine) explainOutage(view *groupView, index int) string {
	switch viewed, self := &view.shards[index], m.settings.Self.ID; {
	case view.isRemoved:
		return removedCause
	case viewed.ID == 0 && len(viewed.assigned) == 0:
		return "this machine has an empty log, and has not heard its group yet"
	case viewed.ID == 0:
		return fmt.Sprintf("no machine that has a copy of shard %d is reachable; it is assigned to %s", index, m.formatNames(viewed.assigned...))
	case viewed.Outage != nil:
		return m.explainCause(fmt.Sprint("shard ", index), viewed.ID, viewed.Outage)
	case countVoters(viewed.Status) < minServingVoters:
		return fmt.Sprintf(`shard %d has one voter, so a message would be on one disk only; add machines with "hypermesh group invite" and "group join", and remove any that are gone`, index)
	case viewed.leader != self && m.links.FindLink(viewed.leader) == nil:
		return fmt.Sprintf("this machine cannot connect to %s, which leads shard %d", m.formatNames(viewed.Leader), index)
	case !viewed.IsServing:
		return fmt.Sprintf("%s is taking shard %d over, or handing it over", m.formatNames(viewed.Leader), index)
	}
	return ""
}

// explainRosterOutage returns why the group cannot change its machines, or "".
func (m *groupMachine) explainRosterOutage(roster group.Status) string {
	if roster.Outage == nil {
		return ""
	}
	return m.explainCause("the group", m.settings.Self.ID, roster.Outage)
}

// explainCause describes the outage of a log, as the member reporter sees it.
func (m *groupMachine) explainCause(logName string, reporter group.MemberID, outage *group.Outage) string {
	switch name, awaited := m.formatNames(reporter), m.formatNames(outage.AwaitedVoters...); outage.Cause {
	case group.CauseNoMajority:
		return fmt.Sprintf("%s has no majority without the machines %s; %s", logName, awaited, overrideAdvice)
	case group.CauseAwaitingReports:
		return fmt.Sprintf("%s has rebooted, and cannot trust its copy of %s before it hears the machines %s; %s", name, logName, awaited, overrideAdvice)
	case group.CauseBehindFloor:
		return fmt.Sprintf("%s may have lost records of %s that only the machines %s have; %s", name, logName, awaited, overrideAdvice)
	case group.CauseSoleVoter:
		return fmt.Sprintf(`%s has rebooted as the only voter of %s, and its disk may predate others; start any others, or run "hypermesh accept-data-loss"`, name, logName)
	case group.CauseNotAdded:
		return fmt.Sprintf("%s has an empty log, and has not heard the voters of %s yet", name, logName)
	case group.CauseRemoved:
		return removedCause
	default:
		return fmt.Sprintf("%s has no leader: %v", logName, outage)
	}
}

func (m *groupMachine) describeGroup() client.GroupStatus {
	view, self := m.view.Load(), m.settings.Self
	described := client.GroupStatus{RelayID: m.getRelayID().String(), Machine: self.Name, Draining: m.isDraining.Load(), Machines: []client.GroupMachine{}, Balanced: view.isBalanced}
	members := view.roster.Configuration.ListMembers()
	for index := range view.shards {
		described.Shards, members = append(described.Shards, m.describeShard(view, index)), append(members, view.shards[index].Configuration.ListMembers()...)
	}
	for _, machine := range m.listMachines(layout.ListMachines(members)) {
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
		Voters: m.listNames(viewed.Configuration.Voters...), Term: viewed.Term, Outage: m.explainOutage(view, index), Serving: viewed.IsServing,
		SpareVoters: viewed.SpareVoters, LostRedundancy: viewed.HasLostRedundancy || viewed.leader != 0 && countVoters(viewed.Status) < minRedundantVoters,
		Followers: []client.GroupFollower{},
	}
	if viewed.leader != 0 {
		described.Leader = m.formatNames(viewed.leader)
	}
	for _, follower := range viewed.Followers {
		described.Followers = append(described.Followers, client.GroupFollower{
			Machine: m.formatNames(follower.ID), Responsive: follower.IsResponsive, CaughtUp: follower.IsCaughtUp, CanLead: follower.CanLead, LagBytes: uint64(follower.LagBytes),
		})
	}
	return described
}

// machineBackend is the api.Backend of a machine's own requests. The accounts' go to a term.
type machineBackend struct {
	*Relay
	machine *groupMachine
}

// CheckReady implements api.Backend. It ignores a shard's lasting outage while others are ready, or a load balancer would stop those too.
func (b machineBackend) CheckReady() (lastingOutage error) {
	m, routes := b.machine, groupRoutes{b.machine}
	if m.isDraining.Load() && len(m.listServingTerms()) == 0 {
		return errDraining
	}
	view, hasReadyShard := m.view.Load(), false
	for index, shard := range m.shards {
		var err error
		route, _ := routes.FindRoute(index)
		switch current, viewed := shard.serving.Load(), &view.shards[index]; {
		case current != nil:
			err = current.CheckReady()
		case route.Leader != nil && viewed.detour != 0:
		case route.OutageDuration > api.RouteTimeout:
			lastingOutage = cmp.Or(lastingOutage, routes.DescribeOutage(index))
			continue
		case route.Leader == nil || !viewed.IsServing:
			err = routes.DescribeOutage(index)
		case viewed.Refusal != "":
			err = message.RefuseTemporarily(message.CodeNotReady, "%s", viewed.Refusal)
		}
		if hasReadyShard = true; err != nil {
			return err
		}
	}
	if hasReadyShard {
		return nil
	}
	return lastingOutage
}

// combineTerms returns a Relay that has the shards of terms and can only be described, or the host if there is none.
func (b machineBackend) combineTerms(terms []*term) *Relay {
	if len(terms) == 0 {
		return b.Relay
	}
	first, shards := terms[0], make([]*shard, len(terms))
	for index, t := range terms {
		shards[index] = t.primary
	}
	combined := &Relay{configuration: first.configuration, process: first.process, accounts: first.accounts, pusher: first.pusher, primary: first.primary, placement: first.placement}
	combined.shards.Store(&shards)
	return combined
}

// ListPeers implements api.Backend.
func (b machineBackend) ListPeers() []client.Peer {
	return b.combineTerms(b.machine.listServingTerms()).ListPeers()
}

// ListRoutes implements api.Backend.
func (b machineBackend) ListRoutes(limit int) client.RouteTable {
	return b.combineTerms(b.machine.listServingTerms()).ListRoutes(limit)
}

// hostProblemCodes concern the host's own log, which has no account, or its readiness to serve one.
var hostProblemCodes = []problem.Code{problem.NotReady, problem.ReplicationUnhealthy, problem.ReplicationWarning}

// GetStatus implements api.Backend. It describes the shards that this machine leads, or else the host.
func (b machineBackend) GetStatus() client.RelayStatus {
	m, host := b.machine, b.Relay.GetStatus()
	described, status := m.describeGroup(), host
	status.Problems, status.ProblemDetails, status.Replicas = nil, nil, nil
	if terms := m.listServingTerms(); len(terms) > 0 {
		status = b.combineTerms(terms).GetStatus()
		status.Reached, status.HeldLogs, status.VerifyingHeldLogs = host.Reached, host.HeldLogs, host.VerifyingHeldLogs
		status.Links, status.LinkBusySeconds = host.Links, host.LinkBusySeconds
		for name, count := range host.Counters {
			status.Counters[name] += count
		}
		for _, other := range terms[1:] {
			other.pusher.AddCounters(status.Counters)
			api.AddProblems(&status, other.pusher.ListProblems()...)
		}
	}
	status.Counters["group_log_syncs"] += m.roster.countSyncs()
	for _, shard := range m.shards {
		if member := shard.member.Load(); member != nil {
			status.Counters["group_log_syncs"] += member.countSyncs()
		}
	}
	status.RelayID, status.Group, status.Ready = described.RelayID, &described, b.CheckReady() == nil
	for _, listed := range host.ProblemDetails {
		if !slices.Contains(hostProblemCodes, problem.Code(listed.Code)) && !slices.Contains(status.ProblemDetails, listed) {
			api.AddProblems(&status, problem.Problem{Code: problem.Code(listed.Code), Message: listed.Message})
		}
	}
	if outage := described.FindOutage(); outage != "" {
		api.AddProblems(&status, problem.New(problem.NotReady, "Not ready: %s.", outage))
	} else if slices.ContainsFunc(described.Shards, func(shard client.GroupShard) bool { return shard.LostRedundancy }) {
		api.AddProblems(&status, describeLostRedundancy(described))
	}
	return status
}

func describeLostRedundancy(status client.GroupStatus) problem.Problem {
	var failed []string
	for _, shard := range status.Shards {
		for _, follower := range shard.Followers {
			if shard.LostRedundancy && (!follower.Responsive || !follower.CaughtUp) {
				failed = append(failed, follower.Machine)
			}
		}
	}
	if slices.Sort(failed); len(failed) == 0 {
		return problem.New(problem.GroupDegraded, `The group has fewer than %d voters, so the loss of any stops it. Add one with "group invite" and "group join".`, minRedundantVoters)
	}
	return problem.New(problem.GroupDegraded, `The machines %s are unreachable or behind, and the group can lose %d more. Start them, or see "group replace --help".`,
		strings.Join(slices.Compact(failed), ", "), status.CountSpareVoters())
}
