package bench

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

func TestMachineSampleHoldsRatesSinceThePreviousReading(t *testing.T) {
	previous := machineReading{
		time.Unix(10, 0), procfs.CPUStat{Idle: 100, Steal: 5}, map[string]float64{"memory": 1}, blockdevice.IOStats{WriteIOs: 50, WriteTicks: 10}, procfs.NetDevLine{TxBytes: 10}, 1,
	}
	current := machineReading{
		time.Unix(12, 0), procfs.CPUStat{User: 2, System: 1, Idle: 106, Iowait: 2, Steal: 6}, map[string]float64{"memory": 1.5, "cpu": 1},
		blockdevice.IOStats{WriteIOs: 250, WriteTicks: 610, IOsTotalTicks: 500}, procfs.NetDevLine{TxBytes: 30, RxBytes: 4}, 7,
	}
	expected := MachineSample{
		BusyCores: 1.5, KernelCores: 0.5, IdleCores: 4, StealCores: 0.5, CPUPressure: 0.5, MemoryPressure: 0.25,
		DiskWrites: 100, DiskWriteMillis: 3, DiskUtilization: 0.25, SentBytes: 10, ReceivedBytes: 2, DroppedDatagrams: 3,
	}
	if sample := current.computeSample(previous); sample != expected {
		t.Errorf("computeSample() = %+v, expected %+v", sample, expected)
	}
}
