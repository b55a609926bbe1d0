package embed

import (
	"slices"
	"sort"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	// reflectionNodeCount is the number of best-connected nodes that decide the reflection.
	reflectionNodeCount = 64
	// evenShareDivisor sets the share of the circle that is divided evenly among the nodes. The rest
	// keeps the gaps of the layout, so groups stay tighter than the space between them, while no arc
	// has more than evenShareDivisor times the mean density of nodes.
	evenShareDivisor = 4
	// gapCapacityFactor bounds the passive accounts between two nodes, relative to the mean.
	gapCapacityFactor = 4
	// minOverflowLength is the least length of the overflow arc. Up to this many passive accounts
	// have no effect at all on the angles of nodes.
	minOverflowLength = 1 << 22
)

func computeOverflowLength(passiveCount int) uint64 {
	return max(minOverflowLength, uint64(passiveCount)+1)
}

func computeGapCapacity(passiveCount, nodeCount int) int {
	return gapCapacityFactor * (1 + passiveCount/nodeCount)
}

// assignAngles gives every account a unique angle.
//
// An account that is not a node is passive: no staked follow involves it, so it costs nothing to
// create and must move nobody. It goes into the gap after the node where its follows put it.
// A gap takes only a few, so that free accounts cannot surround a chosen one; the others go to an
// overflow arc opposite the reference direction.
func (l *layout) assignAngles(snapshot *graph.Snapshot, addresses []geometry.Address) {
	nodeCount := len(l.states)
	if nodeCount == 0 {
		for account := range addresses {
			addresses[account].Angle = geometry.Angle(uint64(account) * fullTurn / uint64(len(addresses)))
		}
		return
	}
	l.orient()
	r := ring{keys: l.sortByAngle(nodeCount), overflowLength: computeOverflowLength(len(addresses) - nodeCount)}
	l.pool.forEachBlock(nodeCount, func(start, end int) {
		prefetch.Elements(l.accounts, r.keys[start:end])
		accounts := make([]graph.Index, 0, blockSize)
		for _, key := range r.keys[start:end] {
			accounts = append(accounts, l.accounts[key.getPayload()])
		}
		prefetch.Elements(addresses, accounts)
		for offset, account := range accounts {
			angle, _ := r.locateGap(start + offset)
			addresses[account].Angle = geometry.Angle(angle)
		}
	})
	r.fillGaps(l.chooseGaps(snapshot, r, l.listPassiveAccounts()), addresses)
}

func (l *layout) listPassiveAccounts() []graph.Index {
	return slices.Concat(mapBlocks(l.pool, len(l.nodes), func(start, end int) (passive []graph.Index) {
		for account := graph.Index(start); account < graph.Index(end); account++ {
			if l.getNode(account) == noNode {
				passive = append(passive, account)
			}
		}
		return passive
	})...)
}

// orient removes the two symmetries of a layout. It puts the reference alone at angle 0, and
// reflects the circle if the best-connected nodes lie mostly in its second half. Their moment is
// continuous in angles and degrees, so a small change of the graph rarely reverses its sign.
func (l *layout) orient() {
	origin := l.states[l.reference].angle
	last := min(len(l.states)-1, reflectionNodeCount)
	var moment int64 // below 2^30 * volume
	for node, state := range l.states[:last] {
		offset := state.angle - origin - quarterTurn
		triangleSine := quarterTurn - int64(min(offset, -offset))
		moment += triangleSine * max(1, int64(l.degrees[node])-int64(l.degrees[last]))
	}
	l.pool.forEachBlock(len(l.states), func(start, end int) {
		for node := start; node < end; node++ {
			angle := l.states[node].angle - origin
			if moment < 0 {
				angle = -angle
			}
			l.states[node].angle = max(1, angle)
		}
	})
	l.states[l.reference].angle = 0
}

// chooseGaps returns (rank of the preceding node, account) for each passive account, sorted.
func (l *layout) chooseGaps(snapshot *graph.Snapshot, r ring, passive []graph.Index) []sortKey {
	choices, model := newSorter(l.pool, len(passive)), l.makeLengthModel(routingLengthDivisor)
	l.pool.forEachAccountChunk(snapshot, func(worker int, start, end graph.Index) {
		var followees []uint32
		for index, _ := slices.BinarySearch(passive, start); index < len(passive) && passive[index] < end; index++ {
			account, seed := passive[index], deriveSeed(snapshot, passive[index])
			followees = l.mergeNeighbours(followees, snapshot.Follows(account), nil)
			angle := l.samplers[worker].sampleAnchors(l.states, makeNeighbourList(followees), model).chooseAngle(seed, fixed.Hash(uint64(seed)))
			rank := sort.Search(len(r.keys), func(rank int) bool { return r.keys[rank].getValue() > angle }) - 1
			choices.keys[index] = newSortKey(uint32(rank), uint32(account))
		}
	})
	return choices.sortKeys(len(passive))
}

// ring maps the nodes, in order of their oriented angles, to final angles.
type ring struct {
	keys           []sortKey
	overflowLength uint64 // at most graph.MaxAccounts
}

// computePosition returns the final angle of the node at rank, not counting the overflow arc.
// It increases by 3 or more from one rank to the next. rank may equal the node count.
func (r ring) computePosition(rank int) uint64 {
	length := fullTurn - r.overflowLength
	if rank == len(r.keys) {
		return length
	}
	evenLength := length / uint64(evenShareDivisor)
	return evenLength*uint64(rank)/uint64(len(r.keys)) + (length-evenLength)*uint64(r.keys[rank].getValue())>>32
}

// getOverflowRank returns the rank of the node that follows the overflow arc.
func (r ring) getOverflowRank() int { return len(r.keys) / 2 }

// locateGap returns the final angle of the node at rank and the length of the gap that starts there.
func (r ring) locateGap(rank int) (start, length uint64) {
	start = r.computePosition(rank)
	length = r.computePosition(rank+1) - start
	if rank >= r.getOverflowRank() {
		start += r.overflowLength
	}
	return start, length
}

func (r ring) fillGaps(choices []sortKey, addresses []geometry.Address) {
	spreadAccounts := func(accounts []sortKey, start, length uint64) {
		for index, key := range accounts {
			addresses[key.getPayload()].Angle = geometry.Angle(start + length*uint64(index+1)/uint64(len(accounts)+1))
		}
	}
	capacity := uint64(computeGapCapacity(len(choices), len(r.keys)))
	var overflow []sortKey
	for len(choices) > 0 {
		rank := choices[0].getValue()
		count := sort.Search(len(choices), func(index int) bool { return choices[index].getValue() > rank })
		start, length := r.locateGap(int(rank))
		acceptedCount := min(uint64(count), capacity, length-1)
		spreadAccounts(choices[:acceptedCount], start, length)
		overflow, choices = append(overflow, choices[acceptedCount:count]...), choices[count:]
	}
	spreadAccounts(overflow, r.computePosition(r.getOverflowRank()), r.overflowLength)
}
