package embed

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// journal/stable-addresses.md has the effect of each constant.
const (
	// An account moves only if that lowers the weighted mean of log2(distance) to its neighbours by
	// half a bit, because a move costs the relays beside both positions new links. The unit is that
	// of approximateLog2.
	minCostGain = 128
	// searchStepCount is the number of calls of chooseAngle that stand in for the sweeps of a base.
	searchStepCount = 2
	maxSampleSize   = 32 // of an account's neighbours, evenly spaced in their list
	// One follower more or less can decide the angle of an account with at most this many follows and followers.
	maxSparseFollowCount = 4
	// Nothing spreads the accounts after a revision, so those that move scatter over this many mean
	// gaps. In a tight cluster around a hub, greedy routes could not tell them apart.
	scatterGapCount  = 32
	maxScatterLength = fullTurn / 64
)

// accountSet has one bit for each account, and so stays in the processor's cache.
type accountSet []uint64

func newAccountSet(accountCount int) accountSet { return make(accountSet, accountCount/64+1) }

func (s accountSet) add(account graph.Index) { s[account/64] |= 1 << (account % 64) }

func (s accountSet) contains(account graph.Index) bool { return s[account/64]>>(account%64)&1 != 0 }

// placement chooses the angles of one revision. Node numbers are account indexes.
type placement struct {
	*Updater
	snapshot      *graph.Snapshot
	number        uint64      // of the revision
	previousCount graph.Index // accounts before the revision
	nodeCount     int
	model         lengthModel

	placedNodes, placedStakedNodes accountSet // exclude new accounts until they have an angle
	followers, followees           accountSet // selected for a review by changes of their follows, or of their followers
	moveBudget                     int        // the staked accounts whose follows changed, minus the nodes that have moved

	rows       graph.RowReader
	neighbours []uint32
	sampler    sampler

	moved                    accountSet
	movedNodes, movedPassive []sortKey // (angle, account)
}

func newPlacement(u *Updater, snapshot *graph.Snapshot, changes revisionChanges) *placement {
	count := len(u.states)
	p := &placement{
		Updater: u, snapshot: snapshot, number: uint64(snapshot.RevisionCount()), previousCount: graph.Index(len(u.ring)),
		placedNodes: newAccountSet(count), placedStakedNodes: newAccountSet(count),
		followers: newAccountSet(count), followees: newAccountSet(count), moved: newAccountSet(count),
	}
	var volume uint64
	for account := range graph.Index(count) {
		followCount := u.totals.followCounts[account]
		u.states[account] = newNodeState(u.states[account].angle, followCount)
		p.nodeCount, volume = p.nodeCount+int(min(followCount, 1)), volume+uint64(followCount)
		if followCount > 0 && account < p.previousCount {
			p.addPlacedNode(account)
		}
		if followCount <= maxSparseFollowCount && changes.followees.contains(account) {
			p.followees.add(account)
		}
	}
	p.model = newLengthModel(volume, fittingLengthDivisor)
	// A review reads all follows and followers. Its probability is the share of them that has changed,
	// so the work is proportional to the revision, and small changes add up to a review over time.
	for _, follower := range changes.followers {
		followCount := uint64(max(1, u.totals.followCounts[follower.account]))
		if p.isPlacedByFollows(follower.account) && p.drawHash(follower.account)%followCount < uint64(follower.toggleCount) {
			p.followers.add(follower.account)
		}
		if p.isStaked(follower.account) {
			p.moveBudget++
		}
	}
	return p
}

// reviewAccounts moves at most as many accounts as have changed their follows, apart from those that
// need an angle. A move separates at most three pairs of ring neighbours, so that bounds the relinking.
func (p *placement) reviewAccounts() {
	reviewSelected := func(isSelected func(graph.Index) bool) {
		p.pool.forEachAccountChunk(p.snapshot, func(_ int, start, end graph.Index) {
			for account := start; account < end; account++ {
				if isSelected(account) {
					p.reviewAccount(account)
				}
			}
		})
	}
	reviewSelected(func(account graph.Index) bool { return p.followers.contains(account) || p.needsAngle(account) })
	reviewSelected(func(account graph.Index) bool {
		return p.followees.contains(account) && p.moveBudget > 0 && !p.isPassive(account) && !p.moved.contains(account)
	})
}

