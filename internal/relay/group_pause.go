package relay

import (
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// After minPause without a tick, clients may have given up on the requests in the machine's sockets. It has read those within resumptionTime.
const minPause, resumptionTime = time.Second, time.Second

// pauseDetector notices that the process has not run. It is safe for one goroutine that ticks and any number that ask.
type pauseDetector struct {
	tickedAt, resumedUntil atomic.Int64 // clock.Instants; 0 before the first tick and pause
}

func (d *pauseDetector) isTickOverdue(now clock.Instant) bool {
	tickedAt := clock.Instant(d.tickedAt.Load())
	return tickedAt != 0 && now.Sub(tickedAt) >= minPause
}

func (d *pauseDetector) recordTick(now clock.Instant) {
	if d.isTickOverdue(now) {
		d.resumedUntil.Store(int64(now.Add(resumptionTime)))
	}
	d.tickedAt.Store(int64(now))
}

// isResuming is also true between the end of a pause and the next tick.
func (d *pauseDetector) isResuming(now clock.Instant) bool {
	return d.isTickOverdue(now) || now < clock.Instant(d.resumedUntil.Load())
}
