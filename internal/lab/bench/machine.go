package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/lab/history"
)

// MachineSample describes a whole machine, other programs included, during one second of the trace.
// It separates a stall of the relays from one of the disk, the host, the memory or the bench.
// A figure is 0 where /proc does not report it.
type MachineSample struct {
	Shard       int     `json:"shard"`
	Second      int     `json:"second"`
	BusyCores   float64 `json:"busy_cores"`
	KernelCores float64 `json:"kernel_cores"` // the part of BusyCores that sends, receives and submits writes
	IdleCores   float64 `json:"idle_cores"`
	StealCores  float64 `json:"steal_cores"` // taken by the host of a virtual machine
	// These are the shares of the time in which some task waited for a processor, for the disk, or for reclaim or compaction.
	CPUPressure     float64 `json:"cpu_pressure"`
	DiskPressure    float64 `json:"disk_pressure"`
	MemoryPressure  float64 `json:"memory_pressure"`
	DiskWrites      float64 `json:"disk_writes"`      // a second, on the device of the cluster's directory
	DiskWriteMillis float64 `json:"disk_write_ms"`    // their mean duration
	DiskUtilization float64 `json:"disk_utilization"` // the share of the time with a request in progress
	// These are rates of all interfaces but the loopback.
	SentBytes         float64 `json:"sent_bytes"`
	ReceivedBytes     float64 `json:"received_bytes"`
	DroppedDatagrams  float64 `json:"dropped_datagrams"` // by a full socket, over IPv4
	DispatchLagMillis float64 `json:"dispatch_lag_ms"`
}

// listRates returns the fields of which a mean is meaningful.
func (s *MachineSample) listRates() []*float64 {
	return []*float64{
		&s.BusyCores, &s.KernelCores, &s.IdleCores, &s.StealCores, &s.CPUPressure, &s.DiskPressure, &s.MemoryPressure,
		&s.DiskWrites, &s.DiskWriteMillis, &s.DiskUtilization, &s.SentBytes, &s.ReceivedBytes, &s.DroppedDatagrams, &s.DispatchLagMillis,
	}
}

// machineReading holds the cumulative figures of a MachineSample.
type machineReading struct {
	takenAt          time.Time
	cpu              procfs.CPUStat
	stallSeconds     map[string]float64 // by resource
	disk             blockdevice.IOStats
	network          procfs.NetDevLine
	droppedDatagrams float64
}

func readMachine(directory string) machineReading {
	reading := machineReading{takenAt: time.Now(), disk: readDiskStats(directory), stallSeconds: map[string]float64{}}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return reading
	}
	if stat, err := proc.Stat(); err == nil {
		reading.cpu = stat.CPUTotal
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			reading.stallSeconds[resource] = float64(pressure.Some.Total) / 1e6
		}
	}
	if interfaces, err := proc.NetDev(); err == nil {
		delete(interfaces, "lo")
		reading.network = interfaces.Total()
	}
	if self, err := proc.Self(); err == nil {
		if counts, err := self.Snmp(); err == nil && counts.Udp.RcvbufErrors != nil && counts.Udp.SndbufErrors != nil {
			reading.droppedDatagrams = *counts.Udp.RcvbufErrors + *counts.Udp.SndbufErrors
		}
	}
	return reading
}

// readDiskStats returns zeros unless directory is on a block device.
func readDiskStats(directory string) blockdevice.IOStats {
	var status unix.Stat_t
	if devices, err := blockdevice.NewDefaultFS(); err == nil && unix.Stat(directory, &status) == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == uint64(status.Dev) { //nolint:unconvert // its type depends on the platform
				return disk.IOStats
			}
		}
	}
	return blockdevice.IOStats{}
}

func (r machineReading) getKernelSeconds() float64 { return r.cpu.System + r.cpu.IRQ + r.cpu.SoftIRQ }

func (r machineReading) getBusySeconds() float64 {
	return r.cpu.User + r.cpu.Nice + r.getKernelSeconds()
}

