package send

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// appendOutcome gives a message an outcome, by the event that reports it. With record.OutcomePending that is a failure
// notice after which its attempts go on.
func (o *outbox) appendOutcome(now clock.Instant, c *conversation, resolved *outgoing, eventType record.Type, outcome record.Outcome, reason record.Reason) {
	event := record.Event{
		Roles: record.RoleMailbox | record.RoleState, Type: eventType, Stamp: o.events.AllocateSequence(c.sender), Reason: reason,
		Descriptor: resolved.describe(), Peer: resolved.Recipient(), PeerHandle: c.recipientHandle,
		Epoch: resolved.Epoch(), Attempts: resolved.attempts,
	}
	if len(event.PeerHandle) == 0 { // the conversation has had no send since it was opened
		event.PeerHandle = o.findRecipientHandle(resolved)
	}
	event.SetDeadlines(resolved.deadline, resolved.AnnouncedDeadline())
	switch {
	case outcome == record.OutcomePending:
		event.Roles, event.Outcome = event.Roles|record.RoleOverdue, record.OutcomeUnknown
	case eventType != record.TypeDelivered:
		event.Outcome = outcome
	}
	if outcome == record.OutcomeYes {
		o.recordCompletion(now, resolved)
	}
	o.State.ExpectOutcome(&resolved.Message)
	position, _ := o.events.AppendEvent(now, c.sender, &event, c.flow.CorrelationID())
	c.outcomeEnd, resolved.outcomeEnd = position+1, position+1
	if eventType != record.TypeSettled {
		resolved.failureEnd = resolved.outcomeEnd
		o.events.Commits.SetNoticeDeadline(o.getOvertakingTime(now, resolved, eventType))
	}
	o.secondShares.updateCharge(resolved)
}

// findRecipientHandle returns the record.Event.PeerHandle of an outcome of sent, so that reading the outcome needs no epoch.
// It is nil if neither an epoch nor the record of sent has the handle.
func (o *outbox) findRecipientHandle(sent *outgoing) []byte {
	if names := o.Epochs.SelectNames(sent.Epoch()); names.Active != nil {
		return []byte(names.GetName(sent.Recipient()))
	}
	if sent.FanOut().IsShared() || !o.events.AwaitEventLoad(sent.Position()) { // the record of a list has no handles
		return nil
	}
	stored, err := o.events.ReadMessage(&sent.Message)
	if err != nil {
		return nil
	}
	return slices.Clone(stored.PeerHandle)
}

// getOvertakingTime returns when the outcome of resolved is shown even without its commit. If a failure is late, that is at
// once, so a starved relay needs one step for it. A receipt gets time to commit, since it would be shown as a failure.
func (o *outbox) getOvertakingTime(now clock.Instant, resolved *outgoing, eventType record.Type) clock.Instant {
	start := resolved.expiresAt
	if eventType == record.TypeDelivered {
		start = max(now, start)
	}
	return start.Add(o.Limits.GetNoticeMargin() / 2)
}

// completeMessage records the delivery of the pending message at index.
func (o *outbox) completeMessage(now clock.Instant, c *conversation, index int) {
	delivered := o.endAttempts(now, c, index)
	c.floor.deliveryCount++
	if delivered.IsOverdue() {
		o.appendOutcome(now, c, delivered, record.TypeSettled, record.OutcomeYes, record.ReasonNone)
		o.popResolved(now, c)
		o.Counters.DeliveredOverdue.Increment()
		o.expireOutbox(now)
		return
	}
	sojourn := o.Limits.GetLifetime() - o.getLatestExpiry(delivered).Sub(now)
	if c.channel.local == nil {
		o.scheduler.admission.RecordSojourn(now, sojourn)
		if index == 0 { // a receipt that overtakes lost ones understates the pair's delay
			c.pending.RecordPairSojourn(now, sojourn)
		}
	}
	o.Counters.ReceiptLatency.Observe(sojourn)
	o.appendOutcome(now, c, delivered, record.TypeDelivered, record.OutcomeYes, record.ReasonNone)
	o.popResolved(now, c)
	o.scheduler.admission.RecordDelivery(now)
	o.Counters.Delivered.Increment()
	o.expireOutbox(now)
}

