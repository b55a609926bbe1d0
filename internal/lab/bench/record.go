package bench

import (
	"context"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/lab/history"
)

const (
	commitInterval = 20 * time.Millisecond

	// shardClockTolerance is how early a shard records each row. Another machine's clock may be
	// ahead, and a message that arrives before its row is recorded would count as a phantom.
	shardClockTolerance = time.Second
)

// record calls use with the recorder, after recording the rows that are due. A shard then writes
// its history, so that if it resumes it knows everything that its clients sent and were told.
func (r *run) record(use func(recorder *history.Recorder, now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.getOffset()
	dueRowCount, horizon := int(r.dueRowCount.Load()), time.Duration(-1)
	if r.isSharded() {
		horizon = now + shardClockTolerance
		defer r.recorder.Flush() // FinishShard returns any error
	}
	for next := r.recorder.SendCount(); next < len(r.load.Trace) && (next < dueRowCount || r.load.Trace[next].Offset() <= horizon); next++ {
		r.recorder.RecordSend(r.strangers[next])
	}
	use(r.recorder, now)
}

// observations buffers what one relay's client sees. With one lock for all clients, every
// preemption of its holder on a busy machine would stop them all.
type observations struct {
	mutex   sync.Mutex
	current *history.Batch

	commitMutex sync.Mutex // keeps batches in order
	spare       *history.Batch
}

func (c *relayClient) observe(add func(batch *history.Batch, now time.Duration)) {
	now := c.run.getOffset()
	c.observations.mutex.Lock()
	add(c.observations.current, now)
	c.observations.mutex.Unlock()
	if c.run.isSharded() {
		c.commitObservations()
	}
}

func (c *relayClient) commitObservations() {
	o := &c.observations
	o.commitMutex.Lock()
	defer o.commitMutex.Unlock()
	o.mutex.Lock()
	o.current, o.spare = o.spare, o.current
	o.mutex.Unlock()
	c.run.record(func(recorder *history.Recorder, _ time.Duration) { recorder.Commit(o.spare) })
}

func (r *run) commitObservations() {
	for _, process := range r.cluster.Processes {
		r.relays[process.Index].commitObservations()
	}
}

func (r *run) commitPeriodically(ctx context.Context) {
	for !r.isSharded() && clock.Sleep(ctx, commitInterval) {
		r.commitObservations()
	}
}
