package graphgen

import "math/rand/v2"

// copiedFollowShare is the share of a template's follows that ChangeAccounts copies. The others go
// one follow further.
const copiedFollowShare = 0.7

// ChangeAccounts returns the graph of a next epoch, in which the given share of accounts replace all
// their follows by ones like those of a random other account. Most of them then move on the ring.
func (g *Graph) ChangeAccounts(share float64, seed uint64) *Graph {
	// The seed is inverted so that the streams differ from those of Generate with the same seed.
	next := assembleGraph(g.stakes, collectBatches(g.AccountCount(), ^seed, func(batch []follow, account uint32, random *rand.Rand) []follow {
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
	}))
	next.handles = g.handles
	return next
}
