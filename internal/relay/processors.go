package relay

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	usageSampleInterval = 250 * time.Millisecond
	// The processor count doubles above this share of its capacity, and halves below a third of that.
	highUsageShare = 0.85
)

// processorScaler sets GOMAXPROCS to what the load needs. With a spare processor, the Go scheduler
// wakes a second thread whenever a goroutine becomes runnable, so a quiet relay is cheapest with one.
// It passes the same measurements to the collectorTuner. The zero value changes nothing.
type processorScaler struct {
	count, limit int
	collector    collectorTuner
	sampledAt    clock.Instant
	cpuTime      time.Duration
}

// newProcessorScaler leaves GOMAXPROCS alone if the environment sets it.
func newProcessorScaler() processorScaler {
	if os.Getenv("GOMAXPROCS") != "" {
		return processorScaler{collector: newCollectorTuner()}
	}
	return processorScaler{count: 1, limit: runtime.GOMAXPROCS(1), collector: newCollectorTuner()}
}

// adjustCount is called whenever the relay is awake anyway, and so needs no timer.
func (s *processorScaler) adjustCount(now clock.Instant) {
	elapsed := now.Sub(s.sampledAt)
	var usage syscall.Rusage
	if elapsed < usageSampleInterval || syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return
	}
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	cores := (cpuTime - s.cpuTime).Seconds() / elapsed.Seconds()
	if s.sampledAt, s.cpuTime = now, cpuTime; s.collector.updatePercent(now, cores) {
		s.collector.applyPercent()
	}
	if s.limit <= 1 {
		return
	}
	share, count := cores/float64(s.count), s.count
	if share > highUsageShare {
		count = min(2*count, s.limit)
	} else if share < highUsageShare/3 {
		count = max(count/2, 1)
	}
	if count != s.count {
		runtime.GOMAXPROCS(count)
	}
	s.count = count
}
