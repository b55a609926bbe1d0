//go:build !purego

package embed

import "golang.org/x/sys/cpu"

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

// computeCostAVX2 returns the same bits as computePortableCost for one or more anchors.
//
//go:noescape
func computeCostAVX2(a *anchors, angle uint32) uint32

// computeMeanShiftAVX2 returns the same bits as computePortableMeanShift for one or more anchors.
//
//go:noescape
func computeMeanShiftAVX2(a *anchors, angle uint32) uint32
