package bench

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/lab/history"
)

func TestPeriodCoversOnlyItsPartOfTheRun(t *testing.T) {
	summary := newSummary(0, 1)
	summary.History.Seconds = make([]history.Second, 30)
	for _, second := range []int{9, 10, 19, 20} {
		summary.History.Seconds[second].Latency.Infinite = second
	}
	summary.Resources = []ResourceSample{{Second: 10, RelayCores: 9}, {Second: 15, RelayCores: 1}, {Second: 20, RelayCores: 3}}
	summary.CounterChanges = map[int]map[string]uint64{
		10: {counterDatagrams: 900, counterRecoveryArrivals: 9},
		20: {counterDatagrams: 50, counterReceipts: 1000, counterGreedyArrivals: 3, counterRecoveryArrivals: 1},
	}
	result, err := Merge([]*ShardSummary{summary})
	period, parseErr := ParsePeriod("10s-20s")
	if err != nil || parseErr != nil {
		t.Fatal(err, parseErr)
	}
	result.AddPeriod([]*ShardSummary{summary}, period)
	if actual := result.Periods[0]; actual.InfiniteLatencies != 10+19 || actual.GreedySuccess != 0.75 ||
		actual.PacketsPerSecond != 5 || actual.RelayCores != 2 || actual.CPUMicrosPerMessage != 20000 {
		t.Errorf("unexpected figures: %#v", actual)
	}
}

func TestInvalidPeriodIsRejected(t *testing.T) {
	for _, text := range []string{"", "20s", "20-30", "30s-20s", "5s-20s", "-10s-20s"} {
		if period, err := ParsePeriod(text); err == nil {
			t.Errorf("ParsePeriod(%q) = %v, expected an error", text, period)
		}
	}
}
