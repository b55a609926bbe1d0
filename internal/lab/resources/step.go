package resources

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// Step is one process's resource use during one step, and its state at the end.
type Step struct {
	Name           string  `json:"name"`
	Process        string  `json:"process"` // the relay's index, and the name of a group's machine
	Seconds        float64 `json:"seconds"`
	CPUPercent     float64 `json:"cpu_percent"`     // of one core
	LinkPercent    float64 `json:"link_percent"`    // the utilization of the link thread; 0 with one shard
	LongestStepMs  float64 `json:"longest_step_ms"` // of any shard, rounded up by at most a factor of 2
	PrivateMiB     float64 `json:"private_mib"`
	PeakPrivateMiB float64 `json:"peak_private_mib"`
	DiskMiB        float64 `json:"disk_mib"`
	Descriptors    int     `json:"descriptors"`
	Accounts       int     `json:"accounts"`
	Links          int     `json:"links"`
	Peers          int     `json:"peers"`
	RouteEntries   []int   `json:"route_entries"` // of each held epoch
	Events         int     `json:"events"`        // unacknowledged
	// Counters has the increase of each counter that has one.
	Counters map[string]uint64 `json:"counters"`
}

// Report lists the steps of one measurement.
type Report struct {
	Steps []Step `json:"steps"`
}

// WriteText writes the report as a table.
func (r *Report) WriteText(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "step\tprocess\tseconds\tCPU %\tlink %\tlongest ms\tprivate MiB\tpeak MiB\tdisk MiB\tsent/s\tkB/s\tfds\tlinks\tpeers\tevents\troute entries")
	for _, s := range r.Steps {
		fmt.Fprintf(table, "%s\t%s\t%.1f\t%.2f\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.1f\t%.1f\t%d\t%d\t%d\t%d\t%v\n",
			s.Name, s.Process, s.Seconds, s.CPUPercent, s.LinkPercent, s.LongestStepMs, s.PrivateMiB, s.PeakPrivateMiB, s.DiskMiB,
			float64(s.Counters["link_datagrams_sent"])/s.Seconds, float64(s.Counters["link_bytes_sent"])/1000/s.Seconds,
			s.Descriptors, s.Links, s.Peers, s.Events, s.RouteEntries)
	}
	table.Flush()
}

// plannedStep is a named action to measure.
type plannedStep struct {
	name   string
	action func(context.Context) error
}

func (e *experiment) measureSteps(ctx context.Context, steps []plannedStep) error {
	for _, planned := range steps {
		if err := e.measureStep(ctx, planned); err != nil {
			return fmt.Errorf("step %q: %w", planned.name, err)
		}
	}
	return nil
}

// meter measures one process during one step.
type meter struct {
	process     *cluster.Process
	startCount  int
	firstStatus client.RelayStatus
	first, last cluster.Usage
	peakBytes   int64
}

func (m *meter) sampleUsage() {
	m.last = m.process.MeasureUsage()
	m.peakBytes = max(m.peakBytes, m.last.PrivateBytes)
}

func (e *experiment) measureStep(ctx context.Context, planned plannedStep) error {
	meters := make([]meter, len(e.measured))
	for index, process := range e.measured {
		status, _ := process.QueryStatus(ctx) // a process that is not running has counted nothing
		meters[index] = meter{process: process, startCount: process.StartCount(), firstStatus: status, first: process.MeasureUsage()}
	}
	var sampler sync.WaitGroup
	sampling, stopSampling := context.WithCancel(ctx)
	sampler.Go(func() {
		for isRunning := true; isRunning; {
			isRunning = clock.Sleep(sampling, sampleInterval)
			for index := range meters {
				meters[index].sampleUsage()
			}
		}
	})
	start := time.Now()
	err := planned.action(ctx)
	elapsed := time.Since(start)
	stopSampling()
	sampler.Wait()
	for index := 0; err == nil && index < len(meters); index++ {
		var step Step
		if !meters[index].process.IsRunning() {
			continue
		} else if step, err = meters[index].buildStep(ctx, planned.name, elapsed); err == nil {
			e.options.ReportProgress("%s, process %s: %.1f s, %.2f%% of a core, %.1f MiB, %d links", step.Name, step.Process, step.Seconds, step.CPUPercent, step.PrivateMiB, step.Links)
			e.report.Steps = append(e.report.Steps, step)
		}
	}
	return err
}

func (m *meter) buildStep(ctx context.Context, name string, elapsed time.Duration) (Step, error) {
	status, err := m.process.QueryStatus(ctx)
	if m.process.StartCount() != m.startCount {
		m.firstStatus = client.RelayStatus{}
	}
	step := Step{
		Name: name, Process: strconv.Itoa(m.process.Index) + m.process.Name, Seconds: elapsed.Seconds(),
		CPUPercent:    100 * float64(m.last.RelayCPU-m.first.RelayCPU) / float64(elapsed),
		LinkPercent:   100 * (status.LinkBusySeconds - m.firstStatus.LinkBusySeconds) / elapsed.Seconds(),
		LongestStepMs: 1000 * findLongestDuration(m.firstStatus.Histograms[stepHistogram], status.Histograms[stepHistogram]),
		PrivateMiB:    float64(m.last.PrivateBytes) / mebibyte, PeakPrivateMiB: float64(m.peakBytes) / mebibyte,
		DiskMiB: float64(m.process.MeasureDisk()) / mebibyte, Descriptors: countDescriptors(m.process.PID),
		Accounts: status.Accounts, Links: status.Links, Peers: status.Peers, Events: status.UnacknowledgedEvents, Counters: map[string]uint64{},
	}
	for _, held := range status.HeldEpochs {
		step.RouteEntries = append(step.RouteEntries, held.RouteEntries)
	}
	for key, value := range status.Counters {
		if first := m.firstStatus.Counters[key]; value > first {
			step.Counters[key] = value - first
		}
	}
	return step, err
}

const stepHistogram = "shard_step_duration"

// findLongestDuration returns the bound, in seconds, of the highest bucket that has grown from before to after.
func findLongestDuration(before, after client.Histogram) float64 {
	counts := map[float64]uint64{}
	for _, bucket := range before.Buckets {
		counts[bucket.MaxSeconds] = bucket.Count
	}
	for _, bucket := range after.Buckets {
		if bucket.Count-counts[bucket.MaxSeconds] == after.Count-before.Count {
			return bucket.MaxSeconds
		}
	}
	return 0
}

// countDescriptors returns 0 without /proc.
func countDescriptors(pid int) int {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	count, _ := process.FileDescriptorsLen()
	return count
}
