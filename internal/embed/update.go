package embed

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const (
	// An account moves only if that lowers the weighted mean of log2(distance) to its neighbours by
	// half a bit, because a move costs the relays beside both positions new links. The unit is that
	// of approximateLog2 (journal/stable-addresses.md).
	minCostGain = 128
	// searchStepCount is the number of calls of chooseAngle that stand in for the sweeps of a base.
	searchStepCount = 2
	// Nothing spreads the accounts after a revision, so those that move scatter over this many mean
	// gaps. In a tight cluster around a hub, greedy routes could not tell them apart.
	spreadGapCount = 32
	maxSpread      = fullTurn / 64
)

// Updater turns the addresses of one snapshot into those of the next revision.
//
// New angles depend only on the previous angles, the revision and the graph that results. So an
// Updater that starts from the stored table of any revision computes the same bits as one that has
// run since the base.
type Updater struct {
	pool         *workerPool // has one worker: each account sees the moves of those before it
	totals       *Totals
	snapshotHash graph.Hash
	states       []nodeState // by account; only the angles persist between revisions
	ring         []sortKey   // (angle, account), ascending
}

// NewUpdater starts from addresses. It takes totals, which must include the same revisions.
func NewUpdater(addresses *Table, totals *Totals) *Updater {
	u := &Updater{pool: newWorkerPool(1), totals: totals, snapshotHash: addresses.SnapshotHash()}
	u.states = resize(u.states, addresses.Len())
	keys := newSorter(u.pool, addresses.Len())
	for account := range u.states {
		angle := uint32(addresses.Address(graph.Index(account)).Angle)
		u.states[account].angle, keys.keys[account] = angle, newSortKey(angle, uint32(account))
	}
	u.ring = keys.sortKeys(addresses.Len())
	addresses.releasePages()
	return u
}

// ApplyRevision advances to snapshot, which is the result of the next revision.
func (u *Updater) ApplyRevision(snapshot *graph.Snapshot, revision *graph.Revision) {
	u.totals.AddRevision(revision)
	u.totals.updateWeights(u.pool, snapshot)
	u.snapshotHash, u.states = snapshot.Hash(), resize(u.states, snapshot.AccountCount())
	p := newPlacement(u, snapshot, revision)
	u.pool.forEachAccountChunk(snapshot, func(_ int, start, end graph.Index) {
		for account := start; account < end; account++ {
			if p.needsReview(account) {
				p.reviewAccount(account)
			}
		}
	})
	u.ring = slices.DeleteFunc(u.ring, func(key sortKey) bool { return p.hasMoved(key.getPayload()) })
	u.insertAccounts(p.movedNodes)
	u.insertAccounts(u.limitPassiveAccounts(p.movedPassive, p.nodeCount))
}

// BuildTable returns the addresses after ApplyRevision.
func (u *Updater) BuildTable() *Table {
	t := allocateTable(u.pool, u.snapshotHash, len(u.states))
	for account, state := range u.states {
		t.addresses[account] = geometry.Address{Radius: u.totals.computeRadius(graph.Index(account)), Angle: geometry.Angle(state.angle)}
	}
	t.fillRing(u.pool, u.ring)
	t.digest = computeDigest(t.addresses)
	t.appendHeader(t.data[:0], tableFormatVersion)
	return t
}

// placement chooses the angles of one revision. Node numbers are account indexes.
type placement struct {
	*Updater
	snapshot *graph.Snapshot
	number   uint64
	// network has only nodes. A new account is noNode until it has an angle.
	network                    network
	nodeCount                  int
	fittingModel, routingModel lengthModel
	changeCounts               []uint32 // by account: its changed follows, and changed staked followers

	rows       graph.RowReader
	neighbours []uint32
	sampler    sampler

	movedNodes, movedPassive []sortKey
	movedBits                []uint64 // by account
	previousCount            graph.Index
}

