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
// The zero value does nothing.
type processorScaler struct {
	count, limit int
	sampledAt    clock.Instant
	cpuTime      time.Duration
}

// newProcessorScaler leaves GOMAXPROCS alone if the environment sets it.
func newProcessorScaler() processorScaler {
	if os.Getenv("GOMAXPROCS") != "" {
		return processorScaler{}
	}
	return processorScaler{count: 1, limit: runtime.GOMAXPROCS(1)}
}

// adjustCount is called whenever the relay is awake anyway, and so needs no timer.
func (s *processorScaler) adjustCount(now clock.Instant) {
	elapsed := now.Sub(s.sampledAt)
	var usage syscall.Rusage
	if s.limit <= 1 || elapsed < usageSampleInterval || syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return
	}
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	share, count := (cpuTime-s.cpuTime).Seconds()/elapsed.Seconds()/float64(s.count), s.count
	if share > highUsageShare {
		count = min(2*count, s.limit)
	} else if share < highUsageShare/3 {
		count = max(count/2, 1)
	}
	if count != s.count {
		runtime.GOMAXPROCS(count)
	}
	s.count, s.sampledAt, s.cpuTime = count, now, cpuTime
}
