package relay

import (
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

// startInstant leaves room for state machines to treat the zero Instant as long past.
const startInstant = clock.Instant(time.Hour)

// maxUnexplainedDrift is how far the wall clock may move against Go's monotonic clock before
// systemClock checks for a suspend. A shorter suspend is counted with the next one.
const maxUnexplainedDrift = 100 * time.Millisecond

// systemClock is a monotonic clock that includes the time that the machine was suspended.
//
// Go's monotonic clock stops during a suspend, and the kernel's other clocks cost a system call.
// The wall clock jumps ahead at a resume, so only such a jump makes it ask the kernel.
type systemClock struct {
	started              time.Time
	readSuspendedTime    func() time.Duration // since boot
	initialSuspendedTime time.Duration
	latest               atomic.Pointer[suspendReading]
}

type suspendReading struct{ drift, suspendedTime time.Duration }

func newSystemClock(readSuspendedTime func() time.Duration) *systemClock {
	c := &systemClock{started: time.Now(), readSuspendedTime: readSuspendedTime, initialSuspendedTime: readSuspendedTime()}
	c.latest.Store(&suspendReading{})
	return c
}

// readClocks returns the current instant and calendar time. It is safe for concurrent use.
func (c *systemClock) readClocks() (clock.Instant, time.Time) {
	now := time.Now()
	wall := now.Round(0)
	return c.convertToInstant(now.Sub(c.started), wall.Sub(c.started)), wall
}

func (c *systemClock) readClock() clock.Instant {
	now, _ := c.readClocks()
	return now
}

// describeBoot takes the disk.Directory.BootID of the machine.
func (c *systemClock) describeBoot(bootID uint64) clock.Boot {
	uptime := rawio.ReadUptime()
	return clock.Boot{ID: uint32(bootID), StartedAt: c.readClock().Add(-uptime)}
}

// convertToInstant takes the time since the start on Go's monotonic clock and on the wall clock.
func (c *systemClock) convertToInstant(elapsed, wallElapsed time.Duration) clock.Instant {
	reading, drift := c.latest.Load(), wallElapsed-elapsed
	if (drift - reading.drift).Abs() > maxUnexplainedDrift {
		reading = &suspendReading{drift, max(reading.suspendedTime, c.readSuspendedTime()-c.initialSuspendedTime)}
		c.latest.Store(reading)
	}
	return startInstant.Add(elapsed + reading.suspendedTime)
}
