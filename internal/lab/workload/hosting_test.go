package workload

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestZipfSizesHaveTheShapeOfRealNetworks(t *testing.T) {
	const accountCount, relayCount = 2_000_000, 40_000
	for _, largestShare := range []float64{0.1, 0.3} {
		sizes := ComputeZipfSizes(accountCount, relayCount, largestShare)
		if total := sumLargest(sizes, relayCount); total != accountCount || slices.Min(sizes) < 1 {
			t.Errorf("share %v: %d accounts in all, %d on the smallest relay", largestShare, total, slices.Min(sizes))
		}
		if sizes[0] != int(largestShare*accountCount) {
			t.Errorf("share %v: relay 0 has %d accounts", largestShare, sizes[0])
		}
		if count := sumLargest(sizes, relayCount/100); count < 0.78*accountCount {
			t.Errorf("share %v: the largest 1%% of relays have %d accounts", largestShare, count)
		}
	}
}

func TestKeptAndFocusedRelaysHaveTheirRealLoad(t *testing.T) {
	_, snapshot := generateGraph(t)
	for _, test := range []struct{ keptCount, focusCount, expectedRelayCount int }{{0, 0, 200}, {20, 0, 20}, {20, 1, 20}} {
		scenario := NewScenario(1, 200, Phase{20000, 2 * time.Second})
		scenario.Placement, scenario.LargestShare, scenario.HotShare = ZipfPlacement, 0.3, 0
		scenario.KeptRelayCount, scenario.FocusRelayCount = test.keptCount, test.focusCount
		load := generateWorkload(t, scenario, snapshot, Shard{})
		var sentCount, receivedCount, unrelatedCount float64
		for _, send := range load.Trace {
			if load.Homes[send.Sender] == 0 {
				sentCount++
			}
			if load.Homes[send.Recipient] == 0 {
				receivedCount++
			}
			if load.Homes[send.Sender] != 0 && load.Homes[send.Recipient] != 0 {
				unrelatedCount++
			}
		}
		const expectedCount = 0.3 * 40000 // its share of the 300 heavy senders varies by a tenth
		if math.Abs(sentCount/expectedCount-1) > 0.25 || math.Abs(receivedCount/expectedCount-1) > 0.25 {
			t.Errorf("%+v: relay 0 sends %v and receives %v messages, expected about %v", test, sentCount, receivedCount, expectedCount)
		}
		if load.RelayCount != test.expectedRelayCount || (unrelatedCount == 0) != (test.focusCount > 0) || len(load.Trace) != scenario.CountRows(testAccountCount) {
			t.Errorf("%+v: %d relays, and %v of %d messages have no end on relay 0", test, load.RelayCount, unrelatedCount, len(load.Trace))
		}
	}
}

func TestConversationsKeepTrafficUnevenAndShardAlike(t *testing.T) {
	_, snapshot := generateGraph(t)
	scenario := NewScenario(1, 100, Phase{20, 400 * time.Second})
	scenario.ConversationShare = 0.8
	load := generateWorkload(t, scenario, snapshot, Shard{})
	sent, received := make([]int, testAccountCount), make([]int, testAccountCount)
	pairs, continuationCount, replyCount := map[accountPair]bool{}, 0, 0
	history := PairHistory{}
	for _, send := range load.Trace {
		isContinuation := history.RecordSend(send)
		sent[send.Sender]++
		received[send.Recipient]++
		pairs[accountPair{send.Sender, send.Recipient}] = true
		if isContinuation {
			continuationCount++
		}
		if pairs[accountPair{send.Recipient, send.Sender}] {
			replyCount++
		}
	}
	for name, bounds := range map[string][3]int{
		"continuations":                          {6200, continuationCount, 6900},
		"replies":                                {4000, replyCount, continuationCount},
		"messages of the busiest 10% of senders": {6000, sumLargest(sent, testAccountCount/10), 7400},
		"messages for the hot recipient":         {400, received[load.Trace[19].Recipient], 400},
	} {
		if !slices.IsSorted(bounds[:]) {
			t.Errorf("%s: %d, expected %d to %d", name, bounds[1], bounds[0], bounds[2])
		}
	}
	part := generateWorkload(t, scenario, snapshot, Shard{Index: 1, Count: 3})
	if load.Restrict(part.Shard); !slices.Equal(load.Trace, part.Trace) {
		t.Error("a shard's generated rows differ from its rows in the whole trace")
	}
}

func TestHotRecipientCanHaveItsOwnMachine(t *testing.T) {
	_, snapshot := generateGraph(t)
	scenario := NewScenario(1, 10, Phase{1000, time.Second})
	scenario.HotShare, scenario.HotOnFirstRelay = 1, true
	load := generateWorkload(t, scenario, snapshot, Shard{})
	if home, size := load.Homes[load.Trace[0].Recipient], len(load.GroupByRelay()[0]); home != 0 || size != testAccountCount/10 {
		t.Errorf("the hot recipient is on relay %d, and relay 0 has %d accounts", home, size)
	}
	var shard Shard
	if shard.Set("0/4:4") == nil || shard.Set("0/4:1") != nil {
		t.Fatal("expected 0/4:1 to be valid, and 0/4:4 not")
	}
	var shards []int
	for relay := NoRelay; relay < 6; relay++ {
		shards = append(shards, shard.Locate(relay))
	}
	if expected := []int{0, 0, 1, 2, 3, 1, 2}; !slices.Equal(shards, expected) {
		t.Errorf("shards are %v, expected %v", shards, expected)
	}
}
