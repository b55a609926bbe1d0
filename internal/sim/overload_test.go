package sim

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

const (
	backlogRelayCount = 60
	relaysPerMachine  = 6
	returnOffset      = 45 * time.Second
)

// newBacklogPlan returns a plan in which a tenth of the relays return together at returnOffset, to
// about 100 waiting messages from each relay. Each relay goes on sending one message a second.
func newBacklogPlan(t *testing.T, capacity simnet.Capacity) *Plan {
	t.Helper()
	const backlogDuration = 30 * time.Second
	content := epochtest.New(10*backlogRelayCount, 1)
	scenario := workload.NewScenario(1, backlogRelayCount,
		workload.Phase{Rate: 35 * backlogRelayCount, Duration: backlogDuration}, workload.Phase{Rate: backlogRelayCount, Duration: 90 * time.Second})
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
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
	return newDegradedPlan(load, content, capacity, relaysPerMachine)
}

func newDegradedPlan(load *workload.Workload, content *epoch.Epoch, capacity simnet.Capacity, machineSize int) *Plan {
	plan := NewPlan(1, load, content)
	plan.Limits.Overlay.AdvertisedEntries, plan.Limits.Overlay.FollowEntries = 20, 5
	plan.Degraded, plan.DegradedCapacity, plan.RelaysPerMachine = plan.Conditions, capacity, machineSize
	plan.QuietAt = returnOffset
	return plan
}

func TestBacklogArrivesWithin15SecondsOnAHealthyMesh(t *testing.T) {
	t.Parallel()
	result := runPlan(t, newBacklogPlan(t, simnet.Capacity{}), Options{})
	t.Logf("the backlog arrived after %.1f s", result.RecoverySeconds)
	if err := result.Err(); err != nil || result.RecoverySeconds > 15 {
		t.Errorf("Err() = %v; expected nil and at most 15 s", err)
	}
}

// The machines carry about four times the steady load. Saturation shows as delay with a long queue,
// and as loss with a short one.
func TestSaturatedMachinesDeliverABacklogWithinAMinute(t *testing.T) {
	for name, maxDelay := range map[string]time.Duration{"delay": 30 * time.Second, "loss": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := newBacklogPlan(t, simnet.Capacity{DatagramTime: time.Second / (200 * relaysPerMachine), MaxDelay: maxDelay})
			plan.QuietAt += time.Minute - recoveryTimeout
			result := runPlan(t, plan, Options{})
			if err := result.Err(); err != nil {
				t.Error(err)
			}
			detours, attempts := result.Counters["forward_detours"], result.Counters["forward_originated.delivery"]
			t.Logf("%d detours for %d attempts; %.1f s beyond the first 30 s", detours, attempts, result.RecoverySeconds)
			if detours > attempts/4 {
				t.Error("expected at most one detour for four attempts")
			}
		})
	}
}

// Every relay has about 30 messages for one account, and only that account's machine is saturated.
func TestHotRecipientReturnsToABacklogFromEveryRelay(t *testing.T) {
	t.Parallel()
	content := epochtest.New(20*backlogRelayCount, 1)
	scenario := workload.NewScenario(1, backlogRelayCount, workload.Phase{Rate: backlogRelayCount, Duration: 30 * time.Second})
	scenario.HotShare, scenario.BodySize = 1, 900
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	hotRelays := []int{int(load.Homes[load.Trace[0].Recipient])}
	load.Faults = []workload.Fault{
		{Action: workload.Pause, Relays: hotRelays},
		{Offset: returnOffset, Action: Degrade, Relays: hotRelays},
		{Offset: returnOffset, Action: workload.Resume, Relays: hotRelays},
	}
	plan := newDegradedPlan(load, content, simnet.Capacity{DatagramTime: time.Second / 300, MaxDelay: time.Second}, 1)
	plan.QuietAt += 75*time.Second - recoveryTimeout
	result := runPlan(t, plan, Options{})
	duplicateCount := int(result.Counters["delivery_packets_rejected.duplicate"])
	t.Logf("%d redundant copies of %d messages", duplicateCount, result.Saved)
	if err := result.Err(); err != nil || duplicateCount > result.Saved/2 {
		t.Errorf("Err() = %v; expected nil and at most one redundant copy for two messages", err)
	}
}

// Each relay sends to the hot recipient too rarely to learn its delay.
func TestPauseOfAHotRecipientCausesNoRetryStorm(t *testing.T) {
	t.Parallel()
	const relayCount, pauseOffset = 90, 15 * time.Second
	content := epochtest.New(10*relayCount, 1)
	scenario := workload.NewScenario(1, relayCount, workload.Phase{Rate: relayCount, Duration: time.Minute})
	scenario.HotShare, scenario.BodySize = 0.3, 900
	scenario.Faults = []workload.FaultRule{{At: pauseOffset, Action: workload.Pause, Hubs: 1, Duration: 2 * time.Second}}
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	load.Faults = slices.Insert(load.Faults, 0, workload.Fault{Action: Degrade, Relays: load.Faults[0].Relays})
	result := runPlan(t, newDegradedPlan(load, content, simnet.Capacity{DatagramTime: time.Second / 300, MaxDelay: 30 * time.Second}, 1), Options{})
	duplicateCount := int(result.Counters["delivery_packets_rejected.duplicate"] + result.Counters["delivery_packets_rejected.below_floor"])
	t.Logf("%d redundant copies of %d messages; p99 %v", duplicateCount, result.Saved, result.P99)
	if err := result.Err(); err != nil || duplicateCount > result.Saved/10 {
		t.Errorf("Err() = %v; expected nil and at most one redundant copy for ten messages", err)
	}
}
