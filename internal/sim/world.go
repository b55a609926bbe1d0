package sim

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/parallel"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

const (
	bootstrapCount = 3
	// From largeRelayCount on, relays run in parallel and handshakes skip X25519.
	largeRelayCount = 100
	minLookahead    = time.Millisecond

	startupTimeout = 10 * time.Minute
	drainTimeout   = 15 * time.Minute
	pollInterval   = 250 * time.Millisecond
)

// Options holds the settings that do not affect a run's result. Each may be left zero.
type Options struct {
	Workers  int       // 0 selects GOMAXPROCS
	History  io.Writer // receives the history file
	Progress io.Writer // receives a line for every 10 s of virtual time
	Log      io.Writer // receives the relays' logs, the faults and what clients see
}

// world is the state of one run.
type world struct {
	plan      *Plan
	options   Options
	network   *simnet.Network
	relays    []*relay
	groups    []*relayGroup
	machines  []*simnet.Bottleneck
	bootstrap []netip.AddrPort
	clients   []*client // by account; nil if it is hosted nowhere or not in the trace
	strangers []bool

	publisher *epochtest.Publisher
	manifest  *epoch.SignedManifest // the latest

	traceStart      clock.Instant // 0 until then
	isDegraded      bool
	pendingCommands []*command
	invitations     []*issuedInvitation
	recorder        *history.Recorder
	checker         checker
	result          Result
}

