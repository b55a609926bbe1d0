package bench

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// accountsPerSender keeps each client.Sender of a group, which is one goroutine with 4,096 pending messages, near 4,000 sends a second.
const accountsPerSender = 50_000

// groupClient sends the rows of a relay that is a group, and injects its faults. A fault hits one machine, so the relay
// counts as up. Its rows go through client.Senders, which resend them in order as they do for any application.
type groupClient struct {
	relay    *relayClient
	machines []*cluster.Process
	senders  []*rowQueue // nil unless the rows go through streams

	// The relay's mutex guards these.
	killed, paused []*cluster.Process // of this shard
	schedule       scheduledState     // of any machine

	failedAt atomic.Pointer[time.Duration] // of the latest fault, until a row that was scheduled after it is saved
}

func newGroupClient(relay *relayClient) *groupClient {
	return &groupClient{relay: relay, machines: []*cluster.Process{relay.Process}}
}

func (g *groupClient) startSenders(ctx context.Context) {
	r, opener := g.relay.run, g.relay.accounts[0]
	for range len(g.relay.accounts)/accountsPerSender + 1 {
		rows := newRowQueue()
		g.senders = append(g.senders, rows)
		r.workers.Go(func() {
			g.sendRows(ctx, rows, g.relay.Client.Account(r.load.Handles[opener], r.tokens[opener]).NewSender())
		})
	}
}

func (g *groupClient) submit(number history.Number) {
	g.senders[int(g.relay.run.load.Trace[number].Sender)%len(g.senders)].submit(number)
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

// recordSave ends a failover with the first row that was scheduled after its fault. g may be nil.
func (g *groupClient) recordSave(number history.Number) {
	if g == nil {
		return
	}
	r, failedAt := g.relay.run, g.failedAt.Load()
	if failedAt != nil && r.load.Trace[number].Offset() > *failedAt && g.failedAt.CompareAndSwap(failedAt, nil) {
		r.monitor.update(func(s *ShardSummary) {
			s.FailoverSeconds = append(s.FailoverSeconds, (r.getOffset() - *failedAt).Seconds())
		})
	}
}

// isFailed reports whether a fault has stopped machine. g may be nil. The caller holds the relay's mutex.
func (g *groupClient) isFailed(machine *cluster.Process) bool {
	return g != nil && (slices.Contains(g.killed, machine) || slices.Contains(g.paused, machine))
}

// applyFault stops the leader, or brings back what earlier faults have stopped. A restart without those is the leader's.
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
	g.failedAt.CompareAndSwap(nil, new(g.relay.run.getOffset()))
	if leader == nil {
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
