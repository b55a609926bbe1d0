//go:build !purego

package embed

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

func (a *anchors) computeCost(angle uint32) uint32 {
	if cpu.X86.HasAVX2 {
		return computeCostAVX2(a, angle)
	}
	return a.computePortableCost(angle)
}

func (a *anchors) computeMeanShift(angle uint32) uint32 {
	if cpu.X86.HasAVX2 {
		return computeMeanShiftAVX2(a, angle)
	}
	return a.computePortableMeanShift(angle)
}

// selectedElements lists the indexes of the set bits of each mask.
//
//nolint:unused // filterPlacedAVX2 reads it
var selectedElements = func() (table [1 << vectorWidth][vectorWidth]uint8) {
	for mask := range table {
		for position, rest := 0, uint8(mask); rest != 0; position, rest = position+1, rest&(rest-1) {
			table[mask][position] = uint8(bits.TrailingZeros8(rest))
		}
	}
	return table
}()

// nodeShuffles widens 4 nodes to 32 bits each, by neighbourList.nodeSize. An index of 0x80 gives a zero byte.
var nodeShuffles = [...][16]byte{
	3: {0, 1, 2, 0x80, 3, 4, 5, 0x80, 6, 7, 8, 0x80, 9, 10, 11, 0x80},
	4: {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15},
}

func filterPlaced(sample []uint32, neighbours neighbourList, placedCount uint32) int {
	var count, readSize int
	if cpu.X86.HasAVX2 {
		count, readSize = filterPlacedAVX2(sample, neighbours.data, neighbours.nodeSize, &nodeShuffles[neighbours.nodeSize], placedCount)
		count, neighbours.data = min(count, len(sample)), neighbours.data[readSize:]
	}
	return count + filterPlacedPortably(sample[count:], neighbours, placedCount)
}

// lengthFactors is a lengthModel in 32-bit arithmetic. A degree above maxDegree gives the same
// length as maxDegree, whose product with whole is at most 2 · maxEdgeLength.
type lengthFactors struct{ whole, fraction, maxDegree, floor uint32 }

func fillAnchors(a *anchors, states []nodeState, sample []uint32, model lengthModel) {
	if !cpu.X86.HasAVX2 {
		fillAnchorsPortably(a, states, sample, model)
		return
	}
	whole := uint32(min(maxEdgeLength, model.scale>>lengthFractionBits))
	fillAnchorsAVX2(a, states, sample, &lengthFactors{
		whole: whole, fraction: uint32(model.scale % (1 << lengthFractionBits)),
		maxDegree: min(maxDegree, maxEdgeLength/max(1, whole)+1), floor: model.floor,
	})
}

// filterPlacedAVX2 reads whole vectors of a neighbourList's data until count reaches len(sample).
//
//go:noescape
func filterPlacedAVX2(sample []uint32, data []byte, nodeSize int, shuffle *[16]byte, placedCount uint32) (count, readSize int)

// fillAnchorsAVX2 fills whole vectors, and does not check that sample is within states.
//
//go:noescape
func fillAnchorsAVX2(a *anchors, states []nodeState, sample []uint32, factors *lengthFactors)

// computeCostAVX2 returns the same bits as computePortableCost for one or more anchors.
//
//go:noescape
func computeCostAVX2(a *anchors, angle uint32) uint32

// computeMeanShiftAVX2 returns the same bits as computePortableMeanShift for one or more anchors.
//
//go:noescape
func computeMeanShiftAVX2(a *anchors, angle uint32) uint32
