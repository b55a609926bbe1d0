package routeeval

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// accountGraph applies the literature's measure of an embedding: one node per account, follows as
// undirected edges and radius R - 2 ln(degree). A route always steps to the neighbour closest to the
// target, and fails on returning to the previous account.
type accountGraph struct {
	snapshot *graph.Snapshot
	points   []accountPoint
}

type accountPoint struct {
	angle  geometry.Angle
	degree float32 // 0 for a removed account
}

func newAccountGraph(snapshot *graph.Snapshot, addresses *embed.Table, removed []graph.Index) accountGraph {
	points := mmap.MakeHugeSlice[accountPoint](snapshot.AccountCount())
	parallel.ForEachChunk(0, len(points), 1024, func(_, start, end int) {
		for account := graph.Index(start); account < graph.Index(end); account++ {
			points[account] = accountPoint{addresses.Address(account).Angle, float32(countNeighbours(snapshot, account))}
		}
	})
	for _, account := range removed {
		points[account].degree = 0
	}
	return accountGraph{snapshot, points}
}

func countNeighbours(snapshot *graph.Snapshot, account graph.Index) int {
	followers := snapshot.Followers(account)
	count := len(followers)
	for _, followee := range snapshot.Follows(account) {
		if _, isMutual := slices.BinarySearch(followers, followee); !isMutual {
			count++
		}
	}
	return count
}

// hasEdges reports whether account can be an end of a route. No embedding connects the others.
func (g accountGraph) hasEdges(account graph.Index) bool { return g.points[account].degree > 0 }

func (g accountGraph) measureSuccess(ctx context.Context, pairs []accountPair) float64 {
	var successCount atomic.Int64
	parallel.ForEachChunk(0, len(pairs), 1, func(_, index, _ int) {
		if ctx.Err() == nil && g.routePair(pairs[index]) {
			successCount.Add(1)
		}
	})
	return float64(successCount.Load()) / float64(max(1, len(pairs)))
}

// routePair terminates because the distance falls at every second step until the route turns back.
func (g accountGraph) routePair(ends accountPair) bool {
	for previous, current := ends.source, ends.source; current != ends.target; {
		next := g.findClosestNeighbour(current, g.points[ends.target].angle)
		if next == previous {
			return false
		}
		previous, current = current, next
	}
	return true
}

// findClosestNeighbour returns account itself if it has no neighbour, and the lowest index among ties.
// It evaluates the limit of large R, in which distance to a fixed target increases with sin(gap/2) / degree.
func (g accountGraph) findClosestNeighbour(account graph.Index, target geometry.Angle) graph.Index {
	closest, closestScore := account, math.Inf(1)
	for _, neighbours := range [][]graph.Index{g.snapshot.Follows(account), g.snapshot.Followers(account)} {
		for _, neighbour := range neighbours {
			gap, degree := geometry.AngularGap(g.points[neighbour].angle, target).Float64(), float64(g.points[neighbour].degree)
			if degree == 0 || gap > 4*closestScore*degree { // sin(gap/2) exceeds gap/4
				continue
			}
			if score := math.Sin(gap/2) / degree; score < closestScore || score == closestScore && neighbour < closest {
				closest, closestScore = neighbour, score
			}
		}
	}
	return closest
}
