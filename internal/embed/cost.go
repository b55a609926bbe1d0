package embed

import (
	"math"
	"math/bits"
)

const (
	// candidateCount is the number of anchors whose angles a node tries in one sweep.
	candidateCount = 4
	closenessBits  = 9
)

// chooseAngle takes the cheapest of current and a few anchors' angles, selected by hash, and moves
// from there towards the local minimum of the cost
//
//	Σ weight · log(gap + length).
//
// That is the shape of the negative log-likelihood of the node's edges in a hyperbolic random
// graph. The logarithm makes distant neighbours nearly irrelevant, so a node joins its densest group
// of neighbours and does not settle between groups.
func (a *anchors) chooseAngle(current uint32, hash uint64) uint32 {
	count := len(a.angles)
	if count == 0 {
		return current
	}
	best, bestCost := current, a.computeCost(current)
	index := int(uint32(hash>>32) % uint32(count))
	for range min(candidateCount, count) {
		candidate := a.angles[index]
		if cost := a.computeCost(candidate); cost < bestCost {
			best, bestCost = candidate, cost
		}
		index++
		if index == count {
			index = 0
		}
	}
	side := uint32(hash&2) - 1 // -1 or 1: the leaves of a node fall on both sides of it
	return best + a.computeMeanShift(best) + side
}

// measureDistance returns gap + length, which is below 2^32.
func measureDistance(first, second, length uint32) uint32 {
	return min(first-second, second-first) + length
}

// computePortableCost defines computeCost. A term is below 2^(7+13), so the sum is below 2^32.
func (a *anchors) computePortableCost(angle uint32) (cost uint32) {
	lengths, weights := a.lengths[:len(a.angles)], a.weights[:len(a.angles)]
	for index, anchorAngle := range a.angles {
		cost += weights[index] * approximateLog2(measureDistance(angle, anchorAngle, lengths[index])>>1|1)
	}
	return cost
}

// approximateLog2 returns 1 + log2(value) in Q8, interpolated linearly between powers of two.
func approximateLog2(value uint32) uint32 {
	exponent := uint64(bits.Len64(uint64(value)|1)-1) % 64 // "|1" and "% 64" only remove range checks
	return uint32(exponent<<8 + uint64(value)<<8>>exponent)
}

// computePortableMeanShift defines computeMeanShift, which is one step of iteratively reweighted
// least squares from angle: the mean offset to the anchors, weighted by weight/distance².
func (a *anchors) computePortableMeanShift(angle uint32) uint32 {
	lengths, weights := a.lengths[:len(a.angles)], a.weights[:len(a.angles)]
	nearest := uint32(math.MaxUint32)
	for index, anchorAngle := range a.angles {
		nearest = min(nearest, measureDistance(angle, anchorAngle, lengths[index]))
	}
	// closeness is nearest/distance in Q9; the shift makes it a 32-bit division.
	shift := uint(max(0, bits.Len32(nearest)+closenessBits-32)) % 32
	numerator := nearest >> shift << closenessBits
	// closeness · |offset| is below 2^33, so a term is below 2^(33+9+7) and the sum below 2^61.
	var sum, total int64
	for index, anchorAngle := range a.angles {
		closeness := numerator / (measureDistance(angle, anchorAngle, lengths[index]) >> shift)
		weight, offset := int64(closeness*closeness*weights[index]), int32(anchorAngle-angle)>>shift
		sum, total = sum+weight*int64(offset), total+weight
	}
	return uint32(sum/total) << shift
}