// drawHash returns the source of an account's pseudo-random choices in this revision.
func (p *placement) drawHash(account graph.Index) uint64 {
	return fixed.Hash(p.number<<32 | uint64(deriveSeed(p.snapshot, account)))
}

func (p *placement) isPassive(account graph.Index) bool { return p.totals.followCounts[account] == 0 }

func (p *placement) isStaked(account graph.Index) bool {
	return p.totals.weights.byAccount[account] != 0
}

// isPlacedByFollows is false for a node without a stake, whose angle only its followers decide.
func (p *placement) isPlacedByFollows(account graph.Index) bool {
	return p.isStaked(account) || p.isPassive(account)
}

// needsAngle reports whether an account is new, or has become a node while in the overflow arc.
func (p *placement) needsAngle(account graph.Index) bool {
	return account >= p.previousCount || !p.isPassive(account) && p.totals.overflow.contains(p.states[account].angle)
}

// sampleAnchors returns the anchors among an account's follows and staked followers.
func (p *placement) sampleAnchors(account graph.Index) *anchors {
	p.neighbours = p.neighbours[:0]
	if p.isPlacedByFollows(account) {
		p.addNeighbours(p.rows.ReadFollows(p.snapshot, account), p.placedNodes)
	}
	p.addNeighbours(p.rows.ReadFollowers(p.snapshot, account), p.placedStakedNodes)
	sample := p.neighbours[:min(len(p.neighbours), maxSampleSize)]
	if len(sample) < len(p.neighbours) {
		for index := range sample {
			sample[index] = p.neighbours[int64(index)*int64(len(p.neighbours))/maxSampleSize]
		}
	}
	p.sampler.collectSamples(p.states, len(p.states), 1, func(int) neighbourList { return makeNeighbourList(sample) })
	p.sampler.degrees[0] = uint64(min(len(p.neighbours), maxDegree))
	return p.sampler.buildAnchors(0, p.model)
}

func (p *placement) addNeighbours(accounts []graph.Index, eligible accountSet) {
	count := len(p.neighbours)
	neighbours := slices.Grow(p.neighbours, len(accounts))[:count+len(accounts)]
	for _, account := range accounts {
		neighbours[count] = uint32(account)
		if eligible.contains(account) {
			count++
		}
	}
	p.neighbours = neighbours[:count]
}

func (p *placement) addPlacedNode(account graph.Index) {
	p.placedNodes.add(account)
	if p.isStaked(account) {
		p.placedStakedNodes.add(account)
	}
}

// reviewAccount moves an account if it needs an angle, or if another is clearly better.
func (p *placement) reviewAccount(account graph.Index) {
	current := p.states[account].angle
	if account >= p.previousCount {
		current = deriveSeed(p.snapshot, account)
	}
	anchors := p.sampleAnchors(account)
	best, hash := current, p.drawHash(account)
	for step := range uint64(searchStepCount) {
		best = anchors.chooseAngle(best, fixed.Hash(hash+step))
	}
	if p.needsAngle(account) || anchors.isWorthMoving(current, best) {
		length := min(scatterGapCount*fullTurn/uint64(len(p.states)), maxScatterLength)
		p.moveAccount(account, best+uint32((hash>>32)%length-length/2))
	}
}

func (a *anchors) isWorthMoving(from, to uint32) bool {
	var totalWeight uint64
	for _, weight := range a.weights {
		totalWeight += uint64(weight)
	}
	return totalWeight > 0 && uint64(a.computeCost(to))+totalWeight*minCostGain <= uint64(a.computeCost(from))
}

func (p *placement) moveAccount(account graph.Index, angle uint32) {
	moved := &p.movedPassive
	if !p.isPassive(account) {
		moved, p.moveBudget = &p.movedNodes, p.moveBudget-1
		p.addPlacedNode(account)
		if p.totals.overflow.contains(angle) {
			angle += p.totals.overflow.length
		}
	}
	*moved = append(*moved, newSortKey(angle, uint32(account)))
	p.states[account].angle = angle
	p.moved.add(account)
}
