// Command engines does the storage work of messages in store.Log or in Pebble, and prints one line
// of measurements. run.py starts many and adds them up.
// Usage: engines log|pebble DIRECTORY STORE_COUNT MESSAGES_PER_SECOND BODY_BYTES START_UNIX_MS SECONDS
//
// A message is one synced outbox write, one synced mailbox write with its watermark, and later an
// unsynced receipt and acknowledgement that make both dead. Arrivals are Poisson and open loop.
package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/store"
)

const liveWriteCount = 20_000

var (
	mutex     sync.Mutex
	origin    = time.Now()
	latencies []time.Duration
	syncs     counter.Counter
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readClock() clock.Instant { return clock.Instant(time.Since(origin)) }

// writeFunc stores one body for each scheduled arrival, and records the latencies once they are synced.
type writeFunc func(arrivals []clock.Instant, nextBody func() []byte)

func openLog(directory *disk.OS, name string, advances *[]func()) writeFunc {
	options := store.Options{Directory: directory, Syncs: &syncs, MinSegmentBytes: 512 << 10, MaxSegmentBytes: 64 << 20, MinRecentBytes: 96 << 10}
	log := must(store.Open(name, options, nil))
	var positions []store.Position
	var waiting []clock.Instant
	var timer *time.Timer
	advance := func() {
		now := readClock()
		for log.Deadline() <= now {
			log.Advance(now)
			must(0, log.Err())
		}
		for len(waiting) > 0 && positions[len(positions)-len(waiting)] < log.Synced() {
			latencies, waiting = append(latencies, now.Sub(waiting[0])), waiting[1:]
		}
		if log.Deadline() != clock.Never {
			timer.Reset(log.Deadline().Sub(now))
		}
	}
	timer = time.AfterFunc(time.Hour, func() { mutex.Lock(); advance(); mutex.Unlock() })
	*advances = append(*advances, advance)
	return func(arrivals []clock.Instant, nextBody func() []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		for range arrivals {
			positions = append(positions, log.Append(nextBody()))
			log.Append(nextBody()[:48])
		}
		if waiting = append(waiting, arrivals...); len(positions) > liveWriteCount+len(waiting) {
			positions = positions[len(positions)-liveWriteCount-len(waiting):]
			log.Trim(positions[0])
		}
		log.ScheduleSync(0)
		advance()
	}
}

func openPebble(path string, memoryBytes uint64) writeFunc {
	database := must(pebble.Open(path, &pebble.Options{MemTableSize: memoryBytes, CacheSize: int64(memoryBytes)}))
	var serial uint64
	var scratch [10]byte
	buildKey := func(table byte, serial uint64) []byte {
		return binary.BigEndian.AppendUint64(append(scratch[:0], table, byte(serial%50)), serial)
	}
	return func(arrivals []clock.Instant, nextBody func() []byte) {
		batch := database.NewBatch()
		for range arrivals {
			serial++
			must(0, batch.Set(buildKey('m', serial), nextBody(), nil))
			must(0, batch.Set(buildKey('w', serial%5000), nextBody()[:24], nil))
			must(0, batch.Delete(buildKey('m', serial-liveWriteCount), nil))
		}
		must(0, batch.Commit(pebble.Sync))
		must(0, batch.Close())
		syncs.Increment()
		for _, arrival := range arrivals {
			latencies = append(latencies, readClock().Sub(arrival))
		}
	}
}

func readCPU() int64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func readProcField(file, name string) string {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("/proc/self/"+file))), "\n"+name)
	return strings.Fields(rest)[0]
}

func main() {
	getArgument := func(index int) int { return must(strconv.Atoi(os.Args[index])) }
	storeCount, writeRate, bodySize := getArgument(3), 2*getArgument(4), getArgument(5)+100
	if text := os.Getenv("PACING"); text != "" { store.PacingFactor = time.Duration(must(strconv.Atoi(text))) } // TEMPORARY
	var advances []func()
	directory := must(disk.OpenOS(os.Args[2], func(completion func(clock.Instant)) {
		mutex.Lock()
		defer mutex.Unlock()
		completion(readClock())
		for _, advance := range advances {
			advance()
		}
	}))
	noise := make([]byte, 256<<10)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	nextBody := func() []byte { return noise[rand.IntN(len(noise)-bodySize):][:bodySize] }
	var writers []writeFunc
	for index := range storeCount {
		if os.Args[1] == "log" {
			writers = append(writers, openLog(directory, strconv.Itoa(index), &advances))
		} else {
			writers = append(writers, openPebble(os.Args[2]+"/pebble", uint64(min(1+writeRate/1000, 64))<<20))
		}
	}
	for range 40 / storeCount { // creates the files and reaches the steady write path
		for _, write := range writers {
			write([]clock.Instant{0}, nextBody)
			time.Sleep(rand.N(100 * time.Millisecond))
		}
	}
	time.Sleep(time.Until(time.UnixMilli(int64(getArgument(6)))))
	mutex.Lock()
	latencies, syncs.Value = nil, 0
	mutex.Unlock()
	start, startCPU := readClock(), readCPU()
	end := start.Add(time.Duration(getArgument(7)) * time.Second)
	var group sync.WaitGroup
	for _, write := range writers {
		group.Go(func() {
			var arrivals []clock.Instant
			drawGap := func() time.Duration { return time.Duration(rand.ExpFloat64() * 1e9 / float64(writeRate)) }
			for next := start.Add(drawGap()); next < end; arrivals = arrivals[:0] {
				time.Sleep(next.Sub(readClock()))
				for now := readClock(); next <= now && next < end && len(arrivals) < 1000; next = next.Add(drawGap()) {
					arrivals = append(arrivals, next)
				}
				write(arrivals, nextBody)
			}
		})
	}
	group.Wait()
	time.Sleep(time.Second)
	mutex.Lock()
	fmt.Print(len(latencies), readCPU()-startCPU, syncs.Value, " ", readProcField("status", "RssAnon:"), " ", readProcField("io", "write_bytes:"))
	for range 2000 {
		fmt.Print(" ", int64(latencies[rand.IntN(len(latencies))]))
	}
}
