package embed

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// These digests are also in docs/reference/embedding.md. A change to one of them needs a new Version.
func TestGoldenDigestsForAnyWorkerCountAndRowOrder(t *testing.T) {
	type graphSize struct{ accountCount, extraCount int }
	for size, expected := range map[graphSize]string{
		{8, 0}:        "df74dcf712de7de389c790343fade1246119e8ed24d6de628a5b277befcf2a08",
		{1000, 0}:     "6ef2d2a544372ecef529c622433e21abdcf8e7dc25e80ecb6008f7d926e7f3a9",
		{40000, 0}:    "94bb7d042f6e9bcc9eca7f1f2cb219c79ec8d9e0db9ee5c98e86b6da4e5ff91f",
		{1000, 80000}: "a28c33516b563a68b6868f5b5e64301c526ff46aa123465dd2987bec69ec7577",
	} {
		g := newCircleGraph(size.accountCount, getMixedStake)
		for number := size.accountCount; number < size.accountCount+size.extraCount; number++ {
			g.stakes, g.follows = append(g.stakes, getMixedStake(number)), append(g.follows, [2]int{number, 0})
		}
		for _, workerCount := range []int{1, 2, 7} {
			if digest := embedSnapshot(t, g.buildSnapshot(t), workerCount).Digest(); digest.String() != expected {
				t.Errorf("%+v, %d workers: digest %s, expected %s", size, workerCount, digest, expected)
			}
			slices.Reverse(g.follows)
		}
	}
}

func assertValidAddresses(t *testing.T, e embedding) {
	t.Helper()
	if err := e.Verify(); err != nil || e.Len() != e.snapshot.AccountCount() {
		t.Fatalf("table has %d addresses for %d accounts, Verify: %v", e.Len(), e.snapshot.AccountCount(), err)
	}
	if e.Len() == 0 {
		return
	}
	top := e.Address(e.AccountAtRank(0))
	for account := range graph.Index(e.Len()) {
		radius := e.Address(account).Radius
		if top.Angle != 0 || radius < top.Radius || radius <= 17*geometry.RadiusUnit || radius > geometry.DiskRadius {
			t.Fatalf("account %d has radius %d, and the first address on the ring is %v", account, radius, top)
		}
	}
}

func TestDegenerateGraphsGetValidAddresses(t *testing.T) {
	equal := makeConstantStake(1)
	getExtremeStake := func(number int) uint64 { return 1 - 2*uint64(number%2) }
	getRareStake := func(number int) uint64 { return uint64(max(0, 2-number)) }
	for name, g := range map[string]*testGraph{
		"empty":           newEmptyGraph(0, equal),
		"one account":     newEmptyGraph(1, equal),
		"no follows":      newEmptyGraph(1000, equal),
		"star":            newRuleGraph(maxDegree+5000, equal, func(int) int { return 0 }),
		"disjoint pairs":  newRuleGraph(1000, equal, func(number int) int { return number ^ 1 }),
		"disjoint stars":  newRuleGraph(1000, getMixedStake, func(number int) int { return number % 5 }),
		"path":            newRuleGraph(1000, equal, func(number int) int { return max(0, number-1) }),
		"extreme stakes":  newCircleGraph(1000, getExtremeStake),
		"almost no stake": newCircleGraph(1000, getRareStake),
	} {
		t.Run(name, func(t *testing.T) { assertValidAddresses(t, g.computeEmbedding(t)) })
	}
}

func TestRandomSmallGraphsGetValidAddresses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		accountCount := 1 + random.IntN(40)
		g := newEmptyGraph(accountCount, func(int) uint64 { return random.Uint64() >> random.UintN(100) })
		for range random.IntN(accountCount*accountCount>>random.UintN(5) | 1) {
			g.follows = append(g.follows, [2]int{random.IntN(accountCount), random.IntN(accountCount)})
		}
		assertValidAddresses(t, g.computeEmbedding(t))
	}
}

func TestEqualStakesOfAnySizeCountFollowers(t *testing.T) {
	reference := newCircleGraph(500, makeConstantStake(1)).computeEmbedding(t)
	for account := range graph.Index(reference.Len()) {
		expected := 24 - math.Log1p(float64(len(reference.snapshot.Followers(account))))/radiusDivisor
		if radius := reference.Address(account).Radius.Float64(); math.Abs(radius-expected) > 0.001 {
			t.Fatalf("account %d has radius %f, expected %f", account, radius, expected)
		}
	}
	for _, stake := range []uint64{0, 12345, math.MaxUint64} {
		if newCircleGraph(500, makeConstantStake(stake)).computeEmbedding(t).Digest() != reference.Digest() {
			t.Errorf("equal stakes of %d give other addresses than stakes of 1", stake)
		}
	}
}

