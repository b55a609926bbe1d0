//go:build !purego

package embed

import "golang.org/x/sys/cpu"

func (a *anchors) computeCost(angle uint32) uint32 {
	if cpu.X86.HasAVX2 {
		return computeCostAVX2(a, angle)
	}
	return a.computePortableCost(angle)
}

// computeCostAVX2 returns the same bits as computePortableCost for one or more anchors.
//
//go:noescape
func computeCostAVX2(a *anchors, angle uint32) uint32
