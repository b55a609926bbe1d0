package sim

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// This is an expected failure: two machines cannot carry the load of three, and their backlog outlasts the third one's return.
func TestGroupWithoutSpareCapacityRecoversLate(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	const relayCount, killOffset, restartOffset, targetRecovery = 16, 5 * time.Second, 17 * time.Second, 5 * time.Second
	plan := newGroupPlan(t, relayCount, 6, workload.Phase{Rate: 400, Duration: 50 * time.Second})
	plan.Workload.Faults = []workload.Fault{
		{Action: Degrade, Relays: []int{0, relayCount, relayCount + 1}}, // the group's machines
		{Offset: killOffset, Action: workload.Kill, Relays: []int{0}},
		{Offset: restartOffset, Action: workload.Restart, Relays: []int{0}},
	}
	plan.Degraded, plan.RelaysPerMachine = plan.Conditions, 1
	plan.DegradedCapacity = simnet.Capacity{DatagramTime: time.Second / 700, MaxDelay: time.Second}
	w, err := newWorld(plan, Options{Workers: 1})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	defer w.closeCoordinators()
	w.runTrace(t.Context())
	var lastSlowOffset time.Duration
	for _, saved := range w.checker.messages {
		if offset := plan.Workload.Trace[saved.number].Offset(); saved.savedAt > 0 && (saved.receiveCount == 0 || saved.receivedAt-offset > time.Second) {
			lastSlowOffset = max(lastSlowOffset, offset)
			if offset < killOffset-time.Second {
				t.Fatalf("the send at %v took over a second, expected three machines to carry the load", offset)
			}
		}
	}
	if recovery := lastSlowOffset - restartOffset; recovery <= targetRecovery {
		t.Errorf("sends took over a second until %v after the restart, expected over %v; remove the known issue", recovery, targetRecovery)
	}
}
