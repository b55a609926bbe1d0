package overlay

import (
	"math/rand/v2"
	"testing"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

func TestCachedAnglesGiveTheGapsOfTheAddressTable(t *testing.T) {
	const accountCount = 3*angleBlockSize + 7
	random, addresses := rand.New(rand.NewPCG(1, 2)), make([]geometry.Address, accountCount)
	for account, rank := range random.Perm(accountCount) {
		addresses[account].Angle = geometry.Angle(rank)*(1<<32/accountCount) + geometry.Angle(random.IntN(1000))
	}
	table, err := embed.NewTable(graph.Hash{}, addresses)
	if err != nil {
		t.Fatal(err)
	}
	ring := &epochRing{epoch: &epoch.Epoch{Addresses: table}, angleCache: newAngleCache(accountCount)}
	for range 20_000 {
		ownRank, account, direction := random.IntN(accountCount), graph.Index(random.IntN(accountCount)), side(random.IntN(2))
		searched := band{minGap: 1 + random.IntN(accountCount/2)}
		searched.maxGap = searched.minGap + random.IntN(accountCount)
		expected := ring.subtractRanks(ownRank, table.Rank(account), direction)
		actual := ring.measureGapInBand(ownRank, route.Entry{Account: account, Address: addresses[account]}, direction, searched)
		if actual != expected && (searched.containsGap(actual) || searched.containsGap(expected)) {
			t.Fatalf("the gap from rank %d on side %d in band %+v is %d, expected %d", ownRank, direction, searched, actual, expected)
		}
	}
}
