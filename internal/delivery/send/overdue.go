package send

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A message whose attempts outlast its failure notice is overdue after that notice: one with auto-retry, or one whose
// notice may be early (see deadline.go). It keeps its sequence number and its position in its conversation's queue, so the
// pair's order and the recipient's deduplication hold without further rules. It no longer counts for admission. With
// auto-retry, each of its attempts uses the epoch that is then active; without, it keeps its pinned epoch.

// outlastsNotice reports whether the failure notice of m is still to come, and will not end its attempts.
func (m *outgoing) outlastsNotice() bool { return !m.IsOverdue() && m.attemptsEndAt > m.expiresAt }

// isRetriedAutomatically reports whether m is in the period of its auto-retry.
func (m *outgoing) isRetriedAutomatically() bool { return m.IsOverdue() && m.HasAutoRetry() }

// hasProvisionalNotice reports whether m is overdue only because its notice may have been early.
func (m *outgoing) hasProvisionalNotice() bool { return m.IsOverdue() && !m.HasAutoRetry() }

// seekNextNotice returns the index of the oldest pending message that has had no failure notice, or the
// length of the queue.
func (c *conversation) seekNextNotice() int {
	for c.noticedCount < c.queue.Len() && (c.queue.At(c.noticedCount).IsOverdue() || !c.queue.At(c.noticedCount).IsPending()) {
		c.noticedCount++
	}
	return c.noticedCount
}

// seekWithoutAutoRetry returns the index of the oldest pending message without auto-retry, or the length of the queue.
func (c *conversation) seekWithoutAutoRetry() int {
	for c.autoRetryCount < c.queue.Len() && (c.queue.At(c.autoRetryCount).HasAutoRetry() || !c.queue.At(c.autoRetryCount).IsPending()) {
		c.autoRetryCount++
	}
	return c.autoRetryCount
}

// seekNextExpiry returns the message of a queue that is not empty that expires first. Notices are due in the order of
// the queue. The ends of attempts are in that order too among the messages with auto-retry and among those without, or
// else are late, which is safe.
func (c *conversation) seekNextExpiry() (index int, expiresAt clock.Instant) {
	expiresAt = c.queue.Front().expiresAt
	if !c.queue.Front().IsOverdue() {
		return 0, expiresAt
	}
	for _, candidate := range [...]int{c.seekWithoutAutoRetry(), c.seekNextNotice()} {
		if candidate < c.queue.Len() && c.queue.At(candidate).expiresAt < expiresAt {
			index, expiresAt = candidate, c.queue.At(candidate).expiresAt
		}
	}
	return index, expiresAt
}

// countCancellable returns how many of the oldest unsettled messages a cancel request may name. It
// would bar the messages before those, so none of them may be pending.
func (c *conversation) countCancellable() int {
	if c.queue.Len() == 0 {
		return len(c.unsettled)
	}
	count, _ := c.searchUnsettled(c.queue.Front().Sequence())
	return count
}

// markOverdue gives the pending message at index its failure notice, and keeps it in the queue.
func (o *outbox) markOverdue(now clock.Instant, c *conversation, index int) {
	overdue := c.queue.At(index)
	o.scheduler.admission.Remove(c.getQueues(), overdue.class)
	overdue.deadline = o.restateDeadline(now, overdue)
	o.appendOutcome(now, c, overdue, record.TypeFailed, record.OutcomePending, cmp.Or(c.getReason(), record.ReasonNoAnswer))
	o.Counters.Failed.Increment()
	overdue.expiresAt = overdue.attemptsEndAt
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
		if queued := c.queue.PopFront(); queued.IsPending() {
			c.queue.PushBack(queued)
		}
	}
	c.failedInQueueCount, c.noticedCount, c.autoRetryCount, c.boundCount, c.firstLostIndex = 0, 0, 0, 0, 0
}

// withdrawMessage ends the attempts of overdue without an event, because the record that saveRetry appends replaces it.
func (o *outbox) withdrawMessage(now clock.Instant, overdue *outgoing, saveRetry func()) {
	c := overdue.conversation
	index := c.findPending(overdue.Sequence())
	o.endAttempts(now, c, index)
	saveRetry()
	o.popResolved(now, c)
	if index > 0 {
		o.dropResolved(now, c)
	}
	o.scheduler.expiries.scheduleExpiry(c)
}

// abortMessage fails pending at once.
func (o *outbox) abortMessage(now clock.Instant, pending *outgoing, reason record.Reason) {
	c := pending.conversation
	o.abandonMessage(now, c, c.findPending(pending.Sequence()), reason)
	o.scheduler.markReady(c)
}

// Cancel is message.Service.Cancel for an authenticated sender.
func (s *Sender) Cancel(now clock.Instant, sender *core.Account, id message.ID, done func(error)) {
	found, err := s.outbox.findDeliveries(sender, id)
	if err != nil {
		done(err)
		return
	}
	for _, saved := range found.entries {
		if cancelled := s.outbox.findMessage(sender, saved.ID); cancelled != nil && cancelled.IsPending() {
			c := cancelled.conversation
			s.outbox.abortMessage(now, cancelled, record.ReasonCancelled)
			c.cancellationEnd = c.outcomeEnd
			s.events.Commits.NoteChange(core.ChangeSubject{Account: sender.ID(), ID: id})
		} else if receipt, isUncommitted := s.events.Commits.FindUncommittedReceipt(sender, saved.ID); isUncommitted { // so that its status is final
			s.events.Commits.UrgentEnd = max(s.events.Commits.UrgentEnd, receipt.Position+1)
			s.Log.ScheduleCommit(now)
		}
	}
	s.events.AwaitCommit(now, core.Completion{Done: done})
}
