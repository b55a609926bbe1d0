// Package resources measures the memory, CPU time and disk space of one relay process, with a full
// route table or with a large mailbox.
package resources

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const (
	bodySize         = 400
	mebibyte         = 1 << 20
	sampleInterval   = 100 * time.Millisecond
	progressInterval = 10 * time.Second
	waitTimeout      = 10 * time.Minute
)

// Step is the measured relay's resource use during one step, and its state at the end.
type Step struct {
	Name           string  `json:"name"`
	Seconds        float64 `json:"seconds"`
	CPUPercent     float64 `json:"cpu_percent"` // of one core
	PrivateMiB     float64 `json:"private_mib"`
	PeakPrivateMiB float64 `json:"peak_private_mib"`
	DiskMiB        float64 `json:"disk_mib"`
	Peers          int     `json:"peers"`
	RouteEntries   []int   `json:"route_entries"` // of each held epoch
	Events         int     `json:"events"`        // unacknowledged
}

// Report lists the steps of one measurement.
type Report struct {
	Steps []Step `json:"steps"`
}

// WriteText writes the report as a table.
func (r *Report) WriteText(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "step\tseconds\tCPU %\tprivate MiB\tpeak MiB\tdisk MiB\tpeers\tevents\troute entries")
	for _, s := range r.Steps {
		fmt.Fprintf(table, "%s\t%.1f\t%.2f\t%.1f\t%.1f\t%.0f\t%d\t%d\t%v\n",
			s.Name, s.Seconds, s.CPUPercent, s.PrivateMiB, s.PeakPrivateMiB, s.DiskMiB, s.Peers, s.Events, s.RouteEntries)
	}
	table.Flush()
}

// experiment is a cluster whose relay 0 is measured.
type experiment struct {
	options cluster.Options
	cluster *cluster.Cluster
	relay   *cluster.Process
	report  Report
}

// runExperiment creates a cluster, calls body, and stops the relays that body started. Without
// options.Directory it uses a temporary one.
func runExperiment(ctx context.Context, options cluster.Options, snapshot *graph.Snapshot, placement *workload.Placement,
	body func(context.Context, *experiment) error,
) (report *Report, err error) {
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "meshlab-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(options.Directory)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options.ProductLimits, options.HandleCrash = true, func(_ *cluster.Process, exit error) { cancel(exit) }
	e := &experiment{options: options}
	if e.cluster, err = cluster.New(ctx, options, snapshot, placement); err != nil {
		return nil, err
	}
	defer e.cluster.Stop(syscall.SIGKILL)
	e.relay = e.cluster.Processes[0]
	if err := body(ctx, e); err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	return &e.report, nil
}

// plannedStep is a named action to measure.
type plannedStep struct {
	name   string
	action func(context.Context) error
}

func (e *experiment) measureSteps(ctx context.Context, steps []plannedStep) error {
	for _, planned := range steps {
		step, err := e.measureStep(ctx, planned)
		if err != nil {
			return fmt.Errorf("step %q: %w", planned.name, err)
		}
		e.options.ReportProgress("%s: %.1f s, %.2f%% of a core, %.1f MiB", step.Name, step.Seconds, step.CPUPercent, step.PrivateMiB)
		e.report.Steps = append(e.report.Steps, step)
	}
	return nil
}

func (e *experiment) measureStep(ctx context.Context, planned plannedStep) (Step, error) {
	var sampler sync.WaitGroup
	var peakBytes int64
	sampling, stopSampling := context.WithCancel(ctx)
	sampler.Go(func() {
		for clock.Sleep(sampling, sampleInterval) {
			peakBytes = max(peakBytes, e.relay.MeasureUsage().PrivateBytes)
		}
	})
	first, start := e.relay.MeasureUsage(), time.Now()
	err := planned.action(ctx)
	last, elapsed := e.relay.MeasureUsage(), time.Since(start)
	stopSampling()
	sampler.Wait()
	if err != nil {
		return Step{}, err
	}
	status, err := e.relay.QueryStatus(ctx)
	step := Step{
		Name: planned.name, Seconds: elapsed.Seconds(), CPUPercent: 100 * float64(last.RelayCPU-first.RelayCPU) / float64(elapsed),
		PrivateMiB: float64(last.PrivateBytes) / mebibyte, PeakPrivateMiB: float64(max(peakBytes, last.PrivateBytes)) / mebibyte,
		DiskMiB: float64(e.relay.MeasureDisk()) / mebibyte, Peers: status.Peers, Events: status.UnacknowledgedEvents,
	}
	for _, held := range status.HeldEpochs {
		step.RouteEntries = append(step.RouteEntries, held.RouteEntries)
	}
	return step, err
}

func (e *experiment) startRelays(ctx context.Context, processes ...*cluster.Process) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	if err := e.cluster.Start(processes); err != nil {
		return err
	}
	return e.cluster.WaitReady(ctx, processes)
}

func (e *experiment) killRelay() {
	e.relay.Signal(syscall.SIGKILL)
	e.relay.WaitExit()
}

// waitForStatus polls the measured relay until its status satisfies condition.
func (e *experiment) waitForStatus(ctx context.Context, condition func(*client.RelayStatus) bool) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for reportedAt := time.Now(); clock.Sleep(ctx, sampleInterval); {
		status, err := e.relay.Client.Admin(e.relay.AdminToken).GetStatus(ctx)
		if err != nil || condition(&status) {
			return err
		}
		if time.Since(reportedAt) >= progressInterval {
			reportedAt = time.Now()
			e.options.ReportProgress("epoch %d: %d peers, %d route entries, %d events", status.Epoch, status.Peers, status.RouteEntries, status.UnacknowledgedEvents)
		}
	}
	return ctx.Err()
}

// openAnyAccount returns an account of relay, through which all of them can send and read.
func openAnyAccount(relay *cluster.Process) *client.Account {
	for handle, token := range relay.Accounts {
		return relay.Client.Account(handle, token)
	}
	return nil
}

// consumeEvents reads and acknowledges eventCount message and delivered events of relay's accounts.
func consumeEvents(ctx context.Context, relay *cluster.Process, eventCount int) (err error) {
	options := client.FollowOptions{Types: []client.EventType{client.EventMessage, client.EventDelivered, client.EventFailed}}
	for handle, token := range relay.Accounts {
		options.Accounts = append(options.Accounts, client.AccountCursor{Account: handle, Token: token})
	}
	follower := openAnyAccount(relay).Follow(options)
	defer func() { err = errors.Join(err, follower.Close()) }()
	for eventCount > 0 {
		event, err := follower.Next(ctx)
		switch {
		case err != nil:
			return err
		case event.Type == client.EventMessage || event.Type == client.EventDelivered:
			eventCount--
		case event.Type != client.EventCheckpoint:
			return fmt.Errorf("relay %d returned the unexpected event %+v", relay.Index, event)
		}
		follower.Acknowledge(event)
	}
	return nil
}

func (e *experiment) restartRelay(ctx context.Context) error {
	e.killRelay()
	return e.startRelays(ctx, e.relay)
}

func planIdleStep(duration time.Duration) plannedStep {
	return plannedStep{"idle", func(ctx context.Context) error {
		clock.Sleep(ctx, duration)
		return ctx.Err()
	}}
}
