package relay

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/parallel"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

const (
	// A node that resumes from a pause reads old datagrams for at most maxCatchUpDuration before it advances.
	maxCatchUpDuration  = 500 * time.Millisecond
	backlogPollInterval = time.Millisecond
	// A step reads the input from peers for as long as it has gone unread, within these bounds. So an overloaded node
	// divides its time evenly. It neither starves its clients, commits and workers, nor takes new sends
	// while the receipts for earlier ones wait.
	minInputSlice, maxInputSlice = 8 * time.Millisecond, 64 * time.Millisecond
	framesPerClockCheck          = 16
	// A process that waits for a processor does little in a slice, but takes as many sends in a step as any other. Input
	// finishes earlier work, and credit bounds it, so it gets a larger count than those.
	minFramesPerStep = 4096
)

// driver runs a node in real time. A step is one hold of its mutex: some input, and then Advance
// unless the driver batches.
//
// There is no event-loop goroutine. Whichever goroutine has input takes the mutex and runs the
// state machines itself, because a hand-off to another goroutine can cost a thread wake-up.
type driver struct {
	*systemClock
	fail         context.CancelCauseFunc // stops the relay
	links        *linkDriver
	conditions   *atomic.Pointer[conditions]
	inputArrived chan struct{} // with a capacity of 1; see signalInput
	workers      *parallel.Spawner
	processors   *processorScaler
	lease        lease
	logDirectory *disk.OS       // nil unless the logs are in one; see finishBatch
	runQueue     rawio.RunQueue // used by the timer's goroutine

	mutex       sync.Mutex
	node        *node.Node
	random      rand.ChaCha8
	timer       Timer
	deadline    clock.Instant // that timer is set to
	advanceAt   clock.Instant // later than deadline while an emulated delay holds a datagram
	catchUp     catchUp
	inputReadAt clock.Instant
	stopped     bool
	hasSiblings bool
	batcher     batcher
	nextBatchAt clock.Instant
	hasFrame    bool // in this step

	// See runInBatch. defersInput changes under the mutex.
	defersInput       atomic.Bool
	deferredInput     func(now clock.Instant)
	deferredInputDone chan struct{} // with a capacity of 1

	stepDurations *counter.Histogram
	busyTime      time.Duration
}

// readWallClock is the node's clock.Wall.
func (d *driver) readWallClock(instant clock.Instant) time.Time {
	now, wall := d.readClocks()
	return wall.Add(instant.Sub(now) + d.conditions.Load().ClockOffset.Duration)
}

// beginStep returns the time of a step.
func (d *driver) beginStep() clock.Instant {
	now := d.readClock()
	d.hasFrame = false
	reseedRandom(&d.random, now)
	return now
}

// reseedRandom precedes each step, so that a VM restored with its memory repeats no key or ID.
// The time in nanoseconds is part of the seed, in case the kernel is not told of the restore.
func reseedRandom(random *rand.ChaCha8, now clock.Instant) {
	seed := rawio.ReadSeed()
	binary.LittleEndian.PutUint64(seed[:], binary.LittleEndian.Uint64(seed[:])^uint64(now))
	random.Seed(seed)
}

func (d *driver) endStep(start clock.Instant) {
	duration := d.readClock().Sub(start)
	d.stepDurations.Observe(duration)
	d.busyTime += duration
}

// runInput calls input under the mutex. The work that it causes follows at once, or with the next batch.
func (d *driver) runInput(input func(now clock.Instant)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.batcher.followsPeer = false
	d.runStep(input)
}

// runInBatch is runInput, but a shard that batches beside others calls input at the start of its next batch.
// That saves a step for each burst of a client, and the batch finds what input has touched in its own
// core's cache. A single shard gets the same by sleeping between batches.
func (d *driver) runInBatch(input func(now clock.Instant)) {
	if d.deferInput(input) {
		<-d.deferredInputDone
	} else {
		d.runInput(input)
	}
}

