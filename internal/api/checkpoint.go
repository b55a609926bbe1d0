package api

import (
	"slices"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// A client gets the cursor of omitted events after checkpointInterval of them, or within checkpointDelay.
// Otherwise it could not acknowledge them, and they would count against the mailbox and the senders' quotas.
const (
	checkpointInterval = 64
	checkpointDelay    = time.Second
	// socketCheckpointDelay applies instead to a socket's sent and delivered events, which hold no other account's quota.
	// A reply or the next keepalive would come by then, so a phone's send costs no further write and acknowledgement.
	socketCheckpointDelay = socketKeepaliveInterval - 5*time.Second
)

// checkpointState is a subscription's. After subscribeLocked, only the goroutine that encodes events accesses it.
type checkpointState struct {
	omittedCount       int // of the events filtered out since the client last got a cursor to acknowledge
	needsCheckpoint    bool
	needsInitialCursor bool // which a client does not have to acknowledge, so it replaces no checkpoint
	isRelative         bool // the subscription started from a relative cursor, and has had no event
	isScheduled        bool // the subscription is in checkpointTimer.sources
}

// checkpointTimer belongs to a pump. It runs while sources is not empty.
type checkpointTimer struct {
	sources []*subscription
	timer   *time.Timer
	dueAt   time.Time
	isDue   atomic.Bool
}

func (s *checkpointState) recordCursor() {
	s.omittedCount, s.needsCheckpoint, s.needsInitialCursor = 0, false, false
}

// appendCheckpoints follows the events of run.
func (p *pump) appendCheckpoints(batch *eventBatch, run eventRun) {
	source := run.source
	appendCheckpoint := func(cursor message.Cursor) {
		format := p.stream.format
		batch.output = append(appendCheckpointEvent(format.appendPrefix(batch.output, cursor), source.handle, cursor), format.suffix...)
	}
	if source.needsInitialCursor {
		source.needsInitialCursor = false
		appendCheckpoint(run.cursor)
	}
	if source.needsCheckpoint || source.omittedCount >= checkpointInterval {
		source.recordCursor()
		if source.isRelative {
			run.cursor = run.cursor.MakeRelative()
		}
		appendCheckpoint(run.cursor)
	} else if source.omittedCount > 0 {
		p.scheduleCheckpoint(source, batch.page.Events[max(run.start, run.end-source.omittedCount):run.end])
	}
}

// scheduleCheckpoint takes the events that source has just omitted.
func (p *pump) scheduleCheckpoint(source *subscription, omitted []message.Event) {
	c, delay := &p.checkpoints, checkpointDelay
	if p.stream.format == socketLines && !slices.ContainsFunc(omitted, needsPromptCheckpoint) {
		delay = socketCheckpointDelay
	}
	if dueAt := time.Now().Add(delay); len(c.sources) == 0 || dueAt.Before(c.dueAt) {
		if c.timer != nil {
			c.timer.Stop()
		}
		c.dueAt, c.timer = dueAt, time.AfterFunc(delay, func() {
			c.isDue.Store(true)
			p.notify()
		})
	}
	if !source.isScheduled {
		source.isScheduled, c.sources = true, append(c.sources, source)
	}
}

// cancelCheckpoints keeps the timer from retaining a pump whose stream is closed.
func (p *pump) cancelCheckpoints() {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	if p.checkpoints.timer != nil {
		p.checkpoints.timer.Stop()
	}
}

func needsPromptCheckpoint(event message.Event) bool {
	return event.Type != message.EventSent && event.Type != message.EventDelivered
}

// enqueueCheckpoints gives a run to each scheduled subscription whose last event is still an omitted one.
func (p *pump) enqueueCheckpoints() {
	sources := slices.DeleteFunc(p.checkpoints.sources, func(source *subscription) bool {
		source.isScheduled, source.needsCheckpoint = false, source.omittedCount > 0
		return !source.needsCheckpoint
	})
	p.checkpoints.sources = nil
	if len(sources) == 0 {
		return
	}
	p.events.shard.Query(func(message.Service) {
		for _, source := range sources {
			if !source.isEnded {
				p.events.enqueueLocked(source)
			}
		}
	})
}
