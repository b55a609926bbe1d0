package sim

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// These are the acceptance tests of flow control and admission. docs/reference/component-performance.md lists them.

var flowSeedCount = flag.Uint64("flow-seeds", 2, "number of seeds in each acceptance test of flow control")

// longSimulationsVariable enables the tests of overload and outages, which take 45 minutes of CPU time. CI sets it.
const longSimulationsVariable = "HYPERMESH_LONG_SIMULATIONS"

func requireLongSimulations(t *testing.T) {
	t.Helper()
	if os.Getenv(longSimulationsVariable) == "" {
		t.Skipf("set %s=1 to run this test", longSimulationsVariable)
	}
}

// forEachSeed runs test in parallel, once for each seed.
func forEachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Helper()
	t.Parallel()
	for seed := uint64(1); seed <= *flowSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func generateWorkload(t *testing.T, scenario workload.Scenario, content *epoch.Epoch) *workload.Workload {
	t.Helper()
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	return load
}

// runAcceptancePlan logs the figures that ablations compare, and checks the promises.
func runAcceptancePlan(t *testing.T, plan *Plan) *Result {
	t.Helper()
	result := runPlan(t, plan, Options{})
	t.Logf("saved %d, overloaded %d, failed %d, copies %d, attempts %d; p99 %v, worst window %v, last delivery %.1f s, recovery %.1f s",
		result.Saved, countOverloaded(result), result.Failed, countRedundantCopies(result), result.Counters["forward_originated.delivery"],
		result.P99, result.WorstWindowP99, result.LastDeliverySecond, result.RecoverySeconds)
	if err := result.Err(); err != nil {
		t.Error(err)
	}
	return result
}

func countOverloaded(result *Result) int { return result.RefusalCauses[string(message.CodeOverloaded)] }

func countRedundantCopies(result *Result) int {
	return int(result.Counters["delivery_packets_rejected.duplicate"] + result.Counters["delivery_packets_rejected.below_floor"])
}

func expectAtMost[T cmp.Ordered](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

const (
	backlogRelayCount = 60
	relaysPerMachine  = 6
	returnOffset      = 45 * time.Second
)

// newBacklogPlan returns a plan in which a tenth of the relays return together at returnOffset, to
// about 100 waiting messages from each relay. Each relay goes on sending one message a second.
func newBacklogPlan(t *testing.T, seed uint64, capacity simnet.Capacity) *Plan {
	t.Helper()
	const backlogDuration = 30 * time.Second
	content := epochtest.New(10*backlogRelayCount, 1)
	load := generateWorkload(t, workload.NewScenario(seed, backlogRelayCount,
		workload.Phase{Rate: 35 * backlogRelayCount, Duration: backlogDuration}, workload.Phase{Rate: backlogRelayCount, Duration: 90 * time.Second}), content)
	var offline []int
	for index := 9; index < backlogRelayCount; index += 10 {
		offline = append(offline, index)
	}
	load.Trace = slices.DeleteFunc(load.Trace, func(row workload.Send) bool {
		return row.Offset() < backlogDuration && !slices.Contains(offline, int(load.Homes[row.Recipient]))
	})
	load.Faults = []workload.Fault{
		{Action: workload.Kill, Relays: offline},
		{Offset: returnOffset, Action: Degrade},
		{Offset: returnOffset, Action: workload.Restart, Relays: offline},
	}
	return newDegradedPlan(seed, load, content, capacity, relaysPerMachine)
}

func newDegradedPlan(seed uint64, load *workload.Workload, content *epoch.Epoch, capacity simnet.Capacity, machineSize int) *Plan {
	plan := NewPlan(seed, load, content)
	plan.Limits.Overlay.AdvertisedEntries, plan.Limits.Overlay.FollowEntries = 20, 5
	plan.Degraded, plan.DegradedCapacity, plan.RelaysPerMachine = plan.Conditions, capacity, machineSize
	plan.QuietAt = returnOffset
	return plan
}

func TestBacklogArrivesWithin15SecondsOnAHealthyMesh(t *testing.T) {
	requireLongSimulations(t)
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result := runAcceptancePlan(t, newBacklogPlan(t, seed, simnet.Capacity{}))
		expectAtMost(t, "recovery in seconds", result.RecoverySeconds, 15)
	})
}

