package routeeval

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/route"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type fixture struct {
	snapshot  *graph.Snapshot
	addresses *embed.Table
	config    Config
}

// newFixture returns a mesh whose limits are small enough that routes have several hops.
func newFixture(t *testing.T) fixture {
	snapshot := must(must(graphgen.Generate(graphgen.Config{AccountCount: 6000, FollowsPerAccount: 10, Seed: 1})).BuildSnapshot(false))
	config := DefaultConfig()
	config.RelayCount, config.PairCount = 1500, 2000
	config.Limits.MinRingEntries, config.Limits.AdvertisedEntries = 0, 32
	return fixture{snapshot, must(embed.Compute(t.Context(), snapshot, embed.Options{})), config}
}

func (f fixture) evaluateWith(t *testing.T, change func(*Config)) (Result, error) {
	change(&f.config)
	return Evaluate(t.Context(), f.snapshot, f.addresses, f.config)
}

func TestEmbeddingDeliversAndBeatsRandomAngles(t *testing.T) {
	f := newFixture(t)
	embedded := must(f.evaluateWith(t, func(*Config) {}))
	if embedded.Delivered != 1 || embedded.GreedySuccess < 0.99 || embedded.AccountGreedySuccess < 0.96 || embedded.Revisits != 0 {
		t.Errorf("embedded angles: %+v", embedded)
	}
	control := must(f.evaluateWith(t, func(c *Config) { c.RandomAngles = true }))
	if control.AccountGreedySuccess > 0.8 || control.MeanHops < embedded.MeanHops {
		t.Errorf("random angles: %+v, expected worse than %+v", control, embedded)
	}
	friends := must(f.evaluateWith(t, func(c *Config) { c.FriendsOfFriends = true }))
	if friends.MeanHops > embedded.MeanHops-0.2 {
		t.Errorf("friends of friends take %.2f hops, uniform pairs %.2f", friends.MeanHops, embedded.MeanHops)
	}
}

func TestRoutesToOneHubConvergeOnSeveralRingNeighbours(t *testing.T) {
	result := must(newFixture(t).evaluateWith(t, func(c *Config) { c.TargetHubRank, c.Limits.FollowEntries = 1, 0 }))
	if result.Delivered != 1 || result.BusiestTransitShare < 0.1 || result.BusiestTransitShare > 0.6 {
		t.Errorf("result %+v, expected every pair delivered and 10%% to 60%% through the busiest relay", result)
	}
}

func TestWindowsGiveSamePathsAsFullTablesAndAvoidCrashedRelays(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	m := newMesh(f.snapshot, f.addresses, f.config.Limits, assignHomes(f.snapshot, f.config, random), f.config.RelayCount)
	m.crashRelays(findHubs(f.snapshot, 20), 0.7, random)
	pairs := samplePairs(f.snapshot, f.config.PairCount, false, m.isLive, random)
	attempts := must(m.routePairs(t.Context(), pairs, 0))
	if !reflect.DeepEqual(attempts, must(m.routePairs(t.Context(), pairs, math.MaxInt))) {
		t.Error("paths through windows differ from paths through full tables")
	}
	if result := summarizeAttempts(attempts, f.config.RelayCount); result.GreedySuccess == result.Delivered || result.Delivered == 1 {
		t.Errorf("expected recoveries and dead ends: %+v", result)
	}
	for _, a := range attempts {
		for _, relay := range a.path {
			if m.isCrashed[relay] {
				t.Fatalf("path %v visits crashed relay %d", a.path, relay)
			}
		}
	}
}

func TestSummaryCountsEachOutcome(t *testing.T) {
	result := summarizeAttempts([]attempt{
		{destination: 2, path: []int32{0, 1, 2}},
		{destination: 3, path: []int32{0, 1, 0, 3}, progress: route.Start(route.Recovery)},
		{destination: 3, path: []int32{2, 1}, hasFailed: true},
		{destination: 1, path: []int32{0, 1}},
	}, 4)
	expected := Result{
		PairCount: 4, GreedySuccess: 0.5, Delivered: 0.75, MeanHops: 2, P99Hops: 3,
		Revisits: 1, BusiestTransitShare: 0.75, HopHistogram: []int{0, 1, 1, 1},
	}
	if !reflect.DeepEqual(result, expected) {
		t.Errorf("result %+v, expected %+v", result, expected)
	}
}

func TestAccountRouteFailsOnReturningToPreviousAccount(t *testing.T) {
	var builder graph.Builder // the path 0 - 1 - 2 - 3, with IDs in that order
	for index, handle := range []string{"a", "b", "c", "d"} {
		builder.AddAccount(graph.Account{ID: [16]byte{byte(index + 1)}, Handle: handle})
		builder.AddFollow(index, max(0, index-1))
	}
	snapshot := must(builder.Build())
	addresses := must(embed.NewTable(snapshot.Hash(), []geometry.Address{{Angle: 990}, {Angle: 500}, {Angle: 0}, {Angle: 1000}}))
	accounts := newAccountGraph(snapshot, addresses, nil)
	for pair, expected := range map[accountPair]bool{{0, 2}: true, {3, 1}: true, {0, 3}: false, {1, 3}: false} {
		if accounts.routePair(pair) != expected {
			t.Errorf("routePair(%v) = %t", pair, !expected)
		}
	}
}

func TestPlacementLeavesUnlistedAccountsUnhosted(t *testing.T) {
	var placement workload.Placement
	for relay, handle := range []string{"u1", "u2", "absent"} {
		placement.HostAccount(handle, relay)
	}
	result := must(newFixture(t).evaluateWith(t, func(c *Config) { c.Placement = &placement }))
	if result.Delivered != 1 || result.MeanHops != 1 {
		t.Errorf("result %+v, expected one hop for every pair", result)
	}
}

func TestUnusableConfigIsRejected(t *testing.T) {
	f := newFixture(t)
	for name, change := range map[string]func(*Config){
		"no relays":       func(c *Config) { c.RelayCount = 0 },
		"no pairs":        func(c *Config) { c.PairCount = 0 },
		"NaN share":       func(c *Config) { c.CrashedShare = math.NaN() },
		"no live relay":   func(c *Config) { c.CrashedShare = 1 },
		"absent hub":      func(c *Config) { c.TargetHubRank = f.snapshot.AccountCount() + 1 },
		"crashed hub":     func(c *Config) { c.TargetHubRank, c.CrashedHubCount = 1, 1 },
		"no ring offsets": func(c *Config) { c.Limits.RingOffsets = nil },
	} {
		if _, err := f.evaluateWith(t, change); err == nil {
			t.Errorf("%s: Evaluate succeeded", name)
		}
	}
}
