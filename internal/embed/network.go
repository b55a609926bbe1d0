package embed

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/prefetch"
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
	nodes    []uint32      // by account
	accounts []graph.Index // by node, like the next three
	seeds    []uint32
	degrees  []uint32
	lists    []listLocation
	// listData has the neighbourLists in any order. Each is in account ID order, so any prefix is an unbiased sample.
	listData mmap.Region
	nodeSize int
	coreSize int
	volume   uint64  // the sum of degrees, at most 2 * graph.MaxFollows < 2^32
	sorter   *sorter // with one key per account
}

// listLocation counts in units of network.nodeSize.
type listLocation struct{ start, length uint32 }

func (n *network) getNeighbours(node int) neighbourList {
	list := n.lists[node]
	return neighbourList{n.listData[int(list.start)*n.nodeSize:][:int(list.length)*n.nodeSize], n.nodeSize, int(n.degrees[node])}
}

// releaseLists frees most of the network's memory. getNeighbours must not be called afterwards.
func (n *network) releaseLists() {
	_ = n.listData.Close() // it fails only for an invalid region
	n.listData, n.lists = nil, nil
}

func (n *network) getNode(account graph.Index) uint32 { return n.nodes[account] &^ unstakedFlag }

// buildNetwork overwrites weights and followCounts, and fails only if the system refuses the memory. The caller must call releaseLists.
func buildNetwork(pool *workerPool, snapshot *graph.Snapshot, weights stakeWeights, followCounts []uint32) (n *network, err error) {
	n = numberNodes(pool, weights, followCounts)
	nodeCount := len(n.accounts)
	n.nodeSize, n.coreSize = computeNodeSize(nodeCount), min(nodeCount, maxCoreSize, coreSizeFactor*int(fixed.Sqrt(uint64(nodeCount))))
	n.seeds, n.degrees, n.lists = weights.byAccount[:nodeCount], followCounts[:nodeCount], makeArray[listLocation](pool, nodeCount)
	if n.listData, err = mmap.Reserve(2*snapshot.FollowCount()*n.nodeSize + listPadding); err != nil {
		return nil, err
	}
	n.fillLists(pool, snapshot)
	_, n.volume = pool.sumBlocks(nodeCount, func(start, end int) (sum uint64) {
		for _, degree := range n.degrees[start:end] {
			sum += uint64(degree)
		}
		return sum
	})
	return n, nil
}

// fillLists sets seeds, degrees and lists. It touches only as much of listData as the lists take.
func (n *network) fillLists(pool *workerPool, snapshot *graph.Snapshot) {
	type scratch struct {
		list []uint32
		data []byte // the lists of a chunk
	}
	scratches := make([]scratch, pool.workerCount)
	var usedLength atomic.Uint32
	pool.forEachAccountChunk(snapshot, func(worker int, start, end graph.Index) {
		list, data := scratches[worker].list, scratches[worker].data[:0]
		for account := start; account < end; account++ {
			if next := account + prefetchRowDistance; next < end {
				prefetch.Elements(n.nodes, snapshot.Follows(next))
				prefetch.Elements(n.nodes, snapshot.Followers(next))
			}
			node, follows := n.getNode(account), snapshot.Follows(account)
			if node == noNode {
				continue
			}
			if n.nodes[account]&unstakedFlag != 0 {
				follows = nil
			}
			list = n.mergeNeighbours(list, follows, snapshot.Followers(account))
			n.seeds[node], n.degrees[node] = deriveSeed(snapshot, account), uint32(len(list))
			list = dropUnsampled(list, node, uint32(n.coreSize))
			n.lists[node] = listLocation{uint32(len(data) / n.nodeSize), uint32(len(list))}
			data = appendNodes(data, list, n.nodeSize)
		}
		length := uint32(len(data) / n.nodeSize)
		chunkStart := usedLength.Add(length) - length
		copy(n.listData[int(chunkStart)*n.nodeSize:], data)
		for account := start; account < end; account++ {
			if node := n.getNode(account); node != noNode {
				n.lists[node].start += chunkStart
			}
		}
		scratches[worker] = scratch{list, data}
	})
}

