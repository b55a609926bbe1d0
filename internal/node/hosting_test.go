package node

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
)

func TestHostingTableKeepsEachShardsClaimsApart(t *testing.T) {
	var index HostingIndex
	held := epochtest.New(5, 1)
	first, second := index.acquireTable(held), index.acquireTable(held)
	first.setHosting(3, 15, true)
	first.setHosting(4, 1, true)
	second.setHosting(4, 0, true) // as from an old backup
	second.setHosting(4, 0, false)
	for account, expected := range []shardSet{0, 0, 0, 1 << 15, 1 << 1} {
		if actual := second.getShards(graph.Index(account)); actual != expected {
			t.Errorf("account %d has the shards %b, expected %b", account, actual, expected)
		}
	}
	index.releaseTable(held.Tag)
	index.releaseTable(held.Tag)
	if len(index.tables) != 0 {
		t.Errorf("%d tables remain after the last release", len(index.tables))
	}
}
