package sim

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// newAccessPlan gives 80 relays the kinds of access in turn, with small route tables and an epoch change.
// The bootstrap relays are dual-stack.
func newAccessPlan(t *testing.T, kinds ...simnet.Access) *Plan {
	t.Helper()
	const relayCount = 80
	content := epochtest.New(4*relayCount, 1)
	scenario := workload.NewScenario(1, relayCount, workload.Phase{Rate: relayCount, Duration: 90 * time.Second})
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	load.Faults = []workload.Fault{{Offset: 20 * time.Second, Action: workload.Epoch}}
	plan := NewPlan(1, load, content, epochtest.Next(content, epochtest.Change{Seed: 2, RewiredShare: 0.1}))
	limits := &plan.Limits.Overlay
	limits.RingOffsets, limits.MinRingEntries, limits.FollowEntries, limits.AdvertisedEntries = []int{1, 2, 4, 16}, 0, 2, 8
	plan.Warmup, plan.QuietAt = 90*time.Second, 2*time.Minute
	plan.Relays = make([]RelayProfile, relayCount)
	for index := range plan.Relays {
		plan.Relays[index].Access = kinds[index%len(kinds)]
		if index < bootstrapCount {
			plan.Relays[index].Access = simnet.DualStack
		}
	}
	return plan
}

// runWithLossOfGateway kills the relay with the most clients, other than a bootstrap relay, for 30 s.
// maxLatency is that of the messages between other relays.
func runWithLossOfGateway(t *testing.T, plan *Plan) (result *Result, maxLatency time.Duration) {
	t.Helper()
	w, err := newWorld(plan, Options{})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	clientCounts, victim := map[*simnet.Host]int{}, w.relays[bootstrapCount]
	for _, r := range w.relays {
		r.links.UseTransport(func(links *transport.Transport) { clientCounts[w.network.FindHost(links.GetReachability().Gateway)]++ })
	}
	for _, r := range w.relays[bootstrapCount:] {
		if clientCounts[r.Host] > clientCounts[victim.Host] {
			victim = r
		}
	}
	plan.Workload.Faults = append(plan.Workload.Faults,
		workload.Fault{Offset: 45 * time.Second, Action: workload.Kill, Relays: []int{victim.Index}},
		workload.Fault{Offset: 75 * time.Second, Action: workload.Restart, Relays: []int{victim.Index}})
	w.runTrace(t.Context())
	if result, err = w.buildResult(); err != nil {
		t.Fatal(err)
	}
	t.Logf("ready after %.1f s; %d relays without a tunnel, %d clients of the killed one; p50 %v, p99 %v, %.2f hops; %d of %d datagrams tunnelled; %v idle datagrams/s",
		result.ReadySeconds, clientCounts[nil], clientCounts[victim.Host], result.P50, result.P99, result.MeanHops,
		result.Counters["link_datagrams_tunnelled"], result.Counters["link_datagrams_sent"], result.DatagramsPerSecond)
	if err := result.Err(); err != nil || result.Failed > 0 || result.Delivered != result.Saved {
		t.Errorf("Err() = %v; %d messages failed, and %d of %d were delivered", err, result.Failed, result.Delivered, result.Saved)
	}
	load := plan.Workload
	for _, saved := range w.checker.saved {
		if row := load.Trace[saved.number]; int(load.Homes[row.Sender]) != victim.Index && int(load.Homes[row.Recipient]) != victim.Index {
			maxLatency = max(maxLatency, saved.receivedAt-row.Offset())
		}
	}
	return result, maxLatency
}

const public, dualStack, preserving, symmetric = simnet.Public, simnet.DualStack, simnet.PreservingNAT, simnet.SymmetricNAT

var mixedAccess = []simnet.Access{
	dualStack, preserving, public, symmetric, simnet.IPv6Only, preserving, dualStack, symmetric, public, preserving,
	dualStack, symmetric, public, preserving, simnet.IPv6Only, symmetric, dualStack, preserving, simnet.NoUDP, symmetric,
}

func TestRelaysWithEveryKindOfAccessDeliverEverything(t *testing.T) {
	t.Parallel()
	allPublic, _ := runWithLossOfGateway(t, newAccessPlan(t, public))
	for _, seed := range []uint64{1, 3, 6, 8} {
		plan := newAccessPlan(t, mixedAccess...)
		plan.Seed = seed
		if mixed, _ := runWithLossOfGateway(t, plan); mixed.P99 > 1.5*allPublic.P99 {
			t.Errorf("seed %d: p99 is %v, expected at most 1.5 times %v", seed, mixed.P99, allPublic.P99)
		}
	}
	runWithLossOfGateway(t, newAccessPlan(t, public, preserving, symmetric, symmetric, public, preserving, preserving, symmetric))
}

// With these seeds, the killed relay is the gateway of one that sends through it. See journal/bugs/network/new-gateway-stalls-busy-links.md.
func TestLossOfAGatewayDelaysItsClientsBriefly(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{19, 25} {
		plan := newAccessPlan(t, mixedAccess...)
		plan.Seed = seed
		if _, maxLatency := runWithLossOfGateway(t, plan); maxLatency > deliveryTimeout {
			t.Errorf("seed %d: a message between live relays took %v, expected at most %v", seed, maxLatency, deliveryTimeout)
		}
	}
}