func newPlacement(u *Updater, snapshot *graph.Snapshot, revision *graph.Revision) *placement {
	count, weights := len(u.states), u.totals.weights.byAccount
	p := &placement{
		Updater: u, snapshot: snapshot, number: uint64(revision.Number), previousCount: graph.Index(len(u.ring)),
		network: network{nodes: make([]uint32, count)}, changeCounts: make([]uint32, count), movedBits: make([]uint64, count/64+1),
	}
	for account, followCount := range u.totals.followCounts {
		u.states[account] = newNodeState(u.states[account].angle, followCount)
		p.nodeCount, p.network.volume = p.nodeCount+int(min(followCount, 1)), p.network.volume+uint64(followCount)
		p.setNode(graph.Index(account), account < len(u.ring))
	}
	for follower, toggles := range revision.FollowChanges() {
		p.changeCounts[follower] += uint32(len(toggles)) + u.totals.followCounts[follower]
		for _, toggle := range toggles {
			p.changeCounts[toggle.Account()] += min(weights[follower], 1)
		}
	}
	p.fittingModel, p.routingModel = p.network.makeLengthModel(fittingLengthDivisor), p.network.makeLengthModel(routingLengthDivisor)
	return p
}

func (p *placement) isPassive(account graph.Index) bool { return p.totals.followCounts[account] == 0 }

func (p *placement) isStaked(account graph.Index) bool {
	return p.totals.weights.byAccount[account] != 0
}

func (p *placement) setNode(account graph.Index, hasAngle bool) {
	node := uint32(noNode)
	if hasAngle && !p.isPassive(account) {
		node = uint32(account)
	}
	if !p.isStaked(account) {
		node |= unstakedFlag
	}
	p.network.nodes[account] = node
}

func (p *placement) hasMoved(account uint32) bool {
	return p.movedBits[account/64]&(1<<(account%64)) != 0
}

// needsAngle reports whether an account is new, or has become a node while in the overflow arc.
func (p *placement) needsAngle(account graph.Index) bool {
	return account >= p.previousCount || !p.isPassive(account) && p.totals.overflow.contains(p.states[account].angle)
}

func (p *placement) needsReview(account graph.Index) bool {
	changeCount, followCount := uint64(p.changeCounts[account]), uint64(max(1, p.totals.followCounts[account]))
	if !p.isStaked(account) && !p.isPassive(account) {
		changeCount = min(changeCount, followCount)
	}
	return p.needsAngle(account) || changeCount > 0 && fixed.Hash(p.number<<32|uint64(account))%followCount < changeCount
}

func (p *placement) reviewAccount(account graph.Index) {
	var follows []graph.Index
	if p.isStaked(account) || p.isPassive(account) {
		follows = p.rows.ReadFollows(p.snapshot, account)
	}
	p.neighbours = p.network.mergeNeighbours(p.neighbours, follows, p.rows.ReadFollowers(p.snapshot, account))
	seed, current := deriveSeed(p.snapshot, account), p.states[account].angle
	if account >= p.previousCount {
		current = seed
	}
	hash := fixed.Hash(p.number<<32 | uint64(seed))
	anchors, best := p.sampler.sampleAnchors(p.states, p.neighbours, p.fittingModel), current
	for step := range uint64(searchStepCount) {
		best = anchors.chooseAngle(best, fixed.Hash(hash+step))
	}
	if !p.needsAngle(account) && !anchors.isWorthMoving(current, best) {
		return
	}
	best = p.sampler.buildAnchors(0, p.routingModel).chooseAngle(best, hash)
	spread := min(spreadGapCount*fullTurn/uint64(len(p.states)), maxSpread)
	p.moveAccount(account, best+uint32(hash%spread-spread/2))
}

func (a *anchors) isWorthMoving(from, to uint32) bool {
	var totalWeight uint32
	for _, weight := range a.weights {
		totalWeight += weight
	}
	return totalWeight > 0 && a.computeCost(to)+totalWeight*minCostGain <= a.computeCost(from)
}

func (p *placement) moveAccount(account graph.Index, angle uint32) {
	moved, overflow := &p.movedPassive, p.totals.overflow
	if !p.isPassive(account) {
		moved = &p.movedNodes
		if overflow.contains(angle) {
			angle += overflow.length
		}
	}
	*moved = append(*moved, newSortKey(angle, uint32(account)))
	p.states[account].angle = angle
	p.movedBits[account/64] |= 1 << (account % 64)
	p.setNode(account, true)
}