// numberNodes fills nodes and accounts.
func numberNodes(pool *workerPool, weights stakeWeights, followCounts []uint32) *network {
	firstKeys, nodeCount := countNonzero(pool, followCounts)
	n := &network{
		nodes: makeArray[uint32](pool, len(followCounts)), sorter: newSorter(pool, len(followCounts)),
		accounts: makeArray[graph.Index](pool, int(nodeCount)),
	}
	pool.forEachBlock(len(followCounts), func(start, end int) {
		keys := n.sorter.keys[firstKeys[start/blockSize]:]
		for account := start; account < end; account++ {
			if followCount := followCounts[account]; followCount > 0 {
				keys[0], keys = newSortKey(^followCount, uint32(account)), keys[1:]
			} else {
				n.nodes[account] = noNode
			}
			if weights.byAccount[account] == 0 {
				n.nodes[account] |= unstakedFlag
			}
		}
	})
	n.assignNumbers(pool, n.sorter.sortKeys(int(nodeCount)))
	return n
}

// assignNumbers takes the keys (complement of the follow count, account) in node order.
func (n *network) assignNumbers(pool *workerPool, keys []sortKey) {
	pool.forEachBlock(len(keys), func(start, end int) {
		for node := start; node < end; node++ {
			account := keys[node].getPayload()
			n.accounts[node] = graph.Index(account)
			n.nodes[account] |= uint32(node)
		}
	})
}

// mergeNeighbours returns the nodes of follows and of the staked followers, in account order and once
// each. It overwrites buffer.
func (n *network) mergeNeighbours(buffer []uint32, follows, followers []graph.Index) []uint32 {
	list := slices.Grow(buffer[:0], len(follows)+len(followers))[:len(follows)+len(followers)]
	list = list[:mergeAccounts(list, follows, followers)]
	count := uint32(0)
	for _, account := range list { // has no branch, so that the cache misses overlap
		node := n.nodes[account&^unstakedFlag]
		list[count] = node &^ unstakedFlag
		count += 1 - (node&account)/unstakedFlag
	}
	return list[:count]
}

// mergeAccounts writes the union of two ascending lists to merged and returns its length. An account
// that is only in followers gets unstakedFlag, because it counts only if it has a stake.
func mergeAccounts(merged []uint32, follows, followers []graph.Index) (count int) {
	var followIndex, followerIndex uint
	for ; followIndex < uint(len(follows)) && followerIndex < uint(len(followers)); count++ {
		// The sign bits replace a branch that would be mispredicted for every second account.
		followee, follower := uint32(follows[followIndex]), uint32(followers[followerIndex])
		merged[count] = follower + (followee-follower)&uint32(int32(followee-follower)>>31) | (follower-followee)&unstakedFlag
		followIndex += uint(^(follower - followee) >> 31)
		followerIndex += uint(^(followee - follower) >> 31)
	}
	count += copy(merged[count:], mmap.CastSlice[uint32](follows[followIndex:]))
	for _, follower := range followers[followerIndex:] {
		merged[count] = uint32(follower) | unstakedFlag
		count++
	}
	return count
}

// findInnermostNode returns the node with the smallest radius, and the lowest among ties.
func (n *network) findInnermostNode(pool *workerPool, addresses []geometry.Address) uint32 {
	return slices.Min(mapBlocks(pool, len(addresses), func(start, end int) sortKey {
		innermost := ^sortKey(0)
		for account := start; account < end; account++ {
			innermost = min(innermost, newSortKey(uint32(addresses[account].Radius), n.getNode(graph.Index(account))))
		}
		return innermost
	})).getPayload()
}

// deriveSeed returns the source of an account's pseudo-random choices. It comes from the ID, so the
// choices stay the same when a later epoch renumbers the account.
func deriveSeed(snapshot *graph.Snapshot, account graph.Index) uint32 {
	id := snapshot.ID(account)
	return binary.LittleEndian.Uint32(id[len(id)-4:])
}
