package workload

import (
	"cmp"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
)

const testAccountCount = 3000

func generateGraph(t *testing.T) (*graphgen.Graph, *graph.Snapshot) {
	t.Helper()
	follows, err := graphgen.Generate(graphgen.Config{AccountCount: testAccountCount, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	snapshot, err := follows.BuildSnapshot(false)
	if err != nil {
		t.Fatal(err)
	}
	return follows, snapshot
}

func generateWorkload(t *testing.T, scenario Scenario, snapshot *graph.Snapshot, shard Shard) *Workload {
	t.Helper()
	load, err := scenario.Generate(snapshot, shard)
	if err != nil {
		t.Fatal(err)
	}
	return load
}

// sumLargest returns the sum of the count largest values.
func sumLargest(values []int, count int) (sum int) {
	for _, value := range slices.Sorted(slices.Values(values))[len(values)-count:] {
		sum += value
	}
	return sum
}

func TestDefaultTrafficIsUneven(t *testing.T) {
	_, snapshot := generateGraph(t)
	load := generateWorkload(t, NewScenario(1, 100, Phase{20000, 2 * time.Second}, Phase{40000, 1500 * time.Millisecond}), snapshot, Shard{})
	if len(load.Trace) != 100000 || load.Trace[40000].OffsetMS != 2000 ||
		!slices.IsSortedFunc(load.Trace, func(a, b Send) int { return cmp.Compare(a.OffsetMS, b.OffsetMS) }) {
		t.Fatalf("the trace of %d rows does not follow its phases", len(load.Trace))
	}
	sent, received := make([]int, testAccountCount), make([]int, testAccountCount)
	strangers, large := 0, 0
	for row, isStranger := range load.MarkStrangers(snapshot) {
		send := load.Trace[row]
		if send.Sender == send.Recipient || send.BodySize < 100 || send.BodySize > 16384 {
			t.Fatalf("row %d is %+v", row, send)
		}
		sent[send.Sender]++
		received[send.Recipient]++
		large += min(int(send.BodySize/401), 1)
		if isStranger {
			strangers++
		}
	}
	for name, bounds := range map[string][3]int{
		"messages of the busiest 10% of senders": {79000, sumLargest(sent, testAccountCount/10), 81000},
		"messages for the hot recipient":         {4900, sumLargest(received, 1), 5000},
		"messages between strangers":             {33334, strangers, 45000},
		"bodies over 400 bytes":                  {800, large, 1200},
	} {
		if !slices.IsSorted(bounds[:]) {
			t.Errorf("%s: %d, expected %d to %d", name, bounds[1], bounds[0], bounds[2])
		}
	}
}

func TestPlacementShares(t *testing.T) {
	_, snapshot := generateGraph(t)
	for _, test := range []struct {
		placement          PlacementModel
		hostedShare        float64
		largestTwo, hosted int
	}{{EvenPlacement, 1, 30, 3000}, {SkewedPlacement, 1, 2400, 3000}, {EvenPlacement, 0.01, 2, 30}} {
		scenario := NewScenario(1, 200, Phase{1000, time.Second})
		scenario.Placement, scenario.HostedShare = test.placement, test.hostedShare
		load := generateWorkload(t, scenario, snapshot, Shard{})
		var sizes []int
		for _, accounts := range load.GroupByRelay() {
			sizes = append(sizes, len(accounts))
		}
		if sumLargest(sizes, 2) != test.largestTwo || sumLargest(sizes, 200) != test.hosted || sizes[199] == 0 {
			t.Errorf("%+v: relay sizes are %v", test, sizes)
		}
		if slices.ContainsFunc(load.Trace, func(send Send) bool { return min(load.Homes[send.Sender], load.Homes[send.Recipient]) == NoRelay }) {
			t.Errorf("%+v: the trace has an account that is hosted nowhere", test)
		}
	}
}

func TestSpecialTraffic(t *testing.T) {
	_, snapshot := generateGraph(t)
	countPairs := func(scenario Scenario) int {
		pairs := map[[2]Account]bool{}
		for _, send := range generateWorkload(t, scenario, snapshot, Shard{}).Trace {
			pairs[[2]Account{send.Sender, send.Recipient}] = true
		}
		return len(pairs)
	}
	scenario := NewScenario(1, 10, Phase{1000, 2 * time.Second})
	if scenario.OnePair = true; countPairs(scenario) != 1 {
		t.Error("OnePair used several pairs")
	}
	if scenario.OnePair, scenario.HotShare, scenario.HotNewSenders = false, 1, true; countPairs(scenario) != 2000 {
		t.Error("HotNewSenders repeated a sender")
	}
	scenario.Phases[0].Rate = testAccountCount
	if _, err := scenario.Generate(snapshot, Shard{}); err == nil {
		t.Error("HotNewSenders accepted more messages than accounts")
	}
}

func TestWrittenWorkloadLoadsAndShardsAlike(t *testing.T) {
	follows, snapshot := generateGraph(t)
	scenario := NewScenario(7, 50, Phase{500, 4 * time.Second})
	scenario.OfflineShare, scenario.DeparturesPerSecond, scenario.ListShare, scenario.ListSize = 0.1, 1, 0.3, 4
	for _, text := range []string{"at=2500ms,action=epoch,share=0.1", "at=1500ms,action=pause,hubs=3,shard=1/25,for=2s"} {
		rule, err := ParseFaultRule(text)
		if err != nil {
			t.Fatal(err)
		}
		scenario.Faults = append(scenario.Faults, rule)
	}
	directory, shard := t.TempDir(), Shard{Index: 2, Count: 4}
	written, err := scenario.WriteDirectory(follows, directory)
	if err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(directory)
	if err != nil || !reflect.DeepEqual(loaded.Faults, written.Faults) || loaded.RelayCount != 50 {
		t.Fatalf("Load = %+v, %v", loaded, err)
	}
	var actions []Action
	for _, fault := range loaded.Faults {
		actions = append(actions, fault.Action)
	}
	if expected := []Action{Kill, Kill, Restart, Pause, Kill, Restart, Epoch, Kill, Restart, Resume}; !slices.Equal(actions, expected) {
		t.Errorf("actions = %v, expected %v", actions, expected)
	}
	loaded.Restrict(shard)
	generated := generateWorkload(t, scenario, snapshot, shard)
	if len(loaded.Rows) == 0 || !loaded.HasLists() || !slices.Equal(loaded.Rows, generated.Rows) || !slices.EqualFunc(loaded.Trace, generated.Trace, func(a, b Send) bool {
		return a.OffsetMS == b.OffsetMS && a.BodySize == b.BodySize && a.IsSameMessage == b.IsSameMessage &&
			loaded.Handles[a.Sender] == generated.Handles[b.Sender] && loaded.Handles[a.Recipient] == generated.Handles[b.Recipient]
	}) {
		t.Error("a shard's generated rows differ from its rows in the trace file")
	}
}

func TestParseFaultRuleRejectsBadRules(t *testing.T) {
	for _, text := range []string{"", "at=1s", "at=1s,action=kill", "at=-1s,action=heal", "action=epoch,for=1s", "action=kill,share=2", "action=kill,shard=4/4", "action=heal,base=true"} {
		if _, err := ParseFaultRule(text); err == nil {
			t.Errorf("ParseFaultRule accepted %q", text)
		}
	}
}

func TestEpochsAreRevisionsUnlessARuleStartsANewBase(t *testing.T) {
	follows, _ := generateGraph(t)
	scenario := NewScenario(7, 5, Phase{10, time.Second})
	for _, isNewBase := range []bool{false, false, true, false} {
		scenario.Faults = append(scenario.Faults, FaultRule{Action: Epoch, Share: 0.1, NewBase: isNewBase})
	}
	var lastHashes []graph.Hash
	for _, write := range []func(*graphgen.Graph, string) (*Workload, error){scenario.WriteDirectory, scenario.WriteCompactDirectory} {
		directory := t.TempDir()
		if _, err := write(follows, directory); err != nil {
			t.Fatal(err)
		}
		load, snapshot, err := Open(t.Context(), directory, Shard{})
		for index, expected := range []int{1, 2, 0, 1} {
			if err == nil {
				defer snapshot.Close()
				snapshot, err = load.BuildEpoch(t.Context(), load.Faults[index], snapshot, filepath.Join(directory, fmt.Sprint(index)))
			}
			if err != nil || snapshot.RevisionCount() != expected {
				t.Fatalf("epoch fault %d gave error %v, or not %d revisions", index, err, expected)
			}
		}
		defer snapshot.Close()
		lastHashes = append(lastHashes, snapshot.Hash())
	}
	if lastHashes[0] != lastHashes[1] {
		t.Errorf("the two forms end with the snapshots %v", lastHashes)
	}
}
