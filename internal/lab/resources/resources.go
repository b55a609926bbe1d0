// Package resources measures the memory, CPU time and disk space of single relay processes: with a full
// route table, with a large mailbox, or in a network with Zipf placement.
package resources

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/relay"
)

const (
	bodySize         = 400
	mebibyte         = 1 << 20
	sampleInterval   = 100 * time.Millisecond
	statusInterval   = 500 * time.Millisecond
	progressInterval = 10 * time.Second
	waitTimeout      = 10 * time.Minute
)

// experiment is a cluster whose relay 0 is the subject.
type experiment struct {
	measured   []*cluster.Process // each gets a Step; by default only relay
	reportedAt time.Time
	options    cluster.Options
	cluster    *cluster.Cluster
	relay      *cluster.Process
	report     Report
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
	e.relay, e.measured = e.cluster.Processes[0], e.cluster.Processes[:1]
	if err := body(ctx, e); err != nil {
		return nil, errors.Join(err, context.Cause(ctx))
	}
	return &e.report, nil
}

func (e *experiment) readNetwork() (epoch.Network, error) {
	return relay.ReadNetwork(e.relay.KeysDirectory.Resolve(config.NetworkFile))
}

// reportPeriodically drops the reports that follow another within progressInterval.
func (e *experiment) reportPeriodically(format string, arguments ...any) {
	if time.Since(e.reportedAt) >= progressInterval {
		e.reportedAt = time.Now()
		e.options.ReportProgress(format, arguments...)
	}
}

func (e *experiment) reportJoinedPeers(count int) {
	e.reportPeriodically("%d peers have joined", count)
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
	for clock.Sleep(ctx, statusInterval) {
		status, err := e.relay.QueryStatus(ctx)
		if err != nil || condition(&status) {
			return err
		}
		e.reportPeriodically("epoch %d: %d peers, %d route entries, %d events", status.Epoch, status.Peers, status.RouteEntries, status.UnacknowledgedEvents)
	}
	return ctx.Err()
}

// waitForStableTable returns once the relay's entries and peers have not grown by a hundredth for duration.
func (e *experiment) waitForStableTable(ctx context.Context, duration time.Duration) error {
	size, grownAt := 0, time.Now()
	return e.waitForStatus(ctx, func(status *client.RelayStatus) bool {
		if current := status.RouteEntries + status.Peers; current > size+size/100 {
			size, grownAt = current, time.Now()
		}
		return time.Since(grownAt) >= duration
	})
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
