package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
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
	delivered := e.dequeueMessage(now, c, index, record.OutcomeYes)
	sojourn := e.limits.getLifetime() - delivered.expiresAt.Sub(now)
	if c.channel.local == nil {
		e.admission.RecordSojourn(now, sojourn)
	}
	e.counters.receiptLatency.Observe(sojourn)
	e.appendOutcome(now, c, delivered, record.TypeDelivered)
	e.admission.RecordDelivery(now)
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
	c.pausedUntil = min(c.pausedUntil, now.Add(initialDeferral)) // the next one may have a usable epoch
}

// failMessage gives up on the pending message at index.
func (e *Engine) failMessage(now clock.Instant, c *conversation, index int, outcome record.Outcome, reason record.Reason) {
	failed := e.dequeueMessage(now, c, index, outcome)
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
	if failed.outcome != record.OutcomeUnknown || failed.reason.IsFinal() {
		return
	}
	c := e.openConversation(failed.sender, failed.recipient)
	if len(c.unsettled) == 0 {
		c.settlement.dueAt = now
	}
	index, _ := c.searchUnsettled(failed.Sequence)
	failed.conversation, c.unsettled = c, slices.Insert(c.unsettled, index, failed)
	e.outbox.unsettledCount++
	e.scheduler.markReady(c)
}
