package bench

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

func TestMachineSampleHoldsRatesSinceThePreviousReading(t *testing.T) {
	previous := machineReading{time.Unix(10, 0), procfs.CPUStat{Idle: 100, Steal: 5}, 1, blockdevice.IOStats{WriteIOs: 50, WriteTicks: 10}}
	current := machineReading{time.Unix(12, 0), procfs.CPUStat{Idle: 106, Iowait: 2, Steal: 6}, 1.5, blockdevice.IOStats{WriteIOs: 250, WriteTicks: 610}}
	expected := MachineSample{IdleCores: 4, StealCores: 0.5, MemoryPressure: 0.25, DiskWrites: 100, DiskWriteMillis: 3}
	if sample := current.computeSample(previous); sample != expected {
		t.Errorf("computeSample() = %+v, expected %+v", sample, expected)
	}
}
