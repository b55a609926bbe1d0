package node

import (
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// HostingIndex records which shard of a relay hosts each account, in each epoch. The relay's nodes
// share it, and it is safe for concurrent use. The zero value is empty.
type HostingIndex struct {
	mutex  sync.Mutex
	tables map[epoch.Tag]*hostingTable
}

// hostingTable has a shardSet for each account of an epoch.
type hostingTable struct {
	words          []atomic.Uint32
	referenceCount int // guarded by HostingIndex.mutex
}

// shardSet has one bit for each shard. After a restore, two shards can claim an account for a moment.
type shardSet uint16

const shardSetBits, accountsPerWord = 16, 2

func (h *HostingIndex) acquireTable(held *epoch.Epoch) *hostingTable {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.tables == nil {
		h.tables = map[epoch.Tag]*hostingTable{}
	}
	table := h.tables[held.Tag]
	if table == nil {
		table = &hostingTable{words: make([]atomic.Uint32, held.Addresses.Len()/accountsPerWord+1)}
		h.tables[held.Tag] = table
	}
	table.referenceCount++
	return table
}

func (h *HostingIndex) releaseTable(tag epoch.Tag) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.tables[tag].referenceCount--
	if h.tables[tag].referenceCount == 0 {
		delete(h.tables, tag)
	}
}

func (t *hostingTable) locate(account graph.Index) (word *atomic.Uint32, shift uint32) {
	return &t.words[account/accountsPerWord], shardSetBits * uint32(account%accountsPerWord)
}

func (t *hostingTable) getShards(account graph.Index) shardSet {
	word, shift := t.locate(account)
	return shardSet(word.Load() >> shift)
}

func (t *hostingTable) setHosting(account graph.Index, shardIndex int, isHosted bool) {
	word, shift := t.locate(account)
	if bit := uint32(1) << shardIndex << shift; isHosted {
		word.Or(bit)
	} else {
		word.And(^bit)
	}
}

func (t *hostingTable) clearShard(shardIndex int) {
	bits := uint32(1<<shardSetBits|1) << shardIndex
	for index := range t.words {
		if word := &t.words[index]; word.Load()&bits != 0 {
			word.And(^bits)
		}
	}
}
