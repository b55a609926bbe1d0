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

// hostingTable has one byte for each account of an epoch: 0, or one more than the index of its shard.
type hostingTable struct {
	words          []atomic.Uint32
	referenceCount int // guarded by HostingIndex.mutex
}

const accountsPerWord = 4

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
	return &t.words[account/accountsPerWord], 8 * uint32(account%accountsPerWord)
}

func (t *hostingTable) findShard(account graph.Index) (index int, found bool) {
	word, shift := t.locate(account)
	value := uint8(word.Load() >> shift)
	return int(value) - 1, value != 0
}

// setHosting does not erase another shard's entry, because an account's new shard may report first.
func (t *hostingTable) setHosting(account graph.Index, index int, isHosted bool) {
	word, shift := t.locate(account)
	for {
		previous := word.Load()
		next := previous &^ (0xff << shift)
		if isHosted {
			next |= uint32(index+1) << shift
		} else if int(uint8(previous>>shift)) != index+1 {
			return
		}
		if word.CompareAndSwap(previous, next) {
			return
		}
	}
}
