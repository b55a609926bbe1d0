package relay

import (
	"context"
	"runtime"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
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
	data       *disk.OS
	timer      *rawio.Timer
	deadline   clock.Instant // that timer is set to
	stopped    bool
	processors processorScaler
	batcher    batcher

	fullBatchCount int // of datagrams, since the socket was last empty
}

// startInstant leaves room for state machines to treat the zero Instant as long past.
const startInstant = clock.Instant(time.Hour)

func (d *driver) readClock() clock.Instant { return startInstant.Add(time.Since(d.started)) }

// readWallClock is the node's clock.Wall.
func (d *driver) readWallClock(instant clock.Instant) time.Time {
	now := time.Now()
	return now.Add(instant.Sub(startInstant) - now.Sub(d.started) + d.output.conditions.ClockOffset.Duration).Round(0)
}

// run calls input under the mutex. The work that it causes follows at once, or with the next batch.
func (d *driver) run(input func(now clock.Instant)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.readClock()
	d.output.now = now
	d.batcher.recordLateness(now)
	input(now)
	if d.batcher.inputCount++; !d.batcher.active {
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
	d.processors.addJob(d.readClock(), &d.batcher)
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
	d.output.now = now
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
	_, d.batcher.hasHotRecipient = d.node.Forwarder.FindHotRecipient(now)
	if d.node.IsRecovered() {
		d.batcher.commitPause = d.node.Replicator.Log().CommitPause()
	}
	if d.batcher.updateMode(now); d.batcher.active && deadline > now {
		deadline = now.Add(d.batcher.getInterval())
	}
	d.node.Replicator.SetLargeCommitInterval(d.batcher.getLargeCommitInterval())
	if deadline != d.deadline {
		now = d.readClock()
		d.deadline, d.batcher.expiry = deadline, max(deadline, now)
		d.timer.Reset(deadline.Sub(now))
	}
}

// handleTimer advances the node. It returns true if the process should sleep until the next batch:
// input that arrives meanwhile then stays in the kernel and wakes nothing.
func (d *driver) handleTimer() (suspend bool) {
	d.mutex.Lock()
	d.deadline = clock.Never
	now := d.readClock()
	d.batcher.recordLateness(now)
	d.advance(now)
	suspend = d.batcher.active && !d.stopped && runtime.GOMAXPROCS(0) == 1
	awaitsDisk := suspend && d.node.Replicator.IsWritingLargeCommit()
	if d.mutex.Unlock(); awaitsDisk {
		runtime.Gosched() // to the goroutines that write to clients
		d.post(d.acknowledgeLargeCommits)
	}
	return suspend
}

// acknowledgeLargeCommits spends the start of a suspension waiting for the disk, which saves the
// owners of those commits one batch interval.
func (d *driver) acknowledgeLargeCommits(now clock.Instant) {
	deadline := now.Add(d.batcher.getInterval() / 3)
	for d.node.Replicator.IsWritingLargeCommit() && d.data.AwaitCompletions(deadline.Sub(now), d.readClock) {
		if now = d.readClock(); !d.advanceNode(now) {
			return
		}
	}
}