func (r machineReading) computeSample(previous machineReading) MachineSample {
	seconds, writeCount := r.takenAt.Sub(previous.takenAt).Seconds(), r.disk.WriteIOs-previous.disk.WriteIOs
	getPressure := func(resource string) float64 {
		return divide(r.stallSeconds[resource]-previous.stallSeconds[resource], seconds)
	}
	return MachineSample{
		KernelCores:      divide(r.getKernelSeconds()-previous.getKernelSeconds(), seconds),
		BusyCores:        divide(r.getBusySeconds()-previous.getBusySeconds(), seconds),
		IdleCores:        divide(r.cpu.Idle+r.cpu.Iowait-previous.cpu.Idle-previous.cpu.Iowait, seconds),
		StealCores:       divide(r.cpu.Steal-previous.cpu.Steal, seconds),
		CPUPressure:      getPressure("cpu"),
		DiskPressure:     getPressure("io"),
		MemoryPressure:   getPressure("memory"),
		DiskUtilization:  divide(r.disk.IOsTotalTicks-previous.disk.IOsTotalTicks, 1000*seconds),
		SentBytes:        divide(r.network.TxBytes-min(previous.network.TxBytes, r.network.TxBytes), seconds), // an interface can vanish
		ReceivedBytes:    divide(r.network.RxBytes-min(previous.network.RxBytes, r.network.RxBytes), seconds),
		DroppedDatagrams: divide(r.droppedDatagrams-previous.droppedDatagrams, seconds),
		DiskWrites:       divide(writeCount, seconds),
		DiskWriteMillis:  divide(r.disk.WriteTicks-previous.disk.WriteTicks, writeCount),
	}
}

// sampleMachine records a MachineSample for each second until ctx ends.
func (m *monitor) sampleMachine(ctx context.Context) {
	r := m.run
	for previous := readMachine(r.options.Cluster.Directory); ; {
		start := max(r.getOffset(), 0).Truncate(time.Second)
		if !r.sleepUntil(ctx, start+time.Second) {
			return
		}
		current := readMachine(r.options.Cluster.Directory)
		sample := current.computeSample(previous)
		sample.Shard, sample.Second, previous = r.load.Shard.Index, int(start/time.Second), current
		sample.DispatchLagMillis = float64(r.recentDispatchLag.Swap(0)) / float64(time.Millisecond)
		m.update(func(s *ShardSummary) { s.Machine = append(s.Machine, sample) })
	}
}

// computeOtherCores returns the mean use of one machine by anything but the relays and the bench.
func (r *Result) computeOtherCores() (cores float64) {
	for _, sample := range r.Machine {
		cores += sample.BusyCores / float64(len(r.Machine))
	}
	return max(cores-divide(r.RelayCPUSeconds+r.EmbeddingCPUSeconds+r.BenchCPUSeconds, len(r.Machine)), 0)
}

// writeMachineText compares the machine in the seconds with the median and the highest p99.
func (r *Result) writeMachineText(output io.Writer) {
	points := slices.SortedFunc(slices.Values(r.Timeline), func(a, b history.TimelinePoint) int { return cmp.Compare(a.P99, b.P99) })
	if len(points) < 3 || r.Shards > 1 {
		return
	}
	fmt.Fprintf(output, "machine     kernel threads and other programs used %.1f cores\n", r.OtherCores)
	for _, point := range []history.TimelinePoint{points[len(points)/2], points[len(points)-1]} {
		for _, s := range r.Machine {
			if s.Second == point.Second {
				fmt.Fprintf(output, "second %-4d p99 %.0f ms; %.1f cores idle, %.1f stolen; %.0f disk writes of %.1f ms; memory pressure %.0f%%; bench %.0f ms late\n",
					s.Second, float64(point.P99), s.IdleCores, s.StealCores, s.DiskWrites, s.DiskWriteMillis, 100*s.MemoryPressure, s.DispatchLagMillis)
			}
		}
	}
}
