package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

func (g *generator) addFault(offset time.Duration, action workload.Action, relays ...int) {
	g.load.Faults = append(g.load.Faults, workload.Fault{Offset: offset, Action: action, Relays: relays})
}

// addOutage adds a fault and its end, and returns the offset of the end. Bursts from and to an
// affected account precede it, so that the fault finds messages at every step of their lives.
func (g *generator) addOutage(offset time.Duration, action, undo workload.Action, relays ...int) time.Duration {
	g.addBursts(offset, relays...)
	// The longest outages exceed the deadline of a message.
	end := offset + g.drawDuration(choose[time.Duration](g, 0, 1, 3, 15, 15, 40, 40, 420)*time.Second)
	g.addFault(offset, action, relays...)
	g.addFault(end, undo, relays...)
	return end
}

func (g *generator) addBursts(offset time.Duration, relays ...int) {
	affected := slices.DeleteFunc(slices.Clone(g.hosted), func(account workload.Account) bool {
		return !slices.Contains(relays, int(g.load.Homes[account]))
	})
	if len(affected) > 0 {
		local, remote := choose(g, affected...), choose(g, g.hosted...)
		for step := range 9 {
			g.addSend(offset-g.drawDuration(2*time.Millisecond<<step), [2]workload.Account{local, remote})
			g.addSend(offset-g.drawDuration(2*time.Millisecond<<step), [2]workload.Account{remote, local})
		}
	}
}

// drawRelays returns one relay, 30% of them or half of them.
func (g *generator) drawRelays() []int {
	total := g.load.RelayCount
	return g.Perm(total)[:max(1, choose(g, 1, 1, total*3/10, total/2))]
}

// addProcessFaults adds faults that may overlap, also on one relay.
func (g *generator) addProcessFaults() {
	for range 1 + g.IntN(5) {
		action, undo := choose(g, workload.Kill, LosePower, workload.Pause), workload.Restart
		if action == workload.Pause {
			undo = workload.Resume
		}
		g.addOutage(g.drawDuration(faultPeriod), action, undo, g.drawRelays()...)
	}
}

func (g *generator) addPartitions() {
	for offset := g.drawDuration(faultPeriod / 2); offset < faultPeriod; offset += g.drawDuration(faultPeriod / 2) {
		action := choose(g, workload.Partition, workload.Partition, workload.PartitionOneWay, CutPaths)
		relays := g.drawRelays()
		if action == CutPaths {
			relays = g.Perm(g.load.RelayCount)
		}
		offset = g.addOutage(offset, action, workload.Heal, relays...)
	}
}

func (g *generator) addDegradation() { g.addOutage(g.drawDuration(faultPeriod/2), Degrade, Repair) }

// addDiskLoss takes data from one relay, possibly several times, and sometimes interrupts the restore.
func (g *generator) addDiskLoss() {
	g.hasDiskLoss = true
	relay := int(g.load.Homes[choose(g, g.hosted...)])
	for offset := g.drawDuration(faultPeriod / 3); offset < faultPeriod; offset += g.drawDuration(faultPeriod / 2) {
		g.addFault(offset, TakeBackup, relay)
		offset += g.drawDuration(faultPeriod / 2)
		if g.IntN(2) == 0 { // the disk is lost before, during or after a change of replicas
			g.addOutage(max(offset-g.drawDuration(15*time.Second>>g.IntN(8)), 0), choose(g, KillPrimary, KillReplicas), RestartReplicas, relay)
		}
		if g.IntN(3) == 0 {
			g.addFault(offset, RestoreKeys, relay)
		}
		action := choose(g, workload.Wipe, workload.Wipe, RestoreData, RestoreImage, FlipBits, FlipBits, RestoreKeys)
		offset = g.addOutage(offset, action, workload.Restart, relay)
		if g.IntN(3) == 0 {
			offset = g.addOutage(offset+g.drawDuration(4*time.Second>>g.IntN(6)), LosePower, workload.Restart, relay)
		}
	}
}

// addShutdown stops relays cleanly, backs them up, possibly reboots them, and returns the offset of their restart.
func (g *generator) addShutdown(offset time.Duration, relays ...int) time.Duration {
	offset = g.addOutage(offset, ShutDown, choose(g, workload.Kill, LosePower), relays...)
	g.addFault(offset, TakeBackup, relays...)
	g.addFault(offset, workload.Restart, relays...)
	return offset
}

// addRollback moves a relay's log inside a small partition, and then restores both of its directories
// from an earlier backup while the rest of that side is paused.
func (g *generator) addRollback() {
	g.hasDiskLoss = true
	relay := int(g.load.Homes[choose(g, g.hosted...)])
	others := slices.DeleteFunc(g.Perm(g.load.RelayCount), func(other int) bool { return other == relay })
	others = others[:1+g.IntN(min(choose(g, 4, 16), len(others)-1))]
	offset := g.drawDuration(faultPeriod / 3)
	if g.IntN(2) == 0 {
		g.addFault(offset, TakeBackup, relay)
	} else {
		offset = g.addShutdown(offset, relay) + choose(g, 0, g.drawDuration(time.Second))
	}
	g.addFault(offset, workload.Partition, append(slices.Clone(others), relay)...)
	offset += g.drawDuration(faultPeriod / 2)
	g.addFault(offset, workload.Heal)
	actions := choose(g, [2]workload.Action{RestoreKeysImage, RestoreImage}, [2]workload.Action{RestoreKeys, RestoreData})
	g.addFault(offset, actions[0], relay)
	g.addFault(offset, workload.Pause, others...)
	offset = g.addOutage(offset, actions[1], workload.Restart, relay)
	g.addFault(offset+g.drawDuration(faultPeriod), workload.Resume, others...)
}

func (g *generator) addDiskErrors() {
	g.addOutage(g.drawDuration(faultPeriod), choose(g, FillDisk, FailWrites), RepairDisk, g.IntN(g.load.RelayCount))
}

func (g *generator) addRareFaults() {
	all := g.Perm(g.load.RelayCount)
	if g.IntN(2) == 0 { // the relays remember their peers' endpoints from here on
		g.addFault(0, TakeBackup, all...)
	}
	if g.IntN(5) == 0 {
		g.addOutage(g.drawDuration(faultPeriod), choose(g, workload.Kill, LosePower), workload.Restart, all...)
	}
	if g.IntN(30) == 0 { // longer than an epoch is retained
		relays, offset := g.drawRelays(), g.drawDuration(faultPeriod/2)
		outage := choose(g, [2]workload.Action{workload.Kill, workload.Restart}, [2]workload.Action{workload.Pause, workload.Resume})
		g.addFault(offset, outage[0], relays...)
		g.addFault(offset+10*time.Minute+g.drawDuration(5*time.Minute), outage[1], relays...)
	}
	if all[0] >= bootstrapCount && g.IntN(5) == 0 {
		g.addFault(g.drawDuration(faultPeriod), ChangeAddress, all[0])
	}
}
