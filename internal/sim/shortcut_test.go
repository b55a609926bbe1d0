package sim

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward/forwardtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/shortcut"
)

// newConversationPlan returns a mesh in which most relays have no link to each other, and four
// messages in five continue a conversation.
func newConversationPlan(t *testing.T) *Plan {
	t.Helper()
	const relayCount = 100
	content := epochtest.New(3*relayCount, 1)
	scenario := workload.NewScenario(1, relayCount, workload.Phase{Rate: relayCount, Duration: time.Minute})
	scenario.ConversationShare = 0.8
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	plan := NewPlan(1, load, content)
	limits := &plan.Limits.Overlay
	limits.RingOffsets, limits.MinRingEntries, limits.FollowEntries, limits.AdvertisedEntries = []int{1, 2, 4}, 0, 2, 8
	plan.Warmup = 90 * time.Second // the links of the join have closed by then
	return plan
}

func TestLaterMessagesTakeOneHopThroughAnEpochChange(t *testing.T) {
	t.Parallel()
	plan := newConversationPlan(t)
	plan.Workload.Faults = []workload.Fault{{Offset: 20 * time.Second, Action: workload.Epoch}}
	plan.Epochs = append(plan.Epochs, epochtest.Next(plan.Epochs[0], epochtest.Change{Seed: 2, RewiredShare: 0.3, NewBase: true}))
	with := runPlan(t, plan, Options{})
	plan.Limits.Shortcut.MaxEntries = 0
	without := runPlan(t, plan, Options{})
	for _, result := range []*Result{with, without} {
		t.Logf("%+v; %d transits, %d dials", result.Continuations, result.Counters["forward_transits.delivery"], result.Counters["shortcut_links_dialled"])
		if err := result.Err(); err != nil || result.Delivered != result.Sent {
			t.Errorf("Err() = %v, and %d of %d messages were delivered", err, result.Delivered, result.Sent)
		}
	}
	// The sender's commit takes one round trip of 80 ms, and precedes the 130 ms of the delivery.
	if with.Continuations.OneHopShare < 0.9 || with.Continuations.P50 > 80+130 || with.Counters["shortcut_links_dialled"] == 0 {
		t.Error("with shortcuts, expected new links, 90% in one hop and a p50 of at most 210 ms")
	}
	if without.Continuations.OneHopShare > 0.5 {
		t.Error("without shortcuts, expected under half in one hop")
	}
}

// falseHome drops the messages that reach it over a shortcut for an account that it does not host.
type falseHome struct {
	link.Handler
	relay *relay
}

func (h falseHome) HandleFrame(now clock.Instant, source link.Peer, frame []byte) {
	if forwardtest.IsMessage(frame) {
		request, active := forwardtest.ParseRequest(frame), h.relay.node.Epochs.Active()
		_, isHosted := h.relay.keyFiles.accounts[active.Snapshot.ID(request.Target)]
		if request.IsLastHop && !isHosted {
			return
		}
	}
	h.Handler.HandleFrame(now, source, frame)
}

// misdirectEntries points the entry of every account at one peer, which hosts few of them.
func misdirectEntries(now clock.Instant, n *node.Node) {
	peer := slices.Min(slices.Collect(n.Links.Peers()))
	home, snapshot := shortcut.Home{Tag: n.Links.Info(peer).Relay.Tag()}, n.Epochs.Active().Snapshot
	for account := range graph.Index(snapshot.AccountCount()) {
		n.Shortcuts.RecordReceipt(now, snapshot.ID(account), home)
	}
}

// A former home routes a message on, and a false one drops it.
func TestWrongEntriesCostAtMostARetry(t *testing.T) {
	t.Parallel()
	for _, isDropping := range []bool{false, true} {
		plan := newConversationPlan(t)
		w, err := newWorld(plan, Options{})
		if err != nil || !w.runStartup(t.Context()) {
			t.Fatalf("the mesh did not start: %v", err)
		}
		for _, r := range w.relays {
			for offset := time.Duration(0); offset < plan.Warmup+time.Minute; offset += 10 * time.Second {
				r.scheduleInput(offset, func(now clock.Instant) { misdirectEntries(now, r.node) })
			}
			if isDropping {
				r.node.Links.Register(link.ProtocolForward, falseHome{r.node.Forwarder, r})
			}
		}
		w.runTrace(t.Context())
		result, err := w.buildResult()
		if err != nil {
			t.Fatal(err)
		}
		retryCount := int(result.Counters["delivery_attempts.retransmission"])
		lostCount := result.Sent - int(result.Counters["delivery_first_attempts_delivered"])
		t.Logf("dropping %v: %d messages, %d retries; p99 %v, max %v", isDropping, result.Sent, retryCount, result.P99, result.Max)
		if err := result.Err(); err != nil || result.Delivered != result.Sent || retryCount > lostCount+result.Sent/50 || isDropping && lostCount < result.Sent/4 {
			t.Errorf("Err() = %v; expected nil, and every message delivered with about one retry for each lost first attempt", err)
		}
	}
}
