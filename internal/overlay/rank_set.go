package overlay

import "math/bits"

// rankSet has one bit for each rank of an epoch.
type rankSet []uint64

func newRankSet(rankCount int) rankSet { return make(rankSet, rankCount/64+1) }

func (s rankSet) add(rank int)    { s[rank/64] |= 1 << (rank % 64) }
func (s rankSet) remove(rank int) { s[rank/64] &^= 1 << (rank % 64) }

// findFirst returns the lowest rank of the set from start to before end, or else end.
func (s rankSet) findFirst(start, end int) int {
	for ; start < end; start = start&^63 + 64 {
		if word := s[start/64] >> (start % 64); word != 0 {
			return min(start+bits.TrailingZeros64(word), end)
		}
	}
	return end
}

// hasRankAround reports whether the set has a rank within reach of center, on a ring of rankCount ranks.
func (s rankSet) hasRankAround(center, reach, rankCount int) bool {
	hasRank := func(start, end int) bool {
		start, end = max(start, 0), min(end, rankCount)
		return s.findFirst(start, end) < end
	}
	start, end := center-reach, center+reach+1
	return hasRank(start, end) || hasRank(start+rankCount, rankCount) || hasRank(0, end-rankCount)
}
