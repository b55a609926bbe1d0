package relay

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	quietGCPercent, busyGCPercent = 15, 100
	// A relay is busy once it has used busyCores in every sample of busyDelay, and until it has used less for
	// quietDelay. One sample would not do, because a collection or a round of keepalives can fill it.
	busyCores  = 0.1
	busyDelay  = time.Second
	quietDelay = 10 * time.Second

	// A busy relay's heap may grow by at most maxHeadroomBytes, or by quietGCPercent if that is more. See journal/aging.md.
	maxHeadroomBytes = 512 << 20
	percentStep      = 5

	// Much of a collection's cost is independent of the heap's size, so even a small one may grow by minHeadroomBytes.
	minHeadroomBytes = 2 << 20

	// heapProfileRate is the bytes allocated for each sample of the heap profile. At Go's default of 512 KiB,
	// the profile's hash table becomes 1.4 MiB of resident memory.
	heapProfileRate = 8 << 20
)

// collectorTuner sets GOGC by load. A quiet relay allocates so little that frequent collections
// cost nothing, while the default lets its heap reach twice the live size. Nor does a large one need that much, because
// half of its heap is tables without pointers. The zero value does nothing.
type collectorTuner struct {
	percent         int
	busyAt, quietAt clock.Instant // when it last was busy, and when a sample last was below busyCores
	applied         int           // percent, after limitPercent
	appliedAt       clock.Instant
	wasBatching     bool // in the previous sample
}

// setHeapProfileRate leaves the rate alone if the environment sets it.
func setHeapProfileRate() {
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate=") {
		runtime.MemProfileRate = heapProfileRate
	}
}

// newCollectorTuner leaves GOGC alone if the environment sets it.
func newCollectorTuner() collectorTuner {
	if os.Getenv("GOGC") != "" {
		return collectorTuner{}
	}
	return collectorTuner{percent: busyGCPercent, applied: busyGCPercent, busyAt: startInstant, quietAt: startInstant}
}

// updatePercent takes the number of cores used since the last call, and reports whether percent
// changed. A relay that batches in two consecutive samples is busy, however little CPU it gets.
func (t *collectorTuner) updatePercent(now clock.Instant, cores float64, isBatching bool) bool {
	previous := t.percent
	if cores < busyCores && !isBatching {
		t.quietAt = now
	}
	switch {
	case previous == 0:
	case now.Sub(t.quietAt) >= busyDelay, isBatching && t.wasBatching:
		t.percent, t.busyAt = busyGCPercent, now
	case now.Sub(t.busyAt) >= quietDelay:
		t.percent = quietGCPercent
	}
	t.wasBatching = isBatching
	return t.percent != previous
}

// limitPercent returns the GOGC for a heap of liveBytes.
func limitPercent(percent int, liveBytes uint64) int {
	limit := 100 * maxHeadroomBytes / max(liveBytes, 1)
	return max(quietGCPercent, int(min(uint64(percent), limit/percentStep*percentStep)))
}

// raisePercent returns the GOGC that leaves a heap of liveBytes at least minHeadroomBytes, up to busyGCPercent.
func raisePercent(percent int, liveBytes uint64) int {
	return max(percent, int(min(100*minHeadroomBytes/max(liveBytes, 1), busyGCPercent))/percentStep*percentStep)
}

// applyPercent follows updatePercent. It also returns the memory of a busy period that has ended to the operating system.
func (t *collectorTuner) applyPercent(now clock.Instant, hasChanged bool) {
	if t.percent == 0 || t.percent == quietGCPercent && !hasChanged && now.Sub(t.appliedAt) < quietDelay {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	liveBytes := samples[0].Value.Uint64()
	percent := raisePercent(limitPercent(t.percent, liveBytes), liveBytes)
	t.appliedAt = now
	if percent != t.applied {
		t.applied = percent
		debug.SetGCPercent(percent)
	}
	if hasChanged && t.percent == quietGCPercent {
		go debug.FreeOSMemory()
	}
}
