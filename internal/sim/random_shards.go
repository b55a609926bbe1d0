package sim

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstShardSeed is the first seed whose scenario has relays with several shards, and an operator who rebalances them,
// creates accounts, changes tokens and moves accounts while relays fail.
const FirstShardSeed = 3 << 32

// addShardFaults gives one relay half of the accounts. Those begin on its first shard, so its first rebalance moves most of them.
func (g *generator) addShardFaults() {
	moved := g.pairs[1][0]
	large := int(g.load.Homes[moved])
	other := g.drawOtherRelay(large)
	for index, account := range g.hosted {
		if index%2 == 0 {
			g.load.Homes[account] = int32(large)
		}
	}
	g.plan.Relays[large].ShardCount, g.plan.Relays[other].ShardCount = 2+g.IntN(3), 1+g.IntN(3)
	isMoving := g.IntN(3) == 0
	offsets := []time.Duration{g.drawDuration(faultPeriod / 2), g.drawDuration(faultPeriod), g.drawDuration(faultPeriod)}
	for _, offset := range offsets {
		g.plan.Rebalances = append(g.plan.Rebalances, Rebalance{Offset: offset, Relay: large})
		g.addOperatorCommands(offset, large)
		g.interruptCommand(offset, large)
	}
	if isMoving {
		g.addInterruptedMove(moved, choose(g, offsets...), other)
	} else {
		g.addRelayFaults()
	}
	g.quietAfter += faultPeriod // the commands that a fault has interrupted are repeated after it
}

// addOperatorCommands creates accounts on relay and changes tokens, mostly of its accounts, around offset.
func (g *generator) addOperatorCommands(offset time.Duration, relay int) {
	drawOffset := func() time.Duration { return max(0, offset+choose[time.Duration](g, -1, 1)*g.drawShortDuration()) }
	for range 3 {
		g.plan.Creations = append(g.plan.Creations, Creation{Offset: drawOffset(), Relay: relay})
	}
	for range 4 {
		account := choose(g, g.pairs[1][0], g.hosted[g.IntN(len(g.hosted))&^1], choose(g, g.hosted...))
		g.addSend(drawOffset(), [2]workload.Account{account, choose(g, g.hosted...)}) // which gives it a client
		g.plan.TokenChanges = append(g.plan.TokenChanges, TokenChange{Offset: drawOffset(), Lifetime: choose(g, 0, 1+g.drawShortDuration(), 1+g.drawShortDuration()), Account: account})
	}
}

// drawShortDuration is as likely to fall within one commit as within a whole move, whatever the plan's latency.
func (g *generator) drawShortDuration() time.Duration {
	return g.drawDuration(4 * time.Second >> g.IntN(10))
}

// interruptCommand sometimes stops relay, or keeps it from committing, soon after offset. The outage ends before any notice is due.
func (g *generator) interruptCommand(offset time.Duration, relay int) {
	if g.IntN(3) == 0 {
		return
	}
	outage := choose(g,
		[2]workload.Action{workload.Kill, workload.Restart}, [2]workload.Action{LosePower, workload.Restart},
		[2]workload.Action{workload.Pause, workload.Resume}, [2]workload.Action{workload.Partition, workload.Heal})
	offset += g.drawShortDuration()
	g.addFault(offset, outage[0], relay)
	g.addFault(offset+g.drawDuration(choose(g, time.Second, 20*time.Second)), outage[1], relay)
}

// addInterruptedMove moves account around offset, during a rebalance of its home.
func (g *generator) addInterruptedMove(account workload.Account, offset time.Duration, destination int) {
	g.resetClocks()
	move := Move{Offset: offset + g.drawShortDuration(), Transit: choose(g, 0, 5*time.Second), Account: account, To: destination, IsDiscarded: g.IntN(2) == 0}
	g.plan.Moves = append(g.plan.Moves, move)
	g.interruptCommand(move.Offset+move.Transit, destination)
	g.quietAfter = faultPeriod
}
