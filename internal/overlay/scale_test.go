package overlay

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

var (
	relayCountFlag   = flag.Int("relays", 200, "number of relays in BenchmarkLifecycle")
	accountCountFlag = flag.Int("accounts", 2000, "number of generated accounts")
	snapshotFlag     = flag.String("snapshot", "", "snapshot with test keys to use instead of generated accounts")
	placementFlag    = flag.String("placement", "even", "even, sparse (90% hosted nowhere), skewed, zipf, real (as meshlab generates) or quarter (75% of relays host nothing)")
	limitsFlag       = flag.String("limits", "{}", "JSON object that overrides DefaultLimits")
	largestShareFlag = flag.Float64("largest-share", 0.3, "share of the accounts on the largest relay with zipf placement")
	movedShareFlag   = flag.Float64("moved-share", 0.1, "share of the accounts that get a new angle in an ordinary epoch")
	latencyFlag      = flag.Duration("latency", 40*time.Millisecond, "one-way latency")
	shardCountFlag   = flag.Int("shards", 2, "number of relays that share -largest-share in BenchmarkRestart")
	absentShareFlag  = flag.Float64("absent-share", 0.1, "share of the accounts that are hosted nowhere in BenchmarkRestart")
	downtimeFlag     = flag.Duration("downtime", 2*time.Second, "time from the kill to the start in BenchmarkRestart")
	phasesFlag       = flag.Int("phases", len(lifecyclePhases), "number of phases to run")
)

// lifecyclePhases each return the virtual time that the ring took to become exact.
var lifecyclePhases = []struct {
	name string
	run  func(*mesh) time.Duration
}{
	{"cold start", func(m *mesh) time.Duration {
		defer m.RunFor(30 * time.Second)
		return m.waitForRing(m.active, 3*time.Minute)
	}},
	{"warm-up", func(m *mesh) time.Duration {
		m.RunFor(3 * time.Minute)
		return m.waitForRing(m.active, 0)
	}},
	{"idle", func(m *mesh) time.Duration {
		m.RunFor(100 * time.Second)
		return m.waitForRing(m.active, 0)
	}},
	{"ordinary epoch", func(m *mesh) time.Duration {
		const leadTime = 90 * time.Second
		next := makeRevisedEpoch(m.tb, m.active, *movedShareFlag)
		m.leadTime = leadTime
		m.addEpoch(next)
		elapsed := m.waitForRing(next, leadTime)
		m.RunFor(leadTime - elapsed)
		m.activateEpoch(next)
		m.RunFor(10 * time.Second)
		m.removeOldestEpoch()
		m.leadTime = 0
		return elapsed
	}},
	{"new base", func(m *mesh) time.Duration {
		next := makeShuffledEpoch(m.tb, m.active, m.active.Snapshot)
		m.addEpoch(next)
		elapsed := m.waitForRing(next, 3*time.Minute)
		m.RunFor(30 * time.Second)
		m.activateEpoch(next)
		m.removeOldestEpoch()
		return elapsed
	}},
	{"last relay restarts after 12 s", func(m *mesh) time.Duration {
		defer m.RunFor(30 * time.Second)
		relay := m.relays[len(m.relays)-1]
		relay.remembered = relay.overlay.ListRememberedEndpoints()
		relay.formerPeers = relay.overlay.ListPeers()
		relay.Kill()
		m.generateTraffic()
		m.RunFor(12 * time.Second)
		relay.Restart()
		return m.waitForRing(m.active, 3*time.Minute)
	}},
	{"last relay pauses for 30 s", func(m *mesh) time.Duration {
		defer m.RunFor(30 * time.Second)
		m.relays[len(m.relays)-1].Pause()
		m.generateTraffic()
		m.RunFor(30 * time.Second)
		m.relays[len(m.relays)-1].Resume()
		return m.waitForRing(m.active, 3*time.Minute)
	}},
	{"last relay is cut off for 30 s", func(m *mesh) time.Duration {
		defer m.RunFor(30 * time.Second)
		m.Partition(m.relays[len(m.relays)-1].Host)
		m.generateTraffic()
		m.RunFor(30 * time.Second)
		m.Heal()
		return m.waitForRing(m.active, 3*time.Minute)
	}},
	{"partition", func(m *mesh) time.Duration {
		first, second := m.partitionInHalves()
		elapsed := m.waitForGroupRing(m.active, first, time.Minute) + m.waitForGroupRing(m.active, second, time.Minute)
		m.RunFor(5 * time.Minute)
		return elapsed
	}},
	{"heal", func(m *mesh) time.Duration {
		defer m.RunFor(30 * time.Second)
		m.Heal()
		return m.waitForRing(m.active, 3*time.Minute)
	}},
	{"30% killed", func(m *mesh) time.Duration {
		for _, relay := range m.relays[:len(m.relays)*3/10] {
			relay.Kill()
		}
		m.generateTraffic()
		return m.waitForRing(m.active, time.Minute)
	}},
}

