package workload

import "math"

// computeZipfWeight returns the size of the relay at rank, relative to that of rank 0:
// ((rank + offset) / offset)^-1.25. Fits to Mastodon's servers give exponents of 1.1 to 1.6.
// This one needs only square roots, which every processor rounds alike, unlike math.Pow.
func computeZipfWeight(rank int, offset float64) float64 {
	ratio := offset / (float64(rank) + offset)
	return float64(ratio * math.Sqrt(math.Sqrt(ratio))) // the conversion prevents a fused multiply-add
}

// findZipfOffset returns the rank offset at which relay 0 has largestShare of the total weight.
func findZipfOffset(relayCount int, largestShare float64) (offset, totalWeight float64) {
	low, high := 1e-9, 1e12
	for range 64 {
		offset, totalWeight = math.Sqrt(low*high), 0
		for rank := range relayCount {
			totalWeight += computeZipfWeight(rank, offset)
		}
		if totalWeight*largestShare < 1 {
			low = offset
		} else {
			high = offset
		}
	}
	return offset, totalWeight
}

// ComputeZipfSizes divides accountCount accounts among relayCount relays, largest first. Each relay
// gets one account, and the rest follow Zipf's law, with largestShare of all accounts on relay 0.
// accountCount must be at least relayCount.
func ComputeZipfSizes(accountCount, relayCount int, largestShare float64) []int {
	sizes, spareCount := make([]int, relayCount), accountCount-relayCount
	spareShare := (float64(largestShare*float64(accountCount)) - 1) / float64(max(spareCount, 1))
	offset, totalWeight := findZipfOffset(relayCount, spareShare)
	cumulativeWeight, assignedCount := 0.0, 0
	for rank := range sizes {
		cumulativeWeight += computeZipfWeight(rank, offset)
		cumulativeCount := int(math.Round(cumulativeWeight / totalWeight * float64(spareCount)))
		sizes[rank], assignedCount = 1+cumulativeCount-assignedCount, cumulativeCount
	}
	return sizes
}
