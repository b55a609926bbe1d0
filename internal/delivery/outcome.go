package delivery

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

const (
	minCancelInterval = time.Second
	maxCancelInterval = 5 * time.Minute
)

// appendOutcome appends the event that reports the current outcome of a message.
func (e *Engine) appendOutcome(now clock.Instant, c *conversation, resolved *outgoing, eventType record.Type) {
	event := record.Event{
		Roles: record.RoleMailbox | record.RoleState, Type: eventType, Stamp: e.allocateSequence(c.sender),
		Descriptor: resolved.Descriptor, Peer: resolved.recipient, PeerHandle: c.recipientHandle,
		Epoch: resolved.epoch, Deadline: resolved.deadline, Attempts: resolved.attempts,
	}
	if eventType != record.TypeDelivered {
		event.Outcome = resolved.outcome
	}
	if eventType == record.TypeFailed || resolved.outcome == record.OutcomeUnknown {
		event.Reason = resolved.reason
	}
	position := e.appendEvent(now, c.sender, &event, 0, c).Position
	c.outcomeEnd, resolved.outcomeEnd = position+1, position+1
	if eventType != record.TypeSettled {
		e.commits.setNoticeDeadline(max(now, resolved.expiresAt).Add(e.limits.getNoticeMargin() / 2))
	}
	if resolved.outcome == record.OutcomeYes {
		e.outbox.history.Add(now, resolved.summarize(), position)
		e.forgetMessage(resolved)
	}
}

// completeMessage records the delivery of the pending message at index.
func (e *Engine) completeMessage(now clock.Instant, c *conversation, index int) {
	e.appendOutcome(now, c, e.dequeueMessage(c, index, record.OutcomeYes), record.TypeDelivered)
	e.outbox.measureThroughput(now)
	e.outbox.currentDeliveries++
	e.scheduler.retryBudget.Charge(now, -retriesPerDelivery)
	e.scheduler.probeBudget.creditDelivery(now)
	e.getPacer(now).RecordSuccess()
	e.counters.delivered.Increment()
	e.expireOutbox(now)
}

// expireMessage fails the conversation's oldest message, whose deadline is near.
func (e *Engine) expireMessage(now clock.Instant, c *conversation) {
	outcome := record.OutcomeNo
	if c.queue.Front().mayHaveArrived {
		outcome = record.OutcomeUnknown
	}
	e.failMessage(now, c, 0, outcome, cmp.Or(c.getReason(), record.ReasonNoAnswer))
	c.pausedUntil = min(c.pausedUntil, now.Add(minProbeInterval)) // the next one may have a usable epoch
}

// failMessage gives up on the pending message at index.
func (e *Engine) failMessage(now clock.Instant, c *conversation, index int, outcome record.Outcome, reason record.Reason) {
	failed := e.dequeueMessage(c, index, outcome)
	failed.reason = reason
	e.reportFailure(now, c, failed)
}

func (e *Engine) reportFailure(now clock.Instant, c *conversation, failed *outgoing) {
	e.appendOutcome(now, c, failed, record.TypeFailed)
	e.counters.failed.Increment()
	e.trackFailure(now, failed)
	e.expireOutbox(now)
}

// trackFailure keeps a failed message for Limits.Retention, and settles an unknown outcome.
func (e *Engine) trackFailure(now clock.Instant, failed *outgoing) {
	failed.expiresAt = now.Add(e.limits.Retention.Duration)
	e.outbox.failures.PushBack(failed)
	if failed.outcome != record.OutcomeUnknown || failed.reason == record.ReasonForgotten {
		return
	}
	c := e.openConversation(failed.sender, failed.recipient)
	if len(c.unsettled) == 0 {
		c.cancelAt = now
	}
	index, _ := c.searchUnsettled(failed.Sequence)
	failed.conversation, c.unsettled = c, slices.Insert(c.unsettled, index, failed)
	e.outbox.unsettledCount++
	e.scheduler.markReady(c)
}

func (c *conversation) searchUnsettled(sequence protocol.Sequence) (index int, found bool) {
	return slices.BinarySearchFunc(c.unsettled, sequence, func(failed *outgoing, target protocol.Sequence) int {
		return failed.Sequence.Compare(target)
	})
}

