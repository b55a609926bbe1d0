package graphgen

import (
	"math/rand/v2"

	"mosaiccommons.example/hypermesh/internal/fixed"
)

// copyRate gives the copying model follower counts with the package's exponent.
const copyRate = 1 / (exponent - 1)

// preferentialModel is the copying form of preferential attachment. Accounts arrive in order; each
// draw selects an earlier account and follows either it or one of its followees. A draw is a pure
// function of (account, index), so accounts can be sampled in parallel.
type preferentialModel struct{ seed uint64 }

func (m preferentialModel) sample(follows []follow, account uint32, density float64, random *rand.Rand) []follow {
	const activityExponent = 3 // mean activity 2
	minDrawCount := density / 2
	drawCount := int(minDrawCount*samplePareto(activityExponent, random) + random.Float64())
	source := rand.NewPCG(0, 0)
	drawRandom := rand.New(source)
	return appendDraws(follows, account, drawCount, func(index int) uint32 {
		current := account
		for current > 0 {
			source.Seed(m.seed, fixed.Hash(uint64(current)<<32|uint64(index)))
			current = drawRandom.Uint32N(current)
			if drawRandom.Float64() >= copyRate || float64(current) < density { // the first accounts have too few follows to copy
				break
			}
			index = drawRandom.IntN(max(1, int(minDrawCount)))
		}
		return current
	})
}
