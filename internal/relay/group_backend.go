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
