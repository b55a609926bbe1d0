package history

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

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
		if expected[key] = entry; actual.chunks.Len() > 12 && actual.ExpireChunk(clock.Instant(1), Policy{}) {
			maps.DeleteFunc(expected, func(_ Key, stored Entry) bool { return stored.Epoch/ChunkSize < actual.firstChunk-firstChunk })
		}
	}
	for account := range uint32(3) {
		for _, entry := range actual.ListEntries(account) {
			key := actual.GetKey(account, entry.ID)
			if expected[key] != entry {
				t.Fatalf("ListEntries(%d) has %v, expected %v", account, entry, expected[key])
			}
			delete(expected, key)
		}
	}
	if len(expected) > 0 {
		t.Errorf("ListEntries omits %d entries", len(expected))
	}
}

func TestBusyAccountDoesNotShortenTheRetentionOfAQuietOne(t *testing.T) {
	const quiet, busy = 0, 1
	policy := Policy{Retention: time.Hour, MaxCount: 1000, ShareCount: 64, MinRetention: 270 * time.Second}
	history, first := New(3), Entry{ID: [16]byte{1}, Account: quiet}
	history.Add(1, first, 0)
	for second := range 3600 + 600 {
		now := clock.Instant(time.Duration(second) * time.Second)
		for index := range 10 {
			entry := Entry{Account: busy}
			binary.LittleEndian.PutUint64(entry.ID[:], uint64(second*10+index+1))
			history.Add(now, entry, 0)
			history.ExpireChunk(now, policy)
		}
		isKept := history.Find(history.GetKey(quiet, first.ID)) != nil
		if second <= 3600 && !isKept || second >= 3600+330 && isKept || history.Len() > 2700+2*ChunkSize {
			t.Fatalf("after %d s the quiet account's entry is kept: %t, among %d entries", second, isKept, history.Len())
		}
	}
}
