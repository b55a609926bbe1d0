package relay

import (
	"fmt"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// minRedundantVoters is the least size at which a group survives the loss of a machine.
const minRedundantVoters = 3

var errDraining = message.RefuseTemporarily(message.CodeNotReady, "this machine is draining")

// getHome implements api.Config.GetHome.
func (r *Relay) getHome() client.Home {
	m := r.machine
	if m == nil {
		return client.Home{RelayID: r.key.Public().String()}
	}
	home, status := client.Home{RelayID: m.getRelayID().String()}, m.members.GetStatus()
	for _, member := range m.listMachines(status.Configuration) {
		if member.URL != "" {
			home.URLs = append(home.URLs, member.URL)
		}
		if member.ID == status.Leader {
			home.LeaderURL = member.URL
		}
	}
	return home
}

// machineNames gives the names of members.
type machineNames []grouplink.Machine

func (n machineNames) getName(id group.MemberID) string {
	if index := slices.IndexFunc(n, func(machine grouplink.Machine) bool { return machine.ID == id }); index >= 0 {
		return n[index].Name
	}
	return formatDefaultName(id)
}

func (n machineNames) formatNames(ids []group.MemberID) string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = n.getName(id)
	}
	return strings.Join(names, ", ")
}

// explainOutage returns why no machine serves the group, as far as this one knows, or "".
func (m *groupMachine) explainOutage(status group.Status) string {
	const override = `start them, or run "hypermesh accept-data-loss" if they are gone for good`
	names := machineNames(m.links.ListMachines())
	switch outage := status.Outage; {
	case outage == nil && countVoters(status) < minServingVoters:
		return `the group has one voter, so a message would be on one disk only; add machines with "hypermesh group invite" and "group join"`
	case outage == nil && status.Leader == m.settings.Self.ID && m.serving.Load() == nil:
		return "this machine is taking the group over, or handing it over"
	case outage == nil && status.Leader != m.settings.Self.ID && m.links.FindLink(status.Leader) == nil:
		return fmt.Sprintf("this machine cannot connect to the group's leader, %s", names.getName(status.Leader))
	case outage == nil:
		return ""
	case outage.Cause == group.CauseNoMajority:
		return fmt.Sprintf("the group has no majority without the machines %s; %s", names.formatNames(outage.AwaitedVoters), override)
	case outage.Cause == group.CauseAwaitingReports:
		return fmt.Sprintf("this machine has rebooted, and cannot trust its disk before it hears the machines %s; %s", names.formatNames(outage.AwaitedVoters), override)
	case outage.Cause == group.CauseBehindFloor:
		return fmt.Sprintf("this machine may have lost records that only the machines %s have; %s", names.formatNames(outage.AwaitedVoters), override)
	case outage.Cause == group.CauseSoleVoter:
		return `this machine has rebooted as the group's only voter, and its disk may predate others; start any others, or run "hypermesh accept-data-loss"`
	case outage.Cause == group.CauseNotAdded:
		return "this machine has an empty log, and has not heard its group yet"
	case outage.Cause == group.CauseRemoved:
		return "this machine was removed from its group"
	default:
		return outage.Error()
	}
}

// DescribeOutage implements api.Group.
func (m *groupMachine) DescribeOutage() error {
	if outage := m.explainOutage(m.members.GetStatus()); outage != "" {
		return message.RefuseTemporarily(message.CodeNotReady, "%s", outage)
	}
	return message.RefuseTemporarily(message.CodeNotReady, "the group's leader does not answer this machine")
}

