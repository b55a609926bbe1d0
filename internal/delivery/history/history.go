// Package history remembers the messages that a relay's accounts have recently had delivered, to
// answer status requests and to recognise repeated idempotency keys.
package history

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/store"
)

// ChunkSize is the number of entries that are expired and compacted together.
const ChunkSize = 256

// KeyPrefixSize is the size of the part of a message ID that depends only on the sender and the
// idempotency key, in bytes.
const KeyPrefixSize = 8

// Key identifies an idempotency key of one account during one run of a relay.
type Key uint64

// Entry describes one delivered message. It holds no pointer.
type Entry struct {
	ID       message.ID
	Epoch    uint64
	Deadline int64  // Unix microseconds
	Account  uint32 // the caller's index of the sender
	Attempts uint32
}

// item is an entry in a chunk. Its ID is zero if a later entry with the same Key replaced it.
type item struct {
	Entry
	previous     uint32 // serial of the account's preceding item
	addedSeconds uint32 // History.getUptime when the entry was first added
}

// Chunk is a run of consecutive entries.
type Chunk struct {
	Position store.Position // the entries can be rebuilt from the log records from here on
	items    []item
	addedAt  clock.Instant // History.getUptime when the newest item was added
}

// Entries yields the chunk's entries.
func (c *Chunk) Entries(yield func(Entry) bool) {
	for index := range c.items {
		if !c.items[index].ID.IsZero() && !yield(c.items[index].Entry) {
			return
		}
	}
}

// accountItems is the list of one account's items, from the newest to the oldest.
type accountItems struct{ newest, count uint32 }

// History is a FIFO of entries with an index by Key. Chunks are numbered from 0 as they are created.
type History struct {
	salt uint64
	// A serial is the low half of chunk number * ChunkSize + index in the chunk. With several
	// indexes, growing one takes little time.
	indexes    [16]index
	accounts   []accountItems
	entryCount int
	chunks     deque.Deque[*Chunk]
	firstChunk uint64
	addedAge   time.Duration
}

// New returns an empty history. The secret salt keeps accounts from causing collisions of Keys.
func New(salt uint64) *History { return &History{salt: salt} }

// Len returns the number of entries.
func (h *History) Len() int { return h.entryCount }

// GetKey returns the Key of a message of account.
func (h *History) GetKey(account uint32, id message.ID) Key {
	return Key(binary.LittleEndian.Uint64(id[:KeyPrefixSize]) ^ fixed.Hash(h.salt+uint64(account)))
}

// Find returns the entry for key, or nil.
func (h *History) Find(key Key) *Entry {
	if selected, offset, found := h.findSlot(key); found {
		return &h.getItem(selected.slots[offset].serial).Entry
	}
	return nil
}

// PrefetchKey loads the part of the index that Find and Add read into the processor's cache.
func (h *History) PrefetchKey(key Key) {
	if selected, hash := h.selectIndex(key); len(selected.slots) > 0 {
		prefetch.Object(&selected.slots[selected.getHome(hash)])
	}
}

// PrefetchAccount is PrefetchKey for what CountEntries and Add read about account.
func (h *History) PrefetchAccount(account uint32) { prefetch.Elements(h.accounts, []uint32{account}) }

// CountEntries returns the number of entries of account, including those that were replaced.
func (h *History) CountEntries(account uint32) int {
	if int(account) >= len(h.accounts) {
		return 0
	}
	return int(h.accounts[account].count)
}

// ListEntries returns the entries of account, oldest first.
func (h *History) ListEntries(account uint32) (entries []Entry) {
	if h.CountEntries(account) == 0 {
		return nil
	}
	serial := h.accounts[account].newest
	for range h.accounts[account].count {
		listed := h.getItem(serial)
		if !listed.ID.IsZero() {
			entries = append(entries, listed.Entry)
		}
		serial = listed.previous
	}
	slices.Reverse(entries)
	return entries
}

func (h *History) selectIndex(key Key) (selected *index, hash uint32) {
	mixed := fixed.Hash(uint64(key))
	return &h.indexes[mixed%uint64(len(h.indexes))], uint32(mixed>>32) | 1
}

