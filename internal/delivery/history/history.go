// Package history remembers the messages that a relay's accounts have recently had delivered, to
// answer status requests and to recognise repeated idempotency keys.
//
// It holds the newest of them, at 61 bytes each. A busy relay moves the older ones to package archive.
package history

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/store"
)

// ChunkSize is the most entries that are expired, restated and archived together.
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

// StatusDropped is the Entry.Attempts of a failed message of which only the idempotency key is kept.
const StatusDropped = math.MaxUint32

// Chunk is a run of consecutive entries.
type Chunk struct {
	// Position is the one from which the records rebuild the entries.
	Position store.Position
	entries  []Entry
	previous []uint32      // for each entry, the serial of its account's preceding one
	addedAt  clock.Instant // History.getUptime when the newest entry was delivered
	// lastStated is the position of the latest record that has added or restated one of the entries.
	lastStated store.Position
	isSealed   bool // it takes no more entries
}

// Entries returns the entries, which are read-only.
func (c *Chunk) Entries() []Entry { return c.entries }

// accountList is the list of one account's entries, from the newest to the oldest.
type accountList struct{ newest, count uint32 }

// Config is what a History uses.
type Config struct {
	Salt      uint64 // a secret, which keeps accounts from causing collisions of Keys
	Retention time.Duration
	// ChunkLength is the number of entries in a full chunk, from 1 to ChunkSize.
	ChunkLength int
}

// History is a FIFO of entries with an index by Key. Chunks are numbered from 0 as they are created.
type History struct {
	config Config
	// A serial is the low half of chunk number * ChunkSize + index in the chunk. With many indexes, rebuilding one takes little time.
	indexes    [256]index
	accounts   []accountList
	entryCount int
	chunks     deque.Deque[*Chunk]
	firstChunk uint64
	addedAge   time.Duration
}

// New returns an empty history.
func New(config Config) *History { return &History{config: config} }

// Len returns the number of entries, including those that a later one has replaced.
func (h *History) Len() int { return h.entryCount }

// CountEntries returns how many of those belong to account.
func (h *History) CountEntries(account uint32) int {
	if int(account) >= len(h.accounts) {
		return 0
	}
	return int(h.accounts[account].count)
}

// GetKey returns the Key of a message of account.
func (h *History) GetKey(account uint32, id message.ID) Key {
	return Key(binary.LittleEndian.Uint64(id[:KeyPrefixSize]) ^ fixed.Hash(h.config.Salt+uint64(account)))
}

func (h *History) selectIndex(key Key) (selected *index, hash uint32) {
	mixed := fixed.Hash(uint64(key))
	return &h.indexes[mixed%uint64(len(h.indexes))], uint32(mixed>>32) | 1
}

// PrefetchKey loads the part of the index that Find and Add read into the processor's cache.
func (h *History) PrefetchKey(key Key) {
	if selected, hash := h.selectIndex(key); len(selected.slots) > 0 {
		prefetch.Object(&selected.slots[selected.getHome(hash)])
	}
}

// PrefetchAccount is PrefetchKey for what CountEntries and Add read about account.
func (h *History) PrefetchAccount(account uint32) { prefetch.Elements(h.accounts, []uint32{account}) }

func (h *History) getLiveSerials() serialRange {
	return serialRange{uint32(h.firstChunk) * ChunkSize, uint32(h.chunks.Len()) * ChunkSize}
}

func (h *History) getChunkOffset(serial uint32) int {
	return int((serial - h.getLiveSerials().first) / ChunkSize)
}

// Find returns the newest entry of account whose ID has the Key of id.
func (h *History) Find(account uint32, id message.ID) (found Entry, exists bool) {
	found, chunk := h.findNewest(account, id)
	return found, chunk != nil
}

// findNewest is Find, and returns the entry's chunk or nil.
func (h *History) findNewest(account uint32, id message.ID) (found Entry, foundChunk *Chunk) {
	selected, hash := h.selectIndex(h.GetKey(account, id))
	live, newestOffset := h.getLiveSerials(), uint32(0)
	for _, serial := range selected.appendSerials(make([]uint32, 0, 4), hash, live) {
		chunk := h.chunks.At(h.getChunkOffset(serial))
		entry := &chunk.entries[serial%ChunkSize]
		if entry.Account == account && serial-live.first >= newestOffset && [KeyPrefixSize]byte(entry.ID[:]) == [KeyPrefixSize]byte(id[:]) {
			found, foundChunk, newestOffset = *entry, chunk, serial-live.first
		}
	}
	return found, foundChunk
}

// AgedEntry is an entry, and the age of the newest one of its chunk.
type AgedEntry struct {
	Entry
	Age time.Duration
}

