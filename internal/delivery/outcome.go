package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// appendOutcome appends the event that reports the current outcome of a message.
func (o *outbox) appendOutcome(now clock.Instant, c *conversation, resolved *outgoing, eventType record.Type) {
	event := record.Event{
		Roles: record.RoleMailbox | record.RoleState, Type: eventType, Stamp: o.events.allocateSequence(c.sender),
		Descriptor: resolved.Descriptor, Peer: resolved.recipient, PeerHandle: c.recipientHandle,
		Epoch: resolved.epoch, Attempts: resolved.attempts,
	}
	event.SetDeadlines(resolved.deadline, resolved.announcedDeadline)
	if eventType != record.TypeDelivered {
		event.Outcome = resolved.outcome
	}
	if eventType == record.TypeFailed || resolved.outcome == record.OutcomeUnknown {
		event.Reason = resolved.reason
	}
	if resolved.isPending() {
		event.Roles, event.Outcome = event.Roles|record.RoleOverdue, record.OutcomeUnknown
	}
	position := o.events.appendEvent(now, c.sender, &event, 0, c).Position
	c.outcomeEnd, resolved.outcomeEnd = position+1, position+1
	if eventType != record.TypeSettled {
		resolved.failureEnd = resolved.outcomeEnd
		o.events.commits.setNoticeDeadline(max(now, resolved.expiresAt).Add(o.limits.getNoticeMargin() / 2))
	}
	if resolved.outcome == record.OutcomeYes {
		o.history.Add(now, resolved.summarize(), position)
		o.forgetMessage(resolved)
	}
	o.releaseDueEvents(resolved)
}

// completeMessage records the delivery of the pending message at index.
func (o *outbox) completeMessage(now clock.Instant, c *conversation, index int) {
	delivered := o.dequeueMessage(now, c, index, record.OutcomeYes)
	c.floor.deliveryCount++
	if delivered.isOverdue {
		o.appendOutcome(now, c, delivered, record.TypeSettled)
		o.counters.deliveredOverdue.Increment()
		o.expireOutbox(now)
		return
	}
	sojourn := o.limits.getLifetime() - o.getLatestExpiry(delivered).Sub(now)
	if c.channel.local == nil {
		o.scheduler.admission.RecordSojourn(now, sojourn)
	}
	o.counters.receiptLatency.Observe(sojourn)
	o.appendOutcome(now, c, delivered, record.TypeDelivered)
	o.scheduler.admission.RecordDelivery(now)
	o.counters.delivered.Increment()
	o.expireOutbox(now)
}

// expireMessage gives the notice for the message at index, whose deadline is near, or ends its retries.
func (o *outbox) expireMessage(now clock.Instant, c *conversation, index int) {
	if c.queue.At(index).outlastsNotice() {
		o.markOverdue(now, c, index)
	} else {
		o.abandonMessage(now, c, index, cmp.Or(c.getReason(), record.ReasonNoAnswer))
	}
	c.pausedUntil = min(c.pausedUntil, now.Add(initialDeferral)) // the next one may have a usable epoch
}

// abandonMessage fails the pending message at index without a verdict of its recipient.
func (o *outbox) abandonMessage(now clock.Instant, c *conversation, index int, reason record.Reason) {
	outcome := record.OutcomeNo
	if c.queue.At(index).mayHaveArrived {
		outcome = record.OutcomeUnknown
	}
	o.failMessage(now, c, index, outcome, reason)
	if index > 0 {
		o.dropResolved(now, c)
	}
}

// failMessage gives up on the pending message at index.
func (o *outbox) failMessage(now clock.Instant, c *conversation, index int, outcome record.Outcome, reason record.Reason) {
	failed := o.dequeueMessage(now, c, index, outcome)
	failed.reason = reason
	o.reportFailure(now, c, failed)
}

func (o *outbox) reportFailure(now clock.Instant, c *conversation, failed *outgoing) {
	o.appendOutcome(now, c, failed, record.TypeFailed)
	o.counters.failed.Increment()
	o.trackFailure(now, failed)
	o.expireOutbox(now)
}

// trackFailure keeps a failed message for Limits.Retention, and settles an unknown outcome.
func (o *outbox) trackFailure(now clock.Instant, failed *outgoing) {
	failed.expiresAt = now.Add(o.limits.Retention.Duration)
	o.failures.PushBack(failed)
	o.releaseDueEvents(failed)
	if failed.outcome != record.OutcomeUnknown || failed.reason.IsFinal() {
		return
	}
	c := o.scheduler.openConversation(failed.sender, failed.recipient)
	if len(c.unsettled) == 0 {
		c.settlement.dueAt = now
	}
	index, _ := c.searchUnsettled(failed.Sequence)
	failed.conversation, c.unsettled = c, slices.Insert(c.unsettled, index, failed)
	c.floor.addOrigin(failed)
	o.unsettledCount++
	o.scheduler.markReady(c)
}

// dequeueMessage gives the pending message at index its outcome, and removes it from the queue.
// A delivered message is valid only until the next one is created.
func (o *outbox) dequeueMessage(now clock.Instant, c *conversation, index int, outcome record.Outcome) *outgoing {
	removed := c.queue.At(index)
	o.scheduler.flow.Release(now, &c.flow, &removed.ticket)
	o.scheduler.detachMessage(removed)
	o.setOutcome(removed, outcome)
	if index < c.sentCount {
		c.flightBytes -= removed.getCharge()
	}
	for c.queue.Len() > 0 && !c.queue.Front().isPending() {
		// A message with a reason has failed, and outbox.failures refers to it.
		resolved := c.queue.PopFront()
		if resolved.outcome == record.OutcomeYes && resolved.reason == record.ReasonNone {
			o.spareMessages.put(resolved)
		}
		c.sentCount, c.firstLostIndex, c.noticedCount = max(0, c.sentCount-1), max(0, c.firstLostIndex-1), max(0, c.noticedCount-1)
		c.autoRetryCount, c.boundCount = max(0, c.autoRetryCount-1), max(0, c.boundCount-1)
	}
	o.scheduler.restartRetryTimer(now, c)
	return removed
}

// suspendMessage detaches a message from its conversation, with no outcome. The caller must do the
// same for the conversation's other messages.
func (o *outbox) suspendMessage(suspended *outgoing) {
	c := suspended.conversation
	if c == nil || !suspended.isPending() {
		o.stopSettling(suspended)
		return
	}
	suspended.needsKeyBinding = suspended.isKeyUnbound // so that an export does not count it as transmitted
	o.scheduler.detachMessage(suspended)
	c.rewindWindow()
	c.queue.Clear()
	c.noticedCount, c.autoRetryCount, c.boundCount = 0, 0, 0
	o.scheduler.markReady(c)
}
