package delivery

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// commitQueues holds, in log order, what waits for records to be committed.
type commitQueues struct {
	urgentEnd       store.Position // every urgent record is committed once Log.Committed reaches it
	acknowledgedEnd store.Position // likewise for every acknowledgement of a client
	completions     deque.Deque[completion]
	publications    deque.Deque[publication]
	overdueAt       clock.Instant // no later than that of any publication
	unnotified      []*account
	changeEnds      map[changeSubject]store.Position // each is committed once Log.Committed reaches its value
}

// completion is a client's callback. It has either done, or doneSaving and saved.
type completion struct {
	end        store.Position
	expiresAt  clock.Instant
	done       func(error)
	doneSaving func(message.Saved, error)
	saved      history.Entry
	recipient  identity.AccountID // of saved; zero if it is unknown
}

// publication is an event that becomes visible when its record is committed. A notice also does at
// overdueAt, because its deadline must hold without a replica.
type publication struct {
	position      store.Position
	owner         *account
	stamp         protocol.Sequence
	conversation  *conversation // if the event is an outcome, after which the conversation may end
	overdueAt     clock.Instant // clock.Never unless the event is a notice that has not been shown
	receiptID     message.ID    // if the event reports that message as delivered
	failureReason record.Reason // if the attempts of that message had ended before
}

// isPurged reports whether the event was deleted with its account. Its stamp says nothing about a later mailbox.
func (p *publication) isPurged() bool { return p.position < p.owner.getVolatile().purgePosition }

var errCommitTimeout = message.RefuseTemporarily(message.CodeUnavailable,
	"the write was not committed in time and its outcome is unknown; repeat the same request")

// postponeExpiry gives every waiter until expiresAt, because a pause says nothing about the log.
func (q *commitQueues) postponeExpiry(expiresAt clock.Instant) {
	for index := range q.completions.Len() {
		waiter := q.completions.At(index)
		waiter.expiresAt = max(waiter.expiresAt, expiresAt)
		q.completions.Set(index, waiter)
	}
}

func (q *commitQueues) getDeadline(overtakingLead time.Duration) clock.Instant {
	deadline := clock.Never
	if q.completions.Len() > 0 {
		deadline = q.completions.Front().expiresAt
	}
	if q.publications.Len() > 0 && q.overdueAt != clock.Never {
		deadline = min(deadline, q.overdueAt.Add(-overtakingLead))
	}
	return deadline
}

// setNoticeDeadline has the newest event shown by overdueAt, even if it is not committed then.
func (q *commitQueues) setNoticeDeadline(overdueAt clock.Instant) {
	notice := q.publications.Back()
	notice.overdueAt, q.overdueAt = overdueAt, min(q.overdueAt, overdueAt)
	q.publications.Set(q.publications.Len()-1, notice)
}

// setFailureReason applies to the latest publication.
func (q *commitQueues) setFailureReason(reason record.Reason) {
	latest := q.publications.Back()
	latest.failureReason = reason
	q.publications.Set(q.publications.Len()-1, latest)
}

// revealNotices shows the notices that are overdue at cutoff, and their accounts' earlier failures.
func (l *eventLog) revealNotices(now, cutoff clock.Instant) {
	q := &l.commits
	q.overdueAt = clock.Never
	for index := range q.publications.Len() {
		notice := q.publications.At(index)
		if notice.overdueAt > cutoff {
			q.overdueAt = min(q.overdueAt, notice.overdueAt)
			continue
		}
		switch box := notice.owner.Mailbox(); {
		case notice.isPurged():
		case notice.receiptID.IsZero():
			box.Visible.Notices.RaiseTo(notice.stamp)
		default:
			box.RevealReceipt(notice.stamp, l.allocateSequence(notice.owner))
			l.wakeUps.noteEvent(now, notice.owner, notice.stamp)
		}
		q.markUnnotified(notice.owner)
		notice.overdueAt = clock.Never
		q.publications.Set(index, notice)
	}
}

