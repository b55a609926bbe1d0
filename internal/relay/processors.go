package relay

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	usageSampleInterval = 250 * time.Millisecond
	// The processor count doubles above highUsageShare of its capacity, and halves below lowUsageShare.
	// The same load uses less CPU on fewer processors, so the count does not oscillate.
	highUsageShare = 0.85
	lowUsageShare  = 0.42
	// Once offloaded jobs have overlapped for backlogDelay, each gets a processor for backlogHoldTime. One more
	// stays free, even above the limit, because the runtime otherwise polls for input only every 10 ms.
	// The jobs of a relay that batches also overlap because it sleeps between batches.
	backlogDelay         = 10 * time.Millisecond
	batchingBacklogDelay = 200 * time.Millisecond
	backlogHoldTime      = time.Second
)

// processorScaler sets GOMAXPROCS to what the load needs. With a spare processor, the Go scheduler
// wakes a second thread whenever a goroutine becomes runnable, so a quiet relay is cheapest with one.
// It passes the same measurements to the collectorTuner. The zero value changes nothing. It is safe for concurrent use.
type processorScaler struct {
	mutex        sync.Mutex
	count, limit int
	collector    collectorTuner
	sampledAt    clock.Instant
	cpuTime      time.Duration
	jobCount     int           // offloaded and not yet finished
	jobsSince    clock.Instant // when jobCount last rose from 0
	heldUntil    clock.Instant // count does not fall before it
}

// start leaves GOMAXPROCS alone if the environment sets it.
func (s *processorScaler) start() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.collector = newCollectorTuner(); os.Getenv("GOMAXPROCS") == "" {
		s.count, s.limit = 1, coreCount // a relay that starts again in its process finds the count of its last run
		runtime.GOMAXPROCS(1)
	}
}

// adjustCount is called whenever the relay is awake anyway, and so needs no timer.
func (s *processorScaler) adjustCount(now clock.Instant, isBatching bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	elapsed := now.Sub(s.sampledAt)
	if elapsed < usageSampleInterval {
		return
	}
	cpuTime := readCPUTime()
	cores := (cpuTime - s.cpuTime).Seconds() / elapsed.Seconds()
	s.sampledAt, s.cpuTime = now, cpuTime
	s.collector.applyPercent(now, s.collector.updatePercent(now, cores, isBatching))
	if s.limit <= 1 {
		return
	}
	if share := cores / float64(s.count); share > highUsageShare {
		s.setCount(max(s.count, min(2*s.count, s.limit)))
	} else if share < lowUsageShare && now >= s.heldUntil {
		s.setCount(s.count / 2)
	}
}

// readCPUTime returns the CPU time of the process since its start.
func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// addJob reacts to a backlog of key agreements. CPU usage does not reveal one on a saturated
// machine, where each thread gets a small share of a core.
func (s *processorScaler) addJob(now clock.Instant, isBatching bool) {
	delay := backlogDelay
	if isBatching {
		delay = batchingBacklogDelay
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.jobCount++
	if s.jobCount == 1 {
		s.jobsSince = now
	}
	if s.limit > 1 && now.Sub(s.jobsSince) >= delay {
		s.setCount(max(s.count, min(s.jobCount, s.limit)+1))
		s.heldUntil = now.Add(backlogHoldTime)
	}
}

func (s *processorScaler) finishJob() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.jobCount--
}

// useAll ends the scaling. Several shards are seldom all idle, and each needs a processor at once.
func (s *processorScaler) useAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.limit > 1 {
		s.setCount(s.limit)
		s.limit = 0
	}
}

func (s *processorScaler) setCount(count int) {
	count = max(1, count)
	if count != s.count {
		s.count = count
		runtime.GOMAXPROCS(count)
	}
}
