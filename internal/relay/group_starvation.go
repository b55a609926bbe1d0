package relay

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"path"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// A hypervisor or a cgroup's quota can withhold most of one machine's CPU time while the others have idle cores. Unlike a
// queue or a late timer, the share that it withholds shows whether a handover would help. A cap withholds time only under
// load, so a machine remembers its share: otherwise a leadership would alternate between equally capped machines.
const (
	// starvationWindow is the time constant of the averages, and starvationMemory that of the decay of their highest share.
	starvationWindow    = 10 * time.Second
	starvationMemory    = 10 * time.Minute
	stealSampleInterval = 2 * time.Second
	minStarvedPercent   = 50
	microsecondsPerTick = 10_000
	// A shard that is busy for less than minBusyShare of the time waits for the network, and would gain nothing from more CPU time.
	minBusyShare, minCongestedShare = 1.0 / 3, 0.5
)

// isStarved reports whether a machine with stolenPercent is much slower than one with otherPercent.
func isStarved(stolenPercent, otherPercent int32) bool {
	return stolenPercent >= minStarvedPercent && stolenPercent >= 2*otherPercent
}

// updateAverage returns average after value has held for elapsed.
func updateAverage(average, value float64, elapsed time.Duration) float64 {
	return value + (average-value)*math.Exp(-elapsed.Seconds()/starvationWindow.Seconds())
}

// loadMeter averages the shares of the time in which a leader's links are congested, and in which its node runs a step.
// The latter includes the time that is stolen from a step.
type loadMeter struct {
	sampledAt                 clock.Instant
	busyTime                  time.Duration
	congestedShare, busyShare float64
}

// addSample takes the cumulative driver.busyTime.
func (l *loadMeter) addSample(now clock.Instant, congestion ratelimit.Congestion, busyTime time.Duration) {
	if elapsed := now.Sub(l.sampledAt); elapsed > 0 {
		l.congestedShare = updateAverage(l.congestedShare, min(1, float64(congestion)), elapsed)
		l.busyShare = updateAverage(l.busyShare, min(1, (busyTime-l.busyTime).Seconds()/elapsed.Seconds()), elapsed)
		l.sampledAt, l.busyTime = now, busyTime
	}
}

func (l *loadMeter) isOverloaded() bool {
	return l.congestedShare > minCongestedShare && l.busyShare > minBusyShare
}

// cpuTicks is the time that processors have run, and that the hypervisor or the quota has kept them waiting.
type cpuTicks struct{ busy, stolen float64 }

// parseCPUTicks reads the first line of /proc/stat; see proc_stat(5).
func parseCPUTicks(input io.Reader) (cpuTicks, error) {
	var user, nice, system, idle, ioWait, interrupts, softInterrupts, stolen float64
	_, err := fmt.Fscanf(bufio.NewReader(input), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &ioWait, &interrupts, &softInterrupts, &stolen)
	return cpuTicks{user + nice + system + interrupts + softInterrupts, stolen}, err
}

// parseCgroupTicks reads the cpu.stat of a cgroup of version 2. That has no throttled_usec without a CPU controller.
func parseCgroupTicks(input io.Reader) (cpuTicks, error) {
	values, lines := map[string]float64{}, bufio.NewScanner(input)
	for lines.Scan() {
		var name string
		var microseconds float64
		if _, err := fmt.Sscan(lines.Text(), &name, &microseconds); err != nil {
			return cpuTicks{}, err
		}
		values[name] = microseconds / microsecondsPerTick
	}
	return cpuTicks{values["usage_usec"], values["throttled_usec"]}, lines.Err()
}

// findCgroupStatPath takes the content of /proc/self/cgroup; see cgroups(7). It returns "" without a cgroup of version 2.
func findCgroupStatPath(membership string) string {
	for line := range strings.Lines(membership) {
		if name, isUnified := strings.CutPrefix(strings.TrimSpace(line), "0::"); isUnified {
			return path.Join("/sys/fs/cgroup", name, "cpu.stat")
		}
	}
	return ""
}

// starvationMeter follows one file of cumulative times.
type starvationMeter struct {
	path  string
	parse func(io.Reader) (cpuTicks, error)

	former  *cpuTicks // nil before the first sample
	average cpuTicks
	percent float64 // a decaying maximum of the stolen share
}

// addSample takes the reading that follows the former by stealSampleInterval.
func (s *starvationMeter) addSample(current cpuTicks) {
	if s.former != nil {
		s.average.busy = updateAverage(s.average.busy, max(0, current.busy-s.former.busy), stealSampleInterval)
		s.average.stolen = updateAverage(s.average.stolen, max(0, current.stolen-s.former.stolen), stealSampleInterval)
	}
	remembered := s.percent * math.Exp(-stealSampleInterval.Seconds()/starvationMemory.Seconds())
	s.former, s.percent = &current, max(remembered, 100*s.average.stolen/(1+s.average.stolen+s.average.busy))
}

// readSample reports whether the system has the file.
func (s *starvationMeter) readSample() (isRead bool) {
	content, err := os.ReadFile(s.path)
	if err != nil {
		return false
	}
	current, err := s.parse(bytes.NewReader(content))
	if err == nil {
		s.addSample(current)
	}
	return err == nil
}

// watchStolenShare leaves stolenPercent at 0 on a system without /proc/stat.
func (m *groupMachine) watchStolenShare() {
	membership, _ := os.ReadFile("/proc/self/cgroup") // without it, quota reads nothing
	hypervisor := starvationMeter{path: "/proc/stat", parse: parseCPUTicks}
	quota := starvationMeter{path: findCgroupStatPath(string(membership)), parse: parseCgroupTicks}
	for isSupported := hypervisor.readSample(); isSupported && clock.SleepUntilTick(m.host.running, stealSampleInterval); {
		hypervisor.readSample()
		quota.readSample()
		m.stolenPercent.Store(int32(max(hypervisor.percent, quota.percent)))
	}
}
