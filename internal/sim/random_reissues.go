package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstReissueSeed is the first seed whose clients cancel and retry messages to lists, while their accounts move and their
// relays have short outages.
const FirstReissueSeed = 8 << 32

// addReissueFaults aims traffic and faults at a few accounts and three relays, so that most messages meet several of them.
func (g *generator) addReissueFaults() {
	g.resetClocks()
	g.plan.ReissuedPercent = choose(g, 30, 80)
	g.plan.Conditions.Latency = choose(g, g.plan.Conditions.Latency, 40*time.Millisecond) // so that requests fall within a commit
	relays := g.Perm(g.load.RelayCount)[:3]
	g.hosted = g.hosted[:min(len(g.hosted), 6)]
	for _, account := range g.hosted {
		g.load.Homes[account] = int32(choose(g, relays...))
		profile := &g.plan.Clients[account]
		profile.RetriesFailed, profile.AutoRetryPercent, profile.ReadDelay = false, choose(g, 0, 0, 30), choose(g, 0, 0, profile.ReadDelay/10)
		g.addSend(0, [2]workload.Account{account, account}) // which gives it a client
	}
	for index := range g.pairs {
		g.pairs[index] = [2]workload.Account{choose(g, g.hosted...), choose(g, g.hosted...)}
	}
	for range 60 {
		offset, pair := g.drawDuration(faultPeriod), choose(g, g.pairs...)
		for range 1 + g.IntN(6) {
			g.addSend(offset+g.drawDuration(200*time.Millisecond), pair)
		}
	}
	for _, pair := range g.pairs[:choose(g, 0, 1, 3)] {
		if pair[0] != pair[1] {
			g.plan.Blocks = append(g.plan.Blocks, Block{Offset: g.drawDuration(faultPeriod / 2), Duration: g.drawDuration(10 * time.Second), Sender: pair[0], Recipient: pair[1]})
		}
	}
	for _, account := range g.hosted[:choose(g, 0, 1, 2, 2)] {
		g.addMoveSequence(account, relays)
	}
	for index, relay := range relays {
		g.addShortOutages(relay, index == 0 && g.IntN(2) == 0)
	}
	if large := int(g.load.Homes[g.hosted[0]]); g.IntN(2) == 0 {
		g.load.Homes[g.hosted[len(g.hosted)-1]], g.plan.Relays[large].ShardCount = int32(large), 2
		g.plan.Rebalances = []Rebalance{{Offset: g.drawDuration(faultPeriod / 4), Relay: large}, {Offset: g.drawDuration(faultPeriod), Relay: large}}
	}
	if g.IntN(2) == 0 {
		offset := g.drawDuration(faultPeriod)
		g.addFault(offset, Degrade)
		g.addFault(offset+g.drawDuration(faultPeriod/2), Repair)
	}
	if g.IntN(3) == 0 {
		g.addEpochs()
	}
	g.quietAfter = 2 * faultPeriod
}

// addMoveSequence moves account up to four times among relays.
func (g *generator) addMoveSequence(account workload.Account, relays []int) {
	var first Move
	home, count := int(g.load.Homes[account]), 1+g.IntN(4)
	for move := &first; count > 0; move, count = move.Next, count-1 {
		home = choose(g, slices.DeleteFunc(slices.Clone(relays), func(relay int) bool { return relay == home })...)
		*move = Move{Offset: g.drawDuration(faultPeriod / 4), Transit: choose(g, 0, g.drawShortDuration()), Account: account, To: home, IsDiscarded: g.IntN(2) == 0}
		if count > 1 {
			move.Next = &Move{}
		}
	}
	g.plan.Moves = append(g.plan.Moves, first)
}

// addShortOutages stops relay repeatedly, also while its disk is full. Each outage ends before any notice is due.
func (g *generator) addShortOutages(relay int, losesDisk bool) {
	drawLength := func() time.Duration { return g.drawDuration(choose(g, time.Second/10, time.Second, 10*time.Second)) }
	for offset := g.drawDuration(faultPeriod / 2); offset < faultPeriod; offset += g.drawDuration(faultPeriod) {
		g.addFault(offset, FillDisk, relay)
		offset += g.drawDuration(faultPeriod / 4)
		g.addFault(offset, RepairDisk, relay)
	}
	outages := [][2]workload.Action{
		{workload.Kill, workload.Restart}, {LosePower, workload.Restart}, {ShutDown, workload.Restart}, {workload.Pause, workload.Resume},
		{workload.Partition, workload.Heal}, {workload.PartitionOneWay, workload.Heal},
	}
	if losesDisk {
		outages = append(outages, [2]workload.Action{workload.Wipe, workload.Restart})
	}
	meanInterval := choose(g, 5*time.Second, 15*time.Second)
	for offset := g.drawDuration(2 * meanInterval); offset < faultPeriod; offset += g.drawDuration(2 * meanInterval) {
		outage := choose(g, outages...)
		g.addBursts(offset, relay)
		g.addFault(offset, outage[0], relay)
		offset += drawLength()
		g.addFault(offset, outage[1], relay)
	}
}
