package embed

import (
	"math/bits"
	"slices"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	// radiusDivisor sets how far followers pull an account inward. A smaller one shortens routes
	// slightly, but loads the hubs' relays and causes more dead ends (journal/radius-coefficient.md).
	radiusDivisor = 3
	radiusLogBits = 16
)

// stakeWeights holds the weight of a follow by each account: the square root of its stake.
type stakeWeights struct {
	byAccount []uint32 // 0 exactly for the accounts whose follows do not count
	unit      uint64   // the mean nonzero weight, which counts as one follower
	unitLog   uint64
}

// computeStakeWeights treats a snapshot in which no account has a stake as one with equal stakes.
func computeStakeWeights(pool *workerPool, snapshot *graph.Snapshot) stakeWeights {
	stakes, weights := snapshot.Stakes(), makeArray[uint32](pool, snapshot.AccountCount())
	maxStakes := mapBlocks(pool, len(weights), func(start, end int) uint64 { return slices.Max(stakes[start:end]) })
	maxStake := slices.Max(append(maxStakes, 0))
	shift := bits.LeadingZeros64(maxStake) &^ 1 // gives the roots of small stakes fractional bits
	_, total := pool.sumBlocks(len(weights), func(start, end int) (sum uint64) {
		for account := start; account < end; account++ {
			weights[account] = 1
			if maxStake > 0 {
				weights[account] = uint32(fixed.Sqrt(stakes[account] << shift))
			}
			sum += uint64(weights[account]) // the total is below 2^32 * graph.MaxAccounts = 2^60
		}
		return sum
	})
	_, stakedCount := countNonzero(pool, weights)
	unit := max(1, total/max(1, stakedCount))
	return stakeWeights{weights, unit, fixed.Log2(unit, radiusLogBits)}
}

// computeRadius returns DiskRadius - ln(1 + followerWeight/unit) / radiusDivisor. The quotient is
// below twice the account count, so the radius exceeds 17.
func (w stakeWeights) computeRadius(followerWeight uint64) geometry.Radius {
	logarithm := fixed.Mul(fixed.Log2(w.unit+followerWeight, radiusLogBits)-w.unitLog, fixed.Ln2)
	return geometry.DiskRadius - geometry.Radius(logarithm*uint64(geometry.RadiusUnit)/radiusDivisor>>radiusLogBits)
}

// sumFollowers passes store the total weight of each account's followers. From the same pass it
// returns the number of staked follows from or to each account.
func sumFollowers(pool *workerPool, snapshot *graph.Snapshot, weights stakeWeights, store func(account graph.Index, weight uint64)) []uint32 {
	followCounts := make([]uint32, snapshot.AccountCount())
	pool.forEachAccountChunk(snapshot, func(_ int, start, end graph.Index) {
		for account := start; account < end; account++ {
			if next := account + prefetchRowDistance; next < end {
				prefetch.Elements(weights.byAccount, snapshot.Followers(next))
			}
			var followerWeight uint64
			var followCount uint32
			for _, follower := range snapshot.Followers(account) {
				weight := weights.byAccount[follower]
				followerWeight += uint64(weight)
				followCount += min(weight, 1)
			}
			if weights.byAccount[account] != 0 {
				followCount += uint32(len(snapshot.Follows(account)))
			}
			followCounts[account] = followCount
			store(account, followerWeight)
		}
	})
	return followCounts
}
