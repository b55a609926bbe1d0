package sim

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/forward/forwardtest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/link"
)

var droppingSeedCount = flag.Uint64("dropping-seeds", 1, "number of meshes for each kind of dropping relay")

// dropPolicy describes a relay that acknowledges every frame, and forwards only some.
type dropPolicy struct {
	name                       string
	messageShare, receiptShare float64 // that it drops
	sendsReport                bool    // for each dropped message
	reportedFailure            forward.Failure
}

var dropPolicies = []dropPolicy{
	{name: "messages", messageShare: 1},
	{name: "nine in ten", messageShare: 0.9},
	{name: "half", messageShare: 0.5},
	{name: "one in ten", messageShare: 0.1},
	{name: "receipts", receiptShare: 1},
	{name: "queue report", messageShare: 1, sendsReport: true},
	{name: "no route", messageShare: 1, sendsReport: true, reportedFailure: forward.FailureNoRoute},
	{name: "overloaded", messageShare: 1, sendsReport: true, reportedFailure: forward.FailureOverloaded},
	{name: "target absent", messageShare: 1, sendsReport: true, reportedFailure: forward.FailureTargetAbsent},
	{name: "target crowded", messageShare: 1, sendsReport: true, reportedFailure: forward.FailureTargetCrowded},
}

type droppingHandler struct {
	link.Handler
	dropPolicy
	links     link.Links
	random    *rand.Rand
	dropCount int
}

func (h *droppingHandler) HandleFrame(now clock.Instant, source link.Peer, frame []byte) {
	switch {
	case forwardtest.IsReceipt(frame) && h.random.Float64() < h.receiptShare:
		h.dropCount++
	case forwardtest.IsMessage(frame) && h.random.Float64() < h.messageShare:
		if h.dropCount++; h.sendsReport {
			h.links.Send(now, source, forwardtest.ParseRequest(frame).BuildResponse(h.reportedFailure, nil))
		}
	default:
		h.Handler.HandleFrame(now, source, frame)
	}
}

// newTransitPlan returns traffic in which no message starts or ends at the last relay.
// That one has nine times the accounts of the others, and so is on many paths.
// Each of the first busyPairCount pairs sends 20 messages a second.
func newTransitPlan(t *testing.T, seed uint64) *Plan {
	t.Helper()
	const relayCount, busyPairCount, duration = 24, 30, 30 * time.Second
	content := epochtest.New(4*relayCount, seed)
	scenario := workload.NewScenario(seed, relayCount+8, workload.Phase{Rate: 50, Duration: duration})
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	for account, home := range load.Homes {
		load.Homes[account] = min(home, relayCount-1)
	}
	load.RelayCount = relayCount
	load.Trace = slices.DeleteFunc(load.Trace, func(row workload.Send) bool {
		return max(load.Homes[row.Sender], load.Homes[row.Recipient]) == relayCount-1
	})
	for _, row := range load.Trace[:busyPairCount] {
		for ; row.Offset() < duration; row.OffsetMS += 50 {
			load.Trace = append(load.Trace, row)
		}
	}
	slices.SortStableFunc(load.Trace, func(a, b workload.Send) int { return cmp.Compare(a.OffsetMS, b.OffsetMS) })
	plan := NewPlan(seed, load, content)
	limits := &plan.Limits.Overlay
	limits.RingOffsets, limits.MinRingEntries, limits.AdvertisedEntries, limits.FollowEntries = []int{1, 4}, 0, 4, 2
	plan.Conditions.LossRate = 0.01
	return plan
}

func TestDroppingRelayIsRoutedAround(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	testDroppingRelay(t, func(*Plan) {})
}

// The busy pairs then keep passing through that relay.
func TestDroppingRelayIsRoutedAroundWithoutShortcuts(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	testDroppingRelay(t, func(plan *Plan) { plan.Limits.Shortcut.MaxEntries = 0 })
}

// Each of these meshes once exceeded the limit. See journal/bugs/network/false-queue-report-stalls-busy-pair.md.
func TestFalseQueueReportsDoNotStallBusyPairs(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	for _, seed := range []uint64{4, 9, 17} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			plan := newTransitPlan(t, seed)
			plan.Limits.Shortcut.MaxEntries = 0
			checkDroppingRelay(t, plan, dropPolicy{messageShare: 1, sendsReport: true})
		})
	}
}

func testDroppingRelay(t *testing.T, adjustPlan func(*Plan)) {
	t.Helper()
	for _, policy := range dropPolicies {
		for seed := range *droppingSeedCount {
			t.Run(fmt.Sprint(policy.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				plan := newTransitPlan(t, seed)
				adjustPlan(plan)
				checkDroppingRelay(t, plan, policy)
			})
		}
	}
}

func checkDroppingRelay(t *testing.T, plan *Plan, policy dropPolicy) {
	t.Helper()
	result, dropCount := runWithDroppingRelay(t, plan, policy)
	t.Logf("%d saved, %d refused, %d failed, %d drops; p99 %v, max %v", result.Saved, result.Refused, result.Failed, dropCount, result.P99, result.Max)
	if err := result.Err(); err != nil || result.Delivered != result.Sent || result.P99 > 2000 {
		t.Errorf("Err() = %v; expected nil, every message delivered, and a p99 of at most 2 s", err)
	}
	if changeCount := result.Counters["delivery_path_changes.dropped"]; changeCount == 0 || dropCount == 0 || dropCount > result.Sent/20 {
		t.Errorf("%d path changes; expected some, and from one drop up to 5%% of the messages", changeCount)
	}
}

// runWithDroppingRelay applies policy to the last relay.
func runWithDroppingRelay(t *testing.T, plan *Plan, policy dropPolicy) (result *Result, dropCount int) {
	t.Helper()
	w, err := newWorld(plan, Options{})
	if err != nil || !w.runStartup(t.Context()) {
		t.Fatalf("the mesh did not start: %v", err)
	}
	last := w.relays[len(w.relays)-1]
	handler := &droppingHandler{Handler: last.node.Forwarder, dropPolicy: policy, links: last.node.Links, random: rand.New(last.NewRandom())}
	last.node.Links.Register(link.ProtocolForward, handler)
	w.runTrace(t.Context())
	if result, err = w.buildResult(); err != nil {
		t.Fatal(err)
	}
	return result, handler.dropCount
}
