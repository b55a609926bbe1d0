package core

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

// CommitQueues holds, in log order, what waits for records to be committed.
type CommitQueues struct {
	UrgentEnd       store.Position // every urgent record is committed once Log.Committed reaches it
	AcknowledgedEnd store.Position // likewise for every acknowledgement of a client
	Completions     deque.Deque[Completion]
	Publications    deque.Deque[Publication]
	overdueAt       clock.Instant // no later than that of any publication
	confirmedAt     clock.Instant // no other Engine had replaced this one by then; see ExpireCommitWaits
	isConfirming    bool
	unnotified      []*Account
	changeEnds      map[ChangeSubject]store.Position // each is committed once Log.Committed reaches its value
}

// Completion is a client's callback. It has either done, or DoneSaving and saved.
type Completion struct {
	end        store.Position
	ExpiresAt  clock.Instant
	Done       func(error)
	DoneSaving func(message.Saved, error)
	Saved      history.Entry
	Recipient  identity.AccountID // of saved; zero if it is unknown
}

// Publication is an event that becomes visible when its record is committed. A notice also does at
// OverdueAt, because its deadline must hold without a replica.
type Publication struct {
	Position      store.Position
	Owner         *Account
	stamp         protocol.Sequence
	CorrelationID uint64        // of the conversation, if the event is an outcome, after which that may end
	OverdueAt     clock.Instant // clock.Never unless the event is a notice that has not been shown
	receiptID     message.ID    // if the event reports that message as delivered
	FailureReason record.Reason // if the attempts of that message had ended before
}

func newPublication(owner *Account, event *record.Event, position store.Position, correlationID uint64) Publication {
	created := Publication{Position: position, Owner: owner, stamp: event.Stamp, CorrelationID: correlationID, OverdueAt: clock.Never}
	if event.Type == record.TypeDelivered || event.Outcome == record.OutcomeYes {
		created.receiptID = event.ID
	}
	return created
}

// isPurged reports whether the event was deleted with its account. Its stamp says nothing about a later mailbox.
func (p *Publication) isPurged() bool { return p.Position < p.Owner.GetVolatile().PurgePosition }

// ErrCommitTimeout ends a wait for a commit after Limits.CommitTimeout.
var ErrCommitTimeout = message.RefuseTemporarily(message.CodeUnavailable,
	"the write was not committed in time and its outcome is unknown; repeat the same request")

// PostponeExpiry gives every waiter until ExpiresAt, because a pause says nothing about the log.
func (q *CommitQueues) PostponeExpiry(expiresAt clock.Instant) {
	for index := range q.Completions.Len() {
		waiter := q.Completions.At(index)
		waiter.ExpiresAt = max(waiter.ExpiresAt, expiresAt)
		q.Completions.Set(index, waiter)
	}
}

// GetDeadline returns when EventLog.ExpireCommitWaits is next needed.
func (q *CommitQueues) GetDeadline() clock.Instant {
	deadline := clock.Never
	if q.Completions.Len() > 0 {
		deadline = q.Completions.Front().ExpiresAt
	}
	if q.Publications.Len() > 0 && !q.isConfirming {
		deadline = min(deadline, q.overdueAt)
	}
	return deadline
}

// SetNoticeDeadline has the newest event shown by OverdueAt, even if it is not committed then.
func (q *CommitQueues) SetNoticeDeadline(overdueAt clock.Instant) {
	notice := q.Publications.Back()
	notice.OverdueAt, q.overdueAt = overdueAt, min(q.overdueAt, overdueAt)
	q.Publications.Set(q.Publications.Len()-1, notice)
}

// SetFailureReason applies to the latest publication.
func (q *CommitQueues) SetFailureReason(reason record.Reason) {
	latest := q.Publications.Back()
	latest.FailureReason = reason
	q.Publications.Set(q.Publications.Len()-1, latest)
}

// revealNotices shows the notices that are overdue at cutoff, and their accounts' earlier failures.
func (l *EventLog) revealNotices(now, cutoff clock.Instant) {
	q := &l.Commits
	q.overdueAt = clock.Never
	for index := range q.Publications.Len() {
		notice := q.Publications.At(index)
		if notice.OverdueAt > cutoff {
			q.overdueAt = min(q.overdueAt, notice.OverdueAt)
			continue
		}
		switch box := notice.Owner.Mailbox(); {
		case notice.isPurged():
		case notice.receiptID.IsZero():
			box.Visible.Notices.RaiseTo(notice.stamp)
		default:
			box.RevealReceipt(notice.stamp, l.AllocateSequence(notice.Owner))
			l.WakeUps.noteEvent(now, notice.Owner, notice.stamp)
		}
		q.markUnnotified(notice.Owner)
		notice.OverdueAt = clock.Never
		q.Publications.Set(index, notice)
	}
}

// FindUncommittedReceipt returns the publication of the receipt of a message, if its record is not committed.
func (q *CommitQueues) FindUncommittedReceipt(sender *Account, id message.ID) (receipt Publication, found bool) {
	index := q.Publications.RIndex(func(candidate Publication) bool { return candidate.receiptID == id && candidate.Owner == sender })
	if index < 0 {
		return receipt, false
	}
	return q.Publications.At(index), true
}