// Run executes plan. A broken promise is reported by Result.Err, not as an error.
func Run(ctx context.Context, plan *Plan, options Options) (*Result, error) {
	w, err := newWorld(plan, options)
	if err != nil {
		return nil, err
	}
	defer w.closeCoordinators()
	if w.runStartup(ctx) {
		w.runTrace(ctx)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return w.buildResult()
}

// closeCoordinators releases the coroutines of their tasks, which would keep the world in memory.
func (w *world) closeCoordinators() {
	for _, r := range w.relays {
		if r.coordinator != nil {
			r.coordinator.Close()
		}
	}
}

func newWorld(plan *Plan, options Options) (*world, error) {
	load := plan.Workload
	if load.RelayCount < 2 {
		return nil, fmt.Errorf("the workload has %d relays, expected at least 2", load.RelayCount)
	}
	if err := plan.Limits.Validate(); err != nil {
		return nil, err
	}
	w := &world{
		plan: plan, options: options, network: simnet.New(plan.Seed), clients: make([]*client, len(load.Homes)),
		strangers: load.MarkStrangers(plan.Epochs[0].Snapshot), publisher: epochtest.NewPublisher(),
		recorder: history.NewRecorder(load, options.History), checker: newChecker(),
		result: Result{Seed: plan.Seed, Relays: load.RelayCount},
	}
	if load.RelayCount >= largeRelayCount && len(plan.Groups) == 0 && plan.Conditions.Latency >= minLookahead {
		w.network = simnet.NewParallel(plan.Seed, plan.Conditions.Latency, options.Workers)
	}
	w.network.PathConditions = w.getPathConditions
	for index := range load.RelayCount {
		w.relays = append(w.relays, newRelay(w))
		if index < bootstrapCount {
			w.bootstrap = append(w.bootstrap, w.relays[index].Endpoint)
		}
		if index < bootstrapCount && getProfile(plan.Relays, index).Access == simnet.DualStack {
			w.bootstrap = append(w.bootstrap, w.relays[index].GetIPv6Endpoint())
		}
	}
	if plan.RelaysPerMachine > 0 {
		for hosts := range slices.Chunk(w.network.Hosts(), plan.RelaysPerMachine) {
			w.machines = append(w.machines, w.network.AddBottleneck(hosts...))
		}
	}
	groups := load.GroupByRelay()
	parallel.ForEachChunk(options.Workers, len(groups), 1, func(_, index, _ int) { w.relays[index].deriveAccounts(groups[index]) })
	w.assignReplacedKeys()
	for _, planned := range plan.Groups {
		w.addGroup(planned)
	}
	for _, row := range load.Trace {
		w.addClient(row.Sender)
		w.addClient(row.Recipient)
	}
	return w, nil
}

func (w *world) getPathConditions(from, to *simnet.Host) simnet.Conditions {
	conditions := w.plan.Conditions
	if w.isDegraded {
		conditions = w.plan.Degraded
	}
	conditions.Latency += getProfile(w.plan.Relays, from.Index).Latency + getProfile(w.plan.Relays, to.Index).Latency
	if count := w.plan.SiteCount; count > 0 && from.Index%count != to.Index%count {
		conditions.Latency += w.plan.SiteLatency
	}
	return conditions
}

// runStartup starts all relays within a second, and reports whether all became ready.
func (w *world) runStartup(ctx context.Context) bool {
	for batch := range slices.Chunk(w.relays, len(w.relays)/20+1) {
		for _, r := range batch {
			r.initializeAndStart()
		}
		w.network.RunFor(50 * time.Millisecond)
	}
	w.publishNextEpoch(0)
	if !w.runUntil(ctx, startupTimeout, func() bool { return w.areGroupsReady() && w.countReadyRelays() == len(w.relays) }) {
		w.checkRelaysReady()
		return false
	}
	w.result.ReadySeconds = w.network.Now().Sub(simnet.StartInstant).Seconds()
	w.measureWarmup(ctx)
	return true
}

func (w *world) runTrace(ctx context.Context) {
	w.traceStart = w.network.Now()
	for _, r := range w.relays {
		r.loader.EmbedDelay = getProfile(w.plan.Relays, r.Index).EmbedDelay
	}
	for _, fault := range w.plan.Workload.ListFaultsWithRecovery() {
		w.network.After(fault.Offset, func() { w.injectFault(fault) })
	}
	w.scheduleAccountChanges()
	end := w.plan.Workload.Duration()
	if w.plan.QuietAt > 0 {
		end = max(end, w.plan.QuietAt+recoveryTimeout)
		w.network.After(w.plan.QuietAt+recoveryTimeout, w.checkRelaysReady)
	}
	for offset := w.plan.ReplayCheckInterval; 0 < offset && offset < end; offset += w.plan.ReplayCheckInterval {
		w.network.After(offset, w.checkReplays)
	}
	isIdle := func() bool {
		return w.areGroupsReady() && len(w.pendingCommands) == 0 && w.countReadyRelays() == len(w.relays)
	}
	checkDrained := func() bool {
		w.scheduleSends()
		w.checkTokens(false)
		w.retryFailedReissues()
		return isIdle() && w.getOffset(w.network.Now()) > end && w.countPendingMessages() == 0
	}
	for timeout := end + drainTimeout; !w.runUntil(ctx, timeout, checkDrained); timeout = drainTimeout {
		// A retry can be refused until just before the timeout, and its end makes space for the next.
		awaitsOnlyRetries := isIdle() && w.countPendingMessages() == w.countPendingRetries()
		if awaitsOnlyRetries && w.runUntil(ctx, time.Hour, func() bool { return checkDrained() || w.network.Now() >= w.checker.retryNoticeDueAt }) && checkDrained() {
			break
		}
		if w.checkRelaysReady(); len(w.pendingCommands) == 0 && ctx.Err() == nil && w.deleteFullHistories() {
			continue
		}
		w.checker.addViolation("P1: %d messages have no final outcome %v after the trace", w.countPendingMessages(), drainTimeout)
		for _, pending := range w.pendingCommands {
			w.checker.addViolation("liveness: the command %q has not succeeded", pending.name)
		}
		break
	}
	w.network.RunFor(time.Second) // for duplicates that are still in flight
	w.checkMessages()
	w.checkLedgerOrder()
	w.checkTokens(true)
	w.checkHistories()
	w.checkSignUps()
	w.checker.appendedBytes = w.measureAppendedBytes()
	for _, r := range w.relays {
		r.checkReplay()
		r.checkAccounts()
		r.machine.stop()
	}
}

// runUntil evaluates condition every pollInterval, and reports whether it became true in time.
func (w *world) runUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	const progressInterval = 10 * time.Second
	for end := w.network.Now().Add(timeout); !condition(); w.network.RunFor(pollInterval) {
		if w.network.Now() >= end || ctx.Err() != nil {
			return false
		}
		if elapsed := w.network.Now().Sub(simnet.StartInstant); w.options.Progress != nil && elapsed%progressInterval < pollInterval {
			fmt.Fprintf(w.options.Progress, "%v: %d of %d relays ready, %d messages sent, %d pending\n",
				elapsed.Truncate(time.Second), w.countReadyRelays(), len(w.relays), w.recorder.SendCount(), w.countPendingMessages())
		}
	}
	return true
}

// scheduleSends gives the clients the rows of the trace that are due before the next poll.
func (w *world) scheduleSends() {
	trace, horizon := w.plan.Workload.Trace, w.getOffset(w.network.Now())+pollInterval
	for index := w.recorder.SendCount(); index < len(trace) && trace[index].Offset() < horizon; index++ {
		number, row := w.recorder.RecordSend(w.strangers[index]), trace[index]
		if c := w.clients[row.Sender]; c == nil {
			w.recorder.RecordRefused(row.Offset(), number, "no_relay")
		} else if !row.IsSameMessage {
			c.relay.RunAt(w.traceStart.Add(row.Offset()), func() { c.enqueueSend(number) })
		}
	}
}

// getOffset returns the time from the start of the trace to instant.
func (w *world) getOffset(instant clock.Instant) time.Duration { return instant.Sub(w.traceStart) }

func (w *world) countReadyRelays() (count int) {
	for _, r := range w.relays {
		if r.hasBeenReady {
			count++
		}
	}
	return count
}
