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
			actual.Add(0, entry, 0)
			actual.Add(0, entry, 0)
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

// The follower has seen the first records of the entries, and the leader only their restatement. dc4c931b wrote runs that
// end within that.
func TestRemovalKeepsAnEntryThatWasRestatedFromItsPositionOn(t *testing.T) {
	const entryCount, restatedAt = 40, 100
	for before := store.Position(restatedAt); before <= restatedAt+entryCount; before++ {
		follower := New(Config{ChunkLength: 8})
		for _, start := range []store.Position{0, restatedAt} {
			for key := range uint64(entryCount) {
				follower.Add(0, newEntry(0, key, 1), start+store.Position(key))
			}
		}
		follower.RemoveBefore(before)
		archivedCount := int(before - restatedAt)
		for key := archivedCount; key < entryCount; key++ {
			if _, exists := follower.Find(0, newEntry(0, uint64(key), 1).ID); !exists {
				t.Fatalf("RemoveBefore(%d) has removed entry %d, which was not archived", before, key)
			}
		}
		if expected := entryCount - archivedCount/8*8; follower.Len() != expected {
			t.Errorf("RemoveBefore(%d) has left %d entries, expected %d", before, follower.Len(), expected)
		}
	}
}

// Records have several entries, and the follower has started later, so only the sealed boundaries agree.
func TestRemovalAtASealIsExactInAHistoryWithOtherChunks(t *testing.T) {
	leader, follower := New(Config{ChunkLength: 8}), New(Config{ChunkLength: 8})
	random, count, sealedCount, sealedAt := rand.New(rand.NewPCG(1, 2)), uint64(0), uint64(0), store.Position(0)
	for position := store.Position(1); position < 3000; position++ {
		if position%10 == 3 {
			leader.SealChunk()
			follower.SealChunk()
			sealedCount, sealedAt = count, position
			continue
		}
		for range 1 + random.IntN(12) {
			count++
			if leader.Add(0, newEntry(0, count, 1), position); count > 1 {
				follower.Add(0, newEntry(0, count, 1), position)
			}
		}
		if position%10 != 7 {
			continue
		}
		for name, checked := range map[string]*History{"leader": leader, "follower": follower} {
			checked.RemoveBefore(sealedAt)
			if _, exists := checked.Find(0, newEntry(0, sealedCount+1, 1).ID); !exists || checked.Len() != int(count-sealedCount) {
				t.Fatalf("the %s has %d entries, expected the %d after position %d", name, checked.Len(), count-sealedCount, sealedAt)
			}
		}
	}
}
