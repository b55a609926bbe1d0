package graphgen

import (
	"math/rand/v2"
	"slices"
)

// ChangeFollows returns the graph of a next epoch, in which the given share of follows is replaced.
func (g *Graph) ChangeFollows(share float64, seed uint64) *Graph {
	return g.replaceFollows(1, share, seed)
}

// ChangeAccounts returns the graph of a next epoch, in which the given share of accounts replace all their follows.
func (g *Graph) ChangeAccounts(share float64, seed uint64) *Graph {
	return g.replaceFollows(share, 1, seed)
}

func (g *Graph) replaceFollows(accountShare, followShare float64, seed uint64) *Graph {
	// The seed is inverted so that the streams differ from those of Generate with the same seed.
	next := assembleGraph(g.stakes, collectBatches(g.AccountCount(), ^seed, func(batch []follow, account uint32, random *rand.Rand) []follow {
		selected := random.Float64() < accountShare
		for _, followee := range g.follows[account] {
			if selected && random.Float64() < followShare {
				followee = g.sampleReplacement(account, followee, random)
			}
			batch = append(batch, follow{account, followee})
		}
		return batch
	}))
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
