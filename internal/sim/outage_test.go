package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

var outageSeedCount = flag.Uint64("outage-seeds", 20, "number of further seeds in TestNetworkWideOutageRecovers")

// newOutagePlan has 5 relays with 2 accounts each. Its trace has each pair on different relays twice:
// at offset 0, and at an offset that the caller sets.
func newOutagePlan(t *testing.T, seed uint64) *Plan {
	t.Helper()
	const relayCount = 5
	content := epochtest.New(10*relayCount, 1+seed%16)
	scenario := workload.NewScenario(1, relayCount, workload.Phase{Rate: 1, Duration: time.Second})
	load, err := scenario.Generate(content.Snapshot, workload.Shard{})
	if err != nil {
		t.Fatal(err)
	}
	for account := range load.Homes {
		load.Homes[account] = workload.NoRelay
	}
	load.Trace = nil
	for sender := range workload.Account(2 * relayCount) {
		load.Homes[sender] = int32(sender / 2)
		for recipient := range workload.Account(2 * relayCount) {
			if sender/2 != recipient/2 {
				load.Trace = append(load.Trace, workload.Send{Sender: sender, Recipient: recipient, BodySize: 16})
			}
		}
	}
	for _, row := range load.Trace {
		row.OffsetMS = uint32(time.Hour.Milliseconds())
		load.Trace = append(load.Trace, row)
	}
	plan := NewPlan(seed, load, content)
	plan.Warmup, plan.Conditions.Latency = time.Second, time.Duration(1+seed%5)*time.Millisecond/2
	plan.Relays = slices.Repeat([]RelayProfile{{DiskLatency: time.Millisecond << (seed % 7)}}, relayCount)
	return plan
}

// runOutage isolates every relay in turn, and reconnects them in turn 10 to 70 s later.
func (w *world) runOutage() {
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(w.network.Random.Int64N(int64(limit))) }
	w.network.RunFor(2*time.Second + drawDuration(time.Second))
	maxPause := time.Millisecond << w.network.Random.IntN(12)
	for _, r := range w.relays {
		w.network.Partition(r.Host)
		w.network.RunFor(drawDuration(maxPause))
	}
	w.network.RunFor(10*time.Second + drawDuration(time.Minute))
	for index := range w.relays {
		w.network.RunFor(drawDuration(maxPause))
		w.network.Heal()
		for _, r := range w.relays[index+1:] {
			w.network.Partition(r.Host)
		}
	}
}

// With the listed seeds, a TCP dial from the outage opens a link before UDP does. See journal/bugs/network/network-wide-outage-recovers-late.md.
func TestNetworkWideOutageRecovers(t *testing.T) {
	requireLongSimulations(t)
	t.Parallel()
	const maxRecoveryTime = 15 * time.Second
	seeds := []uint64{73, 107, 10053, 30102, 30289}
	for seed := range *outageSeedCount {
		seeds = append(seeds, seed+1)
	}
	for _, seed := range seeds {
		w, err := newWorld(newOutagePlan(t, seed), Options{})
		if err != nil || !w.runStartup(t.Context()) {
			t.Fatalf("seed %d: the mesh did not start: %v", seed, err)
		}
		w.traceStart, w.network.RetriesStreamDials = w.network.Now(), true
		w.scheduleSends()
		w.runOutage()
		healedAt, trace := w.network.Now(), w.plan.Workload.Trace
		w.network.RunUntil(time.Minute, func() bool {
			return !slices.ContainsFunc(w.relays, func(r *relay) bool { return r.node.CheckReady(r.Now()) != nil })
		})
		for index := len(trace) / 2; index < len(trace); index++ {
			trace[index].OffsetMS = uint32(w.getOffset(w.network.Now()).Milliseconds() + 1)
		}
		w.scheduleSends()
		w.network.RunFor(pollInterval)
		w.runUntil(t.Context(), time.Minute, func() bool { return w.countPendingMessages() == 0 })
		elapsed := w.network.Now().Sub(healedAt)
		result, err := w.buildResult()
		if err != nil {
			t.Fatal(err)
		}
		if elapsed > maxRecoveryTime || result.Delivered != len(trace) {
			t.Errorf("seed %d: %d of %d messages were delivered %v after the outage, expected all within %v", seed, result.Delivered, len(trace), elapsed, maxRecoveryTime)
		}
	}
}
