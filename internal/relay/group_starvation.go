package relay

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A hypervisor can withhold most of one machine's CPU time while the others have idle cores. The share that it withholds
// hardly depends on which machine leads, so unlike a queue or a late timer it shows whether a handover would help.
const (
	// starvationWindow is the time constant of the averages.
	starvationWindow    = 10 * time.Second
	stealSampleInterval = 2 * time.Second
	minStarvedPercent   = 50
)

// isStarved reports whether a machine with stolenPercent is much slower than one with otherPercent.
func isStarved(stolenPercent, otherPercent int32) bool {
	return stolenPercent >= minStarvedPercent && stolenPercent >= 2*otherPercent
}

// updateAverage returns average after value has held for elapsed.
func updateAverage(average, value float64, elapsed time.Duration) float64 {
	return value + (average-value)*math.Exp(-elapsed.Seconds()/starvationWindow.Seconds())
}

// cpuTicks is the time that all processors of a machine have run, and that the hypervisor has kept them waiting.
type cpuTicks struct{ busy, stolen float64 }

// parseCPUTicks reads the first line of /proc/stat; see proc_stat(5).
func parseCPUTicks(input io.Reader) (cpuTicks, error) {
	var user, nice, system, idle, ioWait, interrupts, softInterrupts, stolen float64
	_, err := fmt.Fscanf(bufio.NewReader(input), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &ioWait, &interrupts, &softInterrupts, &stolen)
	return cpuTicks{user + nice + system + interrupts + softInterrupts, stolen}, err
}

func readCPUTicks() (cpuTicks, error) {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return cpuTicks{}, err
	}
	defer file.Close()
	return parseCPUTicks(file)
}

// watchStolenShare leaves stolenPercent at 0 on a system without /proc/stat.
func (m *groupMachine) watchStolenShare() {
	var average cpuTicks
	for former, err := readCPUTicks(); err == nil && clock.SleepUntilTick(m.host.running, stealSampleInterval); {
		if current, readError := readCPUTicks(); readError == nil {
			average.busy = updateAverage(average.busy, max(0, current.busy-former.busy), stealSampleInterval)
			average.stolen = updateAverage(average.stolen, max(0, current.stolen-former.stolen), stealSampleInterval)
			former = current
			m.stolenPercent.Store(int32(100 * average.stolen / (1 + average.stolen + average.busy)))
		}
	}
}
