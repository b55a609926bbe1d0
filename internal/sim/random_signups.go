package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstSignUpSeed is the first seed whose scenario has invitations and sign-ups, at a relay that loses a disk or is rolled back.
const FirstSignUpSeed = 6 << 32

func (g *generator) addSignUpFaults() {
	choose(g, g.addDiskLoss, g.addDiskLoss, g.addRollback)()
	isBackup := func(fault workload.Fault) bool { return fault.Action == TakeBackup }
	home := g.load.Faults[slices.IndexFunc(g.load.Faults, isBackup)].Relays[0]
	// The commands come just before and after the relay's faults, and some applicants long after the last.
	offsets := []time.Duration{0}
	for _, fault := range g.load.Faults {
		offsets = append(offsets, min(fault.Offset, faultPeriod))
	}
	for range 4 + g.IntN(8) {
		offset := max(0, choose(g, offsets...)+choose[time.Duration](g, -1, 1)*g.drawShortDuration())
		first := choose(g, g.drawShortDuration(), max(0, choose(g, offsets...)-offset-g.drawShortDuration()))
		delays := []time.Duration{first, first + g.drawShortDuration(), faultPeriod + g.drawDuration(faultPeriod)}
		g.plan.Invitations = append(g.plan.Invitations, Invitation{Offset: offset, Relay: home, Delays: delays, LosesPower: g.IntN(8) == 0})
		if g.IntN(4) == 0 {
			g.addOutage(offset+first+g.drawShortDuration(), choose(g, workload.Kill, LosePower), workload.Restart, home)
		}
	}
	if g.plan.Relays[home].ShardCount = choose(g, 1, 1, 3); g.plan.Relays[home].ShardCount > 1 {
		g.plan.Rebalances = append(g.plan.Rebalances, Rebalance{Offset: g.drawDuration(faultPeriod), Relay: home})
	}
	g.plan.LeadTime = choose(g, 0, 2*time.Second)
	for _, fault := range g.load.Faults {
		g.quietAfter = max(g.quietAfter, fault.Offset+faultPeriod) // the commands that a fault has interrupted are repeated after it
	}
}
