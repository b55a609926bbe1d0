package delivery

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A message with AutoRetry gets its failure notice like any other, and is then overdue: it keeps its
// sequence number and its position in its conversation's queue, so the pair's order and the recipient's
// deduplication hold without further rules. It no longer counts for admission, and each of its attempts
// uses the epoch that is then active.

// seekNextNotice returns the index of the oldest pending message that has had no failure notice, or the
// length of the queue.
func (c *conversation) seekNextNotice() int {
	for c.noticedCount < c.queue.Len() && (c.queue.At(c.noticedCount).isOverdue || !c.queue.At(c.noticedCount).isPending()) {
		c.noticedCount++
	}
	return c.noticedCount
}

// seekNextExpiry returns the message of a queue that is not empty that expires first.
func (c *conversation) seekNextExpiry() (index int, expiresAt clock.Instant) {
	index = c.seekNextNotice()
	if index == c.queue.Len() || c.queue.Front().expiresAt <= c.queue.At(index).expiresAt {
		index = 0
	}
	return index, c.queue.At(index).expiresAt
}

// countCancellable returns how many of the oldest unsettled messages a cancel request may name. It
// would bar the messages before those, so none of them may be pending.
func (c *conversation) countCancellable() int {
	if c.queue.Len() == 0 {
		return len(c.unsettled)
	}
	count, _ := c.searchUnsettled(c.queue.Front().Sequence)
	return count
}

// markOverdue gives the pending message at index its failure notice, and keeps it in the queue.
func (o *outbox) markOverdue(now clock.Instant, c *conversation, index int) {
	overdue := c.queue.At(index)
	o.scheduler.admission.Remove(c.getQueues(), overdue.class)
	overdue.isOverdue, overdue.reason = true, cmp.Or(c.getReason(), record.ReasonNoAnswer)
	o.overdueCount++
	expiresAt := o.computeRetryExpiry(now, overdue)
	overdue.deadline, overdue.clockOffset = o.restateDeadline(now, overdue) // for the notice's retry_until
	o.appendOutcome(now, c, overdue, record.TypeFailed)
	o.counters.failed.Increment()
	overdue.expiresAt = expiresAt
}

// computeRetryExpiry returns the end of a message's retries. If only the calendar clock has it, time counts that the
// peers confirm, and while none has answered the result is the time to ask again.
func (e *environment) computeRetryExpiry(now clock.Instant, retried *outgoing) clock.Instant {
	if retried.retriesEndAt != 0 {
		return retried.retriesEndAt
	}
	remaining := e.getRetryEnd(retried.deadline).Sub(e.wall(now))
	if offset := e.measureClockOffset(now); offset.IsKnown() && retried.clockOffset.IsKnown() {
		remaining += offset.Sub(retried.clockOffset)
	} else if step, isMeasured := e.measureClockStep(now, cmp.Or(retried.clockOffset, clock.NewUnconfirmedOffset(0))); isMeasured {
		remaining += max(0, step)
	} else {
		return now.Add(e.limits.MessageTimeout.Duration)
	}
	retried.retriesEndAt = now.Add(min(max(remaining, 0), e.limits.MessageTimeout.Duration+e.limits.AutoRetryPeriod.Duration))
	return retried.retriesEndAt
}

// postponeRetryExpiry reports whether the expiry of overdue was only provisional, and has moved.
func (e *environment) postponeRetryExpiry(now clock.Instant, overdue *outgoing) bool {
	former := overdue.expiresAt
	overdue.expiresAt = max(former, e.computeRetryExpiry(now, overdue))
	return overdue.expiresAt > former
}

func (e *environment) getRetryEnd(deadline int64) time.Time {
	return time.UnixMicro(deadline).Add(e.limits.AutoRetryPeriod.Duration).UTC()
}

// dropResolved removes the messages that have failed behind a pending one, once they are half of the
// queue. They would otherwise stay for as long as that one is overdue.
func (o *outbox) dropResolved(now clock.Instant, c *conversation) {
	c.failedInQueueCount++
	if 2*c.failedInQueueCount <= c.queue.Len() {
		return
	}
	c.rewindWindow()
	o.scheduler.flow.ReleaseAll(now, &c.flow)
	for range c.queue.Len() {
		if queued := c.queue.PopFront(); queued.isPending() {
			c.queue.PushBack(queued)
		}
	}
	c.failedInQueueCount, c.noticedCount, c.boundCount, c.firstLostIndex = 0, 0, 0, 0
}

func (o *outbox) cancelMessage(now clock.Instant, pending *outgoing) {
	c := pending.conversation
	o.abandonMessage(now, c, c.findPending(pending.Sequence), record.ReasonCancelled)
	o.scheduler.markReady(c)
}

// Cancel implements message.Service.
func (e *Engine) Cancel(now clock.Instant, session message.Session, id message.ID, done func(error)) {
	sender, err := e.checkSession(session)
	if err == nil {
		_, err = e.outbox.findOwnMessage(sender, id)
	}
	if err != nil {
		done(err)
		return
	}
	if cancelled := e.outbox.findMessage(sender, id); cancelled != nil && cancelled.isPending() {
		e.outbox.cancelMessage(now, cancelled)
		e.events.commits.noteChange(changeSubject{sender.id, id})
	} else if receipt, isUncommitted := e.events.commits.findUncommittedReceipt(sender, id); isUncommitted { // so that its status is final
		e.events.commits.urgentEnd = max(e.events.commits.urgentEnd, receipt.position+1)
		e.log.ScheduleCommit(now)
	}
	e.events.awaitCommit(now, completion{done: done})
}
