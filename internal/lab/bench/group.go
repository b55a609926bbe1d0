package bench

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// accountsPerSender keeps each client.Sender of a group, which is one goroutine with a few thousand pending messages, near 4,000 sends a second.
const accountsPerSender = 50_000

// groupClient sends the rows of a relay that is a group, and injects its faults. A fault hits one machine, so the relay
// counts as up. Its rows go through client.Senders, which resend them in order as they do for any application.
type groupClient struct {
	relay    *relayClient
	machines []*cluster.Process
	parts    []*groupPart
	senders  map[workload.Account]*rowQueue // nil unless the rows go through streams

	// The relay's mutex guards these.
	killed, paused []*cluster.Process // of this shard
	schedule       scheduledState     // of any machine

	shardCount int
	failover   atomic.Pointer[failover] // of the latest fault, until it has ended
}

// groupPart is the accounts that share streams.
type groupPart struct {
	client   *client.Client
	accounts []workload.Account
}

// failover lasts until each shard has saved a row that was scheduled after the fault.
type failover struct {
	failedAt      time.Duration
	waitingShards atomic.Uint32 // a bit for each
}

func newGroupClient(relay *relayClient) *groupClient {
	return &groupClient{relay: relay, machines: []*cluster.Process{relay.Process}, shardCount: 1}
}

// findShard takes an account's ID to be derived from its handle, as in a generated workload.
func (g *groupClient) findShard(account workload.Account) int {
	return int(accounts.HashToShard(identity.DeriveAccountID(g.relay.run.load.Handles[account]), g.shardCount))
}

// divideAccounts gives each shard's accounts a client that starts at that shard's leader. With Options.MixedStreams
// the parts ignore the shards, and take turns among the machines, as behind a load balancer.
func (g *groupClient) divideAccounts(ctx context.Context) {
	r := g.relay.run
	home, err := g.relay.Client.GetHome(ctx)
	for _, url := range g.relay.RemoteURLs { // the machine of a shard that has just resumed does not listen yet
		if err != nil {
			home, err = g.relay.NewClientAt(url).GetHome(ctx)
		}
	}
	if err != nil || len(home.URLs) == 0 {
		r.monitor.addProblem(fmt.Errorf("relay %d has not listed its machines: %w", g.relay.Index, err))
		g.parts = []*groupPart{{g.relay.Client, g.relay.accounts}}
		return
	}
	g.shardCount = len(home.ShardURLs)
	for index, url := range home.ShardURLs {
		if url == "" || r.options.MixedStreams {
			url = home.URLs[index%len(home.URLs)]
		}
		g.parts = append(g.parts, &groupPart{client: g.relay.NewClientAt(url)})
	}
	for position, account := range g.relay.accounts {
		part := g.parts[g.findShard(account)]
		if r.options.MixedStreams {
			part = g.parts[position%len(g.parts)]
		}
		part.accounts = append(part.accounts, account)
	}
}

func (g *groupClient) startEventReaders(ctx context.Context) {
	for _, part := range g.parts {
		for accounts := range slices.Chunk(part.accounts, client.MaxSubscriptions) {
			startEventReader(ctx, g.relay, accounts, &streamOpener{relay: g.relay, client: part.client, accounts: accounts})
		}
	}
}

func (g *groupClient) startSenders(ctx context.Context) {
	r := g.relay.run
	g.senders = make(map[workload.Account]*rowQueue, len(g.relay.accounts))
	for _, part := range g.parts {
		for accounts := range slices.Chunk(part.accounts, accountsPerSender) {
			rows := newRowQueue()
			for _, account := range accounts {
				g.senders[account] = rows
			}
			r.workers.Go(func() {
				g.sendRows(ctx, rows, part.client.Account(r.load.Handles[accounts[0]], r.tokens[accounts[0]]).NewSender())
			})
		}
	}
}

func (g *groupClient) submit(number history.Number) {
	g.senders[g.relay.run.load.Trace[number].Sender].submit(number)
}

