// Package bench measures a cluster of real relay processes. It replays a workload's trace through
// the public API in open loop, injects the workload's faults, waits for every outcome, and has
// package history judge what the clients saw.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// run is the state of one call of Run.
type run struct {
	options   Options
	load      *workload.Workload
	strangers []bool
	tokens    []string // by account
	cluster   *cluster.Cluster
	relays    []*relayClient // by relay index; nil for those of other shards
	monitor   *monitor
	workers   sync.WaitGroup
	abort     context.CancelCauseFunc

	start             atomic.Pointer[time.Time] // of the trace; nil until it is known
	dueRowCount       atomic.Int64              // rows that replayTrace has sent or is about to
	isTraceComplete   bool
	maxDispatchLag    time.Duration // owned by replayTrace
	recentDispatchLag atomic.Int64  // the maximum since the last MachineSample, in nanoseconds
	epochTimeline     epochTimeline

	mutex    sync.Mutex
	recorder *history.Recorder
}

// Run performs this machine's part of a benchmark. Merge turns the parts into a Result.
func Run(ctx context.Context, options Options) (summary *ShardSummary, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r := &run{options: options}
	if r.isSharded() && options.Start.IsZero() {
		return nil, errors.New("a shard needs --start, the same on every machine")
	}
	if options.Cluster.Directory == "" {
		if r.options.Cluster.Directory, err = os.MkdirTemp("", "meshlab-"); err != nil {
			return nil, err
		}
		defer func() { r.removeTemporaryDirectory(ctx.Err() == nil && (err != nil || summary.Err() != nil)) }()
	}
	return r.execute(ctx)
}

func (r *run) removeTemporaryDirectory(keepLogs bool) {
	directory, remove := r.options.Cluster.Directory, os.RemoveAll
	if keepLogs && r.monitor != nil {
		r.reportProgress("the relays' logs are kept in %s", directory)
		remove = cluster.RemoveAllButLogs
	}
	if err := remove(directory); err != nil {
		r.reportProgress("%v", err)
	}
}

func (r *run) execute(ctx context.Context) (*ShardSummary, error) {
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	r.options.Cluster.HandleCrash = func(process *cluster.Process, exit error) { r.handleCrash(ctx, process, exit) }
	r.options.Cluster.PrivateCache = r.options.IsolatedRelayCPUs != ""
	if err := r.openCluster(ctx); err != nil {
		return nil, err
	}
	defer r.cluster.Stop(syscall.SIGKILL)
	historyFile, isResumed, err := r.openHistory()
	if err != nil {
		return nil, err
	}
	defer historyFile.Close()

	r.monitor = newMonitor(r)
	r.abort(cmp.Or(r.measure(ctx, isResumed), errFinished))
	r.workers.Wait()
	// Interrupting a shard after its trace only shortens the drain.
	if err := context.Cause(ctx); !errors.Is(err, errFinished) && (!r.isSharded() || !r.isTraceComplete) {
		return nil, err
	}
	r.commitObservations()
	summary := r.monitor.summarize()
	summary.IsResumed, summary.MaxDispatchLag = isResumed, r.maxDispatchLag
	summary.EpochChanges = r.summarizeEpochChanges()
	if isResumed {
		clear(summary.HeldSeconds) // they would be the time of resuming
	}
	if summary.History, err = r.recorder.FinishShard(r.getOffset(), r.monitor.countLoops()); err != nil {
		return nil, fmt.Errorf("record the history: %w", err)
	}
	return summary, nil
}

var errFinished = errors.New("the run is finished")

// measure takes the cluster from its start to the last outcome.
func (r *run) measure(ctx context.Context, isResumed bool) error {
	r.createClients()
	r.dueRowCount.Store(int64(r.recorder.SendCount()))
	var resumedAt time.Duration
	if !r.options.Start.IsZero() {
		r.setStart(time.Until(r.options.Start))
	}
	if isResumed {
		resumedAt = max(r.getOffset(), 0)
	}
	if err := r.startRelays(ctx, resumedAt); err != nil {
		return err
	}
	for _, relay := range r.relays {
		relay.connect(ctx)
	}
	if r.options.Start.IsZero() {
		r.setStart(r.options.Warmup)
	}
	r.reportProgress("replaying %d messages and %d faults over %v", len(r.load.Trace), len(r.load.Faults), r.load.Duration().Round(time.Second))
	r.monitor.takeBaseline(ctx, resumedAt > 0)
	r.workers.Go(func() { r.monitor.sampleResources(ctx) })
	r.workers.Go(func() { r.monitor.sampleMachine(ctx) })
	r.workers.Go(func() { r.monitor.sampleRouting(ctx) })
	r.workers.Go(func() { r.sampleIsolatedRelay(ctx) })
	r.workers.Go(func() { r.commitPeriodically(ctx) })

	var replay, profilers sync.WaitGroup
	r.startProfilers(ctx, &profilers)
	defer profilers.Wait()
	replay.Go(func() { r.injectFaults(ctx, resumedAt) })
	replay.Go(func() { r.publishEpochs(ctx) })
	traceEnd := r.replayWorkload(ctx, resumedAt)
	replay.Wait()
	r.isTraceComplete = ctx.Err() == nil
	if !r.isTraceComplete {
		return context.Cause(ctx)
	}
	r.monitor.measureActivity()
	r.drain(ctx, traceEnd+r.options.Drain)
	return nil
}

func (r *run) isSharded() bool { return r.options.Cluster.Shard.Count > 0 }

func (r *run) reportProgress(format string, arguments ...any) {
	r.options.Cluster.ReportProgress(format, arguments...)
}

// setStart fixes the start of the trace on the monotonic clock.
func (r *run) setStart(delay time.Duration) { r.start.Store(new(time.Now().Add(delay))) }

// getOffset returns the time since the start of the trace, which is negative before it.
func (r *run) getOffset() time.Duration {
	if start := r.start.Load(); start != nil {
		return time.Since(*start)
	}
	return -workload.MaxOffset
}
