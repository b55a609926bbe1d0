package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstAccountSeed is the first seed whose scenario changes accounts and clocks. The promises about those
// assume that at most one of a relay's peers has a wrong clock, so these scenarios draw fewer other faults.
const FirstAccountSeed = 1 << 32

// quietPeriod is how long before and after the replacement of its key an account has no traffic.
const quietPeriod = 25 * time.Second

func (g *generator) resetClocks() {
	for index := range g.plan.Relays {
		g.plan.Relays[index].ClockSkew = 0
	}
}

func (g *generator) addAccountFaults() {
	g.resetClocks()
	choose(g, g.addMoves, g.addReplacement, g.addSuspend, g.addClockStep)()
}

func (g *generator) drawSkew() time.Duration {
	return choose[time.Duration](g, -1, 1) * choose(g, 90*time.Second, g.drawDuration(5*time.Minute))
}

// drawOtherRelay returns a relay that is not in excluded.
func (g *generator) drawOtherRelay(excluded ...int) int {
	return slices.DeleteFunc(g.Perm(g.load.RelayCount), func(relay int) bool { return slices.Contains(excluded, relay) })[0]
}

// addPendingSends makes sender write, around offset, to accounts of a relay that is then down for a while.
func (g *generator) addPendingSends(offset time.Duration, sender workload.Account, runningRelays ...int) {
	down := g.drawOtherRelay(runningRelays...)
	g.addFault(max(0, offset-10*time.Second), workload.Kill, down)
	g.addFault(offset+choose(g, 20*time.Second, 2*time.Minute, 7*time.Minute), workload.Restart, down)
	for _, recipient := range g.hosted {
		if int(g.load.Homes[recipient]) == down || recipient == sender {
			g.addSend(offset-g.drawDuration(10*time.Second), [2]workload.Account{sender, recipient})
		}
	}
}

// addMoves moves a busy account to a relay with a wrong clock, and sometimes back.
func (g *generator) addMoves() {
	account := g.pairs[1][0]
	from := int(g.load.Homes[account])
	to := g.drawOtherRelay(from)
	g.plan.Relays[to].ClockSkew, g.plan.Relays[from].ClockSkew = g.drawSkew(), choose(g, 0, g.drawSkew())
	move := Move{Offset: 15*time.Second + g.drawDuration(faultPeriod), Transit: choose(g, 0, 5*time.Second, time.Minute), Account: account, To: to}
	g.addPendingSends(move.Offset, account, from, to)
	g.plan.Moves = append(g.plan.Moves, move)
	if g.IntN(2) == 0 {
		g.plan.Moves = append(g.plan.Moves, Move{Offset: move.Offset + move.Transit + 20*time.Second, Account: account, To: from})
	}
	g.quietAfter = move.Offset + move.Transit + 25*time.Second
}

// addReplacement creates a busy account again on a relay that has restarted less often than its first home.
func (g *generator) addReplacement() {
	account, plan := g.pairs[1][0], g.plan
	home := int(g.load.Homes[account])
	g.addOutage(0, workload.Kill, workload.Restart, home)
	offset := g.load.Faults[len(g.load.Faults)-1].Offset + faultPeriod + quietPeriod
	index, _ := plan.Epochs[0].Snapshot.FindHandle(g.load.Handles[account])
	plan.Epochs = append(plan.Epochs, epochtest.Next(plan.Epochs[0], epochtest.Change{Seed: g.Uint64(), Rekey: []graph.Index{index}}))
	plan.Clients[account].ReadDelay = 0
	plan.Replacements = append(plan.Replacements, Replacement{Offset: offset, Account: account, NewHome: g.drawOtherRelay(home)})
	g.addFault(offset-plan.LeadTime-5*time.Second, workload.Epoch)
	for _, start := range []time.Duration{offset - 2*quietPeriod, offset + quietPeriod} {
		for range 10 {
			g.addSend(start+g.drawDuration(quietPeriod), g.pairs[1])
			g.addSend(start+g.drawDuration(quietPeriod), [2]workload.Account{g.pairs[1][1], account})
		}
	}
	g.quietAfter = offset + quietPeriod
}

// isNearReplacement reports whether row could put the two mailboxes of a replaced account in use at once.
func (g *generator) isNearReplacement(row workload.Send) bool {
	return slices.ContainsFunc(g.plan.Replacements, func(replacement Replacement) bool {
		return (row.Sender == replacement.Account || row.Recipient == replacement.Account) && (row.Offset()-replacement.Offset).Abs() < quietPeriod
	})
}

// addSuspend suspends machines during epoch changes, sometimes for longer than an epoch is retained.
func (g *generator) addSuspend() {
	g.addEpochs()
	relays, offset := g.drawRelays(), g.drawDuration(faultPeriod/2)
	if g.IntN(3) > 0 {
		g.addOutage(offset, Suspend, workload.Resume, relays...)
		return
	}
	g.addFault(offset, Suspend, relays...)
	g.addFault(offset+16*time.Minute, workload.Resume, relays...)
}

// addClockStep steps the clock of a relay that has pending messages, and restarts it then or later.
func (g *generator) addClockStep() {
	account := g.pairs[1][0]
	home, offset := int(g.load.Homes[account]), 15*time.Second+g.drawDuration(faultPeriod)
	g.addPendingSends(offset, account, home)
	g.plan.ClockSteps = append(g.plan.ClockSteps, ClockStep{Offset: offset, Skew: g.drawSkew(), Relay: home})
	offset += choose(g, 0, 5*time.Second)
	// A restart keeps the expiry on the monotonic clock, and a reboot does not.
	g.addFault(offset, [2]workload.Action{workload.Kill, LosePower}[g.plan.Seed%2], home)
	g.addFault(offset+choose(g, time.Second, time.Minute), workload.Restart, home)
}
