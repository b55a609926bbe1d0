package embed

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/mmap"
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
	states          []nodeState // of all nodes
	nodes           []uint32    // the samples of the chunk, concatenated
	prefetchedCount int         // of nodes
	ends            []int       // of each sample in nodes
	degrees         []uint64    // of each sampled node, saturated
	anchors         anchors
	_               [64]byte // keeps the samplers of two workers off one cache line
}

// collectSamples samples, for each index below count, the first neighbours that are below placedCount.
// If that is len(states), all neighbours must be.
func (s *sampler) collectSamples(states []nodeState, placedCount, count int, getNeighbours func(index int) []uint32) {
	s.nodes, s.ends, s.degrees = s.nodes[:0], append(s.ends[:0], 0), s.degrees[:0]
	for index := range count {
		neighbours := getNeighbours(index)
		limit := min(len(neighbours), baseAnchorCount+len(neighbours)/degreePerAnchor, maxAnchorCount)
		if placedCount == len(states) {
			s.nodes = append(s.nodes, neighbours[:limit]...)
		} else {
			s.nodes = appendPlaced(s.nodes, neighbours, uint32(placedCount), limit)
		}
		s.ends, s.degrees = append(s.ends, len(s.nodes)), append(s.degrees, uint64(min(len(neighbours), maxDegree)))
	}
	s.states, s.prefetchedCount = states, 0
}

func appendPlaced(nodes, neighbours []uint32, placedCount uint32, limit int) []uint32 {
	nodes = slices.Grow(nodes, limit)
	sample, count := nodes[len(nodes):][:limit], uint(0)
	for _, neighbour := range neighbours {
		if count >= uint(len(sample)) {
			break
		}
		sample[count] = neighbour
		count += uint((neighbour - placedCount) >> 31) // neighbour < placedCount, without a branch
	}
	return nodes[:len(nodes)+int(count)]
}

// buildAnchors returns the anchors of the sample at index, which must not decrease. They
// are valid until the next call.
func (s *sampler) buildAnchors(index int, model lengthModel) *anchors {
	prefetchEnd := min(len(s.nodes), s.ends[index+1]+prefetchDistance)
	mmap.Prefetch(s.states, s.nodes[s.prefetchedCount:prefetchEnd])
	s.prefetchedCount = prefetchEnd
	states, sample, scale := s.states, s.nodes[s.ends[index]:s.ends[index+1]], model.scale*s.degrees[index]
	a, count := &s.anchors, len(sample)
	if size := count + vectorWidth; size > cap(a.angles) {
		*a = anchors{make([]uint32, size), make([]uint32, size), make([]uint32, size)}
	}
	angles, lengths, weights := a.angles[:count], a.lengths[:count], a.weights[:count]
	for position, node := range sample {
		state := states[node]
		angles[position], weights[position] = state.angle, uint32(state.weight)
		lengths[position] = model.floor + uint32(min(maxEdgeLength, scale*uint64(state.degree)>>lengthFractionBits))
	}
	*(*[vectorWidth]uint32)(weights[count : count+vectorWidth]) = [vectorWidth]uint32{}
	*a = anchors{angles, lengths, weights}
	return a
}

// sampleAnchors returns the anchors of a single node when all nodes are placed. It skips noNode.
func (s *sampler) sampleAnchors(states []nodeState, neighbours []uint32, model lengthModel) *anchors {
	s.collectSamples(states, noNode, 1, func(int) []uint32 { return neighbours })
	return s.buildAnchors(0, model)
}
