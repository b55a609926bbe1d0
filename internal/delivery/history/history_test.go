package history

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestHistoryMatchesMapWhileSerialsWrap(t *testing.T) {
	const firstChunk = 1<<32/ChunkSize - 50
	random, actual, expected := rand.New(rand.NewPCG(1, 2)), New(3), map[Key]Entry{}
	actual.firstChunk = firstChunk
	for serial := range uint64(200 * ChunkSize) {
		entry := Entry{Epoch: serial, Account: random.Uint32N(3)}
		binary.LittleEndian.PutUint64(entry.ID[:], 1+random.Uint64N(3000))
		key := actual.GetKey(entry.Account, entry.ID)
		if earlier, exists := expected[key]; exists != (actual.Find(key) != nil) || exists && *actual.Find(key) != earlier || actual.Len() != len(expected) {
			t.Fatalf("serial %d: found %v among %d entries, expected %v among %d", serial, actual.Find(key), actual.Len(), earlier, len(expected))
		}
		actual.Add(0, entry, 0)
		actual.Add(0, entry, 0)
		if expected[key] = entry; actual.chunks.Len() > 12 && actual.ExpireChunk(clock.Instant(1)) {
			maps.DeleteFunc(expected, func(_ Key, stored Entry) bool { return stored.Epoch/ChunkSize < actual.firstChunk-firstChunk })
		}
	}
}
