package embed

import "slices"

const (
	// A node samples at most baseAnchorCount + degree/degreePerAnchor of its neighbours.
	baseAnchorCount = 96
	degreePerAnchor = 16
	maxAnchorCount  = 1 << 12 // bounds the sums of computeCost and computeMeanShift

	maxEdgeLength      = fullTurn / 8
	lengthFractionBits = 12
	// vectorWidth is the number of anchors that the vector code reads at once.
	vectorWidth = 8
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
// loads the states of the whole chunk's neighbours in one loop, so that their cache misses overlap.
type sampler struct {
	nodes   []uint32 // the samples of the chunk, concatenated
	ends    []int    // of each sample in nodes
	degrees []uint64 // of each sampled node, saturated
	states  []nodeState
	anchors anchors
	_       [64]byte // keeps the samplers of two workers off one cache line
}

// collectSamples samples, for each index below count, the first neighbours that are below placedCount.
func (s *sampler) collectSamples(states []nodeState, placedCount, count int, getNeighbours func(index int) []uint32) {
	s.nodes, s.ends, s.degrees = s.nodes[:0], append(s.ends[:0], 0), s.degrees[:0]
	for index := range count {
		neighbours := getNeighbours(index)
		s.nodes = appendSample(s.nodes, neighbours, uint32(placedCount))
		s.ends, s.degrees = append(s.ends, len(s.nodes)), append(s.degrees, uint64(min(len(neighbours), maxDegree)))
	}
	sampled := slices.Grow(s.states[:0], len(s.nodes))[:len(s.nodes)]
	for index, node := range s.nodes {
		sampled[index] = states[node]
	}
	s.states = sampled
}

func appendSample(nodes, neighbours []uint32, placedCount uint32) []uint32 {
	limit := min(baseAnchorCount+len(neighbours)/degreePerAnchor, maxAnchorCount)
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

// buildAnchors returns the anchors of the sample at index. They are valid until the next call.
func (s *sampler) buildAnchors(index int, model lengthModel) *anchors {
	states, scale := s.states[s.ends[index]:s.ends[index+1]], model.scale*s.degrees[index]
	a, count := &s.anchors, len(states)
	if size := count + vectorWidth; size > cap(a.angles) {
		*a = anchors{make([]uint32, size), make([]uint32, size), make([]uint32, size)}
	}
	angles, lengths, weights := a.angles[:count], a.lengths[:count], a.weights[:count]
	for position, state := range states {
		angles[position], weights[position] = state.angle, uint32(state.weight)
		lengths[position] = model.floor + uint32(min(maxEdgeLength, scale*uint64(state.degree)>>lengthFractionBits))
	}
	*(*[vectorWidth]uint32)(weights[count : count+vectorWidth]) = [vectorWidth]uint32{}
	*a = anchors{angles, lengths, weights}
	return a
}

// sampleAnchors returns the anchors of a single node when all nodes are placed.
func (s *sampler) sampleAnchors(states []nodeState, neighbours []uint32, model lengthModel) *anchors {
	s.collectSamples(states, len(states), 1, func(int) []uint32 { return neighbours })
	return s.buildAnchors(0, model)
}
