package history

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

func newEntry(account uint32, key, epoch uint64) Entry {
	entry := Entry{Account: account, Epoch: epoch}
	binary.LittleEndian.PutUint64(entry.ID[:], key)
	return entry
}

func TestHistoryMatchesMapWhileChunksAreEvictedAndSerialsWrap(t *testing.T) {
	const firstChunk = 1<<32/ChunkSize - 50
	var records [][]Entry
	actual := New(Config{Salt: 3, MaxResidentCount: 4 * ChunkSize, ReadRecord: func(position store.Position) ([]Entry, error) { return records[position], nil }})
	actual.firstChunk = firstChunk
	random, expected := rand.New(rand.NewPCG(1, 2)), map[Key]Entry{}
	for serial := range uint64(200 * ChunkSize) {
		entry := newEntry(random.Uint32N(3), 1+random.Uint64N(3000), serial)
		key := actual.GetKey(entry.Account, entry.ID)
		if found, _, err := actual.Find(entry.Account, entry.ID); err != nil || found != expected[key] {
			t.Fatalf("serial %d: found %v with error %v, expected %v", serial, found, err, expected[key])
		}
		actual.Add(0, entry, 0)
		actual.Add(0, entry, 0)
		expected[key] = entry
		if relocated := actual.chunks.At(random.IntN(actual.chunks.Len())); serial%64 == 0 {
			entries, _ := actual.ReadChunk(relocated)
			records = append(records, slices.Clone(entries))
			actual.RelocateChunk(relocated, store.Position(len(records)-1))
		}
		if actual.chunks.Len() > 12 && actual.ExpireChunk(clock.Instant(1)) {
			maps.DeleteFunc(expected, func(_ Key, stored Entry) bool { return stored.Epoch/ChunkSize < actual.firstChunk-firstChunk })
		}
	}
	listed := map[Key]Entry{}
	for account := range uint32(3) {
		for _, number := range actual.ListChunks(account) {
			entries, _ := actual.ReadChunk(actual.FindChunk(number))
			for _, entry := range entries {
				listed[actual.GetKey(entry.Account, entry.ID)] = entry
			}
		}
	}
	if !maps.Equal(listed, expected) || actual.residentCount > 6*ChunkSize {
		t.Errorf("listed %d entries with %d in memory, expected %d with at most %d", len(listed), actual.residentCount, len(expected), 6*ChunkSize)
	}
}

// BenchmarkEvictedHour adds an hour's entries of a shard at 5,600 messages a second, as a replay does.
func BenchmarkEvictedHour(b *testing.B) {
	const entryCount, lookupCount = 5600 * 3600, 1_000_000
	for b.Loop() {
		readCount, entries := 0, make([]Entry, ChunkSize)
		filled := New(Config{Retention: time.Hour, ReadRecord: func(store.Position) ([]Entry, error) {
			readCount++
			return entries, nil
		}})
		for range entryCount / ChunkSize {
			for index := range entries {
				entries[index] = newEntry(0, rand.Uint64(), 1)
			}
			filled.AddRecord(0, 0, entries, 0)
		}
		for range lookupCount {
			if _, _, err := filled.Find(0, newEntry(0, rand.Uint64(), 1).ID); err != nil {
				b.Fatal(err)
			}
		}
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		b.ReportMetric(float64(statistics.HeapAlloc)/float64(filled.Len()), "bytes/entry")
		b.ReportMetric(float64(readCount), "reads/million-new-keys")
	}
}