// stopSettling removes a failed message from its conversation, if it has one.
func (e *Engine) stopSettling(failed *outgoing) {
	c := failed.conversation
	if c == nil {
		return
	}
	if index, _ := c.searchUnsettled(failed.Sequence); index == 0 {
		c.unsettled[0], c.unsettled = nil, c.unsettled[1:]
	} else {
		c.unsettled = slices.Delete(c.unsettled, index, index+1)
	}
	failed.conversation = nil
	e.outbox.unsettledCount--
	e.scheduler.markReady(c)
}

// sendCancels asks the recipient, in the active epoch, to settle the oldest unknown outcomes. The
// interval between requests is a quarter of the time since the oldest one failed, or, without
// budget for extra probes, what triples that time.
func (e *Engine) sendCancels(now clock.Instant, c *conversation) {
	if e.expireOutbox(now); len(c.unsettled) == 0 {
		return
	}
	age := e.limits.Retention.Duration - c.unsettled[0].expiresAt.Sub(now)
	c.cancelAt = now.Add(minCancelInterval + e.addJitter(min(age/4, maxCancelInterval))).RoundUp(time.Second)
	waited := now.Sub(c.cancelledAt)
	if c.destination.isWatched && waited < e.computeProbeBackoff(c.destination, age-waited) {
		return
	}
	if !c.isCancelDue && !e.scheduler.probeBudget.takeCancel(now, waited < age*2/3) {
		e.counters.probesOverBudget.Increment()
		return
	}
	c.isCancelDue = e.sendBacklog(now, c, func() sendResult { return e.transmitCancels(now, c) }) == sendDelayed
}

func (e *Engine) transmitCancels(now clock.Instant, c *conversation) sendResult {
	if result := e.openChannel(now, c, e.epochs.active); result != sendStarted {
		return result
	}
	c.cancelledAt = now
	cancels := make([]protocol.Descriptor, min(len(c.unsettled), protocol.MaxCancels))
	for index := range cancels {
		// A restart can activate an older epoch for a while, in which the recipient rejects the request.
		if cancels[index] = c.unsettled[index].Descriptor; cancels[index].SavedAt.Epoch > e.epochs.active.Number {
			return sendBlocked
		}
	}
	e.counters.cancels.Increment()
	if c.channel.local != nil {
		e.receiveCancels(now, &source{recipient: c.channel.local, sender: c.sender.id, route: replyRoute{local: c}}, cancels)
		return sendStarted
	}
	if c.cancelCount++; c.cancelCount > 1 {
		c.destination.path.recordTimeout(c.unsettled[0].variation)
	}
	e.buffers.plaintext = protocol.AppendCancels(e.buffers.plaintext[:0], cancels)
	if !e.sendRequest(now, c, e.epochs.active, c.unsettled[0], c.cancelCount > 1) {
		return sendRejected
	}
	return sendStarted
}

// settleMessage handles an answer for a message that is no longer pending.
func (e *Engine) settleMessage(now clock.Instant, c *conversation, answer *protocol.Answer) {
	index, found := c.searchUnsettled(answer.Sequence)
	if !found || c.unsettled[index].ID != answer.ID || !answer.Verdict.IsFinal() {
		e.counters.staleAnswers.Increment()
		return
	}
	settled := c.unsettled[index]
	if index == 0 && c.cancelCount > 0 {
		e.recordPathAnswer(now, c.destination, settled.variation, c.cancelledAt)
	}
	e.stopSettling(settled)
	e.markResponsive(now, c, cmp.Or(c.cancelledAt, now))
	e.scheduler.probeBudget.creditSuccess(now)
	e.getPacer(now).RecordSuccess()
	c.cancelAt, c.cancelCount = now, 0
	switch answer.Verdict {
	case protocol.VerdictForgotten:
		settled.reason = record.ReasonForgotten // so it is final, although it stays unknown
		e.counters.abandoned.Increment()
	case protocol.VerdictDelivered:
		settled.outcome = record.OutcomeYes
	default:
		settled.outcome = record.OutcomeNo
	}
	e.appendOutcome(now, c, settled, record.TypeSettled)
	e.counters.settled.Increment()
}