func (m *groupMachine) describeGroup() client.GroupStatus {
	status, self := m.members.GetStatus(), m.settings.Self
	names := machineNames(m.listMachines(status.Configuration))
	described := client.GroupStatus{RelayID: m.getRelayID().String(), Machine: self.Name, Draining: m.isDraining.Load(), Machines: []client.GroupMachine{}}
	for _, member := range names {
		role := client.RoleVoter
		if !slices.Contains(status.Configuration.TargetVoters, member.ID) {
			role = client.RoleLeaving
		} else if !status.Configuration.IsVoter(member.ID) {
			role = client.RoleLearner
		}
		described.Machines = append(described.Machines, client.GroupMachine{
			ID: uint64(member.ID), Name: member.Name, Address: member.Address, URL: member.URL, Role: role,
			Reachable: member.ID == self.ID || m.links.FindLink(member.ID) != nil,
		})
	}
	shard := client.GroupShard{
		Count: len(m.members), Term: status.Term, Outage: m.explainOutage(status), Serving: status.Leader == self.ID && m.serving.Load() != nil, SpareVoters: status.SpareVoters, Followers: []client.GroupFollower{},
		LostRedundancy: status.HasLostRedundancy || status.Leader == self.ID && countVoters(status) < minRedundantVoters,
	}
	if status.Leader != 0 {
		shard.Leader = names.getName(status.Leader)
	}
	for _, follower := range status.Followers {
		shard.Followers = append(shard.Followers, client.GroupFollower{
			Machine: names.getName(follower.ID), Responsive: follower.IsResponsive, CaughtUp: follower.IsCaughtUp, CanLead: follower.CanLead, LagBytes: uint64(follower.LagBytes),
		})
	}
	described.Shards = []client.GroupShard{shard}
	return described
}

// machineBackend is the api.Backend of a machine's own requests. The accounts' go to a term.
type machineBackend struct {
	*Relay
	machine *groupMachine
}

// CheckReady implements api.Backend. A follower returns api.ErrNotLeader, because its readiness is its leader's.
func (b machineBackend) CheckReady() error {
	m := b.machine
	switch route, _ := m.FindRoute(); {
	case route.Term == nil && route.Leader == nil:
		return m.DescribeOutage()
	case route.Leader != nil && m.isDraining.Load():
		return errDraining
	}
	if current := m.serving.Load(); current != nil {
		return current.CheckReady()
	}
	return api.ErrNotLeader
}

// hostProblemCodes concern the host's own log, which has no account, or its readiness to serve one.
var hostProblemCodes = []problem.Code{problem.NotReady, problem.ReplicationUnhealthy, problem.ReplicationWarning}

// GetStatus implements api.Backend. It describes the group's node if this machine runs that, and otherwise the host.
func (b machineBackend) GetStatus() client.RelayStatus {
	m, host := b.machine, b.Relay.GetStatus()
	described, status := m.describeGroup(), host
	shard := described.Shards[0]
	status.Problems, status.ProblemDetails, status.Replicas, status.Ready = nil, nil, nil, shard.Outage == "" && !described.Draining
	if current := m.serving.Load(); current != nil {
		status = current.GetStatus()
		status.Reached, status.HeldLogs, status.VerifyingHeldLogs = host.Reached, host.HeldLogs, host.VerifyingHeldLogs
		status.Links, status.LinkBusySeconds = host.Links, host.LinkBusySeconds
		for name, count := range host.Counters {
			status.Counters[name] += count
		}
	}
	for index, member := range m.members {
		member.RunStep(func(clock.Instant, *group.Member) { status.Counters["group_log_syncs"] += m.syncs[index].Value })
	}
	status.RelayID, status.Group = described.RelayID, &described
	for _, listed := range host.ProblemDetails {
		if !slices.Contains(hostProblemCodes, problem.Code(listed.Code)) && !slices.Contains(status.ProblemDetails, listed) {
			api.AddProblems(&status, problem.Problem{Code: problem.Code(listed.Code), Message: listed.Message})
		}
	}
	if shard.Outage != "" {
		api.AddProblems(&status, problem.New(problem.NotReady, "Not ready: %s.", shard.Outage))
	} else if shard.LostRedundancy {
		api.AddProblems(&status, describeLostRedundancy(shard))
	}
	return status
}

func describeLostRedundancy(shard client.GroupShard) problem.Problem {
	var failed []string
	for _, follower := range shard.Followers {
		if !follower.Responsive || !follower.CaughtUp {
			failed = append(failed, follower.Machine)
		}
	}
	if len(failed) == 0 {
		return problem.New(problem.GroupDegraded, `The group has fewer than %d voters, so the loss of any stops it. Add one with "group invite" and "group join".`, minRedundantVoters)
	}
	return problem.New(problem.GroupDegraded, `The machines %s are unreachable or behind, and the group can lose %d more. Start them, or see "group replace --help".`,
		strings.Join(failed, ", "), shard.SpareVoters)
}
