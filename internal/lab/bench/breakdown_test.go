package bench

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/history"
)

func TestSlowRelaysAreRankedByTheirExcessAndExplained(t *testing.T) {
	summary := &ShardSummary{
		History: &history.Summary{Phases: history.PhaseSummary{Relays: map[int32]*history.RelayTimes{
			0: {Messages: 100_000, SlowTo: 500}, 1: {Messages: 100, SlowTo: 90}, 2: {Messages: 100, SlowFrom: 80}, 3: {Messages: 100, SlowTo: 70}, 4: {Messages: 100, SlowTo: 60},
		}}},
		Relays: []RelaySummary{{Index: 0}, {Index: 1, HasFault: true}, {Index: 2, ProcessorDelayRatio: 1}, {Index: 3}, {Index: 3, ShardUtilization: 0.9}, {Index: 4}},
	}
	var causes []string
	for _, slow := range findSlowRelays([]*ShardSummary{summary}, make([]MachineUse, 1), 0) {
		causes = append(causes, slow.Cause)
	}
	if expected := []string{"a fault", "a slower machine", "more work", "waiting for others"}; !slices.Equal(causes, expected) {
		t.Errorf("the causes are %q, expected %q, and none for the large relay", causes, expected)
	}
}

func TestLimitCountsACommitAtTheNearestPeer(t *testing.T) {
	result := &Result{Report: &history.Report{}}
	result.Hops = history.Counts{0, 98, 0, 2}
	result.addBreakdown([]*ShardSummary{{
		History: &history.Summary{}, RoundTrip: 80 * time.Millisecond, NearestRoundTrip: 4 * time.Millisecond, Machine: []MachineSample{{DiskWriteMillis: 1}},
	}})
	if limit := result.Breakdown.Limit; limit.P50Millis != 50 || limit.P99Millis != 130 {
		t.Errorf("the limit is %+v, expected 50 ms for one hop and 130 ms for three", limit)
	}
}
