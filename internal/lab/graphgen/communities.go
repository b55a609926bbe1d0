package graphgen

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

const (
	minCommunitySize      = 50
	communitySizeExponent = 2.2
	communitiesPerRegion  = 32
	communityFollowRate   = 0.6 // share of draws inside the follower's community
	regionFollowRate      = 0.25
)

// communityModel divides accounts into communities with power-law sizes and groups those into
// regions. An account draws followees in proportion to their popularity from its community, its
// region or the whole graph.
type communityModel struct {
	cumulative []float64 // cumulative[a] is the total popularity of the accounts before a
	starts     []int     // first account of each community, then the account count
}

func newCommunityModel(count int, random *rand.Rand) *communityModel {
	m := &communityModel{cumulative: make([]float64, count+1)}
	for account, popularity := range samplePopularities(count, random) {
		m.cumulative[account+1] = m.cumulative[account] + popularity
	}
	for start := 0; start < count; {
		m.starts = append(m.starts, start)
		start += int(min(minCommunitySize*samplePareto(communitySizeExponent, random), max(minCommunitySize, float64(count)/50)))
	}
	m.starts = append(m.starts, count)
	return m
}

func (m *communityModel) sample(follows []follow, account uint32, density float64, random *rand.Rand) []follow {
	community, communityCount := sort.SearchInts(m.starts, int(account)+1)-1, len(m.starts)-1
	regionStart := community - community%communitiesPerRegion
	activity := math.Sqrt(m.cumulative[account+1] - m.cumulative[account])
	return appendDraws(follows, account, int(density*activity+random.Float64()), func(int) uint32 {
		first, last := 0, communityCount
		switch choice := random.Float64(); {
		case choice < communityFollowRate:
			first, last = community, community+1
		case choice < communityFollowRate+regionFollowRate:
			first, last = regionStart, min(communityCount, regionStart+communitiesPerRegion)
		}
		start, end := m.starts[first], m.starts[last]
		value := m.cumulative[start] + random.Float64()*(m.cumulative[end]-m.cumulative[start])
		return uint32(start + sort.SearchFloat64s(m.cumulative[start+1:end], value))
	})
}

// appendDraws appends follows from account to the distinct other accounts among drawCount draws.
func appendDraws(follows []follow, account uint32, drawCount int, draw func(index int) uint32) []follow {
	start := len(follows)
	for index := range drawCount {
		if followee := draw(index); followee != account {
			follows = append(follows, follow{account, followee})
		}
	}
	slices.SortFunc(follows[start:], func(a, b follow) int { return cmp.Compare(a.followee, b.followee) })
	return follows[:start+len(slices.Compact(follows[start:]))]
}
