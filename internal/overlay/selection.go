package overlay

import (
	"cmp"
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// SelectFollows returns, in ascending order, the accounts for which a relay keeps follow entries:
// the far ends of the limit angularly shortest follow edges, in either direction, of the first
// limit accounts of hosted. A relay with more accounts has enough ring entries.
// The result can include hosted accounts and accounts that are hosted nowhere.
func SelectFollows(snapshot *graph.Snapshot, addresses *embed.Table, hosted []graph.Index, limit int) []graph.Index {
	selector := newFollowSelector(snapshot, addresses, limit)
	for _, account := range hosted[:min(len(hosted), limit)] {
		for done := false; !done; {
			_, done = selector.scanEdges(account, math.MaxInt)
		}
	}
	edges := newFollowSet(selector.listEdges())
	selected := make([]graph.Index, len(edges))
	for index, edge := range edges {
		selected[index] = edge.getRemote()
	}
	return selected
}

// followEdge packs a selected account above the hosted account that it is adjacent to.
type followEdge uint64

func (e followEdge) getRemote() graph.Index { return graph.Index(e >> 32) }
func (e followEdge) getHosted() graph.Index { return graph.Index(e) }

// followSet is sorted, and has at most one edge per remote account.
type followSet []followEdge

func newFollowSet(edges []followEdge) followSet {
	set := slices.Clone(edges)
	slices.Sort(set)
	return slices.CompactFunc(set, func(a, b followEdge) bool { return a.getRemote() == b.getRemote() })
}

func (s followSet) contains(remote graph.Index) bool {
	index, _ := slices.BinarySearch(s, followEdge(remote)<<32)
	return index < len(s) && s[index].getRemote() == remote
}

type followCandidate struct {
	edge followEdge
	gap  geometry.Angle
}

// followSelector is the incremental form of SelectFollows. It holds at most 2 * limit candidates.
type followSelector struct {
	snapshot   *graph.Snapshot
	addresses  *embed.Table
	limit      int
	candidates []followCandidate
	gapLimit   geometry.Angle // an edge with this gap or more cannot be selected
	edgeOffset int            // edges of the current account that are already scanned

	follows, followers []graph.Index // of the current account
}

func newFollowSelector(snapshot *graph.Snapshot, addresses *embed.Table, limit int) *followSelector {
	return &followSelector{snapshot: snapshot, addresses: addresses, limit: limit, gapLimit: math.MaxUint32}
}

// scanEdges does about budget work units on the edges of hosted and returns their cost. Until
// done is true, the next call must pass the same account.
func (s *followSelector) scanEdges(hosted graph.Index, budget int) (cost int, done bool) {
	if s.edgeOffset == 0 {
		s.follows, s.followers = s.snapshot.Follows(hosted), s.snapshot.Followers(hosted)
	}
	follows, followers := s.follows, s.followers
	for ; s.limit > 0 && s.edgeOffset < len(follows)+len(followers); s.edgeOffset++ {
		if cost >= budget {
			return cost, false
		}
		cost++
		if s.edgeOffset < len(follows) {
			cost += s.addEdge(hosted, follows[s.edgeOffset])
			continue
		}
		follower := followers[s.edgeOffset-len(follows)]
		if _, mutual := slices.BinarySearch(follows, follower); !mutual {
			cost += s.addEdge(hosted, follower)
		}
	}
	s.edgeOffset = 0
	return cost + 1, true
}

// addEdge returns the work units that it spent on sorting.
func (s *followSelector) addEdge(hosted, remote graph.Index) int {
	gap := geometry.AngularGap(s.addresses.Address(hosted).Angle, s.addresses.Address(remote).Angle)
	if gap >= s.gapLimit {
		return 0
	}
	s.candidates = append(s.candidates, followCandidate{followEdge(remote)<<32 | followEdge(hosted), gap})
	if len(s.candidates)/2 < s.limit {
		return 0
	}
	s.dropLongestEdges()
	return s.limit
}

func (s *followSelector) dropLongestEdges() {
	slices.SortFunc(s.candidates, func(a, b followCandidate) int {
		if a.gap != b.gap {
			return cmp.Compare(a.gap, b.gap)
		}
		return cmp.Compare(a.edge, b.edge)
	})
	if len(s.candidates) > s.limit {
		s.gapLimit, s.candidates = s.candidates[s.limit].gap, s.candidates[:s.limit]
	}
}

// listEdges returns the selected edges, shortest first.
func (s *followSelector) listEdges() []followEdge {
	s.dropLongestEdges()
	edges := make([]followEdge, len(s.candidates))
	for index, candidate := range s.candidates {
		edges[index] = candidate.edge
	}
	return edges
}