// BenchmarkLifecycle prints the mean cost per relay of each phase, and the routes after it.
func BenchmarkLifecycle(b *testing.B) {
	options := parseMeshFlags(b)
	for b.Loop() {
		m := newMesh(b, options)
		for _, phase := range lifecyclePhases[:*phasesFlag] {
			m.resetBaselines()
			elapsed := phase.run(m)
			fmt.Printf("%s: ring exact after %v; in %v: %s\n", phase.name, elapsed, m.Now().Sub(m.baselineAt), formatCosts(m.listRunning(), 1))
			last := m.relays[len(m.relays)-1].advances
			fmt.Printf("    %s, heap %d KiB per relay\n", formatTables(m.listRunning()), measureHeap()/len(m.relays)>>10)
			fmt.Printf("    %s; the last relay advanced for %v, at most %v at once\n", m.formatRoutes(), last.total, last.longest)
		}
	}
}

func (m *mesh) resetBaselines() {
	m.baselineAt = m.Now()
	for _, relay := range m.relays {
		relay.baseline, relay.advances = relay.Counters.Values(), advanceStatistics{}
		clear(relay.frameCounts[:])
	}
}

func (m *mesh) formatRoutes() string {
	const longRouteHops = 6
	share, hops, greedyShare := m.measureRoutes()
	longCount := 0
	for _, hopCount := range m.arrived {
		longCount += countTrue(hopCount >= longRouteHops)
	}
	return fmt.Sprintf("delivered %.4f in %.2f hops, %.4f greedily, %.4f in %d hops or more",
		share, hops, greedyShare, float64(longCount)/float64(len(m.arrived)), longRouteHops)
}

// formatJoins describes how long after start relays joined.
func formatJoins(relays []*testRelay, start clock.Instant) string {
	var durations []time.Duration
	for _, relay := range relays {
		durations = append(durations, max(cmp.Or(relay.joinedAt, clock.Never), start).Sub(start).Round(100*time.Millisecond))
	}
	slices.Sort(durations)
	return fmt.Sprintf("joined after a median of %v, at most %v", durations[len(durations)/2], durations[len(durations)-1])
}

// measureRoutes is measureDelivery in the active epoch, with the share of arrivals in greedy mode.
func (m *mesh) measureRoutes() (deliveredShare, meanHops, greedyShare float64) {
	const requestCount = 10_000
	before := m.sumCounters()
	deliveredShare, meanHops = m.measureDelivery(m.active, m.listRunning(), requestCount)
	recoveredCount := m.sumCounters()["forward_arrivals.recovery"] - before["forward_arrivals.recovery"]
	return deliveredShare, meanHops, deliveredShare - float64(recoveredCount)/requestCount
}

// makeZipfChooser gives the last relay largestShare of the accounts, and the others sizes in the ratio 1/2, 1/3 and so on.
func makeZipfChooser(relayCount int, largestShare float64) func(*mesh) int {
	weightSums := []float64{0}
	for rank := 2; rank <= relayCount; rank++ {
		weightSums = append(weightSums, weightSums[len(weightSums)-1]+1/float64(rank))
	}
	return func(m *mesh) int {
		if m.Random.Float64() < largestShare {
			return relayCount - 1
		}
		index, _ := slices.BinarySearch(weightSums, m.Random.Float64()*weightSums[relayCount-1])
		return relayCount - 1 - index
	}
}

// makeRevisedEpoch returns a successor of previous in which movedShare of the accounts have a new random angle.
func makeRevisedEpoch(tb testing.TB, previous *epoch.Epoch, movedShare float64) *epoch.Epoch {
	random := rand.New(rand.NewPCG(previous.Number, 1))
	addresses, isTaken := make([]geometry.Address, previous.Addresses.Len()), map[geometry.Angle]bool{}
	for account := range addresses {
		addresses[account] = previous.Addresses.Address(graph.Index(account))
		isTaken[addresses[account].Angle] = true
	}
	for account := range addresses {
		if angle := geometry.Angle(random.Uint32()); random.Float64() < movedShare && !isTaken[angle] {
			addresses[account].Angle, isTaken[angle] = angle, true
		}
	}
	table, err := embed.NewTable(previous.Snapshot.Hash(), addresses)
	if err != nil {
		tb.Fatal(err)
	}
	return &epoch.Epoch{Number: previous.Number + 1, Tag: previous.Tag + 1, Snapshot: previous.Snapshot, Addresses: table}
}

