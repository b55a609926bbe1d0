package routeeval

import (
	"math/rand/v2"

	"mosaiccommons.example/hypermesh/internal/graph"
)

// accountPair is the two distinct ends of one route.
type accountPair struct{ source, target graph.Index }

func listAccounts(snapshot *graph.Snapshot, isEligible func(graph.Index) bool) []graph.Index {
	var accounts []graph.Index
	for account := range graph.Index(snapshot.AccountCount()) {
		if isEligible(account) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// samplePairs returns count pairs of eligible accounts, or fewer if such pairs are very rare.
func samplePairs(snapshot *graph.Snapshot, count int, friendsOfFriends bool, isEligible func(graph.Index) bool, random *rand.Rand) []accountPair {
	const maxDrawsPerPair = 100
	accounts := listAccounts(snapshot, isEligible)
	var pairs []accountPair
	for draw := 0; len(accounts) > 1 && len(pairs) < count && draw < maxDrawsPerPair*count; draw++ {
		source, target := accounts[random.IntN(len(accounts))], accounts[random.IntN(len(accounts))]
		if friendsOfFriends {
			target = sampleNeighbour(snapshot, sampleNeighbour(snapshot, source, random), random)
		}
		if source != target && isEligible(target) {
			pairs = append(pairs, accountPair{source, target})
		}
	}
	return pairs
}

// sampleNeighbour returns the other end of a random follow from or to account, or account if it has none.
func sampleNeighbour(snapshot *graph.Snapshot, account graph.Index, random *rand.Rand) graph.Index {
	follows, followers := snapshot.Follows(account), snapshot.Followers(account)
	if len(follows)+len(followers) == 0 {
		return account
	}
	index := random.IntN(len(follows) + len(followers))
	if index < len(follows) {
		return follows[index]
	}
	return followers[index-len(follows)]
}
