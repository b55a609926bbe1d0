package routeeval

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/route"
)

// Result holds shares of the routed pairs, and hop counts of the delivered ones.
type Result struct {
	PairCount int `json:"pairs"`
	// AccountGreedySuccess rates the angles alone; see accountGraph. It omits the crashed hubs and
	// ignores the placement and other crashes.
	AccountGreedySuccess float64 `json:"account_greedy_success"`
	// GreedySuccess is the share delivered without recovery mode.
	GreedySuccess float64 `json:"greedy_success"`
	Delivered     float64 `json:"delivered"`
	MeanHops      float64 `json:"mean_hops"`
	P99Hops       int     `json:"p99_hops"`
	// Revisits is the number of hops to a relay that the attempt had already visited.
	Revisits int `json:"revisits"`
	// BusiestTransitShare is the share that passes through the busiest relay, other than from or to it.
	BusiestTransitShare float64 `json:"busiest_transit_share"`
	// HopHistogram is the number of delivered pairs by hop count.
	HopHistogram []int `json:"hop_histogram"`
}

func summarizeAttempts(attempts []attempt, relayCount int) Result {
	result := Result{PairCount: len(attempts), HopHistogram: []int{}}
	transitCounts := make([]int, relayCount)
	var hopCounts []int
	var greedyCount, hopTotal int
	for _, a := range attempts {
		for index, relay := range a.path {
			if index > 0 && relay != a.destination {
				transitCounts[relay]++
			}
			if slices.Contains(a.path[:index], relay) {
				result.Revisits++
			}
		}
		if !a.hasFailed {
			hopCounts, hopTotal = append(hopCounts, len(a.path)-1), hopTotal+len(a.path)-1
			if a.progress.Mode == route.Greedy {
				greedyCount++
			}
		}
	}
	computeShare := func(count int) float64 { return float64(count) / float64(len(attempts)) }
	result.GreedySuccess, result.Delivered = computeShare(greedyCount), computeShare(len(hopCounts))
	result.BusiestTransitShare = computeShare(slices.Max(transitCounts))
	if len(hopCounts) > 0 {
		slices.Sort(hopCounts)
		result.MeanHops, result.P99Hops = float64(hopTotal)/float64(len(hopCounts)), hopCounts[(99*len(hopCounts)-1)/100]
		result.HopHistogram = make([]int, slices.Max(hopCounts)+1)
		for _, hopCount := range hopCounts {
			result.HopHistogram[hopCount]++
		}
	}
	return result
}
