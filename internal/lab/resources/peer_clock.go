package resources

import (
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	tickInterval = 5 * time.Millisecond
	// maxRunnableCount goroutines are a few milliseconds of work.
	maxRunnableCount = 256
)

// peerClock is the time of all peers. It stops while they wait for processors: real relays would not share those, and
// peers that took the wait for each other's failure would repair their rings until the process collapsed.
type peerClock struct {
	tick atomic.Int64

	mutex  sync.Mutex
	timers map[int64][]func() // by tick
}

func newPeerClock() *peerClock {
	c := &peerClock{timers: map[int64][]func(){}}
	c.tick.Store(int64(time.Hour / tickInterval)) // the state machines treat instant 0 as long past
	return c
}

func (c *peerClock) readClock() clock.Instant {
	return clock.Instant(c.tick.Load() * int64(tickInterval))
}

// readWallClock is a clock.Wall that agrees with the real one at the present instant.
func (c *peerClock) readWallClock(instant clock.Instant) time.Time {
	return time.Now().Add(instant.Sub(c.readClock()))
}

// addTimer starts expire on a goroutine at the first later tick that is not before deadline.
func (c *peerClock) addTimer(deadline clock.Instant, expire func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tick := max(int64(deadline.Add(tickInterval-1))/int64(tickInterval), c.tick.Load()+1)
	c.timers[tick] = append(c.timers[tick], expire)
}

// run advances the clock until isStopped is set.
func (c *peerClock) run(isStopped *atomic.Bool) {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for range time.Tick(tickInterval) {
		if metrics.Read(runnable); isStopped.Load() {
			return
		} else if runnable[0].Value.Uint64() > maxRunnableCount {
			continue
		}
		c.mutex.Lock()
		tick := c.tick.Add(1)
		expired := c.timers[tick]
		delete(c.timers, tick)
		c.mutex.Unlock()
		for _, expire := range expired {
			go expire()
		}
	}
}