func (d *driver) deferInput(input func(now clock.Instant)) (isDeferred bool) {
	if !d.defersInput.Load() { // so that other relays take the mutex only once
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.defersInput.Load() {
		d.deferredInput = input
	}
	return d.deferredInput != nil
}

// runDeferredInput ends a call of runInBatch, if one waits.
func (d *driver) runDeferredInput(now clock.Instant) {
	if input := d.deferredInput; input != nil {
		d.deferredInput = nil
		input(now)
		d.batcher.recordStep()
		d.deferredInputDone <- struct{}{}
	}
}

// stop makes the driver ignore its timer and completions.
func (d *driver) stop() {
	d.stopped = true
	d.defersInput.Store(false)
}

// postCompletion is runInput for completions of background work, which are dropped once the relay has stopped.
func (d *driver) postCompletion(completion func(now clock.Instant)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.stopped {
		d.batcher.recordCompletion()
		d.runStep(completion)
	}
}

func (d *driver) runStep(input func(now clock.Instant)) {
	now := d.beginStep()
	defer d.endStep(now)
	input(now)
	d.batcher.recordStep()
	if !d.batcher.active {
		d.advance(now)
	}
}

// ReadNode calls read under the mutex, and starts no step. read must cause no work and draw no random number.
func (d *driver) ReadNode(read func(*node.Node)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	start := d.readClock()
	read(d.node)
	d.busyTime += d.readClock().Sub(start)
}

func (d *driver) offload(work func(), done func(now clock.Instant)) {
	d.processors.addJob(d.readClock(), d.batcher.active)
	d.workers.Start(&job{d, work, done})
}

// job is the arguments of a call of offload.
type job struct {
	driver *driver
	work   func()
	done   func(now clock.Instant)
}

// Run implements parallel.Task.
func (j *job) Run() {
	j.work()
	j.driver.postCompletion(func(now clock.Instant) {
		j.done(now)
		j.driver.processors.finishJob() // after done, so that a job and its successor overlap
	})
}

// signalInput is channel.Attachment.SignalInput. A shard that batches finds its input without it.
func (d *driver) signalInput() {
	if d.links.isIndependent.Load() && !d.defersInput.Load() {
		select {
		case d.inputArrived <- struct{}{}:
		default:
		}
	}
}

// readInput passes the node what its Port has received, and reports whether it ran out of time.
func (d *driver) readInput(now clock.Instant) (hasMore bool) {
	port := d.node.Links
	if !port.HasInput() {
		d.inputReadAt = now
		return false
	}
	start, count := d.readClock(), 0
	end := start.Add(min(max(start.Sub(d.inputReadAt), minInputSlice), maxInputSlice))
	hasMore = port.ReadInput(now, func(peer link.Peer) bool {
		if d.hasSiblings { // otherwise the batcher has counted the datagrams
			d.batcher.recordDatagram(port.Info(peer).Endpoint, !d.hasFrame)
			d.hasFrame = true
		}
		count++
		return count < minFramesPerStep || count%framesPerClockCheck != 0 || d.readClock() < end
	})
	d.inputReadAt = d.readClock()
	return hasMore
}

// catchUp keeps a machine from advancing while datagrams that arrived during a pause remain. The last of them
// end most links that it would answer on.
type catchUp struct{ until clock.Instant }

// update reports whether the machine must wait.
func (c *catchUp) update(now clock.Instant, isResumingWithBacklog bool) (isCatchingUp bool) {
	if !isResumingWithBacklog {
		c.until = 0
	} else if c.until == 0 {
		c.until = now.Add(maxCatchUpDuration)
	}
	return now < c.until
}

func (d *driver) advance(now clock.Instant) {
	d.runDeferredInput(now)
	if d.stopped {
		return
	}
	hasSocketBacklog, hasInputBacklog := d.links.hasSocketBacklog.Load(), d.readInput(now)
	if d.catchUp.update(now, (hasSocketBacklog || hasInputBacklog) && d.node.DetectResume(now)) {
		d.advanceAt = now.Add(backlogPollInterval)
		d.setDeadline(d.advanceAt)
		return
	}
	d.node.Advance(now)
	linksAdvanceAt, sendAt := d.links.followShard(now, d.node.Links)
	if err := d.node.Err(); err != nil {
		d.stop()
		d.fail(err)
		return
	}
	d.processors.adjustCount(now, d.batcher.active)
	d.batcher.updateMode(now)
	d.defersInput.Store(d.hasSiblings && d.batcher.active) // before the check for input, which it keeps from being signalled
	d.advanceAt = min(d.node.Deadline(), linksAdvanceAt)
	deadline := min(d.advanceAt, sendAt)
	if hasInputBacklog || !d.batcher.active && d.node.Links.HasInput() {
		d.advanceAt, deadline = now, now
	} else if d.batcher.active && deadline > now {
		if now >= d.nextBatchAt {
			d.nextBatchAt = now.Add(d.batcher.interval)
		}
		d.advanceAt, deadline = d.nextBatchAt, d.nextBatchAt
	}
	d.setDeadline(deadline)
	d.lease.extend(now, d.advanceAt, d.node)
}

func (d *driver) setDeadline(deadline clock.Instant) {
	if deadline != d.deadline {
		d.deadline = deadline
		d.timer.Reset(deadline.Sub(d.readClock()))
	}
}

// handleTimer advances the node. It returns true if the process should sleep until the next batch:
// input that arrives meanwhile then stays in the kernel and wakes nothing.
func (d *driver) handleTimer() (suspend bool) {
	if awaitsWrites := d.advanceOnTimer(); awaitsWrites && d.runQueue.Yield() {
		d.finishBatch()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.canSuspend() // any advance can end the batching
}

func (d *driver) canSuspend() bool {
	return d.batcher.active && !d.stopped && !d.hasSiblings && runtime.GOMAXPROCS(0) == 1
}

func (d *driver) advanceOnTimer() (awaitsWrites bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deadline = clock.Never
	// The end of an emulated delay is no event of the node, just as on a real network.
	if now := d.readClock(); now < d.advanceAt && !d.batcher.active && !d.stopped && !d.hasSiblings {
		d.setDeadline(min(d.advanceAt, d.links.sendDelayed(now)))
		return false
	}
	now := d.beginStep()
	defer d.endStep(now)
	d.advance(now)
	return d.canSuspend() && d.logDirectory != nil && d.logDirectory.HasQueuedWrites()
}

// finishBatch begins the sleep between two batches with a wait for the first one's writes, and then sends what depends on
// them. That takes an interval off each sync on a message's path. The input stays in the kernel, so no further write starts.
func (d *driver) finishBatch() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.canSuspend() {
		return
	}
	var now clock.Instant
	d.logDirectory.AwaitWrites(d.deadline.Sub(d.readClock()), func() clock.Instant {
		now = d.beginStep()
		return now
	})
	defer d.endStep(now)
	d.batcher.recordCompletion()
	d.batcher.recordStep()
	if now < d.deadline { // otherwise the next batch follows at once
		d.advance(now)
	}
}
