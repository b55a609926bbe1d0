// Package history remembers the messages that a relay's accounts have recently had delivered, to
// answer status requests and to recognise repeated idempotency keys.
package history

import (
	"encoding/binary"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/message"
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
	ID       message.ID // zero if a later entry with the same Key replaced this one
	Epoch    uint64
	Deadline int64  // Unix microseconds
	Account  uint32 // the caller's index of the sender
	Attempts uint32
}

// Chunk is a run of consecutive entries.
type Chunk struct {
	Entries  []Entry
	Position store.Position // Entries can be rebuilt from the log records from here on
	addedAt  clock.Instant  // of the newest entry
}

// History is a FIFO of entries with an index by Key. Chunks are numbered from 0 as they are created.
type History struct {
	salt uint64
	// A serial is the low half of chunk number * ChunkSize + index in the chunk. With several
	// indexes, growing one takes little time.
	indexes    [16]index
	entryCount int
	chunks     deque.Deque[*Chunk]
	firstChunk uint64
	addedAge   time.Duration // every stored instant includes its value at the time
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
		return h.getEntry(selected.slots[offset].serial)
	}
	return nil
}

func (h *History) selectIndex(key Key) (selected *index, hash uint32) {
	mixed := fixed.Hash(uint64(key))
	return &h.indexes[mixed%uint64(len(h.indexes))], uint32(mixed>>32) | 1
}

func (h *History) findSlot(key Key) (selected *index, offset int, found bool) {
	selected, hash := h.selectIndex(key)
	offset, found = selected.findOffset(hash, func(serial uint32) bool {
		entry := h.getEntry(serial)
		return h.GetKey(entry.Account, entry.ID) == key
	})
	return selected, offset, found
}

func (h *History) getEntry(serial uint32) *Entry {
	return &h.chunks.At(int((serial - uint32(h.firstChunk)*ChunkSize) / ChunkSize)).Entries[serial%ChunkSize]
}

func (h *History) removeEntry(entry *Entry) {
	if selected, offset, found := h.findSlot(h.GetKey(entry.Account, entry.ID)); found {
		selected.deleteSlot(offset)
		h.entryCount--
	}
	entry.ID = message.ID{}
}

// Add inserts entry, whose log record is at position, unless it is present.
func (h *History) Add(now clock.Instant, entry Entry, position store.Position) {
	key := h.GetKey(entry.Account, entry.ID)
	if existing := h.Find(key); existing != nil {
		if *existing == entry {
			return
		}
		h.removeEntry(existing)
	}
	if h.chunks.Len() == 0 || len(h.chunks.Back().Entries) == ChunkSize {
		h.chunks.PushBack(&Chunk{Entries: make([]Entry, 0, ChunkSize), Position: position})
	}
	_, end := h.GetChunkRange()
	chunk := h.chunks.Back()
	selected, hash := h.selectIndex(key)
	selected.insertSlot(slot{hash, uint32(end-1)*ChunkSize + uint32(len(chunk.Entries))})
	h.entryCount++
	chunk.Entries, chunk.addedAt = append(chunk.Entries, entry), now.Add(h.addedAge)
}

// AddAge makes every present entry older by age.
func (h *History) AddAge(age time.Duration) { h.addedAge += age }

// GetChunkRange returns the number of the oldest chunk, and one more than that of the newest.
func (h *History) GetChunkRange() (first, end uint64) {
	return h.firstChunk, h.firstChunk + uint64(h.chunks.Len())
}

// GetChunk returns a chunk in GetChunkRange.
func (h *History) GetChunk(number uint64) *Chunk { return h.chunks.At(int(number - h.firstChunk)) }

// ExpireChunk drops the oldest chunk if all of its entries were added before cutoff.
func (h *History) ExpireChunk(cutoff clock.Instant) (hasExpired bool) {
	if h.chunks.Len() == 0 || h.chunks.Front().addedAt >= cutoff.Add(h.addedAge) {
		return false
	}
	for _, entry := range h.chunks.Front().Entries {
		h.removeEntry(&entry)
	}
	h.chunks.PopFront()
	h.firstChunk++
	return true
}
