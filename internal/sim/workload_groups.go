package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// defaultVoterCount is that of "group create".
const defaultVoterCount = 3

// ConvertToGroup makes a relay of the workload a group, as "meshlab bench --groups" does. Its other machines are added as
// relays without accounts. latency is that of a frame between two machines.
func (p *Plan) ConvertToGroup(relay, machineCount, shardCount int, latency time.Duration) {
	load, machines := p.Workload, []int{relay}
	for ; len(machines) < machineCount; load.RelayCount++ {
		machines = append(machines, load.RelayCount)
	}
	p.Groups = append(p.Groups, GroupPlan{
		Machines: machines, MachineCount: machineCount, VoterCount: defaultVoterCount, ShardCount: shardCount, Latency: latency, IsOneRelay: true,
	})
	for index, fault := range load.Faults {
		if fault.Action.ChangesPartition() && slices.Contains(fault.Relays, relay) {
			load.Faults[index].Relays = slices.Concat(fault.Relays, machines[1:])
		}
	}
	p.Clients = append(p.Clients, make([]ClientProfile, max(len(load.Homes)-len(p.Clients), 0))...)
	for account, home := range load.Homes {
		if int(home) == relay {
			p.Clients[account].RepeatsUnconfirmed, p.Clients[account].WaitsForRelay = true, true
		}
	}
}

// selectFaultTargets returns the relays that an action on r hits. In a group that is one relay, it is the machine that leads
// the most shards, unless it brings back those that earlier faults have stopped.
func (r *relay) selectFaultTargets(action workload.Action) (targets []*relay) {
	if r.machine == nil || !r.machine.group.plan.IsOneRelay {
		return []*relay{r}
	}
	g := r.machine.group
	var leaders []layout.MachineID
	for _, s := range g.shards {
		if leader, _ := s.findLeader(); leader != nil {
			leaders = append(leaders, leader.machine.id)
		}
	}
	var busiest *machine
	for _, m := range g.machines {
		if !m.relay.IsRunning() {
			targets = append(targets, m.relay)
		} else if busiest == nil || layout.CountShards(leaders, m.id) > layout.CountShards(leaders, busiest.id) {
			busiest = m
		}
	}
	if action == workload.Resume || action == workload.OutageEnd || action == workload.Restart && len(targets) > 0 || busiest == nil {
		return targets
	}
	return []*relay{busiest.relay}
}
