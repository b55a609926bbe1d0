package send

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

const (
	// backpressurePause is the wait after the first hop's send buffer was full.
	backpressurePause = 5 * time.Millisecond
)

// dispatcher acts on a conversation when its timer fires, flow control grants it a request, or an answer arrives.
type dispatcher struct {
	*core.Environment
	events      *core.EventLog
	scheduler   *scheduler
	outbox      *outbox
	transmitter *transmitter
}

func (d *dispatcher) serveConversations(now clock.Instant, maxSteps int) {
	s := d.scheduler
	core.RetainCapacity(&s.ready)
	for step := 0; step < maxSteps && s.timers.Deadline() <= now; step++ {
		d.serveConversation(now, s.timers.PopEarliest())
	}
	for step := 0; step < maxSteps && s.ready.Len() > 0; step++ {
		c := s.ready.PopFront()
		c.isReady = false
		if !c.isClosed {
			d.serveConversation(now, c)
		}
	}
}

// serveConversation handles the deadlines that have passed.
func (d *dispatcher) serveConversation(now clock.Instant, c *conversation) {
	if c.retryAt <= now {
		d.scheduler.detectLosses(now, c)
	}
	d.transmitter.unbindMessages(now, c)
	if c.awaitsCommit(d.Log.Committed()) { // the key agreement overlaps the commit
		d.transmitter.openChannel(now, c, d.transmitter.chooseEpoch(c.queue.Front()))
	}
	d.scheduler.scheduleConversation(now, c)
	d.scheduler.closeIfFinished(now, c)
}

// sendRequests sends the requests that flow control grants.
func (d *dispatcher) sendRequests(now clock.Instant, maxSteps int) {
	for step := 0; step < maxSteps && d.scheduler.flow.Deadline() <= now; step++ {
		d.sendPresenceCheck(now)
		grant, isGranted := d.scheduler.flow.Next(now)
		if !isGranted {
			continue
		}
		c := d.scheduler.findByCorrelationID(grant.Flow.CorrelationID())
		switch kind := c.findNextRequest(now, d.Limits.WindowBytes, d.Log.Committed()); {
		case d.scheduler.joinHomeOutage(now, c.destination):
		case kind == requestMessage:
			d.sendMessage(now, c, grant)
		case kind == requestCancel:
			d.sendCancels(now, c, grant)
		}
		d.scheduler.scheduleConversation(now, c)
	}
}

// sendPresenceCheck sends one presence check, if any is due.
func (d *dispatcher) sendPresenceCheck(now clock.Instant) {
	waiting, active := d.scheduler.flow.TakePresenceCheck(now), d.Epochs.Active
	if waiting == nil || active == nil {
		return
	}
	if index, isListed := active.Snapshot.FindID(d.scheduler.findByCorrelationID(waiting.CorrelationID()).destination.id); isListed {
		d.transmitter.network.CheckPresence(now, active, index)
	}
}

// sendMessage uses grant for the next message of c.
func (d *dispatcher) sendMessage(now clock.Instant, c *conversation, grant flow.Grant) {
	if !c.destination.isOpen() { // the probe is the oldest message
		c.rewindWindow()
		d.scheduler.flow.ReleaseAll(now, &c.flow)
	}
	index := c.seekNextMessage()
	if index == c.queue.Len() {
		return
	}
	next := c.queue.At(index)
	isPathWorking := index > 0 && index == c.sentCount
	switch result := d.transmitter.transmitMessage(now, c, index); {
	case result == sendAwaited:
	case result == sendBlocked:
		d.scheduler.deferConversation(now, c)
		if index == 0 {
			d.expireForDroppedEpoch(now, c, next)
			d.settleBehindBlockedMessage(now, c)
		}
	case result == sendRejected && isPathWorking:
		next.attempts-- // backpressure is no reason to vary the path
		c.pausedUntil = now.Add(backpressurePause)
	default:
		c.markSent(index)
		next.ticket = d.scheduler.recordRequest(now, c, grant, next.getCharge(), result)
		if next.isRetriedAutomatically() {
			d.scheduler.flow.RecordOverdueSend(now)
		}
		if index == 0 && next.attempts > 1 {
			d.queryFormerKey(now, c, next)
		}
	}
}

// sendCancels asks the recipient to settle the oldest unknown outcomes.
func (d *dispatcher) sendCancels(now clock.Instant, c *conversation, grant flow.Grant) {
	d.outbox.expireOutbox(now)
	d.outbox.abandonSettlements(now, c, c.countCancellable())
	if c.countCancellable() == 0 {
		return
	}
	result := d.transmitter.transmitCancels(now, c, protocol.KindCancel, c.unsettled[:c.countCancellable()])
	if result == sendAwaited {
		return
	}
	remaining := max(0, c.unsettled[0].expiresAt.Sub(now))
	interval := min(remaining, computeCancelInterval(d.Limits.Retention.Duration-remaining, d.scheduler.destinations.Len()))
	if c.unsettled[0].isPastRetention {
		interval = d.Limits.ProbeInterval.Duration << c.settlement.finalRequestCount
		c.settlement.finalRequestCount++
	}
	c.settlement.dueAt = d.Phase.RoundUp(now.Add(minCancelInterval+d.scheduler.flow.AddJitter(interval)), time.Second)
	if result != sendBlocked {
		c.settlement.sentAt, c.settlement.isInFlight = now, true
		c.settlement.requestCount++
		d.scheduler.flow.Release(now, &c.flow, &c.settlement.ticket)
		c.settlement.ticket = d.scheduler.recordRequest(now, c, grant, state.ChargeOverhead, result)
	}
}