// ListEntries returns the entries of account, oldest first.
func (h *History) ListEntries(now clock.Instant, account uint32) []AgedEntry {
	entries := make([]AgedEntry, h.CountEntries(account))
	if len(entries) == 0 {
		return nil
	}
	serial := h.accounts[account].newest
	for index := range slices.Backward(entries) {
		chunk := h.chunks.At(h.getChunkOffset(serial))
		entries[index], serial = AgedEntry{chunk.entries[serial%ChunkSize], h.MeasureAge(now, chunk)}, chunk.previous[serial%ChunkSize]
	}
	return entries
}

// getUptime returns now on a clock that AddAge advances.
func (h *History) getUptime(now clock.Instant) clock.Instant { return now.Add(h.addedAge) }

// AddAge makes every present entry older by age.
func (h *History) AddAge(age time.Duration) { h.addedAge += age }

// MeasureAge returns the age of the newest entry of chunk.
func (h *History) MeasureAge(now clock.Instant, chunk *Chunk) time.Duration {
	return max(0, h.getUptime(now).Sub(chunk.addedAt))
}

// Add inserts entry, which the record at position states, unless it is the newest with its Key.
func (h *History) Add(deliveredAt clock.Instant, entry Entry, position store.Position) {
	if existing, chunk := h.findNewest(entry.Account, entry.ID); chunk != nil && existing == entry {
		chunk.lastStated = position
		return
	}
	if length := h.config.ChunkLength; h.chunks.Len() == 0 || h.chunks.Back().isSealed || len(h.chunks.Back().entries) == length {
		h.chunks.PushBack(&Chunk{Position: position, entries: make([]Entry, 0, length), previous: make([]uint32, 0, length), addedAt: h.getUptime(deliveredAt)})
	}
	chunk, live := h.chunks.Back(), h.getLiveSerials()
	serial := live.first + live.count - ChunkSize + uint32(len(chunk.entries))
	selected, hash := h.selectIndex(h.GetKey(entry.Account, entry.ID))
	selected.insertSlot(slot{hash, serial}, live)
	list := dense.Locate(&h.accounts, entry.Account)
	chunk.entries, chunk.previous = append(chunk.entries, entry), append(chunk.previous, list.newest)
	chunk.Position, chunk.lastStated, chunk.addedAt = min(chunk.Position, position), position, max(chunk.addedAt, h.getUptime(deliveredAt))
	list.newest = serial
	list.count++
	h.entryCount++
}

// AddRecord inserts the entries of the record at position, which were delivered at least age before now.
func (h *History) AddRecord(now clock.Instant, age time.Duration, entries []Entry, position store.Position) {
	if age > h.config.Retention {
		return
	}
	for index := range entries {
		h.PrefetchKey(h.GetKey(entries[index].Account, entries[index].ID))
	}
	for _, entry := range entries {
		h.Add(now.Add(-age), entry, position)
	}
}

// SealChunk makes the next entry start a chunk, so that RemoveBefore the present position is exact however the chunks are aligned.
func (h *History) SealChunk() {
	if h.chunks.Len() > 0 {
		h.chunks.Back().isSealed = true
	}
}

// RemoveBefore drops the oldest chunks, as long as no record from position on has stated one of their entries. The first
// record of an entry would not do: a History that was rebuilt from a later start has seen only the restatement.
func (h *History) RemoveBefore(position store.Position) {
	for h.chunks.Len() > 0 && h.chunks.Front().lastStated < position {
		h.removeOldestChunk()
	}
}

// GetChunkRange returns the number of the oldest chunk, and one more than that of the newest.
func (h *History) GetChunkRange() (first, end uint64) {
	return h.firstChunk, h.firstChunk + uint64(h.chunks.Len())
}

// FindChunk returns the chunk with that number, or nil if it is not in GetChunkRange.
func (h *History) FindChunk(number uint64) *Chunk {
	if offset := number - h.firstChunk; offset < uint64(h.chunks.Len()) {
		return h.chunks.At(int(offset))
	}
	return nil
}

// ExpireChunk drops the oldest chunk if its retention has ended.
func (h *History) ExpireChunk(now clock.Instant) (hasExpired bool) {
	if h.chunks.Len() == 0 || h.MeasureAge(now, h.chunks.Front()) <= h.config.Retention {
		return false
	}
	h.removeOldestChunk()
	return true
}

func (h *History) removeOldestChunk() {
	oldest := h.chunks.PopFront()
	h.firstChunk++
	h.entryCount -= len(oldest.entries)
	for index := range oldest.entries {
		h.accounts[oldest.entries[index].Account].count--
	}
}
