package embed

import "math/bits"

const (
	// A node samples at most baseAnchorCount + degree/degreePerAnchor of its neighbours.
	baseAnchorCount = 96
	degreePerAnchor = 16
	maxAnchorCount  = 1 << 13 // bounds the sums of computeMeanShift
	// candidateCount is the number of anchors whose angles a node tries in one sweep.
	candidateCount = 4

	maxEdgeLength       = fullTurn / 8
	lengthFractionBits  = 12
	closenessResolution = 9 // bits
)

// anchor is a neighbour, as it attracts the node that is being moved. The cost of an angle is
//
//	Σ weight · log(gap + length)
//
// which is the shape of the negative log-likelihood of the node's edges in a hyperbolic random
// graph. The logarithm makes distant neighbours nearly irrelevant, so a node joins its densest group
// of neighbours and does not settle between groups.
type anchor struct {
	angle  uint32
	length uint32 // the expected angular length of the edge; gaps below it cost about the same
	weight uint32
}

// measureDistance returns gap + length, which is between 1 and 2^31 + 2^30.
func (a anchor) measureDistance(angle uint32) uint32 {
	return min(angle-a.angle, a.angle-angle) + a.length
}

// lengthModel gives an edge between nodes u and v the expected length
// floor + min(maxEdgeLength, scale · degree(u) · degree(v)).
type lengthModel struct {
	scale uint64 // with lengthFractionBits; at most 2^44/volume, so the product is below 2^60
	floor uint32
}

// anchorBuffer is the scratch memory of one worker.
type anchorBuffer struct {
	nodes   []uint32
	anchors []anchor
}

// collectAnchors returns the anchors for the first of neighbors that are below placedCount.
func (b *anchorBuffer) collectAnchors(states []nodeState, neighbors []uint32, placedCount int, model lengthModel) []anchor {
	limit := min(len(neighbors), baseAnchorCount+len(neighbors)/degreePerAnchor, maxAnchorCount)
	if limit > len(b.nodes) {
		b.nodes, b.anchors = make([]uint32, limit), make([]anchor, limit)
	}
	// Filtering without a branch, apart from the loads of states, lets their cache misses overlap.
	nodes, count := b.nodes[:limit], 0
	for _, neighbor := range neighbors {
		if count >= len(nodes) {
			break
		}
		nodes[count] = neighbor
		count += int((neighbor - uint32(placedCount)) >> 31)
	}
	anchors, scale := b.anchors[:count], model.scale*uint64(len(neighbors))
	for index, node := range nodes[:count] {
		state := states[node]
		length := min(maxEdgeLength, scale*uint64(state.degree)>>lengthFractionBits)
		anchors[index] = anchor{state.angle, model.floor + uint32(length), uint32(state.weight)}
	}
	return anchors
}

// chooseAngle takes the cheapest of current and a few anchors' angles, selected by hash, and moves
// from there towards the local minimum of the cost.
func chooseAngle(anchors []anchor, current uint32, hash uint64) uint32 {
	if len(anchors) == 0 {
		return current
	}
	best, bestCost := current, computeCost(anchors, current)
	for index := range min(candidateCount, len(anchors)) {
		candidate := anchors[(uint32(hash>>40)+uint32(index))%uint32(len(anchors))].angle
		if cost := computeCost(anchors, candidate); cost < bestCost {
			best, bestCost = candidate, cost
		}
	}
	side := uint32(hash&2) - 1 // -1 or 1: the leaves of a node fall on both sides of it
	return best + computeMeanShift(anchors, best) + side
}

func computeCost(anchors []anchor, angle uint32) (cost uint64) {
	for _, a := range anchors {
		cost += uint64(a.weight) * approximateLog2(a.measureDistance(angle))
	}
	return cost
}

// approximateLog2 returns 1 + log2(value) in Q8, interpolated linearly between powers of two.
func approximateLog2(value uint32) uint64 {
	exponent := uint64(bits.Len64(uint64(value)|1)-1) % 32 // the modulus removes a range check from the shift
	return exponent<<8 + uint64(value)<<8>>exponent
}

// computeMeanShift returns one step of iteratively reweighted least squares from angle: the mean
// offset to the anchors, weighted by weight/distance².
func computeMeanShift(anchors []anchor, angle uint32) uint32 {
	nearest := anchors[0].measureDistance(angle)
	for _, a := range anchors {
		nearest = min(nearest, a.measureDistance(angle))
	}
	// closeness is nearest/distance in Q9; the shift makes it a 32-bit division.
	shift := uint(max(0, bits.Len32(nearest)+closenessResolution-32)) % 32
	numerator := nearest >> shift << closenessResolution
	// closeness · |offset| is about numerator at most, so a term is below 2^(33+9+7) = 2^49.
	var sum, total int64
	for _, a := range anchors {
		closeness := int64(numerator / (a.measureDistance(angle) >> shift))
		weight := closeness * closeness * int64(a.weight)
		sum, total = sum+weight*int64(int32(a.angle-angle)>>shift), total+weight
	}
	return uint32(sum/total) << shift
}
