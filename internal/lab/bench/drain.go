package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/history"
)

const (
	outcomePollInterval = 20 * time.Millisecond
	statusPollInterval  = 250 * time.Millisecond
	// idleTimeout limits the wait for the relays' queues to empty once every outcome is known.
	idleTimeout = 10 * time.Second
)

// drain waits for every outcome, ends the measured interval, and then reads what is left in the
// mailboxes, where a duplicate could still be.
func (r *run) drain(ctx context.Context, deadline time.Duration) {
	r.waitForOutcomes(ctx, deadline)
	r.monitor.endInterval(context.WithoutCancel(ctx))
	if r.isSharded() {
		r.sleepUntil(ctx, deadline)
	}
	if ctx.Err() != nil {
		return
	}
	unready := r.waitForStatus(ctx, deadline, func(status *client.RelayStatus) bool { return status.Ready })
	for _, relay := range unready {
		r.monitor.addProblem(fmt.Errorf("relay %d was not ready at the end: %q", relay.Index, r.monitor.getStatus(relay).Problems))
	}
	finalEpoch := uint64(1 + len(r.listEpochFaults()))
	r.waitForStatus(ctx, deadline, func(status *client.RelayStatus) bool { return status.Epoch >= finalEpoch })
	r.waitForStatus(ctx, min(deadline, r.getOffset()+idleTimeout), func(status *client.RelayStatus) bool {
		return status.PendingMessages == 0 && status.UnacknowledgedEvents == 0
	})
	r.waitForOutcomes(ctx, deadline)
}

func (r *run) countPending() (count int) {
	r.record(func(recorder *history.Recorder, _ time.Duration) { count = recorder.PendingCount() })
	return count
}

func (r *run) waitForOutcomes(ctx context.Context, deadline time.Duration) {
	for r.countPending() > 0 && r.getOffset() < deadline && ctx.Err() == nil {
		clock.Sleep(ctx, outcomePollInterval)
	}
}

// waitForStatus reads every relay's status until it has satisfied isDone once. It returns the
// relays that have not by deadline.
func (r *run) waitForStatus(ctx context.Context, deadline time.Duration, isDone func(*client.RelayStatus) bool) []*cluster.Process {
	remaining := slices.Clone(r.cluster.Processes)
	for {
		r.monitor.scrape(ctx, remaining)
		remaining = slices.DeleteFunc(remaining, func(relay *cluster.Process) bool { return isDone(r.monitor.getStatus(relay)) })
		if len(remaining) == 0 || r.getOffset() >= deadline || !clock.Sleep(ctx, statusPollInterval) {
			return remaining
		}
	}
}
