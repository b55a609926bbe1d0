package embed

import (
	"strconv"
	"testing"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// testGraph describes a graph with integers only, so that it is the same on every architecture.
type testGraph struct {
	stakes  []uint64
	follows [][2]int
}

func formatHandle(number int) string { return "a" + strconv.Itoa(number) }

func newEmptyGraph(accountCount int, getStake func(number int) uint64) *testGraph {
	g := &testGraph{}
	for number := range accountCount {
		g.stakes = append(g.stakes, getStake(number))
	}
	return g
}

func makeConstantStake(stake uint64) func(int) uint64 { return func(int) uint64 { return stake } }

func getMixedStake(number int) uint64 { return uint64(number % 7) }

// newCircleGraph returns the test-vector graph of docs/reference/embedding.md. Accounts follow nearby numbers,
// rounded down to a multiple of a power of two, which makes hubs.
func newCircleGraph(accountCount int, getStake func(int) uint64) *testGraph {
	g := newEmptyGraph(accountCount, getStake)
	for number := range accountCount {
		for level := range 10 {
			offset := int(fixed.Hash(uint64(10*number+level)) % (8 << level))
			g.follows = append(g.follows, [2]int{number, (number + offset) % accountCount >> level << level})
		}
	}
	return g
}

// newRuleGraph returns a graph in which each account follows getFollowee of its number.
func newRuleGraph(accountCount int, getStake func(int) uint64, getFollowee func(int) int) *testGraph {
	g := newEmptyGraph(accountCount, getStake)
	for number := range accountCount {
		g.follows = append(g.follows, [2]int{number, getFollowee(number)})
	}
	return g
}

// embedding is a snapshot and its addresses.
type embedding struct {
	snapshot *graph.Snapshot
	*Table
}

func (g *testGraph) buildSnapshot(t testing.TB) *graph.Snapshot {
	t.Helper()
	var builder graph.Builder
	for number, stake := range g.stakes {
		builder.AddAccount(graph.Account{Handle: formatHandle(number), Stake: stake})
	}
	for _, follow := range g.follows {
		builder.AddFollow(follow[0], follow[1])
	}
	snapshot, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

func embedSnapshot(t testing.TB, snapshot *graph.Snapshot, workerCount int) embedding {
	t.Helper()
	table, err := Compute(t.Context(), snapshot, Options{Workers: workerCount})
	if err != nil {
		t.Fatal(err)
	}
	return embedding{snapshot, table}
}

func (g *testGraph) computeEmbedding(t testing.TB) embedding {
	t.Helper()
	return embedSnapshot(t, g.buildSnapshot(t), 0)
}

func (e embedding) findAccount(number int) graph.Index {
	account, _ := e.snapshot.FindHandle(formatHandle(number))
	return account
}

func (e embedding) getAddress(number int) geometry.Address { return e.Address(e.findAccount(number)) }