func (c *Completion) finish(err error) {
	switch {
	case c.Done != nil:
		c.Done(err)
	case err != nil:
		c.DoneSaving(message.Saved{}, err)
	default:
		saved := DescribeSaved(&c.Saved)
		saved.RecipientID = c.Recipient
		c.DoneSaving(saved, nil)
	}
}

// DescribeSaved returns the client's confirmation of the message that entry summarizes.
func DescribeSaved(entry *history.Entry) message.Saved {
	return message.Saved{ID: entry.ID, Epoch: entry.Epoch, Deadline: time.UnixMicro(entry.Deadline).UTC()}
}

func (q *CommitQueues) markUnnotified(owner *Account) {
	if volatile := owner.Volatile; volatile != nil && !volatile.needsNotification && len(volatile.Watchers) > 0 {
		volatile.needsNotification = true
		q.unnotified = append(q.unnotified, owner)
	}
}

// NotifyAccounts wakes the readers of the accounts that have newly visible events.
func (q *CommitQueues) NotifyAccounts() {
	for _, owner := range q.unnotified {
		owner.GetVolatile().needsNotification = false
		owner.NotifyWatchers()
	}
	q.unnotified = q.unnotified[:0]
}

// ExpireCommitWaits handles a log that has stopped committing. A provisional notice does not wait
// for the local sync either, since the disk may be full; a restart that loses it issues it again. In a
// group it waits for a read barrier, because a successor may have revoked the token of an open stream.
func (l *EventLog) ExpireCommitWaits(now clock.Instant) {
	queues := &l.Commits
	for queues.Completions.Len() > 0 && queues.Completions.Front().ExpiresAt <= now {
		l.Counters.CommitTimeouts.Increment()
		waiter := queues.Completions.PopFront()
		waiter.finish(ErrCommitTimeout)
	}
	if queues.confirmedAt < queues.overdueAt && queues.overdueAt <= now && !queues.isConfirming {
		queues.isConfirming = true
		l.confirmLeadership(now, func(error) { queues.confirmedAt, queues.isConfirming = now, false })
	}
	if queues.overdueAt <= queues.confirmedAt {
		l.revealNotices(now, queues.confirmedAt.Add(l.Limits.GetNoticeMargin()/4)) // the addition limits the rate of scans
	}
	queues.NotifyAccounts()
}

// HasPublicationBefore reports whether the record of the oldest publication precedes committed.
func (q *CommitQueues) HasPublicationBefore(committed store.Position) bool {
	return q.Publications.Len() > 0 && q.Publications.Front().Position < committed
}

// PublishNext makes the event of the oldest publication visible, and returns its correlation ID.
func (q *CommitQueues) PublishNext() (correlationID uint64) {
	RetainCapacity(&q.Publications)
	published := q.Publications.PopFront()
	if !published.isPurged() {
		published.Owner.Mailbox().Visible.Events.RaiseTo(published.stamp)
	}
	q.markUnnotified(published.Owner)
	return published.CorrelationID
}

// DiscardReplayedEvent removes the event of owner at stamp, which no run has shown, at a promotion, newest first. The later ones await that commit,
// or a restore could show it behind cursors that have passed it. The notices among them are due.
func (l *EventLog) DiscardReplayedEvent(now clock.Instant, owner *Account, stamp protocol.Sequence) error {
	position := l.AppendSetting(now, owner, &record.Record{Kind: record.KindDiscard, Stamp: stamp}, true)
	l.Commits.Publications.PushFront(Publication{Position: position, Owner: owner, OverdueAt: clock.Never})
	visible := &owner.Mailbox().Visible.Events
	hiddenAfter := *visible
	*visible = protocol.Sequence{Incarnation: stamp.Incarnation, Counter: stamp.Counter - 1}
	for _, entry := range owner.GetEntriesAfter(stamp) {
		if hiddenAfter.Less(entry.Stamp) {
			break
		}
		event, err := l.ReadEvent(entry.Position)
		if err != nil {
			return err
		}
		l.Commits.Publications.PushBack(newPublication(owner, event, entry.Position, 0))
		if event.Type == record.TypeFailed || event.Type == record.TypeDelivered {
			l.Commits.SetNoticeDeadline(now.Add(l.Limits.GetNoticeMargin() / 2))
		}
	}
	return nil
}

// FinishCompletions answers the clients whose records precede committed.
func (q *CommitQueues) FinishCompletions(committed store.Position) {
	RetainCapacity(&q.Completions)
	for q.Completions.Len() > 0 && q.Completions.Front().end <= committed {
		waiter := q.Completions.PopFront()
		waiter.finish(nil)
	}
	q.dropCommittedChanges(committed)
}

// IsEmpty reports whether no client and no event waits for a commit.
func (q *CommitQueues) IsEmpty() bool { return q.Completions.Len()+q.Publications.Len() == 0 }
