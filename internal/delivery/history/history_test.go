package history

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

func newEntry(account uint32, key, epoch uint64) Entry {
	entry := Entry{Account: account, Epoch: epoch}
	binary.LittleEndian.PutUint64(entry.ID[:], key)
	return entry
}

func TestHistoryMatchesMapWhileChunksExpireAndSerialsWrap(t *testing.T) {
	const firstChunk = 1<<32/ChunkSize - 50
	for _, chunkLength := range []uint64{ChunkSize, 100} {
		actual := New(Config{Salt: 3, ChunkLength: int(chunkLength)})
		actual.firstChunk = firstChunk
		random, expected := rand.New(rand.NewPCG(1, 2)), map[Key]Entry{}
		for serial := range 200 * chunkLength {
			entry := newEntry(random.Uint32N(3), 1+random.Uint64N(3000), serial)
			key := actual.GetKey(entry.Account, entry.ID)
			if found, _ := actual.Find(entry.Account, entry.ID); found != expected[key] {
				t.Fatalf("serial %d: found %v, expected %v", serial, found, expected[key])
			}
			actual.Add(0, entry, 0, 0)
			actual.Add(0, entry, 0, 0)
			expected[key] = entry
			if actual.chunks.Len() > 12 && actual.ExpireChunk(clock.Instant(1)) {
				maps.DeleteFunc(expected, func(_ Key, stored Entry) bool { return stored.Epoch/chunkLength < actual.firstChunk-firstChunk })
			}
		}
		listed := map[Key]Entry{}
		for account := range uint32(3) {
			for _, entry := range actual.ListEntries(0, account) {
				listed[actual.GetKey(entry.Account, entry.ID)] = entry.Entry
			}
		}
		if !maps.Equal(listed, expected) {
			t.Errorf("listed %d entries, expected %d", len(listed), len(expected))
		}
	}
}

// Records have several entries, and the follower has started later, so no two boundaries need agree.
func TestRemovalLosesNoEntryInAHistoryWithOtherChunks(t *testing.T) {
	const chunkLength = 8
	leader, follower := New(Config{ChunkLength: chunkLength}), New(Config{ChunkLength: chunkLength})
	random, archived, count := rand.New(rand.NewPCG(1, 2)), map[Entry]bool{}, uint64(0)
	for position := store.Position(1); position < 3000; position++ {
		for range 1 + random.IntN(12) {
			count++
			if leader.Add(0, newEntry(0, count, 1), position, position); count > 3 {
				follower.Add(0, newEntry(0, count, 1), position, position)
			}
		}
		if end, before := leader.PlanRemoval(random.IntN(10 * chunkLength)); before != 0 {
			for number, _ := leader.GetChunkRange(); number < end; number++ {
				for _, entry := range leader.FindChunk(number).Entries() {
					archived[entry] = true
				}
			}
			leader.RemoveBefore(before)
			follower.RemoveBefore(before)
		}
	}
	for name, checked := range map[string]*History{"leader": leader, "follower": follower} {
		for key := uint64(4); key <= count; key++ {
			if _, exists := checked.Find(0, newEntry(0, key, 1).ID); !exists && !archived[newEntry(0, key, 1)] {
				t.Fatalf("the %s has removed entry %d, which was not archived", name, key)
			}
		}
		if checked.Len() > 20*chunkLength {
			t.Errorf("the %s has %d entries left", name, checked.Len())
		}
	}
}
