package accounts

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestShardCountFollowsSustainedLoad(t *testing.T) {
	type phase struct {
		duration     time.Duration
		utilizations []float64
		coreCount    float64
	}
	for name, test := range map[string]struct {
		phases   []phase
		expected int
	}{
		"sustained load":            {[]phase{{3 * time.Minute, []float64{0.7}, 1.1}}, 2},
		"moderate load":             {[]phase{{time.Hour, []float64{0.5}, 1.1}}, 1},
		"burst":                     {[]phase{{time.Minute, []float64{1}, 2}, {90 * time.Second, []float64{0.1}, 0.2}}, 1},
		"wait for a processor":      {[]phase{{time.Hour, []float64{1}, 0.3}}, 1},
		"all shards loaded":         {[]phase{{3 * time.Minute, []float64{0.9, 0.7}, 2}}, 3},
		"one shard without load":    {[]phase{{time.Hour, []float64{1, 0}, 2}}, 1},
		"shard added since the end": {[]phase{{3 * time.Minute, []float64{1}, 2}, {time.Minute, []float64{1, 1}, 3}}, 1},
	} {
		var monitor loadMonitor
		var usage Usage
		now := clock.Instant(0)
		for _, current := range test.phases {
			for end := now.Add(current.duration); now < end; now = now.Add(registryPollInterval) {
				busyTimes := make([]time.Duration, len(current.utilizations))
				copy(busyTimes, usage.BusyTimes)
				for index, utilization := range current.utilizations {
					busyTimes[index] += time.Duration(utilization * float64(registryPollInterval))
				}
				usage = Usage{busyTimes, usage.CPUTime + time.Duration(current.coreCount*float64(registryPollInterval))}
				monitor.recordUsage(now, usage)
			}
		}
		if actual := monitor.chooseShardCount(); actual != test.expected {
			t.Errorf("%s: %d shards for the utilizations %v, expected %d", name, actual, monitor.utilizations, test.expected)
		}
	}
}
