package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

func newTestPlan(t testing.TB, relayCount int, faults ...workload.FaultRule) *Plan {
	t.Helper()
	content := epochtest.New(2*relayCount, 1)
	scenario := workload.NewScenario(1, relayCount, workload.Phase{Rate: 50, Duration: 10 * time.Second})
	scenario.Faults = faults
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	plan := NewPlan(1, load, content)
	plan.QuietAt = load.Duration()
	return plan
}

func runPlan(t *testing.T, plan *Plan, options Options) *Result {
	t.Helper()
	result, err := Run(t.Context(), plan, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestLargeMeshIsMultiHopAndIndependentOfWorkerCount(t *testing.T) {
	plan := newTestPlan(t, largeRelayCount, workload.FaultRule{At: 3 * time.Second, Action: workload.Kill, Share: 0.3, Duration: 4 * time.Second})
	limits := &plan.Limits.Overlay
	limits.RingOffsets, limits.MinRingEntries, limits.FollowEntries, limits.AdvertisedEntries = []int{1, 2, 4}, 0, 2, 0
	single, concurrent := runPlan(t, plan, Options{Workers: 1}), runPlan(t, plan, Options{Workers: 3})
	if err := single.Err(); err != nil || single.StrangerMeanHops < 2.5 {
		t.Errorf("Err() = %v, StrangerMeanHops = %.2f; expected nil and at least 2.5", err, single.StrangerMeanHops)
	}
	if single.Fingerprint != concurrent.Fingerprint {
		t.Errorf("fingerprints differ: %s with 1 worker, %s with 3", single.Fingerprint, concurrent.Fingerprint)
	}
}

// The former replicas return as their successors stop, and answer long before those do.
func TestRelayWithOldKeysWaitsForReplicasThatItDoesNotKnow(t *testing.T) {
	for _, relayCount := range []int{6, 24} {
		plan := newTestPlan(t, relayCount)
		g, victim := generator{load: plan.Workload}, int(plan.Workload.Homes[plan.Workload.Trace[0].Recipient])
		g.addFault(time.Second, TakeBackup, victim)
		g.addFault(2*time.Second, KillReplicas, victim)
		for _, action := range []workload.Action{RestartReplicas, KillReplicas, RestoreKeys, workload.Wipe, workload.Restart} {
			g.addFault(18*time.Second, action, victim)
		}
		plan.QuietAt = 2 * time.Minute
		g.addFault(plan.QuietAt, RestartReplicas, victim)
		if err := runPlan(t, plan, Options{}).Err(); err != nil {
			t.Errorf("%d relays: %v", relayCount, err)
		}
	}
}

// In this scenario the peers drop an epoch during a relay's suspend, and its clients' sends are the first
// input after it resumes.
func TestSendsThatWaitedThroughSuspendAreNotSavedInDroppedEpoch(t *testing.T) {
	if _, err := CheckSeed(t.Context(), FirstAccountSeed+97); err != nil {
		t.Error(err)
	}
}

// Each of these scenarios once failed in a sweep. See journal/bugs/tests/failing-simulator-seeds.md.
func TestRegressionSeedsKeepEveryPromise(t *testing.T) {
	for _, seed := range []uint64{70183, 70908, 71372, 201969, 622557, 4294985159, 4295017495, 12884901912, 12884902069, 30064771227, 30064771331} {
		if _, err := CheckSeed(t.Context(), seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// These plans leave the fault model, so the checks must fail.
func TestChecksDetectViolations(t *testing.T) {
	all := []int{0, 1, 2, 3}
	for expected, faults := range map[string][]workload.Fault{
		"had not arrived": {
			{Action: workload.Kill, Relays: all[3:]}, {Offset: 2 * time.Minute, Action: workload.Restart, Relays: all[3:]},
		},
		"is not ready": {{Offset: 5 * time.Second, Action: workload.Wipe, Relays: all}},
		"lost=":        {{Offset: time.Second, Action: TakeBackup, Relays: all}, {Offset: 5 * time.Second, Action: RestoreImage, Relays: all}, {Offset: 5 * time.Second, Action: workload.Restart, Relays: all}},
	} {
		plan := newTestPlan(t, len(all))
		plan.Workload.Faults, plan.Clients = faults, slices.Repeat([]ClientProfile{{ReadDelay: 3 * time.Second}}, 2*len(all))
		if err := runPlan(t, plan, Options{}).Err(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Err() = %v, expected it to contain %q", err, expected)
		}
	}
}
