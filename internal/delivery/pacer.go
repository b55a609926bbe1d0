package delivery

import (
	"iter"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// A step does about 0.3 ms of work, and then lets the driver handle other input.
	compactionStepCost     = 256 << 10
	compactionStepInterval = time.Millisecond
	examineCost            = 16   // of examining one item, relative to copying one byte
	readCost               = 1024 // of reading one record
	// Copies share one queue to the replicas with messages, and a burst would wait for the link's window to
	// grow. So a job copies as much as is appended meanwhile, which keeps up with a log that is half dead,
	// and minCompactionRate more. It pauses while the log is backlogged.
	minCompactionRate = 2 << 20 // bytes a second
	compactionBackoff = 10 * time.Millisecond
)

// job is the compactor's work in progress: a pass or an archival. Only one runs at a time.
type job interface {
	// runItem does a little of the work, and charges the pacer for it.
	runItem(now clock.Instant) (isDone bool, err error)
}

// pacer divides a job into steps, and limits the rate of its records.
type pacer struct {
	*core.Environment
	events *core.EventLog

	stepAt       clock.Instant
	pendingBytes int64          // an estimate of what the job has yet to append
	budget       int            // what remains of compactionStepCost
	credit       int64          // bytes that may be appended
	creditedEnd  store.Position // the log's end after the last step
	creditedAt   clock.Instant
	loadCount    int // how often the loader has been asked for the next item
}

func (p *pacer) beginJob(now clock.Instant, pendingBytes int64) {
	p.stepAt, p.pendingBytes, p.loadCount = now, pendingBytes, 0
	p.credit, p.creditedEnd, p.creditedAt = compactionStepCost, p.Log.End(), now
	p.Log.ReserveCompactionSpace(pendingBytes)
}

func (p *pacer) endJob() {
	p.stepAt, p.pendingBytes = clock.Never, 0
	p.Log.ReserveCompactionSpace(0)
}

// addCredit sets no rate once space is short.
func (p *pacer) addCredit(now clock.Instant) {
	end := p.Log.End()
	p.credit += int64(end-p.creditedEnd) + int64(now.Sub(p.creditedAt).Seconds()*minCompactionRate)
	if p.credit > compactionStepCost || int64(end-p.Log.Start()) > p.Log.GetCapacity()/2 {
		p.credit = compactionStepCost
	}
	p.creditedEnd, p.creditedAt = end, now
}

// appendCopy is core.EventLog.AppendCopy, and charges for the record.
func (p *pacer) appendCopy(now clock.Instant, copied *record.Record) store.Position {
	position, size := p.events.AppendCopy(now, copied), len(p.Buffers.Write)
	p.budget -= size
	p.pendingBytes = max(0, p.pendingBytes-int64(size+state.RecordOverhead))
	p.credit, p.creditedEnd = p.credit-int64(size), p.Log.End()
	p.Counters.CompactedBytes.Add(size)
	return position
}

// appendPage appends a page of a run.
func (p *pacer) appendPage(now clock.Instant, page []byte) store.Position {
	emitted := &p.Buffers.Emitted
	emitted.Kind, emitted.Account, emitted.Page = record.KindPage, state.NoAccount, page
	position := p.appendCopy(now, emitted)
	emitted.Page = nil
	return position
}

// suspendJob ends the step, and returns the function that resumes the job.
func (p *pacer) suspendJob() (resume func(now clock.Instant)) {
	p.budget, p.stepAt = 0, clock.Never
	return func(now clock.Instant) { p.stepAt = now }
}

// startLoad suspends the job if its next item needs load, which may be nil, and reports whether it did.
// The disk then also reads the records that the job needs next.
func (p *pacer) startLoad(load func(), upcoming iter.Seq[store.Position]) bool {
	if load == nil || p.loadCount == core.MaxEventLoads { // a load may have failed, and the read reports why
		p.loadCount = 0
		return false
	}
	p.loadCount++
	p.Loader.RequestLoad(load, nil)
	p.Loader.RequestLoad(core.FindLoads(p.Log, upcoming), p.suspendJob())
	return true
}
