package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// All simulated relays have one clock, like processes that start at the same moment.
func TestRelaysWithEqualClocksSendNoSynchronizedBursts(t *testing.T) {
	t.Parallel()
	const relayCount, bucketCount = 60, 10
	content := epochtest.New(10*relayCount, 1)
	scenario := workload.NewScenario(1, relayCount, workload.Phase{Rate: 1, Duration: time.Second})
	w, err := newWorld(NewPlan(1, generateWorkload(t, scenario, content), content), Options{Workers: 1})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	defer w.closeCoordinators()
	var counts [bucketCount]int
	totalCount := 0
	w.network.Filter = func(from *simnet.Host, _ netip.AddrPort, _ []byte) bool {
		counts[time.Duration(from.Now())%time.Second/(time.Second/bucketCount)]++
		totalCount++
		return true
	}
	w.network.RunFor(time.Minute)
	t.Logf("datagrams by tenth of the second: %v", counts)
	expectAtMost(t, "share of the idle datagrams in the busiest tenth of the second", float64(slices.Max(counts[:]))/float64(totalCount), 0.25)
}