// The machines carry about four times the steady load. Saturation shows as delay with a long queue,
// and as loss with a short one. The recovery counts from 30 s after the return.
func TestSaturatedMachinesDeliverABacklogWithinAMinute(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	for name, maxDelay := range map[string]time.Duration{"delay": 30 * time.Second, "loss": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T, seed uint64) {
				plan := newBacklogPlan(t, seed, simnet.Capacity{DatagramTime: time.Second / (200 * relaysPerMachine), MaxDelay: maxDelay})
				plan.QuietAt += time.Minute - recoveryTimeout
				result := runAcceptancePlan(t, plan)
				expectAtMost(t, "number of detours", result.Counters["forward_detours"], result.Counters["forward_originated.delivery"]/4)
			})
		})
	}
}

// Every relay has about 30 messages for one account, and only that account's machine is saturated.
func TestHotRecipientReturnsToABacklogFromEveryRelay(t *testing.T) {
	requireLongSimulations(t)
	forEachSeed(t, func(t *testing.T, seed uint64) {
		content := epochtest.New(20*backlogRelayCount, 1)
		scenario := workload.NewScenario(seed, backlogRelayCount, workload.Phase{Rate: backlogRelayCount, Duration: 30 * time.Second})
		scenario.HotShare, scenario.BodySize = 1, 900
		load := generateWorkload(t, scenario, content)
		hotRelays := []int{int(load.Homes[load.Trace[0].Recipient])}
		load.Faults = []workload.Fault{
			{Action: workload.Pause, Relays: hotRelays},
			{Offset: returnOffset, Action: Degrade, Relays: hotRelays},
			{Offset: returnOffset, Action: workload.Resume, Relays: hotRelays},
		}
		plan := newDegradedPlan(seed, load, content, simnet.Capacity{DatagramTime: time.Second / 300, MaxDelay: time.Second}, 1)
		plan.QuietAt += 75*time.Second - recoveryTimeout
		result := runAcceptancePlan(t, plan)
		expectAtMost(t, "number of redundant copies", int(result.Counters["delivery_packets_rejected.duplicate"]), result.Saved/2)
	})
}

// Each relay sends to the hot recipient too rarely to learn its delay.
func TestPauseOfAHotRecipientCausesNoRetryStorm(t *testing.T) {
	requireLongSimulations(t)
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const relayCount, pauseOffset = 90, 15 * time.Second
		content := epochtest.New(10*relayCount, 1)
		scenario := workload.NewScenario(seed, relayCount, workload.Phase{Rate: relayCount, Duration: time.Minute})
		scenario.HotShare, scenario.BodySize = 0.3, 900
		scenario.Faults = []workload.FaultRule{{At: pauseOffset, Action: workload.Pause, Hubs: 1, Duration: 2 * time.Second}}
		load := generateWorkload(t, scenario, content)
		load.Faults = slices.Insert(load.Faults, 0, workload.Fault{Action: Degrade, Relays: load.Faults[0].Relays})
		result := runAcceptancePlan(t, newDegradedPlan(seed, load, content, simnet.Capacity{DatagramTime: time.Second / 300, MaxDelay: 30 * time.Second}, 1))
		expectAtMost(t, "number of redundant copies", countRedundantCopies(result), result.Saved/10)
	})
}

