package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Script replaces a workload directory. It injects faults when conditions hold rather than at
// fixed offsets, so it also works on a slow machine.
type Script struct {
	Workload *workload.Workload // without faults; the trace ends early when Run returns
	Snapshot *graph.Snapshot    // of the first epoch
	// IsReserved selects the accounts whose events the script reads itself. No row may name one.
	IsReserved func(handle string) bool
	// Prepare is called before any relay starts, and Run during the trace. Both are called on the
	// goroutine that started the benchmark. Run must undo its faults.
	Prepare func(*cluster.Cluster)
	Run     func(*Controller)
}

// Controller is a Script's access to the running benchmark.
type Controller struct {
	ctx context.Context
	run *run
}

// replayWorkload replays the trace, and returns the offset at which it ended.
func (r *run) replayWorkload(ctx context.Context, resumedAt time.Duration) time.Duration {
	if r.options.Script == nil {
		r.replayTrace(ctx, resumedAt)
		return r.load.Duration()
	}
	var replay sync.WaitGroup
	defer replay.Wait()
	traceContext, endTrace := context.WithCancel(ctx)
	defer endTrace()
	replay.Go(func() { r.replayTrace(traceContext, resumedAt) })
	r.options.Script.Run(&Controller{ctx, r})
	return r.getOffset()
}

// removeReserved returns the accounts that the benchmark is the client of.
func (r *run) removeReserved(accounts []workload.Account) []workload.Account {
	return slices.DeleteFunc(accounts, func(account workload.Account) bool {
		return r.options.Script != nil && r.options.Script.IsReserved(r.load.Handles[account])
	})
}

// GetOffset returns the time since the start of the trace.
func (c *Controller) GetOffset() time.Duration { return c.run.getOffset() }

// ApplyFault does what a row of the fault schedule does. action must not be workload.Epoch.
func (c *Controller) ApplyFault(action workload.Action, relays ...int) error {
	if action.ChangesProcess() {
		isUnaffected := func(relay *cluster.Process) bool { return !slices.Contains(relays, relay.Index) }
		c.run.monitor.scrape(c.ctx, slices.DeleteFunc(c.ListResponsiveRelays(), isUnaffected))
	}
	return c.run.applyFault(c.ctx, workload.Fault{Action: action, Relays: slices.Sorted(slices.Values(relays))})
}

// ListResponsiveRelays returns the relays that are neither killed nor paused.
func (c *Controller) ListResponsiveRelays() []*cluster.Process { return c.run.listResponsiveRelays() }

// SumCounters returns each counter's total over all relays, earlier processes included.
func (c *Controller) SumCounters() map[string]uint64 {
	return c.run.monitor.sumCounters(c.ctx, 0)
}

// SetReading stops or resumes the reading of a relay's event stream, which stays open.
func (c *Controller) SetReading(relay int, isReading bool) {
	c.run.relays[relay].isReadingSuspended.Store(!isReading)
}

// FlushHistory writes every observation so far to Options.HistoryPath.
func (c *Controller) FlushHistory() (err error) {
	c.run.commitObservations()
	c.run.record(func(recorder *history.Recorder, _ time.Duration) { err = recorder.Flush() })
	return err
}
