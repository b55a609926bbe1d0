package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// crashRestartDelay is how long a relay that exited by itself stays down, as under a supervisor.
const crashRestartDelay = time.Second

// relayClient is the client of all the accounts of one relay.
type relayClient struct {
	*cluster.Process              // of a group, its first
	group            *groupClient // nil for a single relay
	run              *run
	accounts         []workload.Account
	single           *singleSubmitter
	stream           *streamSubmitter            // nil with Options.SingleSends
	phones           map[workload.Account]*phone // nil without Options.Phones
	observations     observations
	opener           *streamOpener

	isReadingSuspended atomic.Bool // by a Script

	mutex sync.Mutex // orders starts against kills
	scheduledState
	isStarting bool // restarted, and not yet seen ready
	faultCount int
}

func (r *run) createClients() {
	r.relays, r.tokens = make([]*relayClient, r.load.RelayCount), make([]string, len(r.load.Handles))
	hosted, isRemote := r.load.GroupByRelay(), func(account workload.Account) bool { return !r.load.HasClient(account) }
	for _, process := range r.cluster.Processes {
		if known := r.relays[process.Index]; known != nil {
			known.group.machines = append(known.group.machines, process)
			continue
		}
		r.relays[process.Index] = &relayClient{
			Process: process, run: r, accounts: r.removeReserved(slices.DeleteFunc(hosted[process.Index], isRemote)),
			observations: observations{current: history.NewBatch(r.load), spare: history.NewBatch(r.load)},
		}
		if process.IsInGroup() {
			r.relays[process.Index].group = newGroupClient(r.relays[process.Index])
		}
		for _, account := range r.relays[process.Index].accounts {
			r.tokens[account] = process.Accounts[r.load.Handles[account]]
		}
	}
}

// connect opens the streams of a relay of this shard that hosts an account.
func (c *relayClient) connect(ctx context.Context) {
	if c == nil || len(c.accounts) == 0 {
		return
	}
	c.opener = &streamOpener{relay: c, client: c.Client, accounts: c.accounts}
	if c.single = newSingleSubmitter(c); c.group != nil {
		c.group.divideAccounts(ctx)
	}
	if c.run.options.Phones.Enabled {
		c.phones = startPhones(ctx, c)
		return
	}
	startEventReaders(ctx, c)
	switch {
	case c.run.options.SingleSends:
	case c.group != nil:
		c.group.startSenders(ctx)
	default:
		c.stream = startStreamSubmitter(ctx, c)
	}
}

// submit sends a trace row without blocking. Calls come from one goroutine, in trace order. An
// oversized row gets its own request, because a relay may end the stream after refusing it.
func (c *relayClient) submit(ctx context.Context, number history.Number) {
	switch send := c.run.load.Trace[number]; {
	case send.BodySize <= message.MaxBodySize && c.group != nil && c.group.senders[send.Sender] != nil:
		c.group.submit(number)
	case send.BodySize > message.MaxBodySize || c.stream == nil && c.phones[send.Sender] == nil:
		c.single.submit(ctx, number)
	case c.stream == nil:
		c.phones[send.Sender].submit(number)
	default:
		c.stream.submit(number)
	}
}

// streamOpener has the accounts whose tokens can open a stream.
type streamOpener struct {
	relay    *relayClient
	client   *client.Client
	accounts []workload.Account
	index    atomic.Uint32 // of the one that was last accepted
}

// openStream calls open with the accounts in turn until one is accepted: the placement
// may list accounts that are not in the active epoch.
func openStream[Stream any](o *streamOpener, open func(*client.Account) (Stream, error)) (stream Stream, err error) {
	first, r := o.index.Load(), o.relay.run
	for attempt := range uint32(len(o.accounts)) {
		index := (first + attempt) % uint32(len(o.accounts))
		account := o.accounts[index]
		stream, err = open(o.client.Account(r.load.Handles[account], r.tokens[account]))
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status > http.StatusNotFound {
			o.index.Store(index)
			break
		}
	}
	return stream, err
}

// findHotRelay returns the relay of this shard that receives the most messages.
func (r *run) findHotRelay() *cluster.Process {
	counts := make([]int, r.load.RelayCount)
	for _, send := range r.load.Trace {
		if home := r.load.Homes[send.Recipient]; home != workload.NoRelay {
			counts[home]++
		}
	}
	return slices.MaxFunc(r.cluster.Processes, func(a, b *cluster.Process) int { return counts[a.Index] - counts[b.Index] })
}