// findUncommittedReceipt returns the publication of the receipt of a message, if its record is not committed.
func (q *commitQueues) findUncommittedReceipt(sender *account, id message.ID) (receipt publication, found bool) {
	index := q.publications.RIndex(func(candidate publication) bool { return candidate.receiptID == id && candidate.owner == sender })
	if index < 0 {
		return receipt, false
	}
	return q.publications.At(index), true
}

func (c *completion) finish(err error) {
	switch {
	case c.done != nil:
		c.done(err)
	case err != nil:
		c.doneSaving(message.Saved{}, err)
	default:
		saved := describeSaved(&c.saved)
		saved.RecipientID = c.recipient
		c.doneSaving(saved, nil)
	}
}

func describeSaved(entry *history.Entry) message.Saved {
	return message.Saved{ID: entry.ID, Epoch: entry.Epoch, Deadline: time.UnixMicro(entry.Deadline).UTC()}
}

// AwaitCommit calls done once every change to an account so far is committed.
func (e *Engine) AwaitCommit(now clock.Instant, done func(error)) {
	e.events.awaitCommit(now, completion{done: done})
}

// CommitBarrier appends a record that changes nothing, and calls done as a message.Service would. A replica takes
// it only if it has no later state of this relay. It must not be called before Promote.
func (e *Engine) CommitBarrier(now clock.Instant, done func(error)) {
	e.events.appendRecord(now, &record.Record{Kind: record.KindHistory}, true)
	e.AwaitCommit(now, done)
}

// HandleLogProgress must be called whenever Log.Committed has moved.
func (e *Engine) HandleLogProgress(now clock.Instant) {
	if !e.isPromoted() {
		return
	}
	queues, committed := &e.events.commits, e.log.Committed()
	retainCapacity(&queues.publications)
	retainCapacity(&queues.completions)
	for count := 0; queues.publications.Len() > 0 && queues.publications.Front().position < committed; count++ {
		if count%message.PrefetchCount == 0 {
			e.prefetchPublications(&queues.publications, committed)
		}
		published := queues.publications.PopFront()
		if !published.isPurged() {
			published.owner.Mailbox().Visible.Events.RaiseTo(published.stamp)
		}
		queues.markUnnotified(published.owner)
		if published.conversation != nil {
			e.scheduler.closeIfFinished(now, published.conversation)
		}
	}
	for queues.completions.Len() > 0 && queues.completions.Front().end <= committed {
		waiter := queues.completions.PopFront()
		waiter.finish(nil)
	}
	queues.dropCommittedChanges(committed)
	e.scheduler.releaseCommitted(now, committed)
	queues.notifyAccounts()
	e.receiver.SetCommitted(committed)
	e.compactor.checkCompaction(now)
}

// expireCommitWaits handles a log that has stopped committing. A provisional notice does not wait
// for the local sync either, since the disk may be full; a restart that loses it issues it again.
func (e *Engine) expireCommitWaits(now clock.Instant) {
	queues := &e.events.commits
	for queues.completions.Len() > 0 && queues.completions.Front().expiresAt <= now {
		e.counters.commitTimeouts.Increment()
		waiter := queues.completions.PopFront()
		waiter.finish(errCommitTimeout)
	}
	if cutoff := now.Add(e.scheduler.expiries.getOvertakingLead(&e.limits)); queues.overdueAt <= cutoff {
		e.events.revealNotices(now, cutoff.Add(e.limits.getNoticeMargin()/4)) // the addition limits the rate of scans
	}
	queues.notifyAccounts()
}

func (q *commitQueues) markUnnotified(owner *account) {
	if volatile := owner.volatile; volatile != nil && !volatile.needsNotification && len(volatile.watchers) > 0 {
		volatile.needsNotification = true
		q.unnotified = append(q.unnotified, owner)
	}
}

func (q *commitQueues) notifyAccounts() {
	for _, owner := range q.unnotified {
		owner.getVolatile().needsNotification = false
		owner.notifyWatchers()
	}
	q.unnotified = q.unnotified[:0]
}