// expireMessage gives the notice for the message at index, whose deadline is near, or ends its retries.
func (o *outbox) expireMessage(now clock.Instant, c *conversation, index int) {
	if c.queue.At(index).outlastsNotice() {
		o.markOverdue(now, c, index)
	} else {
		if c.deferralCount == 0 && c.destination.flow.IsBeingServed(now) {
			c.pending.RecordPairExpiry(now)
		}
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
	o.reportFailure(now, c, o.endAttempts(now, c, index), outcome, reason)
}

func (o *outbox) reportFailure(now clock.Instant, c *conversation, failed *outgoing, outcome record.Outcome, reason record.Reason) {
	o.appendOutcome(now, c, failed, record.TypeFailed, outcome, reason)
	o.popResolved(now, c)
	o.Counters.Failed.Increment()
	o.trackFailure(now, failed)
	o.expireOutbox(now)
}

// trackFailure keeps a failed message for Limits.Retention, and settles an unknown outcome.
func (o *outbox) trackFailure(now clock.Instant, failed *outgoing) {
	failed.expiresAt = now.Add(o.Limits.Retention.Duration)
	o.failures.PushBack(failed)
	if failed.Outcome() != record.OutcomeUnknown || failed.Reason().IsFinal() {
		return
	}
	c := o.scheduler.openConversation(failed.sender, failed.Recipient())
	if len(c.unsettled) == 0 {
		c.settlement.dueAt = now
	}
	index, _ := c.searchUnsettled(failed.Sequence())
	failed.conversation, c.unsettled = c, slices.Insert(c.unsettled, index, failed)
	c.floor.addOrigin(failed)
	o.unsettledCount++
	o.scheduler.markReady(c)
}

// endAttempts detaches the pending message at index. The caller then appends the record that resolves it, and calls popResolved.
func (o *outbox) endAttempts(now clock.Instant, c *conversation, index int) *outgoing {
	removed := c.queue.At(index)
	o.scheduler.flow.Release(now, &c.flow, &removed.ticket)
	o.scheduler.detachMessage(removed)
	if index < c.sentCount {
		c.flightBytes -= removed.getCharge()
	}
	return removed
}

// popResolved removes the messages with an outcome from the front of the queue. A delivered one is then valid only
// until the next one is created.
func (o *outbox) popResolved(now clock.Instant, c *conversation) {
	for c.queue.Len() > 0 && !c.queue.Front().IsPending() {
		// A message with a reason has failed, and outbox.failures refers to it.
		resolved := c.queue.PopFront()
		if resolved.Outcome() == record.OutcomeYes && resolved.Reason() == record.ReasonNone {
			o.spareMessages.put(resolved)
		}
		c.sentCount, c.firstLostIndex, c.noticedCount = max(0, c.sentCount-1), max(0, c.firstLostIndex-1), max(0, c.noticedCount-1)
		c.autoRetryCount, c.boundCount = max(0, c.autoRetryCount-1), max(0, c.boundCount-1)
	}
	o.scheduler.restartRetryTimer(now, c)
}

// suspendMessage detaches a message from its conversation, with no outcome. The caller must do the
// same for the conversation's other messages.
func (o *outbox) suspendMessage(suspended *outgoing) {
	c := suspended.conversation
	if c == nil || !suspended.IsPending() {
		o.stopSettling(suspended)
		return
	}
	if suspended.keyBinding == keyBoundInAdvance { // so that an export does not count it as transmitted
		suspended.keyBinding = keyUnbound
	}
	o.scheduler.detachMessage(suspended)
	c.rewindWindow()
	c.queue.Clear()
	c.noticedCount, c.autoRetryCount, c.boundCount = 0, 0, 0
	o.scheduler.markReady(c)
}
