package sim

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Each power loss falls into some pass or archival. The live state is compared with a replay from its checkpoint before
// it, and the promises are checked after it.
func TestCheckpointsAndArchivesSurvivePowerLosses(t *testing.T) {
	const relayCount, duration = 4, 40 * time.Second
	content := epochtest.New(12*relayCount, 1)
	scenario := workload.NewScenario(1, relayCount, workload.Phase{Rate: 60, Duration: duration})
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	plan := NewPlan(1, load, content)
	delivery, replica := &plan.Limits.Delivery, &plan.Limits.Replica
	delivery.CheckpointBytes, delivery.HistoryMessages, delivery.ResidentPairs, delivery.CompactionSlackBytes = 2<<10, 16, 8, 128<<10
	replica.MinSegmentBytes, replica.MaxSegmentBytes = 16<<10, 32<<10
	g := generator{load: load}
	for number, at := 0, 8*time.Second; at < duration; number, at = number+1, at+3700*time.Millisecond {
		g.addFault(at, LosePower, number%relayCount)
		g.addFault(at+500*time.Millisecond, workload.Restart, number%relayCount)
	}
	plan.QuietAt = duration + time.Second
	result := runPlan(t, plan, Options{})
	if err := result.Err(); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"delivery_checkpoints", "delivery_archived_runs", "delivery_restored_pairs"} {
		if result.Counters[key] < relayCount {
			t.Errorf("counter %s is %d: the scenario does not exercise it", key, result.Counters[key])
		}
	}
}
