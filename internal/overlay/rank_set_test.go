package overlay

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRankSetAgreesWithAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		rankCount := 1 + random.IntN(300)
		set, ranks := newRankSet(rankCount), random.Perm(rankCount)[:min(random.IntN(6), rankCount)]
		for _, rank := range ranks {
			set.add(rank)
		}
		if len(ranks) > 0 {
			set.remove(ranks[0])
			ranks = ranks[1:]
		}
		center, reach := random.IntN(rankCount), random.IntN(80)
		expectedFirst := rankCount
		for _, rank := range ranks {
			if rank >= center {
				expectedFirst = min(expectedFirst, rank)
			}
		}
		isExpected := slices.ContainsFunc(ranks, func(rank int) bool {
			gap := max(rank-center, center-rank)
			return min(gap, rankCount-gap) <= reach
		})
		if first, hasRank := set.findFirst(center, rankCount), set.hasRankAround(center, reach, rankCount); first != expectedFirst || hasRank != isExpected {
			t.Fatalf("ranks %v of %d, center %d, reach %d: got %d and %t, expected %d and %t", ranks, rankCount, center, reach, first, hasRank, expectedFirst, isExpected)
		}
	}
}
