//go:build !amd64 || purego

package embed

func (a *anchors) computeCost(angle uint32) uint32 { return a.computePortableCost(angle) }

func (a *anchors) computeMeanShift(angle uint32) uint32 { return a.computePortableMeanShift(angle) }

func filterPlaced(sample []uint32, neighbours neighbourList, placedCount uint32) int {
	return filterPlacedPortably(sample, neighbours, placedCount)
}

func fillAnchors(a *anchors, states []nodeState, sample []uint32, model lengthModel) {
	fillAnchorsPortably(a, states, sample, model)
}
