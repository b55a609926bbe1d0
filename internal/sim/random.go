package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// faultPeriod is the part of a random scenario in which faults start.
const faultPeriod = time.Minute

// generator draws a random scenario. Each seed enables its own subset of the fault kinds, which
// reaches deep states of one kind more often than a uniform mixture does.
type generator struct {
	*rand.Rand
	plan   *Plan
	load   *workload.Workload
	hosted []workload.Account
	pairs  [][2]workload.Account // the conversations that carry most messages

	hasDiskLoss bool
	quietAfter  time.Duration // the end of the changes that are not in load.Faults
}

// NewRandomPlan returns the scenario of seed: a small mesh whose limits force multi-hop routes, a
// minute of overlapping faults under load, and sends after the recovery. At most one relay's disks
// lose data, which is the fault model of the promises.
func NewRandomPlan(seed uint64) *Plan {
	hasLists := seed >= FirstListSeed || seed >= FirstReissueSeed && seed%4 > 0
	seed %= FirstListSeed
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 1)), load: new(workload.Workload)}
	g.load.RelayCount = choose(g, 3, 4, 6, 10, 16, 24, 32)
	if seed >= FirstAccountSeed { // a relay then still has two peers with right clocks
		g.load.RelayCount = max(g.load.RelayCount, 6)
	}
	if seed >= FirstShardSeed { // each shard links to the other relays
		g.load.RelayCount = min(g.load.RelayCount, 10)
	}
	g.plan = NewPlan(seed, g.load, epochtest.New(8+g.load.RelayCount*choose(g, 1, 1, 3), seed))
	g.placeAccounts()
	g.drawEnvironment()
	g.scaleLimits()
	switch {
	case seed >= FirstReissueSeed:
		g.addReissueFaults()
	case seed >= FirstLimitSeed:
		g.addLimitFaults()
		return g.plan
	case seed >= FirstSignUpSeed:
		g.addSignUpFaults()
	case seed >= FirstGroupSeed:
		g.addGroupFaults()
	case seed >= FirstShardSeed:
		g.addShardFaults()
	case seed >= FirstAutoRetrySeed:
		g.addAutoRetryFaults()
	case seed >= FirstAccountSeed:
		g.addAccountFaults()
	default:
		g.addRelayFaults()
	}
	g.orphanEpochs()
	g.plan.QuietAt = g.computeQuietOffset()
	g.addSends(0, faultPeriod, 150)
	g.addSends(0, g.plan.QuietAt+recoveryTimeout, 50)
	g.addSends(g.plan.QuietAt+recoveryTimeout, 2*time.Second, 30)
	g.load.Trace = slices.DeleteFunc(g.load.Trace, g.isNearReplacement)
	g.sortWorkload()
	if hasLists {
		g.addRecipients()
	}
	return g.plan
}

func (g *generator) addRelayFaults() {
	for _, addFaults := range []func(){
		g.addProcessFaults, g.addPartitions, g.addDegradation, g.addDiskLoss, g.addDiskErrors, g.addEpochs,
	} {
		if g.IntN(2) == 0 {
			addFaults()
		}
	}
	g.addRareFaults()
	for range choose(g, 0, 0, 1, 3) {
		g.addShutdown(g.drawDuration(faultPeriod), g.drawRelays()...)
	}
	if !g.hasDiskLoss && g.IntN(2) == 0 {
		g.addRollback()
	}
}

func choose[T any](g *generator, options ...T) T { return options[g.IntN(len(options))] }

func (g *generator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(g.Int64N(int64(limit) + 1))
}

func (g *generator) placeAccounts() {
	snapshot, hostedShare, isSkewed := g.plan.Epochs[0].Snapshot, choose(g, 0.3, 0.9, 0.9), g.IntN(4) == 0
	for index := range graph.Index(snapshot.AccountCount()) {
		account := g.load.AddAccount(snapshot.Handle(index))
		if index >= 2 && g.Float64() >= hostedShare {
			continue
		}
		home := g.IntN(g.load.RelayCount)
		if isSkewed && g.IntN(2) == 0 {
			home = g.load.RelayCount - 1
		}
		g.load.HostAccount(snapshot.Handle(index), home)
		g.hosted = append(g.hosted, account)
	}
	for range 8 {
		g.pairs = append(g.pairs, [2]workload.Account{choose(g, g.hosted...), choose(g, g.hosted...)})
	}
	if g.IntN(8) == 0 { // possibly an account that is hosted nowhere
		g.pairs[0][1] = workload.Account(g.IntN(len(g.load.Homes)))
	}
}

