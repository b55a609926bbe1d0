package embed

import "mosaiccommons.example/hypermesh/internal/fixed"

const (
	// maxCoreSize and coordinateLimit keep inner products in range: the core's total mass is below
	// 2^27, so they are below 2^27 * coordinateLimit² = 2^61.
	maxCoreSize     = 1 << 13
	coordinateLimit = 1 << 17

	spectralIterationCount = 100
	// regularizationDivisor sets the share of the mean degree that is added to each node's mass.
	// It lowers the eigenvalues of small, weakly attached groups, which would otherwise lead.
	regularizationDivisor = 16
)

// subspace is a pair of vectors over the core's nodes, or one point of the plane per node.
// Iterating the random walk on it converges to the span of the two leading non-trivial eigenvectors.
// The eigenvalues of a circular graph come in near-equal pairs, so the span converges far sooner
// than either vector would.
type subspace struct {
	neighbours   [][]uint16
	masses       []int64 // regularised degrees, the weights of the inner product
	points, next [][2]int64
}

// computeSpectralAngles returns an angle for each of the first coreSize nodes.
func computeSpectralAngles(pool *workerPool, n *network, coreSize int) []uint32 {
	s := newSubspace(pool, n, coreSize)
	for range spectralIterationCount {
		s.applyRandomWalk(pool)
		s.orthogonalize()
	}
	// Multiplying each axis by the other's norm equalises the norms. The products are below 2^48.
	normX, normY := int64(fixed.Sqrt(uint64(s.multiplyAxes(0, 0)))), int64(fixed.Sqrt(uint64(s.multiplyAxes(1, 1))))
	divisor := max(normX, normY)>>14 + 1
	angles := make([]uint32, coreSize)
	for node, point := range s.points {
		angles[node] = computePseudoAngle(point[0]*normY/divisor, point[1]*normX/divisor)
	}
	return angles
}

func newSubspace(pool *workerPool, n *network, coreSize int) *subspace {
	s := &subspace{
		neighbours: make([][]uint16, coreSize), masses: make([]int64, coreSize),
		points: make([][2]int64, coreSize), next: make([][2]int64, coreSize),
	}
	pool.ForEachChunk(coreSize, 1, func(_, node, _ int) {
		var list []uint16
		for all, offset := n.getNeighbours(node), 0; offset < len(all.data); offset += all.nodeSize {
			if neighbour := all.readNode(offset); neighbour < uint32(coreSize) {
				list = append(list, uint16(neighbour))
			}
		}
		s.neighbours[node] = list
	})
	volume := 0
	for _, list := range s.neighbours {
		volume += len(list)
	}
	for node, list := range s.neighbours {
		s.masses[node] = int64(len(list) + 1 + volume/coreSize/regularizationDivisor)
		hash := fixed.Hash(uint64(n.seeds[node]))
		s.points[node] = [2]int64{int64(int16(hash)), int64(int16(hash >> 16))}
	}
	return s
}

// applyRandomWalk multiplies by 1 + 4 A/mass. The identity term keeps the negative eigenvalues of
// nearly bipartite graphs from leading.
func (s *subspace) applyRandomWalk(pool *workerPool) {
	const chunkSize = 16 // the first nodes have most of the edges
	points, next := s.points, s.next
	pool.ForEachChunk(len(points), chunkSize, func(_, start, end int) {
		for node := start; node < end; node++ {
			var x, y int64
			for _, neighbour := range s.neighbours[node] {
				x, y = x+points[neighbour][0], y+points[neighbour][1]
			}
			next[node] = [2]int64{points[node][0] + 4*x/s.masses[node], points[node][1] + 4*y/s.masses[node]}
		}
	})
	s.points, s.next = next, points
}

// orthogonalize removes the constant vector from both axes and the first axis from the second.
func (s *subspace) orthogonalize() {
	s.normalizeAxis(0)
	s.normalizeAxis(1)
	projection := s.multiplyAxes(0, 1) / (s.multiplyAxes(0, 0)/coordinateLimit + 1) // below 2^31 by Cauchy-Schwarz
	for node, point := range s.points {
		s.points[node][1] -= point[0] * projection / coordinateLimit
	}
	s.normalizeAxis(1)
}

// normalizeAxis moves the mean of an axis to 0 and scales its largest magnitude to coordinateLimit.
func (s *subspace) normalizeAxis(axis int) {
	var sum, totalMass int64
	for node, mass := range s.masses {
		sum, totalMass = sum+mass*s.points[node][axis], totalMass+mass
	}
	mean, extent := sum/totalMass, int64(1)
	for node := range s.points {
		extent = max(extent, s.points[node][axis]-mean, mean-s.points[node][axis])
	}
	for node := range s.points {
		s.points[node][axis] = (s.points[node][axis] - mean) * coordinateLimit / extent
	}
}

// multiplyAxes returns the mass-weighted inner product of two axes.
func (s *subspace) multiplyAxes(first, second int) (sum int64) {
	for node, mass := range s.masses {
		sum += mass * s.points[node][first] * s.points[node][second]
	}
	return sum
}

// computePseudoAngle returns a value that increases with atan2(y, x) and equals it at multiples of
// 45 degrees. Only the order of the core's angles matters. |x| and |y| must not exceed 2^32.
func computePseudoAngle(x, y int64) uint32 {
	angle := uint32(y * quarterTurn / max(1, max(x, -x)+max(y, -y)))
	if x < 0 {
		return halfTurn - angle
	}
	return angle
}