func (h *History) findSlot(key Key) (selected *index, offset int, found bool) {
	selected, hash := h.selectIndex(key)
	offset, found = selected.findOffset(hash, func(serial uint32) bool {
		candidate := h.getItem(serial)
		return h.GetKey(candidate.Account, candidate.ID) == key
	})
	return selected, offset, found
}

func (h *History) getItem(serial uint32) *item {
	return &h.chunks.At(int((serial - uint32(h.firstChunk)*ChunkSize) / ChunkSize)).items[serial%ChunkSize]
}

func (h *History) removeEntry(entry *Entry) {
	if selected, offset, found := h.findSlot(h.GetKey(entry.Account, entry.ID)); found {
		selected.deleteSlot(offset)
		h.entryCount--
	}
	entry.ID = message.ID{}
}

// getUptime returns now on a clock that AddAge advances.
func (h *History) getUptime(now clock.Instant) clock.Instant { return now.Add(h.addedAge) }

// AddAge makes every present entry older by age.
func (h *History) AddAge(age time.Duration) { h.addedAge += age }

// Add inserts entry, whose log record is at position, unless it is present.
func (h *History) Add(now clock.Instant, entry Entry, position store.Position) {
	if existing := h.Find(h.GetKey(entry.Account, entry.ID)); existing != nil {
		if *existing == entry {
			return
		}
		h.removeEntry(existing)
	}
	h.appendItem(now, item{Entry: entry, addedSeconds: uint32(h.getUptime(now)/clock.Instant(time.Second)) + 1}, position)
}

func (h *History) appendItem(now clock.Instant, added item, position store.Position) {
	if h.chunks.Len() == 0 || len(h.chunks.Back().items) == ChunkSize {
		h.chunks.PushBack(&Chunk{items: make([]item, 0, ChunkSize), Position: position})
	}
	_, end := h.GetChunkRange()
	chunk := h.chunks.Back()
	serial := uint32(end-1)*ChunkSize + uint32(len(chunk.items))
	selected, hash := h.selectIndex(h.GetKey(added.Account, added.ID))
	selected.insertSlot(slot{hash, serial})
	h.entryCount++
	if missingCount := int(added.Account) + 1 - len(h.accounts); missingCount > 0 {
		h.accounts = append(h.accounts, make([]accountItems, missingCount)...)
	}
	list := &h.accounts[added.Account]
	added.previous, list.newest = list.newest, serial
	list.count++
	chunk.items, chunk.addedAt, chunk.Position = append(chunk.items, added), h.getUptime(now), min(chunk.Position, position)
}

// GetChunkRange returns the number of the oldest chunk, and one more than that of the newest.
func (h *History) GetChunkRange() (first, end uint64) {
	return h.firstChunk, h.firstChunk + uint64(h.chunks.Len())
}

// GetChunk returns a chunk in GetChunkRange.
func (h *History) GetChunk(number uint64) *Chunk { return h.chunks.At(int(number - h.firstChunk)) }

// Policy says how long entries are kept.
type Policy struct {
	Retention time.Duration
	// Above MaxCount entries, those of an account with over ShareCount are kept for only MinRetention.
	MaxCount, ShareCount int
	MinRetention         time.Duration
}

// ExpireChunk drops the oldest chunk if it is due. The entries that policy keeps go to the newest chunk.
func (h *History) ExpireChunk(now clock.Instant, policy Policy) (hasExpired bool) {
	retention := policy.Retention
	if h.entryCount > policy.MaxCount {
		retention = policy.MinRetention
	}
	if h.chunks.Len() == 0 || h.getUptime(now).Sub(h.chunks.Front().addedAt) <= retention {
		return false
	}
	oldest := h.chunks.Front()
	for _, dropped := range oldest.items {
		if !dropped.ID.IsZero() {
			h.removeEntry(&dropped.Entry)
		}
	}
	h.chunks.PopFront()
	h.firstChunk++
	for _, dropped := range oldest.items {
		list := &h.accounts[dropped.Account]
		age := time.Duration(h.getUptime(now)) - time.Duration(dropped.addedSeconds)*time.Second
		isKept := !dropped.ID.IsZero() && int(list.count) <= policy.ShareCount && age < policy.Retention
		list.count--
		if isKept {
			h.appendItem(now, dropped, oldest.Position)
		}
	}
	return true
}