func TestFollowWeighsSquareRootOfStake(t *testing.T) {
	g := testGraph{stakes: []uint64{400, 100, 100, 1, 1, 1}, follows: [][2]int{{0, 3}, {1, 4}, {2, 4}, {1, 5}}}
	e := g.computeEmbedding(t)
	large, twoSmall, small := e.getAddress(3).Radius, e.getAddress(4).Radius, e.getAddress(5).Radius
	if large != twoSmall || large >= small {
		t.Errorf("radii for follower stakes 400, 100+100 and 100 are %d, %d and %d", large, twoSmall, small)
	}
}

func TestZeroStakeFollowersNeitherMoveNorSurroundAccounts(t *testing.T) {
	const accountCount, attackerCount, victim = 2000, 20000, 1001
	g := newCircleGraph(accountCount, makeConstantStake(5))
	before := g.computeEmbedding(t)
	for number := accountCount; number < accountCount+attackerCount; number++ {
		g.stakes, g.follows = append(g.stakes, 0), append(g.follows, [2]int{number, victim}, [2]int{number, accountCount})
	}
	after := g.computeEmbedding(t)
	for number := range accountCount {
		if before.getAddress(number) != after.getAddress(number) {
			t.Fatalf("account %d moved from %v to %v", number, before.getAddress(number), after.getAddress(number))
		}
	}
	nearCount := 0
	for number := accountCount; number < accountCount+attackerCount; number++ {
		if geometry.AngularGap(after.getAddress(number).Angle, after.getAddress(victim).Angle) < 4*fullTurn/accountCount {
			nearCount++
		}
	}
	if limit := 2 * gapCapacityFactor * (1 + attackerCount/accountCount); nearCount == 0 || nearCount > limit {
		t.Errorf("%d zero-stake followers are next to their followee, expected 1 to %d", nearCount, limit)
	}
}

func TestAnglesRecoverLatentCircle(t *testing.T) {
	const accountCount = 8192
	e := newCircleGraph(accountCount, getMixedStake).computeEmbedding(t)
	nearCount := 0
	for number := range accountCount - 1 {
		if geometry.AngularGap(e.getAddress(number).Angle, e.getAddress(number+1).Angle) < fullTurn/50 {
			nearCount++
		}
	}
	if nearCount < accountCount*8/10 { // random angles give 4%
		t.Errorf("%d of %d consecutive accounts are within 1/50 turn, expected 80%%", nearCount, accountCount)
	}
}

func TestSpectralAnglesOrderRingLattice(t *testing.T) {
	const accountCount = 64
	g := newEmptyGraph(accountCount, makeConstantStake(1))
	for index := range 8 * accountCount {
		g.follows = append(g.follows, [2]int{index / 8, (index/8 + 1 + index%8) % accountCount})
	}
	e, pool := embedding{snapshot: g.buildSnapshot(t)}, newWorkerPool(1)
	weights := computeStakeWeights(pool, e.snapshot)
	n, err := buildNetwork(pool, e.snapshot, weights, sumFollowers(pool, e.snapshot, weights, func(graph.Index, uint64) {}))
	if err != nil {
		t.Fatal(err)
	}
	defer n.releaseLists()
	angles := computeSpectralAngles(pool, n, accountCount)
	for number := range accountCount {
		first, second := angles[n.getNode(e.findAccount(number))], angles[n.getNode(e.findAccount((number+1)%accountCount))]
		if gap := measureDistance(first, second, 0); gap < fullTurn/accountCount/2 || gap > 2*fullTurn/accountCount {
			t.Fatalf("gap after account %d is %d, expected about %d", number, gap, fullTurn/accountCount)
		}
	}
}

func TestComputeStopsWhenCancelled(t *testing.T) {
	snapshot := newCircleGraph(2000, getMixedStake).buildSnapshot(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, stage := range []string{"during the layout", "before the start"} {
		if _, err := Compute(ctx, snapshot, Options{ReportProgress: func(int) { cancel() }}); !errors.Is(err, context.Canceled) {
			t.Errorf("cancelled %s: error %v, expected context.Canceled", stage, err)
		}
	}
}
