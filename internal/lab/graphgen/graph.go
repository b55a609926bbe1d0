package graphgen

import (
	"slices"
	"strconv"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// Graph is an immutable follow graph without self-follows or repeated follows. Its accounts are
// numbered from 0; the numbers are not snapshot indexes.
type Graph struct {
	stakes      []uint64
	follows     [][]uint32
	followCount int
	handles     []string // nil for generated handles
}

// FromSnapshot returns a copy of an imported graph.
func FromSnapshot(snapshot *graph.Snapshot) *Graph {
	g := &Graph{followCount: snapshot.FollowCount()}
	for account := range graph.Index(snapshot.AccountCount()) {
		followees := make([]uint32, len(snapshot.Follows(account)))
		for index, followee := range snapshot.Follows(account) {
			followees[index] = uint32(followee)
		}
		g.stakes, g.handles = append(g.stakes, snapshot.Stake(account)), append(g.handles, snapshot.Handle(account))
		g.follows = append(g.follows, followees)
	}
	return g
}

// AccountCount returns the number of accounts.
func (g *Graph) AccountCount() int { return len(g.stakes) }

// FollowCount returns the number of follows.
func (g *Graph) FollowCount() int { return g.followCount }

// Handle returns the name of account.
func (g *Graph) Handle(account uint32) string {
	if g.handles != nil {
		return g.handles[account]
	}
	return "u" + strconv.FormatUint(uint64(account), 10)
}

// Stake returns the stake of account.
func (g *Graph) Stake(account uint32) uint64 { return g.stakes[account] }

// Follows returns the accounts that account follows, in increasing order. The caller must not modify them.
func (g *Graph) Follows(account uint32) []uint32 { return g.follows[account] }

// BuildSnapshot returns the graph as an in-memory snapshot. Without testKeys no account is enrolled.
func (g *Graph) BuildSnapshot(testKeys bool) (*graph.Snapshot, error) {
	builder := graph.Builder{TestKeys: testKeys}
	for account, stake := range g.stakes {
		builder.AddAccount(graph.Account{Handle: g.Handle(uint32(account)), Stake: stake})
	}
	for follower, followees := range g.follows {
		for _, followee := range followees {
			builder.AddFollow(follower, int(followee))
		}
	}
	return builder.Build()
}

// assembleGraph groups batches by follower and removes repeated follows.
func assembleGraph(stakes []uint64, batches [][]follow) *Graph {
	forEachFollow := func(visit func(follow)) {
		parallel.ForEachChunk(0, len(batches), 1, func(_, index, _ int) {
			for _, edge := range batches[index] {
				visit(edge)
			}
		})
	}
	// offsets holds each list's length, then its end, and after the lists are filled backwards its start.
	offsets := make([]atomic.Int32, len(stakes)+1)
	forEachFollow(func(edge follow) { offsets[edge.follower].Add(1) })
	total := int32(0)
	for account := range offsets {
		total = offsets[account].Add(total)
	}
	followees := make([]uint32, total)
	forEachFollow(func(edge follow) { followees[offsets[edge.follower].Add(-1)] = edge.followee })

	g := &Graph{stakes: stakes, follows: make([][]uint32, len(stakes))}
	parallel.ForEachChunk(0, len(stakes), chunkSize, func(_, start, end int) {
		for account := start; account < end; account++ {
			list := followees[offsets[account].Load():offsets[account+1].Load()]
			slices.Sort(list)
			g.follows[account] = slices.Clip(slices.Compact(list))
		}
	})
	for _, list := range g.follows {
		g.followCount += len(list)
	}
	return g
}
