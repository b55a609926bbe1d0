// Command pebble stores idempotency keys in Pebble as a shard would: each is looked up, is absent, and is then added.
// It is the alternative to package delivery/archive; see journal/aging.md.
//
// Pebble gets every advantage: no write-ahead log, no encryption, no compression and no expiry.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func measureUsage() (processTime time.Duration, peakMiB int64) {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Maxrss >> 10
}

func main() {
	keyCount := flag.Int("keys", 20_000_000, "number of keys")
	accountCount := flag.Uint64("accounts", 75_000, "number of accounts")
	bitsPerKey := flag.Int("filter-bits", 20, "bits of Bloom filter for each key")
	cacheMiB := flag.Int64("cache", 96, "block cache in MiB")
	memtableMiB := flag.Uint64("memtable", 16, "size of a memtable in MiB")
	flag.Parse()
	path, err := os.MkdirTemp("", "pebble")
	check(err)
	defer os.RemoveAll(path)
	options := &pebble.Options{DisableWAL: true, CacheSize: *cacheMiB << 20, MemTableSize: *memtableMiB << 20, FormatMajorVersion: pebble.FormatNewest}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(*bitsPerKey)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	database, err := pebble.Open(path, options)
	check(err)

	random, key, value, batch := rand.New(rand.NewPCG(1, 2)), make([]byte, 24), make([]byte, 18), database.NewBatch()
	var reportedTime, longestCall time.Duration
	const reportCount = 4
	for number := 1; number <= *keyCount; number++ {
		binary.LittleEndian.PutUint64(key, random.Uint64N(*accountCount)*0x9e3779b97f4a7c15)
		binary.LittleEndian.PutUint64(key[16:], random.Uint64())
		startedAt := time.Now()
		if _, _, err := database.Get(key); !errors.Is(err, pebble.ErrNotFound) {
			log.Fatalf("Get of a new key returned %v", err)
		}
		if check(batch.Set(key, value, nil)); number%40 == 0 { // 7 ms of a shard at its peak
			check(batch.Commit(pebble.NoSync))
			batch.Reset()
		}
		if longestCall = max(longestCall, time.Since(startedAt)); number%(*keyCount/reportCount) == 0 {
			processTime, peakMiB := measureUsage()
			metrics := database.Metrics()
			total := metrics.Total()
			fmt.Printf("%d keys: %.1f µs a key, peak memory %d MiB, disk %d MiB, %.0f bytes written a key, %.0f cache misses a thousand keys, longest call %v\n",
				number, float64((processTime-reportedTime).Microseconds())/float64(*keyCount/reportCount), peakMiB, metrics.DiskSpaceUsage()>>20,
				float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(number), 1000*float64(metrics.BlockCache.Misses)/float64(number), longestCall)
			reportedTime, longestCall = processTime, 0
		}
	}
	check(database.Close())
}