func (r *run) pinRelays() {
	hot := r.findHotRelay()
	for _, process := range r.cluster.Processes {
		process.CPUs, process.Niceness = r.options.RelayCPUs, r.options.RelayNiceness
		if process.Index == hot.Index && (r.options.ExemptHotRelay || r.options.HotRelayCPUs != "") {
			process.CPUs, process.Niceness = cmp.Or(r.options.HotRelayCPUs, process.CPUs), 0
		}
	}
	if isolated := r.getIsolatedRelay(); isolated != nil {
		isolated.CPUs = r.options.IsolatedRelayCPUs
	}
}

// startRelays starts the relays that the schedule has running at resumedAt, and waits until they are
// ready. A shard waits only until the start of the trace, because the other shards will not wait.
func (r *run) startRelays(ctx context.Context, resumedAt time.Duration) error {
	r.pinRelays()
	if err := r.skewClocks(); err != nil {
		return err
	}
	began, processes := time.Now(), r.listScheduledRelays(resumedAt)
	if err := r.cluster.Start(processes); err != nil || resumedAt > 0 {
		return err
	}
	timeout := r.options.ReadyTimeout
	if r.isSharded() {
		timeout = -r.getOffset() - baselineLead
	}
	readyContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := r.cluster.WaitReady(readyContext, processes)
	r.monitor.startupTime = time.Since(began)
	switch {
	case err == nil:
		r.reportProgress("%d relays were ready after %v", len(processes), r.monitor.startupTime.Round(time.Millisecond))
	case r.isSharded():
		r.monitor.addProblem(err)
	default:
		return err
	}
	return r.delayEpochs()
}

// rankRelays returns a seeded random permutation of the relays of all shards.
func (r *run) rankRelays(seed uint64) []int {
	return rand.New(rand.NewPCG(seed, 0)).Perm(r.load.RelayCount)
}

func (r *run) skewClocks() error {
	skew := r.options.ClockSkew
	if skew == 0 {
		return nil
	}
	ranks := r.rankRelays(1)
	return r.updateConditions(func(relay *cluster.Process, conditions *config.Conditions) {
		conditions.ClockOffset.Duration = skew/time.Duration(max(len(ranks)-1, 1))*time.Duration(ranks[relay.Index]) - skew/2
	})
}

// delayEpochs runs after the start, so that the first epoch is not delayed.
func (r *run) delayEpochs() error {
	if r.options.LateRelayShare == 0 {
		return nil
	}
	ranks := r.rankRelays(2)
	return r.updateConditions(func(relay *cluster.Process, conditions *config.Conditions) {
		if float64(ranks[relay.Index]) < r.options.LateRelayShare*float64(len(ranks)) {
			conditions.EpochDelay.Duration = r.options.LateEpochDelay
		}
	})
}

// updateConditions writes every relay's file before it signals any, so that they change together.
func (r *run) updateConditions(change func(*cluster.Process, *config.Conditions)) error {
	err := cluster.ForEach(r.cluster.Processes, func(relay *cluster.Process) error {
		return relay.UpdateConditions(func(conditions *config.Conditions) { change(relay, conditions) })
	})
	cluster.SignalAll(r.cluster.Processes, config.ConditionsSignal)
	return err
}

// handleCrash restarts a relay that exited by itself. The relay still counts as up, so the crash
// shows in the latency, and it fails the run.
func (r *run) handleCrash(ctx context.Context, process *cluster.Process, exit error) {
	if ctx.Err() != nil || r.start.Load() == nil { // WaitReady reports an exit during the start
		return
	}
	r.monitor.addProblem(exit)
	if !clock.Sleep(ctx, crashRestartDelay) {
		return
	}
	relay := r.relays[process.Index]
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if !relay.isKilled && !relay.group.isFailed(process) {
		r.handleError(process.Start())
	}
}

// handleError ends the run, if err is not nil. A shard only fails it, and continues for the sake of
// the others.
func (r *run) handleError(err error) {
	switch {
	case err == nil:
	case r.isSharded():
		r.monitor.addProblem(err)
	default:
		r.abort(err)
	}
}

// listResponsiveRelays returns the relays that no fault has stopped.
func (r *run) listResponsiveRelays() []*cluster.Process {
	return slices.DeleteFunc(slices.Clone(r.cluster.Processes), func(process *cluster.Process) bool {
		relay := r.relays[process.Index]
		relay.mutex.Lock()
		defer relay.mutex.Unlock()
		return relay.isKilled || relay.isPaused || relay.group.isFailed(process)
	})
}
