package relay

import (
	"os"
	"runtime/debug"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	quietGCPercent, busyGCPercent = 25, 100
	// A relay is busy from when it uses busyCores until it has used less for quietDelay.
	busyCores  = 0.1
	quietDelay = 10 * time.Second
)

// collectorTuner sets GOGC by load. A quiet relay allocates so little that frequent collections
// cost nothing, while the default lets its heap reach twice the live size. The zero value does nothing.
type collectorTuner struct {
	percent int
	busyAt  clock.Instant
}

// newCollectorTuner leaves GOGC alone if the environment sets it.
func newCollectorTuner() collectorTuner {
	if os.Getenv("GOGC") != "" {
		return collectorTuner{}
	}
	return collectorTuner{percent: busyGCPercent, busyAt: startInstant}
}

// updatePercent takes the number of cores used since the last call, and reports whether percent
// changed. A relay that batches is busy however little CPU it gets.
func (t *collectorTuner) updatePercent(now clock.Instant, cores float64, isBatching bool) bool {
	previous := t.percent
	switch {
	case previous == 0:
	case cores >= busyCores || isBatching:
		t.percent, t.busyAt = busyGCPercent, now
	case now.Sub(t.busyAt) >= quietDelay:
		t.percent = quietGCPercent
	}
	return t.percent != previous
}

// applyPercent also returns the memory of a busy period that has ended to the operating system.
func (t *collectorTuner) applyPercent() {
	if debug.SetGCPercent(t.percent); t.percent == quietGCPercent {
		go debug.FreeOSMemory()
	}
}
