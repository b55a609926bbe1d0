package sim

import (
	"flag"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

var partitionRelayCount = flag.Int("partition-relays", 160, "number of relays in TestPartitionCausesNoStorm")

// A partition lasts from the start of window cutWindow to that of healWindow.
const (
	windowDuration                    = 10 * time.Second
	calmWindow, cutWindow, healWindow = 1, 2, 5
)

// newPartitionPlan scales down the full workload of benchmarks/generate, in which one of four sites is cut off.
// The optional entries are scaled too, or every table would have every account.
func newPartitionPlan(t *testing.T, seed uint64, relayCount int) *Plan {
	t.Helper()
	const siteCount, accountsPerRelay, sendsPerRelay = 4, 50, 3.75
	content := epochtest.New(accountsPerRelay*relayCount, seed)
	scenario := workload.NewScenario(seed, relayCount, workload.Phase{Rate: sendsPerRelay * float64(relayCount), Duration: (healWindow + 1) * windowDuration})
	scenario.Placement, scenario.ConversationShare, scenario.HotOnFirstRelay, scenario.HostedShare = workload.ZipfPlacement, 0.8, true, 0.9
	partition := workload.FaultRule{At: cutWindow * windowDuration, Action: workload.Partition, Duration: (healWindow - cutWindow) * windowDuration}
	for index := siteCount - 1; index < relayCount; index += siteCount {
		partition.Relays = append(partition.Relays, index)
	}
	scenario.Faults = []workload.FaultRule{partition}
	plan := NewPlan(seed, generateWorkload(t, scenario, content), content)
	plan.SiteCount, plan.Conditions.Latency, plan.SiteLatency = siteCount, 2*time.Millisecond, 38*time.Millisecond
	plan.Limits.Overlay.AdvertisedEntries, plan.Limits.Overlay.FollowEntries = 4*relayCount, 2*relayCount
	plan.QuietAt = healWindow * windowDuration
	return plan
}

// runInWindows returns the result of plan, and the counters of all relays at the start of each window.
func runInWindows(t *testing.T, plan *Plan) (*Result, []map[string]uint64) {
	t.Helper()
	w, err := newWorld(plan, Options{})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	defer w.closeCoordinators()
	var counts []map[string]uint64
	for offset := time.Duration(0); offset <= (healWindow+1)*windowDuration; offset += windowDuration {
		w.network.After(offset, func() {
			sums := map[string]uint64{}
			for _, r := range w.relays {
				history.AddCounts(sums, r.readCounters())
			}
			counts = append(counts, sums)
		})
	}
	w.runTrace(t.Context())
	result, err := w.buildResult()
	if err != nil {
		t.Fatal(err)
	}
	return result, counts
}

// See journal/partition-storms.md.
func TestPartitionCausesNoStorm(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	result, counts := runInWindows(t, newPartitionPlan(t, 1, *partitionRelayCount))
	if err := result.Err(); err != nil || result.Failed > 0 {
		t.Errorf("Err() = %v with %d failed messages, expected nil and 0", err, result.Failed)
	}
	getCount := func(name string, window int) float64 { return float64(counts[window+1][name] - counts[window][name]) }
	getRate := func(name string, window int) float64 {
		return getCount(name, window) / windowDuration.Seconds() / float64(result.Relays)
	}
	calmCount, silenceCount := getCount("link_datagrams_sent", calmWindow), getCount("link_silences", cutWindow)
	for _, bound := range []struct {
		name         string
		value, limit float64
	}{
		{"ratio of the start's datagrams to calm ones", getCount("link_datagrams_sent", cutWindow) / calmCount, 2.6},
		{"ratio of the end's datagrams to calm ones", getCount("link_datagrams_sent", healWindow) / calmCount, 2.75},
		{"rate of a relay's lookups at the start", getRate("overlay_lookups", cutWindow), 2.5},
		{"rate of a relay's lookups at the end", getRate("overlay_lookups", healWindow), 2},
		{"number of link requests for each new neighbour", getCount("overlay_link_requests", cutWindow) / getCount("overlay_neighbour_changes", cutWindow), 2},
		{"number of probes for each silent link", getCount("link_probes_sent", cutWindow) / silenceCount, 4.5},
		{"worst p99 between connected relays, in ms", float64(result.WorstWindowP99), 500},
		{"p99 of the backlog in ms", float64(result.Backlog.P99), 1500},
	} {
		t.Logf("%s: %.2f", bound.name, bound.value)
		expectAtMost(t, bound.name, bound.value, bound.limit)
	}
}
