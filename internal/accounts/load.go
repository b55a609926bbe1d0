package accounts

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// A shard is never removed, so loadWindow outlasts a start, a burst and the backlog after a pause.
	loadWindow = 2 * time.Minute
	// highUtilization leaves a shard space for a peak. Above 0.8, latency rises.
	highUtilization = 0.6
)

// Usage is the time that a relay has used since its start.
type Usage struct {
	// BusyTimes has the duration of all steps of each running shard, by index. It includes waits for a processor.
	BusyTimes []time.Duration
	CPUTime   time.Duration // of the whole process
}

// loadMonitor measures the utilization of each shard in consecutive windows.
type loadMonitor struct {
	windowStart  clock.Instant
	startUsage   Usage
	utilizations []float64 // in the last window; nil until one has ended with the present shards
}

func (m *loadMonitor) recordUsage(now clock.Instant, usage Usage) {
	elapsed := now.Sub(m.windowStart)
	switch {
	case len(usage.BusyTimes) != len(m.startUsage.BusyTimes):
		m.utilizations = nil
	case elapsed < loadWindow:
		return
	default:
		m.utilizations = computeUtilizations(m.startUsage, usage, elapsed)
	}
	m.windowStart, m.startUsage = now, usage
}

// computeUtilizations scales the busy times down to the CPU time, because more shards do not help a process that waits for a processor.
func computeUtilizations(start, end Usage, elapsed time.Duration) (utilizations []float64) {
	var total time.Duration
	for index, busyTime := range end.BusyTimes {
		total += busyTime - start.BusyTimes[index]
	}
	scale := min(1, float64(end.CPUTime-start.CPUTime)/float64(max(total, 1)))
	for index, busyTime := range end.BusyTimes {
		utilizations = append(utilizations, scale*float64(busyTime-start.BusyTimes[index])/float64(elapsed))
	}
	return utilizations
}

// chooseShardCount returns one more than the running shards if all of them are highly utilized, and otherwise 1.
// A new shard has no load, so the relay adds no further one until that has got accounts.
func (m *loadMonitor) chooseShardCount() int {
	if len(m.utilizations) == 0 || slices.Min(m.utilizations) < highUtilization {
		return 1
	}
	return len(m.utilizations) + 1
}

func (m *loadMonitor) isHighlyUtilized(shardIndex int) bool {
	return shardIndex < len(m.utilizations) && m.utilizations[shardIndex] >= highUtilization
}