// Relay 0 hosts 30% of the accounts, and is out of reach for 30 s under load.
func TestLargeRelayRecoversFromAnOutage(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	const relayCount, faultOffset, faultDuration = 24, 5 * time.Second, 30 * time.Second
	for name, test := range map[string]struct {
		fault              workload.FaultRule
		maxRecoverySeconds float64
	}{
		"pause":     {workload.FaultRule{Action: workload.Pause, Relays: []int{0}}, 30},
		"restart":   {workload.FaultRule{Action: workload.Kill, Relays: []int{0}}, 30},
		"partition": {workload.FaultRule{Action: workload.Partition, Relays: []int{0, 3, 6, 9, 12, 15, 18, 21}}, 15},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T, seed uint64) {
				content := epochtest.New(3000, 1)
				scenario := workload.NewScenario(seed, relayCount, workload.Phase{Rate: 500, Duration: 50 * time.Second})
				fault := test.fault
				fault.At, fault.Duration = faultOffset, faultDuration
				scenario.Placement, scenario.LargestShare, scenario.Faults = workload.ZipfPlacement, 0.3, []workload.FaultRule{fault}
				plan := NewPlan(seed, generateWorkload(t, scenario, content), content)
				plan.QuietAt = faultOffset + faultDuration
				result := runAcceptancePlan(t, plan)
				expectAtMost(t, "recovery in seconds", result.RecoverySeconds, test.maxRecoverySeconds)
				expectAtMost(t, "time of the last delivery", result.LastDeliverySecond, plan.QuietAt.Seconds()+test.maxRecoverySeconds+1)
				expectAtMost(t, "number of failed or refused messages", result.Failed+countOverloaded(result), 0)
			})
		})
	}
}

// A sync takes 25 ms, as on a volunteer's disk, and a round trip 80 ms. The limit includes the sender's commit.
func TestSlowDisksAddOnlyTheirOwnLatency(t *testing.T) {
	requireLongSimulations(t)
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const relayCount = 20
		content := epochtest.New(10*relayCount, 1)
		load := generateWorkload(t, workload.NewScenario(seed, relayCount, workload.Phase{Rate: 4 * relayCount, Duration: 30 * time.Second}), content)
		plan := NewPlan(seed, load, content)
		plan.Relays = slices.Repeat([]RelayProfile{{DiskLatency: 25 * time.Millisecond}}, relayCount)
		result := runAcceptancePlan(t, plan)
		expectAtMost(t, "p99 in ms", result.P99, 320)
		expectAtMost(t, "number of redundant copies and refusals", countRedundantCopies(result)+result.Refused, 0)
	})
}

// overloadRate is about three times what the machines of newOverloadPlan can carry, in messages a second.
const overloadRate = 2400

func newOverloadPlan(t *testing.T, seed uint64, duration time.Duration) *Plan {
	const relayCount = 8
	content := epochtest.New(20*relayCount, 1)
	scenario := workload.NewScenario(seed, relayCount, workload.Phase{Rate: overloadRate, Duration: duration})
	scenario.BodySize = 900
	load := generateWorkload(t, scenario, content)
	load.Faults = []workload.Fault{{Action: Degrade}}
	plan := newDegradedPlan(seed, load, content, simnet.Capacity{DatagramTime: time.Second / 2000, MaxDelay: 30 * time.Second}, 1)
	plan.QuietAt = duration
	return plan
}

// This is the deterministic form of the fault test of the same name. Only datagrams cost time here, and key agreements do not.
func TestOverloadStartsWithHalfOfTheCapacity(t *testing.T) {
	requireLongSimulations(t)
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const capacity, duration = overloadRate / 3, 10 * time.Second
		w, err := newWorld(newOverloadPlan(t, seed, duration), Options{})
		if err != nil || !w.runStartup(t.Context()) {
			t.Fatalf("the mesh did not start: %v", err)
		}
		defer w.closeCoordinators()
		w.runTrace(t.Context())
		receivedCount := 0
		for _, saved := range w.checker.messages {
			if saved.receiveCount > 0 && saved.receivedAt < duration {
				receivedCount++
			}
		}
		share := float64(receivedCount) / duration.Seconds() / capacity
		if t.Logf("the first %v had %.0f%% of the capacity", duration, 100*share); share < 0.5 {
			t.Error("expected at least half")
		}
	})
}

