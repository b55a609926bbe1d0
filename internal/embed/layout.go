package embed

import (
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	fullTurn    = 1 << 32
	halfTurn    = fullTurn / 2
	quarterTurn = fullTurn / 4
)

const (
	coreSizeFactor      = 4 // times the square root of the node count
	coreSweepCount      = 20
	layerSweepCount     = 2
	referenceShiftCount = 32
	// An edge's expected length is degree(u) · degree(v) / volume turns, over one of these divisors.
	// The first fits the graph. The second, for the last sweep, moves each node next to individual
	// neighbours, where greedy routing finds it.
	fittingLengthDivisor = 4
	routingLengthDivisor = 64
	// batchGrowthDivisor sets the size of a batch of simultaneous moves, relative to the nodes before it.
	batchGrowthDivisor = 8
	// prefetchListDistance is the number of nodes by which prefetching leads the reads of their neighbours.
	prefetchListDistance = 16
)

// maxDegree is the value at which degrees saturate in lengths, weights and widths.
const maxDegree = 1<<16 - 1

// nodeState is all that a sweep reads of a neighbour, in one memory access.
type nodeState struct {
	angle  uint32
	degree uint16 // at most maxDegree
	// weight is 8 · degree^(1/4), below 2^7. Routes descend from well-connected nodes, so a node
	// gains more from being near those.
	weight uint16
}

func newNodeState(angle, degree uint32) nodeState {
	degree = min(degree, maxDegree)
	return nodeState{angle: angle, degree: uint16(degree), weight: uint16(fixed.Sqrt(fixed.Sqrt(uint64(degree) << 12)))}
}

// layout holds the angles of the network's nodes.
type layout struct {
	*network
	pool       *workerPool
	states     []nodeState
	sweepCount uint64
	reference  uint32    // the node that marks angle 0 and no longer moves, or noNode
	samplers   []sampler // by worker
}

// computeLayout reads only the radii of addresses. Its result is incomplete if pool is cancelled.
func computeLayout(pool *workerPool, n *network, addresses []geometry.Address) *layout {
	nodeCount := len(n.accounts)
	l := newLayout(pool, n)
	if nodeCount == 0 {
		return l
	}
	l.placeCore(n.coreSize)
	for size := n.coreSize; size < nodeCount && !pool.isCancelled(); {
		pool.reportProgress(25 + int(60*int64(size)/int64(nodeCount)))
		size = l.addLayer(size)
	}
	l.fixReference(n.findInnermostNode(pool, addresses))
	// Nothing spreads the nodes after this sweep, so the core stays fixed: it would only contract.
	l.moveNodes(n.coreSize, nodeCount, nodeCount, l.makeLengthModel(routingLengthDivisor))
	return l
}

func newLayout(pool *workerPool, n *network) *layout {
	nodeCount := len(n.accounts)
	l := &layout{
		network: n, pool: pool, reference: noNode, states: makeArray[nodeState](pool, nodeCount),
		samplers: make([]sampler, pool.workerCount),
	}
	pool.forEachBlock(nodeCount, func(start, end int) {
		for node := start; node < end; node++ {
			l.states[node] = newNodeState(n.seeds[node], n.degrees[node])
		}
	})
	return l
}

func (l *layout) makeLengthModel(divisor int) lengthModel { return newLengthModel(l.volume, divisor) }

func newLengthModel(volume uint64, divisor int) lengthModel {
	return lengthModel{scale: fullTurn << lengthFractionBits / max(1, volume) / uint64(divisor), floor: 1}
}

// placeCore starts from the spectral order and anneals it: the length floor halves every second
// sweep, so that large-scale structure settles before detail.
func (l *layout) placeCore(size int) {
	for node, angle := range computeSpectralAngles(l.pool, l.network, size) {
		l.states[node].angle = angle
	}
	l.spreadNodes(size)
	model := l.makeLengthModel(fittingLengthDivisor)
	for sweep := range coreSweepCount {
		model.floor = fullTurn / 16 >> (sweep / 2)
		l.moveNodes(0, size, size, model)
		l.spreadNodes(size)
	}
}

// addLayer doubles the number of placed nodes and returns the new number. dropUnsampled relies on its sweeps.
func (l *layout) addLayer(placedCount int) int {
	size, model := min(len(l.states), 2*placedCount), l.makeLengthModel(fittingLengthDivisor)
	l.moveNodes(placedCount, size, 0, model)
	l.spreadNodes(size)
	for range layerSweepCount {
		l.moveNodes(0, size, size, model)
		l.spreadNodes(size)
	}
	return size
}

// fixReference moves node to the nearest minimum of its cost and keeps it there. Any noise in its
// angle turns the whole disk between epochs, and the single step of a sweep leaves too much.
func (l *layout) fixReference(node uint32) {
	anchors := l.samplers[0].sampleAnchors(l.states, l.getNeighbours(int(node)), l.makeLengthModel(fittingLengthDivisor))
	for range referenceShiftCount {
		l.states[node].angle += anchors.computeMeanShift(l.states[node].angle)
	}
	l.reference = node
}

// moveNodes is one sweep over the nodes from first to size. The anchors of a node are its neighbours
// below placedCount or in earlier batches.
//
// The nodes of a batch move at once and in parallel, and each batch sees the moves of those before
// it. So a node follows its better-connected neighbours to where they are now, not where they were.
func (l *layout) moveNodes(first, size, placedCount int, model lengthModel) {
	const maxChunkSize, minChunkCount = 256, 64
	l.sweepCount++
	for first < size && !l.pool.isCancelled() {
		angles := mmap.CastSlice[uint32](l.sorter.keys)[:min(size-first, 1+first/batchGrowthDivisor)]
		l.pool.ForEachChunk(len(angles), min(maxChunkSize, 1+len(angles)/minChunkCount), func(worker, start, end int) {
			l.chooseAngles(&l.samplers[worker], angles[start:end], first+start, max(first, placedCount), model)
		})
		l.pool.forEachBlock(len(angles), func(start, end int) {
			for node := first + start; node < first+end; node++ {
				if uint32(node) != l.reference {
					l.states[node].angle = angles[node-first]
				}
			}
		})
		first += len(angles)
	}
}

// chooseAngles fills angles with the next angles of the nodes from first.
func (l *layout) chooseAngles(s *sampler, angles []uint32, first, placedCount int, model lengthModel) {
	s.collectSamples(l.states, placedCount, len(angles), func(index int) neighbourList {
		if next := first + index + prefetchListDistance; next < len(l.states) {
			prefetch.Slice(l.getNeighbours(next).data)
		}
		return l.getNeighbours(first + index)
	})
	for index := range angles {
		hash := fixed.Hash(l.sweepCount<<32 | uint64(l.seeds[first+index]))
		angles[index] = s.buildAnchors(index, model).chooseAngle(l.states[first+index].angle, hash)
	}
}
