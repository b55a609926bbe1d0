package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstGroupSeed is the first seed whose scenario has a group, with about half of the accounts.
const FirstGroupSeed = 4 << 32

// FirstSpreadGroupSeed is the first whose group has several shards, and may have more machines than voters.
const FirstSpreadGroupSeed = 5 << 32

// addGroupFaults aims faults at the leader and its followers, and sometimes adds those of all other scenarios.
func (g *generator) addGroupFaults() {
	machines := g.placeGroup()
	if g.IntN(2) == 0 {
		g.addRelayFaults()
	}
	lossy := choose(g, machines...) // the one machine whose disk loses data
	g.addFault(0, TakeBackup, lossy)
	for offset := g.drawDuration(faultPeriod / 6); offset < faultPeriod; offset += g.drawDuration(choose(g, time.Second, faultPeriod/4)) {
		target := choose(g, machines...)
		if g.IntN(3) > 0 {
			g.addFault(offset, Lead, target)
			offset += g.drawShortDuration()
		}
		g.addBursts(offset, machines[0])
		switch draw := g.IntN(10); {
		case draw == 0:
			g.addFault(offset, Replace, target)
		case draw == 1:
			g.addFault(offset, TakeBackup, lossy)
		case draw < 6 && target == lossy && !g.hasDiskLoss:
			g.addShortOutage(offset, choose(g, workload.Wipe, RestoreData, RestoreImage, FlipBits), workload.Restart, target)
		case draw < 4:
			g.addShortOutage(offset, choose(g, workload.Partition, workload.PartitionOneWay), workload.Heal, target)
		case draw < 5:
			g.addShortOutage(offset, CutPaths, workload.Heal, choose(g, machines...), target, choose(g, machines...))
		case draw < 7:
			g.addShortOutage(offset, workload.Pause, workload.Resume, target)
		default:
			g.addShortOutage(offset, choose(g, workload.Kill, LosePower), workload.Restart, target)
		}
	}
}

// placeGroup returns the relays that it has made machines.
func (g *generator) placeGroup() (machines []int) {
	planned := GroupPlan{VoterCount: choose(g, 3, 3, 3, 5), Latency: choose(g, 100*time.Microsecond, time.Millisecond, 20*time.Millisecond)}
	if planned.MachineCount, planned.ShardCount = planned.VoterCount, 1; g.plan.Seed >= FirstSpreadGroupSeed {
		planned.MachineCount, planned.ShardCount = min(planned.VoterCount+choose(g, 0, 0, 1, 3), group.MaxVoters, g.load.RelayCount-1), choose(g, 2, 3, 4, 6)
	}
	machines = g.Perm(g.load.RelayCount)[:min(planned.MachineCount+g.IntN(3), g.load.RelayCount-1)]
	planned.Machines = machines
	for index, account := range g.hosted {
		if index%3 == 0 || slices.Contains(machines, int(g.load.Homes[account])) {
			g.load.Homes[account] = int32(machines[0])
		}
	}
	g.plan.Groups = append(g.plan.Groups, planned)
	return machines
}

// addShortOutage mostly ends around the time of an election, when a deposed leader's packets are still in flight.
func (g *generator) addShortOutage(offset time.Duration, action, undo workload.Action, relays ...int) {
	g.addFault(offset, action, relays...)
	g.addFault(offset+g.drawDuration(choose[time.Duration](g, 1, 2, 2, 10, 40, 400)*time.Second), undo, relays...)
}
