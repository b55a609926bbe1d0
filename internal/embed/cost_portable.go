//go:build !amd64 || purego

package embed

func (a *anchors) computeCost(angle uint32) uint32 { return a.computePortableCost(angle) }

func (a *anchors) computeMeanShift(angle uint32) uint32 { return a.computePortableMeanShift(angle) }
