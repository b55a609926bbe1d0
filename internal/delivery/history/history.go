// Package history remembers the messages that a relay's accounts have recently had delivered, to
// answer status requests and to recognise repeated idempotency keys.
//
// An entry takes 40 bytes, and its index about 21. Once a log record holds a chunk of entries, the
// chunk can be evicted. Only the index then stays in memory, and a lookup that matches it reads the record.
package history

import (
	"encoding/binary"
	"fmt"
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

// ChunkSize is the number of entries that are expired, compacted and evicted together.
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

// link puts an entry in the list of its account.
type link struct {
	account  uint32
	previous uint32 // serial of the account's preceding entry
}

// Chunk is a run of consecutive entries.
type Chunk struct {
	// Position is that of the record with the entries if the chunk is evicted. Otherwise they can be
	// rebuilt from the records from there on.
	Position store.Position
	entries  []Entry // nil if the chunk is evicted
	links    []link
	addedAt  clock.Instant // History.getUptime when the newest entry was delivered
}

// IsEvicted reports whether the chunk's entries are only in the log.
func (c *Chunk) IsEvicted() bool { return c.entries == nil }

// Len returns the number of entries.
func (c *Chunk) Len() int { return len(c.links) }

// accountList is the list of one account's entries, from the newest to the oldest.
type accountList struct{ newest, count uint32 }

// Config is what a History uses.
type Config struct {
	Salt      uint64 // a secret, which keeps accounts from causing collisions of Keys
	Retention time.Duration
	// Above MaxResidentCount entries in memory, chunks are evicted.
	MaxResidentCount int
	// ReadRecord returns the entries of the record at position. They are valid until the next call.
	ReadRecord func(position store.Position) ([]Entry, error)
}

// History is a FIFO of entries with an index by Key. Chunks are numbered from 0 as they are created.
type History struct {
	config Config
	// A serial is the low half of chunk number * ChunkSize + index in the chunk. With many indexes, rebuilding
	// one takes little time, and a new key matches one of 20 million others once in 27,000 lookups.
	indexes                   [256]index
	accounts                  []accountList
	entryCount, residentCount int
	chunks                    deque.Deque[*Chunk]
	firstChunk                uint64
	addedAge                  time.Duration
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
func (h *History) Find(account uint32, id message.ID) (found Entry, exists bool, err error) {
	return h.findEntry(account, id, h.ReadChunk)
}

func (h *History) findEntry(account uint32, id message.ID, readChunk func(*Chunk) ([]Entry, error)) (found Entry, exists bool, err error) {
	selected, hash := h.selectIndex(h.GetKey(account, id))
	live, newestOffset := h.getLiveSerials(), uint32(0)
	for _, serial := range selected.appendSerials(make([]uint32, 0, 4), hash, live) {
		chunk, index := h.chunks.At(h.getChunkOffset(serial)), int(serial%ChunkSize)
		if chunk.links[index].account != account || serial-live.first < newestOffset {
			continue
		}
		entries, err := readChunk(chunk)
		if err != nil {
			return Entry{}, false, err
		}
		if index < len(entries) && [KeyPrefixSize]byte(entries[index].ID[:]) == [KeyPrefixSize]byte(id[:]) {
			found, exists, newestOffset = entries[index], true, serial-live.first
		}
	}
	return found, exists, nil
}

// ReadChunk returns the entries of chunk. They are valid until the next call.
func (h *History) ReadChunk(chunk *Chunk) ([]Entry, error) {
	if !chunk.IsEvicted() {
		return chunk.entries, nil
	}
	entries, err := h.config.ReadRecord(chunk.Position)
	if err == nil && len(entries) != len(chunk.links) {
		err = fmt.Errorf("the record at log position %d has %d history entries, expected %d", chunk.Position, len(entries), len(chunk.links))
	}
	return entries, err
}

func getResidentEntries(chunk *Chunk) ([]Entry, error) { return chunk.entries, nil }

// ListChunks returns the ascending numbers of the chunks that have entries of account.
func (h *History) ListChunks(account uint32) (numbers []uint64) {
	if h.CountEntries(account) == 0 {
		return nil
	}
	serial := h.accounts[account].newest
	for range h.accounts[account].count {
		offset := h.getChunkOffset(serial)
		if number := h.firstChunk + uint64(offset); len(numbers) == 0 || numbers[len(numbers)-1] != number {
			numbers = append(numbers, number)
		}
		serial = h.chunks.At(offset).links[serial%ChunkSize].previous
	}
	slices.Reverse(numbers)
	return numbers
}

// getUptime returns now on a clock that AddAge advances.
func (h *History) getUptime(now clock.Instant) clock.Instant { return now.Add(h.addedAge) }

// AddAge makes every present entry older by age.
func (h *History) AddAge(age time.Duration) { h.addedAge += age }

// MeasureAge returns the age of the newest entry of chunk.
func (h *History) MeasureAge(now clock.Instant, chunk *Chunk) time.Duration {
	return max(0, h.getUptime(now).Sub(chunk.addedAt))
}

// Add inserts entry, whose log record is at position, unless it is in memory already.
func (h *History) Add(deliveredAt clock.Instant, entry Entry, position store.Position) {
	if existing, _, _ := h.findEntry(entry.Account, entry.ID, getResidentEntries); existing == entry {
		return
	}
	if h.chunks.Len() == 0 || len(h.chunks.Back().links) == ChunkSize {
		h.appendChunk(deliveredAt, position).entries = make([]Entry, 0, ChunkSize)
	}
	chunk := h.chunks.Back()
	chunk.entries, chunk.Position = append(chunk.entries, entry), min(chunk.Position, position)
	chunk.addedAt = max(chunk.addedAt, h.getUptime(deliveredAt))
	h.residentCount++
	h.indexEntry(&entry)
}

// AddRecord inserts the entries of the record at position, which were delivered at least age before now.
func (h *History) AddRecord(now clock.Instant, age time.Duration, entries []Entry, position store.Position) {
	switch {
	case age > h.config.Retention:
	case len(entries) == ChunkSize && h.residentCount >= h.config.MaxResidentCount:
		if original := h.findOriginal(entries); original != nil {
			h.RelocateChunk(original, position)
			return
		}
		h.appendChunk(now.Add(-age), position)
		for index := range entries {
			h.PrefetchKey(h.GetKey(entries[index].Account, entries[index].ID))
		}
		for index := range entries {
			h.indexEntry(&entries[index])
		}
	default:
		for _, entry := range entries {
			h.Add(now.Add(-age), entry, position)
		}
	}
}

// findOriginal returns the chunk of which entries, a whole chunk, is a copy, or nil. A follower sees a copy in each pass
// of its leader's compaction, and would otherwise count the entries once for each. It reads nothing from the log.
func (h *History) findOriginal(entries []Entry) *Chunk {
	listSerials := func(entry *Entry) []uint32 {
		selected, hash := h.selectIndex(h.GetKey(entry.Account, entry.ID))
		return selected.appendSerials(nil, hash, h.getLiveSerials())
	}
	for _, first := range listSerials(&entries[0]) {
		chunk := h.chunks.At(h.getChunkOffset(first))
		isCopy := first%ChunkSize == 0 && len(chunk.links) == ChunkSize && (chunk.IsEvicted() || slices.Equal(chunk.entries, entries))
		for index := 0; isCopy && index < ChunkSize; index++ {
			isCopy = chunk.links[index].account == entries[index].Account && slices.Contains(listSerials(&entries[index]), first+uint32(index))
		}
		if isCopy {
			return chunk
		}
	}
	return nil
}

func (h *History) appendChunk(deliveredAt clock.Instant, position store.Position) *Chunk {
	h.chunks.PushBack(&Chunk{Position: position, links: make([]link, 0, ChunkSize), addedAt: h.getUptime(deliveredAt)})
	return h.chunks.Back()
}

// indexEntry makes entry the next one of the newest chunk.
func (h *History) indexEntry(entry *Entry) {
	chunk, live := h.chunks.Back(), h.getLiveSerials()
	serial := live.first + live.count - ChunkSize + uint32(len(chunk.links))
	selected, hash := h.selectIndex(h.GetKey(entry.Account, entry.ID))
	selected.insertSlot(slot{hash, serial}, live)
	list := dense.Locate(&h.accounts, entry.Account)
	chunk.links = append(chunk.links, link{entry.Account, list.newest})
	list.newest = serial
	list.count++
	h.entryCount++
}

// RelocateChunk records that the record at position now holds exactly the entries of chunk, and evicts
// the chunk if too many entries are in memory.
func (h *History) RelocateChunk(chunk *Chunk, position store.Position) {
	chunk.Position = position
	if h.residentCount > h.config.MaxResidentCount && chunk != h.chunks.Back() && len(chunk.entries) == len(chunk.links) {
		h.residentCount -= len(chunk.entries)
		chunk.entries = nil
	}
}

// DropEvictedBefore empties the evicted chunks whose records precede start, and so can no longer be read. Their
// entries count until they expire.
func (h *History) DropEvictedBefore(start store.Position) {
	for chunk := range h.chunks.Iter() {
		if chunk.IsEvicted() && chunk.Position < start {
			chunk.entries = []Entry{}
		}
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
	oldest := h.chunks.PopFront()
	h.firstChunk++
	h.entryCount -= len(oldest.links)
	h.residentCount -= len(oldest.entries)
	for _, dropped := range oldest.links {
		h.accounts[dropped.account].count--
	}
	return true
}