func (g *groupClient) sendRows(ctx context.Context, rows *rowQueue, sender *client.Sender) {
	defer sender.Close()
	var body []byte
	for batch := rows.takeBatch(ctx, nil); batch != nil; batch = rows.takeBatch(ctx, batch) {
		numbers, pending := slices.Clone(batch), make([]*client.PendingMessage, 0, len(batch))
		for _, number := range numbers {
			enqueued, err := sender.Enqueue(ctx, g.relay.buildRequest(number, &body))
			if err != nil { // ctx has ended, since every row is valid
				return
			}
			pending = append(pending, enqueued)
		}
		g.relay.run.workers.Go(func() {
			for index, number := range numbers {
				saved, err := pending[index].Wait(ctx)
				g.relay.recordReply(number, &saved, err)
			}
		})
	}
}

func (g *groupClient) beginFailover() {
	begun := &failover{failedAt: g.relay.run.getOffset()}
	for _, part := range g.parts {
		for _, account := range part.accounts[:min(len(part.accounts), 1000)] { // enough to find every shard that has any
			begun.waitingShards.Or(1 << g.findShard(account))
		}
	}
	g.failover.CompareAndSwap(nil, begun)
}

// recordSave counts a saved row towards the end of a failover. g may be nil.
func (g *groupClient) recordSave(number history.Number) {
	if g == nil {
		return
	}
	r, current := g.relay.run, g.failover.Load()
	if row := r.load.Trace[number]; current != nil && row.Offset() > current.failedAt {
		if shard := uint32(1) << g.findShard(row.Sender); current.waitingShards.And(^shard)&^shard == 0 && g.failover.CompareAndSwap(current, nil) {
			r.monitor.update(func(s *ShardSummary) {
				s.FailoverSeconds = append(s.FailoverSeconds, (r.getOffset() - current.failedAt).Seconds())
			})
		}
	}
}

// isFailed reports whether a fault has stopped machine. g may be nil. The caller holds the relay's mutex.
func (g *groupClient) isFailed(machine *cluster.Process) bool {
	return g != nil && (slices.Contains(g.killed, machine) || slices.Contains(g.paused, machine))
}

// applyFault stops the machine that leads the most shards, or brings back what earlier faults have stopped. A restart without those is the leader's.
func (g *groupClient) applyFault(ctx context.Context, action workload.Action) error {
	g.relay.mutex.Lock()
	defer g.relay.mutex.Unlock()
	if action != workload.Resume && (action != workload.Restart || g.schedule.isUp()) {
		if err := g.stopLeader(ctx, action); err != nil {
			return err
		}
	}
	g.schedule.trackFault(action)
	if action == workload.Resume || action == workload.Restart {
		cluster.SignalAll(g.paused, syscall.SIGCONT)
		g.paused = nil
	}
	if action != workload.Restart {
		return nil
	}
	killed := g.killed
	g.killed = nil
	return cluster.ForEach(killed, (*cluster.Process).Start)
}

// stopLeader stops any running machine if none leads. If the group spans shards, each stops its machine only if that leads.
func (g *groupClient) stopLeader(ctx context.Context, action workload.Action) error {
	running := slices.DeleteFunc(slices.Clone(g.machines), g.isFailed)
	leader := cluster.FindLeader(ctx, running)
	if leader == nil && len(running) > 0 && len(g.relay.RemoteURLs) == 0 {
		leader = running[0]
	}
	if g.beginFailover(); leader == nil {
		return nil
	}
	if action == workload.Pause {
		leader.Signal(syscall.SIGSTOP)
		g.paused = append(g.paused, leader)
		return nil
	}
	leader.Signal(syscall.SIGKILL)
	leader.WaitExit()
	if g.killed = append(g.killed, leader); action == workload.Wipe {
		return os.RemoveAll(leader.DataDirectory)
	}
	return nil
}
