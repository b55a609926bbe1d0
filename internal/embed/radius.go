package embed

import (
	"math/bits"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const radiusLogBits = 16

// stakeWeights holds the weight of a follow by each account: the square root of its stake.
type stakeWeights struct {
	byAccount []uint32 // 0 exactly for the accounts whose follows do not count
	unit      uint64   // the mean nonzero weight, which counts as one follower
	unitLog   uint64
}

// computeStakeWeights treats a snapshot in which no account has a stake as one with equal stakes.
func computeStakeWeights(snapshot *graph.Snapshot) stakeWeights {
	weights := stakeWeights{byAccount: make([]uint32, snapshot.AccountCount())}
	var maxStake, total, stakedCount uint64
	for account := range weights.byAccount {
		maxStake = max(maxStake, snapshot.Stake(graph.Index(account)))
	}
	shift := bits.LeadingZeros64(maxStake) &^ 1 // gives the roots of small stakes fractional bits
	for account := range weights.byAccount {
		weight := uint64(1)
		if maxStake > 0 {
			weight = fixed.Sqrt(snapshot.Stake(graph.Index(account)) << shift)
		}
		weights.byAccount[account] = uint32(weight)
		total += weight // below 2^32 * graph.MaxAccounts = 2^60
		stakedCount += min(weight, 1)
	}
	weights.unit = max(1, total/max(1, stakedCount))
	weights.unitLog = fixed.Log2(weights.unit, radiusLogBits)
	return weights
}

// computeRadius returns DiskRadius - ln(1 + followerWeight/unit) / 2. The quotient is about the
// account count at most, so the radius exceeds 14.
func (w stakeWeights) computeRadius(followerWeight uint64) geometry.Radius {
	logarithm := fixed.Mul(fixed.Log2(w.unit+followerWeight, radiusLogBits)-w.unitLog, fixed.Ln2)
	return geometry.DiskRadius - geometry.Radius(logarithm*uint64(geometry.RadiusUnit/2)>>radiusLogBits)
}
