package sim

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// newGroupPlan returns a mesh whose first relay is a group with a third of the accounts. A tenth is hosted nowhere.
func newGroupPlan(t *testing.T, relayCount, shardCount int, phase workload.Phase) *Plan {
	t.Helper()
	content := epochtest.New(3000, 1)
	scenario := workload.NewScenario(1, relayCount, phase)
	scenario.Placement, scenario.LargestShare, scenario.HostedShare, scenario.ConversationShare = workload.ZipfPlacement, 1.0/3, 0.9, 0.8
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	plan := NewPlan(1, load, content)
	limits := &plan.Limits.Overlay
	limits.MinRingEntries, limits.FollowEntries, limits.AdvertisedEntries = 0, 8, 64
	plan.ConvertToGroup(0, 3, shardCount, time.Millisecond)
	return plan
}

// countSentDatagrams returns those of the group's machines within duration.
func (g *relayGroup) countSentDatagrams(duration time.Duration, begin func()) int {
	readCount := func() int {
		counts := map[string]uint64{}
		for _, m := range g.machines {
			history.AddCounts(counts, m.relay.pastCounts)
			history.AddCounts(counts, m.relay.readCounters())
		}
		return int(counts["link_datagrams_sent"])
	}
	before := readCount()
	begin()
	g.world.network.RunFor(duration)
	return readCount() - before
}

// The new leader sends its greeting, and acknowledges the answer. In a handover the former one also withdraws the shard.
func TestChangeOfLeaderCostsTwoDatagramsForEachPeer(t *testing.T) {
	t.Parallel()
	const window = 10 * time.Second
	plan := newGroupPlan(t, 200, 1, workload.Phase{Rate: 1, Duration: time.Second})
	w, err := newWorld(plan, Options{})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	defer w.closeCoordinators()
	g := w.groups[0]
	s := g.shards[0]
	peers := s.home.node.Overlay.ListPeers()
	for _, m := range g.machines {
		m.relay.scheduleInput(0, func(now clock.Instant) { m.relay.node.WarmLinks.SetList(now, peers) })
	}
	w.network.RunFor(time.Minute)
	for _, isHandover := range []bool{true, false} {
		former := s.home.member.machine
		idleCount := g.countSentDatagrams(window, func() {})
		count := g.countSentDatagrams(window, func() {
			if isHandover {
				s.transferLeadership(former.id%3 + 1)
			} else {
				former.relay.stopProcess()
			}
		})
		if s.home == nil || s.home.member.machine == former || !s.home.node.Overlay.IsJoined() {
			t.Fatalf("handover %v: no other machine has joined as the leader", isHandover)
		}
		perPeer, limit := float64(count-idleCount)/float64(len(peers)), 2.5
		if isHandover {
			limit++
		}
		t.Logf("handover %v: %d datagrams for %d peers, and %d while idle", isHandover, count, len(peers), idleCount)
		if perPeer > limit {
			t.Errorf("handover %v: the group sent %.1f datagrams for each of %d peers, expected at most %v", isHandover, perPeer, len(peers), limit)
		}
	}
}

func TestBulkShardsKeepEveryPromiseThroughChangesOfLeader(t *testing.T) {
	t.Parallel()
	const relayCount = 24
	plan := newGroupPlan(t, relayCount, 3, workload.Phase{Rate: 200, Duration: 50 * time.Second})
	load := plan.Workload
	plan.Epochs = append(plan.Epochs, epochtest.Next(plan.Epochs[0], epochtest.Change{Seed: 2, RewiredShare: 0.1}))
	load.Faults = []workload.Fault{
		{Offset: 3 * time.Second, Action: workload.Kill, Relays: []int{0}},
		{Offset: 6 * time.Second, Action: workload.Restart, Relays: []int{0}},
		{Offset: 12 * time.Second, Action: workload.Epoch},
		{Offset: 14 * time.Second, Action: workload.Pause, Relays: []int{0}},
		{Offset: 19 * time.Second, Action: workload.Resume, Relays: []int{0}},
		{Offset: 21 * time.Second, Action: workload.Restart, Relays: []int{0, 1, 5}},
		{Offset: 30 * time.Second, Action: workload.Kill, Relays: []int{2, 7}},
		{Offset: 31 * time.Second, Action: workload.Restart, Relays: []int{0}},
		{Offset: 36 * time.Second, Action: workload.Restart, Relays: []int{2, 7}},
	}
	for index := 0; index < len(load.Trace); index += 250 {
		row := load.Trace[index]
		isMoved := slices.ContainsFunc(plan.Moves, func(move Move) bool { return move.Account == row.Sender })
		if home := int(load.Homes[row.Sender]); home > 0 && home < relayCount && !isMoved {
			plan.Moves = append(plan.Moves, Move{Offset: row.Offset(), Account: row.Sender, To: 1 + home%(relayCount-1)})
		}
	}
	plan.QuietAt = 50 * time.Second
	result := runPlan(t, plan, Options{})
	t.Logf("%d moves; p99 %v, max %v; %d links resumed", len(plan.Moves), result.P99, result.Max, result.Counters["overlay_links_resumed"])
	if err := result.Err(); err != nil || result.Failed > 0 || result.Counters["overlay_links_resumed"] < 4*relayCount {
		t.Errorf("Err() = %v, with %d failed messages and %d resumed links; expected nil, 0 and at least %d", err, result.Failed, result.Counters["overlay_links_resumed"], 4*relayCount)
	}
}
