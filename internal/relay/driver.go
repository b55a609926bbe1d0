package relay

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

// driver runs a node in real time.
//
// There is no event-loop goroutine. Whichever goroutine has input takes the mutex and runs the
// state machines itself, because a hand-off to another goroutine can cost a thread wake-up.
type driver struct {
	*systemClock
	fail context.CancelCauseFunc // stops the relay

	mutex         sync.Mutex
	node          *node.Node
	output        *conditionedOutput
	random        rand.ChaCha8
	timer         *rawio.Timer
	deadline      clock.Instant // that timer is set to
	stopped       bool
	processors    processorScaler
	batcher       batcher
	stepDurations *counter.Histogram

	fullBatchCount int // of datagrams, since the socket was last empty
}

// readWallClock is the node's clock.Wall.
func (d *driver) readWallClock(instant clock.Instant) time.Time {
	now, wall := d.readClocks()
	return wall.Add(instant.Sub(now) + d.output.conditions.Load().ClockOffset.Duration)
}

// beginStep returns the time of a step, which is one hold of the mutex. It reseeds the node's
// generator, so that a VM restored with its memory repeats none of the keys and nonces drawn from it.
func (d *driver) beginStep() clock.Instant {
	d.random.Seed(rawio.ReadSeed())
	d.output.now = d.readClock()
	return d.output.now
}

func (d *driver) endStep(start clock.Instant) { d.stepDurations.Observe(d.readClock().Sub(start)) }

// run calls input under the mutex. The work that it causes follows at once, or with the next batch.
func (d *driver) run(input func(now clock.Instant)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.runStep(input)
}

func (d *driver) runStep(input func(now clock.Instant)) {
	now := d.beginStep()
	defer d.endStep(now)
	input(now)
	d.batcher.inputCount++
	if !d.batcher.active {
		d.advance(now)
	}
}

// post is run for completions of background work, which are dropped once the relay has stopped.
func (d *driver) post(completion func(now clock.Instant)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.stopped {
		d.runStep(completion)
	}
}

func (d *driver) offload(work func(), done func(now clock.Instant)) {
	d.processors.addJob(d.readClock(), d.batcher.active)
	go func() {
		work()
		d.post(func(now clock.Instant) {
			done(now)
			d.processors.jobCount-- // after done, so that a job and its successor overlap
		})
	}()
}

// advanceNode reports whether the relay is still running.
func (d *driver) advanceNode(now clock.Instant) bool {
	d.node.Advance(now)
	d.output.flush()
	if err := d.node.Err(); err != nil {
		d.stopped = true
		d.fail(err)
	}
	return !d.stopped
}

// isReadingOldDatagrams reports whether the socket still holds datagrams that arrived during a pause.
// The node does not advance meanwhile: the last of them end most links that it would answer on.
func (d *driver) isReadingOldDatagrams(now clock.Instant) bool {
	const maxBatchCount = 512 // more than the socket's buffer holds
	return d.fullBatchCount > 0 && d.fullBatchCount < maxBatchCount && d.node.DetectResume(now)
}

func (d *driver) advance(now clock.Instant) {
	if d.isReadingOldDatagrams(now) {
		d.batcher.active = false // so that the last datagrams call advance again
		return
	}
	if d.stopped || !d.advanceNode(now) {
		return
	}
	d.processors.adjustCount(now, d.batcher.active)
	deadline := min(d.node.Deadline(), d.output.getDeadline())
	d.batcher.updateMode(now)
	if d.batcher.active && deadline > now {
		deadline = now.Add(d.batcher.interval)
	}
	if deadline != d.deadline {
		d.deadline = deadline
		d.timer.Reset(deadline.Sub(d.readClock()))
	}
}

// handleTimer advances the node. It returns true if the process should sleep until the next batch:
// input that arrives meanwhile then stays in the kernel and wakes nothing.
func (d *driver) handleTimer() (suspend bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deadline = clock.Never
	now := d.beginStep()
	defer d.endStep(now)
	d.advance(now)
	return d.batcher.active && !d.stopped && runtime.GOMAXPROCS(0) == 1
}
