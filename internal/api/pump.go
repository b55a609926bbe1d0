package api

import (
	"math"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// flushSize is the size at which encoded output is written before more is encoded.
const flushSize = 64 << 10

// pump encodes results and events, and writes them to a stream. It has a goroutine and buffers
// only while there is output, so an idle client costs neither.
type pump struct {
	stream  *stream
	results *resultQueue // may be nil
	events  *feed        // may be nil

	notificationCount atomic.Int64 // not yet handled; the goroutine runs while it is positive
	hasEvents         atomic.Bool
	writeMutex        sync.Mutex // held from the read of a batch until it is written
	checkpoints       checkpointTimer
}

// notify does not block, so it can be called under a shard's mutex.
func (p *pump) notify() {
	if p.notificationCount.Add(1) == 1 {
		p.stream.handler.pumps.startPump(p)
	}
}

// attachFeed gives the pump a feed without subscriptions.
func (p *pump) attachFeed(queue *shardQueue, filter typeFilter) {
	p.events = newFeed(queue.shard, filter, func() {
		p.hasEvents.Store(true)
		p.notify()
	})
	p.events.knownAdopter = p.stream.handler.getKnownAdopter()
	p.events.isStream, p.events.turns.lag = true, &queue.readerLag
	if queue.gate.leases != nil {
		p.events.gate = &leaseGate{gate: &queue.gate, events: p.events, streaming: p.stream.ctx, hasSingleAccount: p.stream.format.hasSingleAccount}
	}
}

func (p *pump) run() {
	for count := p.notificationCount.Load(); count > 0; count = p.notificationCount.Add(-count) {
		isLarge := p.events != nil && p.events.turns.needsLargeBatch()
		batch := allocateEventBatch(isLarge)
		p.writeMutex.Lock()
		p.writeAvailable(batch)
		p.writeMutex.Unlock()
		releaseEventBatch(batch, isLarge)
	}
}

// waitForWrite returns once the events that the pump has read so far are written.
func (p *pump) waitForWrite() {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
}

// writeAvailable writes the complete results and one batch of events, in one write if they are few.
func (p *pump) writeAvailable(batch *eventBatch) {
	answeredCount, isEnded := 0, false
	if p.results != nil {
		batch.output, answeredCount = p.results.appendComplete(batch.output, p.stream)
	}
	if p.checkpoints.isDue.Swap(false) {
		p.enqueueCheckpoints()
	}
	if p.hasEvents.Swap(false) && p.stream.ctx.Err() == nil {
		p.events.readBatch(batch, math.MaxInt)
		p.stream.handler.resolveRefusals(len(batch.runs), func(index int) error { return batch.runs[index].failure })
		p.stream.handler.deferDenials(batch.runs)
		for _, run := range batch.runs {
			p.appendRun(batch, run)
			isEnded = isEnded || run.failure != nil && p.stream.format.hasSingleAccount
		}
	}
	p.flushOutput(batch, 1)
	if answeredCount > 0 {
		p.results.releaseLines(answeredCount)
	}
	if isEnded {
		p.stream.end(nil)
	}
}

func (p *pump) flushOutput(batch *eventBatch, minSize int) {
	if len(batch.output) >= minSize {
		p.stream.writeBatch(batch.output)
		batch.output = batch.output[:0]
	}
}

func (p *pump) appendRun(batch *eventBatch, run eventRun) {
	source, format := run.source, p.stream.format
	if run.failure != nil {
		failure := client.Event{Type: client.EventError, Account: source.handle, Error: p.stream.handler.reportError(run.failure)}
		batch.output = format.appendControl(batch.output, failure)
		return
	}
	for index := run.start; index < run.end; index++ {
		event := &batch.page.Events[index]
		if !p.events.filter.acceptsType(event.Type) {
			source.omittedCount++
			continue
		}
		if event.Type != message.EventEphemeral {
			source.recordCursor()
			source.isRelative = false
		} else if source.isRelative { // as in a checkpoint
			event.Cursor = event.Cursor.MakeRelative()
		}
		p.flushOutput(batch, flushSize)
		batch.output = append(appendEvent(format.appendPrefix(batch.output, event.Cursor), source.handle, event), format.suffix...)
	}
	p.appendCheckpoints(batch, run)
}
