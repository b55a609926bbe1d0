package sim

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// FirstLimitSeed is the first seed whose scenario exhausts small logs and shares. Its relays must refuse sends and fail
// deliveries, so it has no Plan.QuietAt.
const FirstLimitSeed = 7 << 32

// addLimitFaults lets a few accounts write to lists with a recipient whose relay is down, while their own relay or
// the machines of their group restart repeatedly.
func (g *generator) addLimitFaults() {
	const duration = 2 * faultPeriod
	g.plan.ReplayCheckInterval = duration / 12
	delivery, replica := &g.plan.Limits.Delivery, &g.plan.Limits.Replica
	replica.MaxLogBytes, replica.MinSegmentBytes, replica.MaxSegmentBytes = choose[int64](g, 512<<10, 1<<20), 16<<10, 32<<10
	delivery.CheckpointBytes, delivery.CompactionSlackBytes = choose[int64](g, 2<<10, 64<<10), choose[int64](g, 16<<10, 128<<10)
	delivery.HistoryMessages, delivery.FailedMessages = choose(g, 128, 256), choose(g, 16, delivery.FailedMessages)

	restarted := []int{int(g.load.Homes[g.pairs[1][0]])}
	if g.IntN(2) == 0 {
		restarted = g.placeGroup()
	}
	listAccountsAt := func(relay int) []workload.Account {
		return slices.DeleteFunc(slices.Clone(g.hosted), func(account workload.Account) bool { return int(g.load.Homes[account]) != relay })
	}
	senders, down := listAccountsAt(restarted[0]), g.drawOtherRelay(restarted...)
	g.addFault(g.drawDuration(duration/2), LosePower, down)
	g.addFault(duration, workload.Restart, down)
	for offset := g.drawDuration(duration / 8); offset < duration; offset += 4*time.Second + g.drawDuration(duration/8) {
		target := choose(g, restarted...)
		g.addFault(offset, choose(g, workload.Kill, LosePower), target)
		g.addFault(offset+time.Second, workload.Restart, target)
		if len(restarted) > 1 {
			g.addFault(offset+3*time.Second, Lead, target)
		}
	}
	for range 600 {
		recipients := choose(g, g.hosted, append(listAccountsAt(down), g.hosted[0]))
		g.addSend(g.drawDuration(duration), [2]workload.Account{choose(g, senders...), choose(g, recipients...)})
	}
	g.sortWorkload()
	g.addRecipients()
}

func (g *generator) sortWorkload() {
	slices.SortStableFunc(g.load.Faults, func(a, b workload.Fault) int { return cmp.Compare(a.Offset, b.Offset) })
	slices.SortStableFunc(g.load.Trace, func(a, b workload.Send) int { return cmp.Compare(a.OffsetMS, b.OffsetMS) })
}