func parseMeshFlags(b *testing.B) meshOptions {
	limits := DefaultLimits()
	if err := json.Unmarshal([]byte(*limitsFlag), &limits); err != nil {
		b.Fatal(err)
	}
	chooseHome, exists := map[string]func(*mesh) int{
		"even": nil, "sparse": chooseSparseHome, "skewed": chooseSkewedHome, "quarter": chooseLastQuarter,
		"zipf": makeZipfChooser(*relayCountFlag, *largestShareFlag), "real": makeRealChooser(*relayCountFlag, *accountCountFlag),
	}[*placementFlag]
	if !exists {
		b.Fatalf("unknown placement %q", *placementFlag)
	}
	options := meshOptions{relayCount: *relayCountFlag, accountCount: *accountCountFlag, limits: &limits, latency: *latencyFlag, chooseHome: chooseHome}
	if *snapshotFlag != "" {
		snapshot, err := graph.Open(*snapshotFlag)
		if err != nil {
			b.Fatal(err)
		}
		options.firstEpoch = epochtest.FromSnapshot(1, snapshot)
	}
	return options
}

// formatCosts returns the mean rise of some counters since the baseline, divided by divisor.
func formatCosts(relays []*testRelay, divisor float64) string {
	totals := map[string]float64{}
	for _, relay := range relays {
		for key, value := range relay.Counters.Values() {
			totals[key] += float64(value - relay.baseline[key])
		}
		totals["advances"] += float64(relay.advances.count)
		totals["advance_ms"] += relay.advances.total.Seconds() * 1000
	}
	text := ""
	for _, key := range []string{
		"link_datagrams_sent", "link_bytes_sent", "link_opened", "link_keepalives_sent", "link_handshakes_abandoned", "link_probes_sent",
		"overlay_peers_suspected", "overlay_claims_verified", "overlay_lookups", "overlay_lookups_failed", "forward_transits.lookup",
		"forward_transits.delivery", "overlay_link_requests", "overlay_exchanges", "overlay_neighbour_changes", "advances", "advance_ms",
	} {
		_, name, _ := strings.Cut(key, "_")
		text += fmt.Sprintf("%s=%.3g ", cmp.Or(name, key), totals[key]/float64(len(relays))/divisor)
	}
	text += "frames_by_kind="
	for kind := kindHello; kind <= kindAccountList; kind++ {
		count := 0
		for _, relay := range relays {
			count += relay.frameCounts[kind]
		}
		text += fmt.Sprintf("%d:%.2g ", kind, float64(count)/float64(len(relays))/divisor)
	}
	return text
}

func formatTables(relays []*testRelay) string {
	var entries [entryKindCount]int
	var peerCounts []int
	for _, relay := range relays {
		for kind, count := range relay.overlay.views.active.table.counts {
			entries[kind] += int(count)
		}
		peerCounts = append(peerCounts, relay.Transport.PeerCount())
	}
	for kind := range entries {
		entries[kind] /= len(relays)
	}
	slices.Sort(peerCounts)
	return fmt.Sprintf("entries by kind %v, peers median %d max %d", entries, peerCounts[len(relays)/2], slices.Max(peerCounts))
}

func measureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// BenchmarkRestart prints what the restart of the last relays costs, as of the shards of one large relay.
func BenchmarkRestart(b *testing.B) {
	options := parseMeshFlags(b)
	options.isLarge = true
	chooseOther := makeZipfChooser(*relayCountFlag-*shardCountFlag, 0.1)
	options.chooseHome = func(m *mesh) int {
		switch share := m.Random.Float64(); {
		case share < *largestShareFlag:
			return *relayCountFlag - 1 - m.Random.IntN(*shardCountFlag)
		case share < *largestShareFlag+*absentShareFlag:
			return -1
		}
		return chooseOther(m)
	}
	m := newMesh(b, options)
	m.waitForRing(m.active, 3*time.Minute)
	m.RunFor(30 * time.Second)
	shards := m.relays[len(m.relays)-*shardCountFlag:]
	for _, hasPeerList := range []bool{false, true} {
		for _, shard := range shards {
			shard.remembered, shard.formerPeers = shard.overlay.ListRememberedEndpoints(), nil
			if hasPeerList {
				shard.formerPeers = shard.overlay.ListPeers()
			}
			shard.Kill()
		}
		m.generateTraffic()
		m.RunFor(*downtimeFlag)
		pprof.Do(b.Context(), pprof.Labels("has_peer_list", strconv.FormatBool(hasPeerList)), func(context.Context) {
			for _, shard := range shards {
				shard.Restart()
			}
			m.resetBaselines()
			m.RunUntil(time.Minute, func() bool {
				return !slices.ContainsFunc(shards, func(shard *testRelay) bool { return !shard.overlay.IsJoined() })
			})
			fmt.Printf("peer list: %t; %s\n    shards: %s\n    all: %s\n", hasPeerList, formatJoins(shards, m.baselineAt), formatCosts(shards, 1), formatCosts(m.relays, 1))
		})
		fmt.Printf("    %s\n", m.formatRoutes())
		m.waitForRing(m.active, time.Minute)
		fmt.Printf("    ring exact after at most %v\n", m.Now().Sub(m.baselineAt))
		m.RunFor(m.baselineAt.Add(40 * time.Second).Sub(m.Now()))
		fmt.Printf("    in 40 s: shards: %s\n    all: %s\n", formatCosts(shards, 1), formatCosts(m.relays, 1))
	}
}
