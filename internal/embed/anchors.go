package embed

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	// A node samples at most baseAnchorCount + degree/degreePerAnchor of its neighbours.
	baseAnchorCount = 96
	degreePerAnchor = 16
	maxAnchorCount  = 1 << 12 // bounds the sums of computeCost and computeMeanShift

	maxEdgeLength      = fullTurn / 8
	lengthFractionBits = 12
	// vectorWidth is the number of anchors that the vector code reads at once.
	vectorWidth = 8
	// prefetchDistance is the number of sampled states that are requested before they are needed.
	prefetchDistance = 256
)

// anchors are the sampled neighbours of one node, as they attract it. Beyond their common length
// the slices are readable up to a multiple of vectorWidth, with weights of 0.
type anchors struct {
	angles  []uint32
	lengths []uint32 // the expected angular length of each edge, from 1 to 2^30
	weights []uint32
}

// lengthModel gives an edge between nodes u and v the expected length
// floor + min(maxEdgeLength, scale · degree(u) · degree(v)).
type lengthModel struct {
	scale uint64 // with lengthFractionBits; at most 2^44/volume, so the product is below 2^60
	floor uint32
}

// sampler is the scratch memory in which one worker collects the anchors of a chunk of nodes. It
// samples the whole chunk first, so that the states for later nodes load while earlier ones move.
type sampler struct {
	states  []nodeState // of all nodes
	nodes   []uint32    // the samples of the chunk, concatenated, then padding for fillAnchors
	ends    []int       // of each sample in nodes
	degrees []uint64    // of each sampled node, saturated
	anchors anchors
	_       [64]byte // keeps the samplers of two workers off one cache line
}

// collectSamples samples, for each index below count, the first neighbours that are below placedCount.
func (s *sampler) collectSamples(states []nodeState, placedCount, count int, getNeighbours func(index int) neighbourList) {
	s.nodes, s.ends, s.degrees = s.nodes[:0], append(s.ends[:0], 0), s.degrees[:0]
	for index := range count {
		neighbours := getNeighbours(index)
		limit := computeSampleLimit(neighbours.degree)
		s.nodes = slices.Grow(s.nodes, limit+vectorWidth)
		s.nodes = s.nodes[:len(s.nodes)+filterPlaced(s.nodes[len(s.nodes):][:limit], neighbours, uint32(placedCount))]
		s.ends, s.degrees = append(s.ends, len(s.nodes)), append(s.degrees, uint64(min(neighbours.degree, maxDegree)))
	}
	prefetch.Elements(states, s.nodes[:min(len(s.nodes), prefetchDistance)])
	s.states, s.nodes = states, append(s.nodes, make([]uint32, prefetchDistance+vectorWidth)...)
}

// filterPlacedPortably defines filterPlaced, which fills sample with the first neighbours that are
// below placedCount and returns their number. It may overwrite vectorWidth elements beyond sample.
func filterPlacedPortably(sample []uint32, neighbours neighbourList, placedCount uint32) int {
	count := uint(0)
	for offset := 0; offset < len(neighbours.data) && count < uint(len(sample)); offset += neighbours.nodeSize {
		neighbour := neighbours.readNode(offset)
		sample[count] = neighbour
		count += uint((neighbour - placedCount) >> 31) // neighbour < placedCount, without a branch
	}
	return int(count)
}

// buildAnchors returns the anchors of the sample at index. They are valid until the next call.
func (s *sampler) buildAnchors(index int, model lengthModel) *anchors {
	a, count := &s.anchors, s.ends[index+1]-s.ends[index]
	if size := count + vectorWidth; size > cap(a.angles) {
		*a = anchors{make([]uint32, size), make([]uint32, size), make([]uint32, size)}
	}
	a.angles, a.lengths, a.weights = a.angles[:count], a.lengths[:count], a.weights[:count]
	model.scale *= s.degrees[index]
	fillAnchors(a, s.states, s.nodes[s.ends[index]:], model)
	*(*[vectorWidth]uint32)(a.weights[count : count+vectorWidth]) = [vectorWidth]uint32{}
	return a
}

// fillAnchorsPortably defines fillAnchors, which fills a from the first nodes of sample and prefetches
// the states of later ones. model.scale includes the degree of the node that the anchors attract.
func fillAnchorsPortably(a *anchors, states []nodeState, sample []uint32, model lengthModel) {
	angles, lengths, weights := a.angles, a.lengths[:len(a.angles)], a.weights[:len(a.angles)]
	prefetch.Elements(states, sample[prefetchDistance:][:len(angles)])
	for position, node := range sample[:len(angles)] {
		state := states[node]
		angles[position], weights[position] = state.angle, uint32(state.weight)
		lengths[position] = model.floor + uint32(min(maxEdgeLength, model.scale*uint64(state.degree)>>lengthFractionBits))
	}
}

// sampleAnchors returns the anchors of a single node when all nodes are placed.
func (s *sampler) sampleAnchors(states []nodeState, neighbours neighbourList, model lengthModel) *anchors {
	s.collectSamples(states, len(states), 1, func(int) neighbourList { return neighbours })
	return s.buildAnchors(0, model)
}
