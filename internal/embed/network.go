package embed

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
)

const (
	// unstakedFlag marks, in network.nodes, an account whose own follows do not count.
	unstakedFlag = 1 << 31
	// noNode is the node number of an account without staked follows.
	noNode = unstakedFlag - 1
)

// network is the undirected graph of the follows made by staked accounts. Its nodes are the accounts
// with at least one such follow, in either direction. They are numbered by decreasing follow count,
// so the core and every layer are prefixes, and the most often read nodes share cache lines.
type network struct {
	nodes      []uint32      // by account
	accounts   []graph.Index // by node, like the next three
	seeds      []uint32
	degrees    []uint32
	offsets    []uint32
	neighbours []uint32 // each list is in account ID order, so any prefix is an unbiased sample
	volume     uint64   // the sum of degrees, at most 2 * graph.MaxFollows < 2^32
}

func (n *network) getNeighbours(node int) []uint32 {
	return n.neighbours[n.offsets[node]:][:n.degrees[node]]
}

func (n *network) getNode(account graph.Index) uint32 { return n.nodes[account] &^ unstakedFlag }

func buildNetwork(pool *workerPool, snapshot *graph.Snapshot, weights stakeWeights, followCounts []uint32) *network {
	n := numberNodes(pool, weights, followCounts)
	nodeCount := len(n.accounts)
	n.seeds, n.degrees, n.neighbours = make([]uint32, nodeCount), make([]uint32, nodeCount), mmap.MakeHugeSlice[uint32](int(n.offsets[nodeCount]))
	buffers := make([][]uint32, pool.workerCount)
	pool.forEachAccountChunk(snapshot, func(worker int, start, end graph.Index) {
		list := buffers[worker]
		for account := start; account < end; account++ {
			node, follows := n.getNode(account), snapshot.Follows(account)
			if node == noNode {
				continue
			}
			if n.nodes[account]&unstakedFlag != 0 {
				follows = nil
			}
			list = n.mergeNeighbours(list, follows, snapshot.Followers(account))
			copy(n.neighbours[n.offsets[node]:], list)
			n.seeds[node], n.degrees[node] = deriveSeed(snapshot, account), uint32(len(list))
		}
		buffers[worker] = list
	})
	for _, degree := range n.degrees {
		n.volume += uint64(degree)
	}
	return n
}

// numberNodes fills nodes, accounts and offsets. A list's capacity counts a mutual follow twice.
func numberNodes(pool *workerPool, weights stakeWeights, followCounts []uint32) *network {
	n := &network{nodes: mmap.MakeHugeSlice[uint32](len(followCounts))}
	keys := make([]sortKey, 0, len(followCounts))
	for account, followCount := range followCounts {
		if followCount > 0 {
			keys = append(keys, newSortKey(^followCount, uint32(account)))
		} else {
			n.nodes[account] = noNode
		}
		if weights.byAccount[account] == 0 {
			n.nodes[account] |= unstakedFlag
		}
	}
	n.accounts, n.offsets = make([]graph.Index, len(keys)), make([]uint32, len(keys)+1)
	for node, key := range sortKeys(pool, keys, make([]sortKey, len(keys))) {
		n.accounts[node], n.offsets[node+1] = graph.Index(key.getPayload()), n.offsets[node]+^key.getValue()
		n.nodes[key.getPayload()] |= uint32(node)
	}
	return n
}

// mergeNeighbours returns the nodes of follows and of the staked followers, in account order and once
// each. It overwrites buffer.
func (n *network) mergeNeighbours(buffer []uint32, follows, followers []graph.Index) []uint32 {
	list := slices.Grow(buffer[:0], len(follows)+len(followers))
	for _, follower := range followers { // flags the accounts that count only if they have a stake
		for ; len(follows) > 0 && follows[0] < follower; follows = follows[1:] {
			list = append(list, uint32(follows[0]))
		}
		if len(follows) == 0 || follows[0] != follower {
			list = append(list, uint32(follower)|unstakedFlag)
		}
	}
	for _, followee := range follows {
		list = append(list, uint32(followee))
	}
	count := uint32(0)
	for _, account := range list { // has no branch, so that the cache misses overlap
		node := n.nodes[account&^unstakedFlag]
		list[count] = node &^ unstakedFlag
		count += 1 - (node&account)/unstakedFlag
	}
	return list[:count]
}

// findInnermostNode returns the node with the smallest radius, and the lowest among ties.
func (n *network) findInnermostNode(addresses []geometry.Address) uint32 {
	innermost := ^sortKey(0)
	for account, address := range addresses {
		innermost = min(innermost, newSortKey(uint32(address.Radius), n.getNode(graph.Index(account))))
	}
	return innermost.getPayload()
}

// deriveSeed returns the source of an account's pseudo-random choices. It comes from the ID, so the
// choices stay the same when a later epoch renumbers the account.
func deriveSeed(snapshot *graph.Snapshot, account graph.Index) uint32 {
	id := snapshot.ID(account)
	return binary.LittleEndian.Uint32(id[len(id)-4:])
}