func (g *generator) drawEnvironment() {
	const millisecond = time.Millisecond
	plan := g.plan
	plan.Warmup = choose(g, 0, 10*time.Second)
	plan.Conditions = simnet.Conditions{Latency: choose(g, millisecond/10, 5*millisecond, 40*millisecond), Jitter: millisecond}
	plan.Degraded = simnet.Conditions{
		Latency: g.drawDuration(150 * millisecond), Jitter: g.drawDuration(200 * millisecond),
		LossRate: choose(g, 0.01, 0.1, 0.3), DuplicationRate: choose(g, 0, 0.2), ReorderRate: choose(g, 0, 0.3),
	}
	skewRange := choose(g, 0, 10*time.Minute)
	for range g.load.RelayCount {
		plan.Relays = append(plan.Relays, RelayProfile{
			ClockSkew:   choose(g, 0, skewRange, g.drawDuration(skewRange)) - skewRange/2,
			DiskLatency: choose(g, millisecond/5, millisecond, 8*millisecond, 50*millisecond),
			Latency:     g.drawDuration(plan.Conditions.Latency / 2),
		})
	}
	for range g.load.Homes {
		plan.Clients = append(plan.Clients, ClientProfile{
			RepeatsUnconfirmed: g.IntN(2) == 0, RetriesFailed: g.IntN(3) == 0, ReadDelay: choose(g, 0, 0, g.drawDuration(20*time.Second)),
			KeepsHistory: len(plan.Clients)%2 == 0,
		})
	}
}

// scaleLimits makes routes take several hops, and logs compact and buffers overflow within a scenario.
func (g *generator) scaleLimits() {
	limits := &g.plan.Limits
	if g.IntN(8) > 0 {
		limits.Overlay.RingOffsets, limits.Overlay.MinRingEntries = choose(g, []int{1, 2}, []int{1, 2, 4}), 0
		limits.Overlay.FollowEntries, limits.Overlay.AdvertisedEntries = choose(g, 0, 2), choose(g, 0, 4)
	}
	if g.IntN(2) == 0 {
		limits.Delivery.CompactionSlackBytes, limits.Replica.MinSegmentBytes = 16<<10, 16<<10
		limits.Replica.MaxSegmentBytes = 32 << 10 // so a start also uses a summary of its log
	}
	if g.plan.Seed%2 == 1 { // as on a busy relay, starts use checkpoints, and old keys and idle pairs are only in the log
		limits.Delivery.CheckpointBytes, limits.Delivery.HistoryMessages, limits.Delivery.ResidentPairs = 2<<10, 4, 1
	}
	if g.IntN(4) == 0 {
		limits.Delivery.EarlyBytes, limits.Delivery.WindowBytes, limits.Delivery.PairKeys = 4<<10, choose[int64](g, 4<<10, 64<<10), 4
	}
}

// addSends adds count sends at random offsets from start to start + duration.
func (g *generator) addSends(start, duration time.Duration, count int) {
	for range count {
		pair := choose(g, choose(g, g.pairs...), [2]workload.Account{choose(g, g.hosted...), choose(g, g.hosted...)})
		g.addSend(start+g.drawDuration(duration), pair)
	}
}

func (g *generator) addSend(offset time.Duration, pair [2]workload.Account) {
	maxSize := 400
	if g.IntN(20) == 0 {
		maxSize = message.MaxBodySize
	}
	g.load.Trace = append(g.load.Trace, workload.Send{
		OffsetMS: uint32(max(offset, 0).Milliseconds()), Sender: pair[0], Recipient: pair[1], BodySize: uint32(g.IntN(maxSize + 1)),
	})
}

// addEpochs publishes epochs in which accounts move, appear and change keys, and makes some
// relays embed them late.
func (g *generator) addEpochs() {
	plan := g.plan
	plan.LeadTime = choose(g, 0, 10*time.Second, time.Minute)
	for number := range 1 + g.IntN(3) {
		seed, rewiredShare := g.Uint64(), choose(g, 0.1, 1)
		plan.Epochs = append(plan.Epochs, epochtest.Next(plan.Epochs[number], epochtest.Change{
			Seed: seed, RewiredShare: rewiredShare, NewBase: rewiredShare == 1, Add: []string{fmt.Sprint("new", number)},
			Rekey: []graph.Index{graph.Index(g.IntN(len(g.load.Homes)))},
		}))
		g.addFault(g.drawDuration(faultPeriod), workload.Epoch)
	}
	for _, index := range g.drawRelays() {
		plan.Relays[index].EmbedDelay = g.drawDuration(choose(g, time.Second, 20*time.Second, 2*time.Minute))
	}
}

// orphanEpochs sometimes withholds the snapshots, up to longer than an epoch is retained. It has its
// own random stream, so that the rest of a seed's scenario does not depend on it.
func (g *generator) orphanEpochs() {
	random := rand.New(rand.NewPCG(g.plan.Seed, 2))
	if len(g.plan.Epochs) > 1 && len(g.plan.Replacements) == 0 && random.IntN(6) == 0 {
		g.plan.UploadDelay = 20 * time.Minute >> (2 * random.IntN(4))
	}
}

// computeQuietOffset allows the slowest relay to embed every epoch after the last fault.
func (g *generator) computeQuietOffset() time.Duration {
	offset := max(faultPeriod, g.quietAfter)
	for _, fault := range g.load.Faults {
		offset = max(offset, fault.Offset)
	}
	slowest := slices.MaxFunc(g.plan.Relays, func(a, b RelayProfile) int { return cmp.Compare(a.EmbedDelay, b.EmbedDelay) })
	return offset + g.plan.UploadDelay + time.Duration(len(g.plan.Epochs))*slowest.EmbedDelay
}
