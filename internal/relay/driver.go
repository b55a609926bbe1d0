package relay

import (
	"context"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

// driver runs a node in real time.
//
// There is no event-loop goroutine. Whichever goroutine has input takes the mutex and runs the
// state machines itself, because a hand-off to another goroutine can cost a thread wake-up.
type driver struct {
	started time.Time
	fail    context.CancelCauseFunc // stops the relay

	mutex      sync.Mutex
	node       *node.Node
	output     *conditionedOutput
	timer      *rawio.Timer
	deadline   clock.Instant // that timer is set to
	stopped    bool
	processors processorScaler
}

// startInstant leaves room for state machines to treat the zero Instant as long past.
const startInstant = clock.Instant(time.Hour)

func (d *driver) readClock() clock.Instant { return startInstant.Add(time.Since(d.started)) }

// readWallClock is the node's clock.Wall.
func (d *driver) readWallClock(instant clock.Instant) time.Time {
	now := time.Now()
	return now.Add(instant.Sub(startInstant) - now.Sub(d.started) + d.output.conditions.ClockOffset.Duration).Round(0)
}

// run calls input under the mutex, then does the work that it caused.
func (d *driver) run(input func(now clock.Instant)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.readClock()
	d.output.now = now
	input(now)
	if !d.stopped {
		d.advance(now)
	}
}

// post is run for completions of background work, which are dropped once the relay has stopped.
func (d *driver) post(completion func(now clock.Instant)) {
	d.run(func(now clock.Instant) {
		if !d.stopped {
			completion(now)
		}
	})
}

func (d *driver) offload(work func(), done func(now clock.Instant)) {
	go func() {
		work()
		d.post(done)
	}()
}

func (d *driver) advance(now clock.Instant) {
	d.node.Advance(now)
	d.output.flush()
	d.processors.adjustCount(now)
	if err := d.node.Err(); err != nil {
		d.stopped = true
		d.fail(err)
		return
	}
	if deadline := min(d.node.Deadline(), d.output.getDeadline()); deadline != d.deadline {
		d.deadline = deadline
		d.timer.Reset(deadline.Sub(now))
	}
}

func (d *driver) handleTimer() { d.run(func(clock.Instant) { d.deadline = clock.Never }) }
