package sim

import (
	"slices"
	"testing"
	"time"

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
	plan := NewPlan(1, load, content)
	plan.Limits.Overlay.AdvertisedEntries, plan.Limits.Overlay.FollowEntries = 20, 5
	plan.Degraded, plan.DegradedCapacity, plan.RelaysPerMachine = plan.Conditions, capacity, relaysPerMachine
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
