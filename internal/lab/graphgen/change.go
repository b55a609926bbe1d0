package graphgen

import (
	"math/rand/v2"
	"slices"
)

// copiedFollowShare is the share of a template's follows that ChangeAccounts copies. The others go
// one follow further.
const copiedFollowShare = 0.7

// ChangeFollows returns the graph of a next epoch, in which the given share of follows is replaced.
func (g *Graph) ChangeFollows(share float64, seed uint64) *Graph {
	return g.deriveGraph(seed, func(batch []follow, account uint32, random *rand.Rand) []follow {
		for _, followee := range g.follows[account] {
			if random.Float64() < share {
				followee = g.sampleReplacement(account, followee, random)
			}
			batch = append(batch, follow{account, followee})
		}
		return batch
	})
}

// ChangeAccounts returns the graph of a next epoch, in which the given share of accounts replace all
// their follows by ones like those of a random other account. Most of them then move on the ring.
func (g *Graph) ChangeAccounts(share float64, seed uint64) *Graph {
	return g.deriveGraph(seed, func(batch []follow, account uint32, random *rand.Rand) []follow {
		template := account
		if random.Float64() < share {
			template = uint32(random.IntN(len(g.follows)))
		}
		for _, followee := range g.follows[template] {
			if further := g.follows[followee]; template != account && len(further) > 0 && random.Float64() >= copiedFollowShare {
				followee = further[random.IntN(len(further))]
			}
			if followee != account {
				batch = append(batch, follow{account, followee})
			}
		}
		return batch
	})
}

func (g *Graph) deriveGraph(seed uint64, appendFollows func([]follow, uint32, *rand.Rand) []follow) *Graph {
	// The seed is inverted so that the streams differ from those of Generate with the same seed.
	next := assembleGraph(g.stakes, collectBatches(g.AccountCount(), ^seed, appendFollows))
	next.handles = g.handles
	return next
}

// sampleReplacement returns an account that account does not follow yet, or previous if it finds none.
// Half of the candidates are followees of a followee, and half are followees of a random account.
func (g *Graph) sampleReplacement(account, previous uint32, random *rand.Rand) uint32 {
	const attemptCount = 16
	own := g.follows[account]
	for range attemptCount {
		candidates := g.follows[own[random.IntN(len(own))]]
		if random.IntN(2) == 0 {
			candidates = g.follows[random.IntN(len(g.follows))]
		}
		if len(candidates) == 0 {
			continue
		}
		candidate := candidates[random.IntN(len(candidates))]
		if _, followed := slices.BinarySearch(own, candidate); !followed && candidate != account {
			return candidate
		}
	}
	return previous
}