// What the relays admit in 30 s must arrive within the checker's recoveryTimeout.
func TestOverloadIsRefusedAndKeepsTheGoodput(t *testing.T) {
	requireLongSimulations(t)
	forEachSeed(t, func(t *testing.T, seed uint64) {
		plan := newOverloadPlan(t, seed, 30*time.Second)
		result := runAcceptancePlan(t, plan)
		t.Logf("%.0f deliveries a second", result.DeliveredPerSecond)
		if result.DeliveredPerSecond < overloadRate/4 || countOverloaded(result) == 0 {
			t.Errorf("expected at least %d deliveries a second, and refusals", overloadRate/4)
		}
		expectAtMost(t, "number of failed messages", result.Failed, 0)
	})
}

// One account sends or receives 16 MB at once, on a relay with an uplink of 5 Mbit/s. The relay's other accounts
// exchange 20 messages a second with the rest of the network.
func TestBurstOnASlowUplinkDelaysNoOtherAccount(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	for _, direction := range []string{"outbound", "inbound"} {
		t.Run(direction, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T, seed uint64) {
				const relayCount, burstCount, burstOffsetMS = 8, 1000, 5000
				content := epochtest.New(20*relayCount, 1)
				scenario := workload.NewScenario(seed, relayCount, workload.Phase{Rate: 80, Duration: 2 * time.Minute})
				scenario.BodySize = 300
				load := generateWorkload(t, scenario, content)
				slow, remote := workload.Account(slices.Index(load.Homes, 0)), workload.Account(slices.Index(load.Homes, 1))
				burst := workload.Send{OffsetMS: burstOffsetMS, Sender: slow, Recipient: remote, BodySize: message.MaxBodySize}
				if direction == "inbound" {
					burst.Sender, burst.Recipient = remote, slow
				}
				load.Trace = slices.DeleteFunc(load.Trace, func(row workload.Send) bool {
					return row.Sender == burst.Sender || load.Homes[row.Sender] != 0 && load.Homes[row.Recipient] != 0
				})
				load.Trace = append(load.Trace, slices.Repeat([]workload.Send{burst}, burstCount)...)
				slices.SortStableFunc(load.Trace, func(a, b workload.Send) int { return cmp.Compare(a.OffsetMS, b.OffsetMS) })
				plan := NewPlan(seed, load, content)
				plan.Relays = []RelayProfile{{Uplink: simnet.Uplink{BitsPerSecond: 5e6, MaxDelay: 500 * time.Millisecond}}}
				result, latencies := runAndListLatencies(t, plan, func(row workload.Send) bool { return row != burst })
				p99, slowest := latencies[len(latencies)*99/100], latencies[len(latencies)-1]
				t.Logf("other accounts: p99 %v, max %v; last delivery %.1f s", p99, slowest, result.LastDeliverySecond)
				expectAtMost(t, "the other accounts' p99", p99, 2*time.Second)
				expectAtMost(t, "number of undelivered messages", result.Sent-result.Delivered, 0)
			})
		})
	}
}

// runAndListLatencies returns the sorted latencies of the selected messages that were saved.
func runAndListLatencies(t *testing.T, plan *Plan, isSelected func(workload.Send) bool) (result *Result, latencies []time.Duration) {
	t.Helper()
	w, err := newWorld(plan, Options{})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	w.runTrace(t.Context())
	result, err = w.buildResult()
	if err := cmp.Or(err, result.Err()); err != nil {
		t.Fatal(err)
	}
	for _, saved := range w.checker.messages {
		if row := plan.Workload.Trace[saved.number]; saved.savedAt > 0 && isSelected(row) {
			latencies = append(latencies, saved.receivedAt-row.Offset())
		}
	}
	slices.Sort(latencies)
	return result, latencies
}
