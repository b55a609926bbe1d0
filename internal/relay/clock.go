package relay

import (
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// startInstant leaves space for state machines to treat the zero Instant as long past.
const startInstant = clock.Instant(time.Hour)

// maxUnexplainedDrift is how far the wall clock may move against Go's monotonic clock before
// systemClock checks for a suspend. A shorter suspend is counted with the next one.
const maxUnexplainedDrift = 100 * time.Millisecond

// systemClock is a monotonic clock that includes the time that the machine was suspended.
//
// Go's monotonic clock stops during a suspend, and the kernel's other clocks cost a system call.
// The wall clock jumps ahead at a resume, so only such a jump makes it ask the kernel.
type systemClock struct {
	source               Clock
	initialRunningTime   time.Duration
	initialCalendar      time.Time
	initialSuspendedTime time.Duration
	latest               atomic.Pointer[suspendReading]
}

type suspendReading struct{ drift, suspendedTime time.Duration }

func newSystemClock(source Clock) *systemClock {
	c := &systemClock{source: source, initialSuspendedTime: source.ReadSuspendedTime()}
	c.initialRunningTime, c.initialCalendar = source.ReadClocks()
	c.latest.Store(&suspendReading{})
	return c
}

// readClocks returns the current instant and calendar time. It is safe for concurrent use.
func (c *systemClock) readClocks() (clock.Instant, time.Time) {
	runningTime, calendar := c.source.ReadClocks()
	return c.convertToInstant(runningTime-c.initialRunningTime, calendar.Sub(c.initialCalendar)), calendar
}

func (c *systemClock) readClock() clock.Instant {
	now, _ := c.readClocks()
	return now
}

func (c *systemClock) readCalendar() time.Time {
	_, calendar := c.source.ReadClocks()
	return calendar
}

// describeBoot takes the disk.Directory.BootID of the machine.
func (c *systemClock) describeBoot(bootID uint64) clock.Boot {
	uptime := c.source.ReadUptime()
	return clock.Boot{ID: uint32(bootID), StartedAt: c.readClock().Add(-uptime)}
}

// convertToInstant takes the time since the start on Go's monotonic clock and on the wall clock.
func (c *systemClock) convertToInstant(elapsed, wallElapsed time.Duration) clock.Instant {
	reading, drift := c.latest.Load(), wallElapsed-elapsed
	if (drift - reading.drift).Abs() > maxUnexplainedDrift {
		reading = &suspendReading{drift, max(reading.suspendedTime, c.source.ReadSuspendedTime()-c.initialSuspendedTime)}
		c.latest.Store(reading)
	}
	return startInstant.Add(elapsed + reading.suspendedTime)
}
