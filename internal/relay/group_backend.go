package relay

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// minRedundantVoters is the least size at which a shard survives the loss of a machine.
const minRedundantVoters = 3

var errDraining = message.RefuseTemporarily(message.CodeNotReady, "this machine is draining")

// machineBackend is the api.Backend of a machine's own requests. The accounts' go to a term.
type machineBackend struct {
	*Relay
	machine *groupMachine
}

// CheckReady implements api.Backend. All machines see the same shards, and a load balancer must not lose all of them over one. So it
// ignores a change of leader, for which requests wait, and a shard's lasting outage while others are ready. A machine that cannot
// lead is ready too, because it forwards. One that has just started, or is cut off from most others, is not.
func (b machineBackend) CheckReady() (lastingOutage error) {
	m := b.machine
	if m.isDraining.Load() && len(m.listServingTerms()) == 0 {
		return errDraining
	}
	view, now, hasReadyShard := m.view.Load(), b.systemClock.readClock(), false
	for index := range m.shards {
		readyAt := view.shards[index].readyAt
		switch isLasting, err := m.checkShardReady(view, index); {
		case err == nil:
			hasReadyShard = true
		case isLasting || readyAt != 0 && now.Sub(readyAt) > api.RouteTimeout:
			lastingOutage = cmp.Or(lastingOutage, err)
		case readyAt != 0 && view.hearsMajority() && !view.isRemoved:
			hasReadyShard = true
		default:
			return err
		}
	}
	if hasReadyShard {
		return nil
	}
	return lastingOutage
}

// checkShardReady returns why the shard at index would not take a request at once. isLasting is set if that would no longer wait for a leader.
func (m *groupMachine) checkShardReady(view *groupView, index int) (isLasting bool, err error) {
	routes, viewed := groupRoutes{m}, &view.shards[index]
	route, _ := routes.FindRoute(index)
	switch current := m.shards[index].serving.Load(); {
	case current != nil && route.Term != nil:
		return false, current.CheckReady()
	case route.Leader != nil && viewed.detour != 0:
	case route.Leader == nil || !viewed.IsServing:
		return route.OutageDuration > api.RouteTimeout, routes.DescribeOutage(index)
	case viewed.Refusal != "":
		return false, message.RefuseTemporarily(message.CodeNotReady, "%s", viewed.Refusal)
	}
	return false, nil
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

// GetStatus implements api.Backend. It describes the shards that this machine leads, or else the host.
func (b machineBackend) GetStatus() client.RelayStatus {
	m, host := b.machine, b.Relay.GetStatus()
	described, status := m.describeGroup(), host
	status.Problems, status.ProblemDetails, status.Replicas = nil, nil, nil
	m.formerCounters.mutex.Lock()
	terms, formerCounts := m.listServingTerms(), maps.Clone(m.formerCounters.values)
	m.formerCounters.mutex.Unlock()
	if len(terms) > 0 {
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
	for name, count := range formerCounts {
		status.Counters[name] += count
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
	for _, shard := range m.shards {
		if failure := shard.failure.Load(); failure != nil && shard.member.Load() != nil {
			api.AddProblems(&status, problem.New(problem.GroupReplayFailed, "This machine stores shard %d, but cannot lead it: %v. Install the latest release that any machine runs.", shard.index, *failure))
		}
	}
	api.AddProblems(&status, m.listDiskProblems()...)
	if outage := described.FindOutage(); outage != "" {
		api.AddProblems(&status, problem.New(problem.NotReady, "Not ready: %s.", outage))
	}
	if !m.view.Load().isRemoved {
		api.AddProblems(&status, describeLostRedundancy(described)...)
	}
	return status
}

// listDiskProblems names each machine whose disk is full or stalled. The code of this machine's own names the cause too, so that an alert has both.
func (m *groupMachine) listDiskProblems() (problems []problem.Problem) {
	reports := m.view.Load().reports
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		addProblem := func(hasFault func(memberReport) bool, code problem.Code, format string) {
			if id != m.settings.Self.ID {
				code = problem.GroupDegraded
			}
			if slices.ContainsFunc(slices.Collect(maps.Values(reports[id].Members)), hasFault) {
				problems = append(problems, problem.New(code, format, m.formatNames(id)))
			}
		}
		addProblem(func(member memberReport) bool { return member.IsDiskFull }, problem.GroupDiskFull,
			"The data disk of machine %s is full. A shard takes new messages only while most of its machines have space. Free some, or enlarge the disk.")
		addProblem(func(member memberReport) bool { return member.IsDiskStalled && !member.IsDiskFull }, problem.GroupDiskStalled,
			"The data disk of machine %s does not complete its reads or writes, so the others lead its shards. Check the disk, or replace the machine.")
	}
	return problems
}

// describeLostRedundancy also names an unreachable machine that no shard misses, such as one that is joining. It returns nothing if a disk that listDiskProblems names is the only cause.
func describeLostRedundancy(status client.GroupStatus) []problem.Problem {
	var failed []string
	for _, machine := range status.Machines {
		if !machine.Reachable {
			failed = append(failed, machine.Name)
		}
	}
	for _, shard := range status.Shards {
		for _, follower := range shard.Followers {
			if shard.LostRedundancy && (!follower.Responsive || !follower.CaughtUp) {
				failed = append(failed, follower.Machine)
			}
		}
	}
	if slices.Sort(failed); len(failed) == 0 {
		if !slices.ContainsFunc(status.Shards, func(shard client.GroupShard) bool {
			return shard.LostRedundancy && len(shard.Voters) < minRedundantVoters
		}) {
			return nil
		}
		return []problem.Problem{problem.New(problem.GroupDegraded, `The group has fewer than %d voters, so the loss of any stops it. Add one with "group invite" and "group join".`, minRedundantVoters)}
	}
	return []problem.Problem{problem.New(problem.GroupDegraded, `The machines %s are unreachable or behind, and the group can lose %d more. Start them, or see "group replace --help".`,
		strings.Join(slices.Compact(failed), ", "), status.CountSpareVoters())}
}
