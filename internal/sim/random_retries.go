package sim

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstAutoRetrySeed is the first seed whose clients send with auto-retry, to relays that stay down beyond the deadline.
const FirstAutoRetrySeed = 2 << 32

// addAutoRetryFaults adds a long outage to other faults. Meanwhile the epoch of the waiting messages may be
// dropped, and their sender's relay may restart or their sender move.
func (g *generator) addAutoRetryFaults() {
	for index := range g.plan.Clients {
		g.plan.Clients[index].AutoRetryPercent, g.plan.Clients[index].CancelsOverdue = choose(g, 0, 50, 100, 100), g.IntN(4) == 0
	}
	offset, duration := g.drawDuration(faultPeriod/2), 5*time.Minute+g.drawDuration(choose(g, time.Minute, 20*time.Minute))
	sender := g.pairs[1][0]
	g.plan.Clients[sender].AutoRetryPercent = choose(g, 50, 100)
	home := int(g.load.Homes[sender])
	down := g.drawOtherRelay(home)
	outage := choose(g, [2]workload.Action{LosePower, workload.Restart}, [2]workload.Action{Suspend, workload.Resume})
	g.addFault(offset, outage[0], down)
	g.addFault(offset+duration, outage[1], down)
	for _, recipient := range g.hosted {
		if int(g.load.Homes[recipient]) == down {
			for range 10 {
				g.addSend(offset+g.drawDuration(duration), [2]workload.Account{sender, recipient})
			}
		}
	}
	switch g.IntN(3) {
	case 0:
		g.addRelayFaults()
	case 1:
		g.addEpochs()
		g.addOutage(offset+g.drawDuration(duration), choose(g, workload.Kill, LosePower, workload.Wipe), workload.Restart, home)
	default:
		g.resetClocks()
		move := Move{Offset: offset + 15*time.Second + g.drawDuration(duration), Transit: choose(g, 0, time.Minute), Account: sender, To: g.drawOtherRelay(home, down)}
		g.plan.Relays[move.To].ClockSkew = choose(g, 0, g.drawSkew())
		g.plan.Moves, g.quietAfter = append(g.plan.Moves, move), move.Offset+move.Transit+5*time.Second
	}
}
