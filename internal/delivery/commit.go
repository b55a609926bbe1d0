package delivery

import (
	"fmt"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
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
}

// completion is a client's callback. It has either done, or doneSaving and saved.
type completion struct {
	end        store.Position
	expiresAt  clock.Instant
	done       func(error)
	doneSaving func(message.Saved, error)
	saved      history.Entry
}

// publication is an event that becomes visible when its record is committed. A notice also does at
// overdueAt, because its deadline must hold without a replica.
type publication struct {
	position     store.Position
	owner        *account
	stamp        protocol.Sequence
	conversation *conversation // if the event is an outcome, after which the conversation may end
	overdueAt    clock.Instant // clock.Never unless the event is a notice
}

var errCommitTimeout = refuseTemporarily(message.CodeUnavailable,
	"the write was not committed in time and its outcome is unknown; repeat the same request")

func (q *commitQueues) getDeadline() clock.Instant {
	deadline := clock.Never
	if q.completions.Len() > 0 {
		deadline = q.completions.Front().expiresAt
	}
	if q.publications.Len() > 0 {
		deadline = min(deadline, q.overdueAt)
	}
	return deadline
}

// setNoticeDeadline has the newest event shown by overdueAt, even if it is not committed then.
func (q *commitQueues) setNoticeDeadline(overdueAt clock.Instant) {
	notice := q.publications.Back()
	notice.overdueAt, q.overdueAt = overdueAt, min(q.overdueAt, overdueAt)
	q.publications.Set(q.publications.Len()-1, notice)
}

// revealNotices shows the notices that are overdue at cutoff, and their accounts' earlier ones.
func (q *commitQueues) revealNotices(cutoff clock.Instant) {
	q.overdueAt = clock.Never
	for index := range q.publications.Len() {
		notice := q.publications.At(index)
		if visible := &notice.owner.state.mailbox.Visible; notice.overdueAt > cutoff {
			q.overdueAt = min(q.overdueAt, notice.overdueAt)
		} else if visible.Notices.Less(notice.stamp) {
			visible.Notices = notice.stamp
			q.markUnnotified(notice.owner)
		}
	}
}

func (c *completion) finish(err error) {
	switch {
	case c.done != nil:
		c.done(err)
	case err != nil:
		c.doneSaving(message.Saved{}, err)
	default:
		c.doneSaving(describeSaved(&c.saved), nil)
	}
}

func describeSaved(entry *history.Entry) message.Saved {
	return message.Saved{ID: entry.ID, Epoch: entry.Epoch, Deadline: time.UnixMicro(entry.Deadline).UTC()}
}

func (e *Engine) appendEncoded(now clock.Instant, encoded []byte, urgent bool) store.Position {
	position := e.log.Append(now, encoded, urgent)
	if urgent {
		e.commits.urgentEnd = position + 1
	}
	return position
}

func (e *Engine) appendRecord(now clock.Instant, appended *record.Record, urgent bool) store.Position {
	e.buffers.write = appended.Append(e.buffers.write[:0])
	return e.appendEncoded(now, e.buffers.write, urgent)
}

// appendSetting appends a record about owner's tokens, block list or home.
func (e *Engine) appendSetting(now clock.Instant, owner *account, setting *record.Record, urgent bool) store.Position {
	setting.Account = owner.id
	state := owner.getState()
	position := e.appendRecord(now, setting, urgent)
	state.settingsPosition = min(state.settingsPosition, position)
	return position
}

// appendEvent appends an event of owner and, if it has the mailbox role, indexes it. pair is the
// slot that a received message is charged to, and source is the conversation of an outcome.
func (e *Engine) appendEvent(now clock.Instant, owner *account, event *record.Event, pair dedup.Slot, source *conversation) mailbox.Entry {
	e.appendTickIfDue(now)
	e.buffers.write = event.Append(e.buffers.write[:0], owner.id)
	position := e.appendEncoded(now, e.buffers.write, event.Type != record.TypeDelivered)
	entry := newMailboxEntry(event, position, len(e.buffers.write), pair)
	if event.Roles&record.RoleMailbox == 0 {
		return entry
	}
	owner.getState().mailbox.Add(entry)
	e.chargeEntry(owner, entry, 1)
	e.commits.publications.PushBack(publication{position, owner, event.Stamp, source, clock.Never})
	return entry
}

// readEvent reads the event at position. The result is valid until the next read.
func (e *Engine) readEvent(position store.Position) (*record.Event, error) {
	data, _, err := e.log.Read(position, e.buffers.read)
	if err == nil {
		e.buffers.read = data
		err = e.buffers.record.Decode(data)
	}
	if err == nil && e.buffers.record.Kind != record.KindEvent {
		err = fmt.Errorf("record has kind %d, expected an event", e.buffers.record.Kind)
	}
	if err != nil {
		e.counters.readErrors.Increment()
		return nil, fmt.Errorf("read log position %d: %w", position, err)
	}
	return &e.buffers.record.Event, nil
}

// awaitCommit finishes waiter once every urgent record appended so far is committed.
func (e *Engine) awaitCommit(now clock.Instant, waiter completion) {
	if e.commits.completions.Len() == 0 && e.log.Committed() >= e.commits.urgentEnd {
		waiter.finish(nil)
		return
	}
	waiter.end, waiter.expiresAt = e.commits.urgentEnd, now.Add(e.limits.CommitTimeout.Duration)
	e.commits.completions.PushBack(waiter)
}

// HandleLogProgress must be called whenever Log.Synced or Log.Committed has moved.
func (e *Engine) HandleLogProgress(now clock.Instant) {
	if !e.isRecovered() {
		return
	}
	queues, committed := &e.commits, e.log.Committed()
	retainCapacity(&queues.publications)
	retainCapacity(&queues.completions)
	for queues.publications.Len() > 0 && queues.publications.Front().position < committed {
		published := queues.publications.PopFront()
		published.owner.state.mailbox.Visible.Events.RaiseTo(published.stamp)
		queues.markUnnotified(published.owner)
		if published.conversation != nil {
			e.closeIfFinished(now, published.conversation)
		}
	}
	for queues.completions.Len() > 0 && queues.completions.Front().end <= committed {
		waiter := queues.completions.PopFront()
		waiter.finish(nil)
	}
	queues.notifyAccounts()
	e.replies.committed = committed
	e.checkCompaction(now)
}

// expireCommitWaits handles a log that has stopped committing. A provisional notice does not wait
// for the local sync either, since the disk may be full; a restart that loses it issues it again.
func (e *Engine) expireCommitWaits(now clock.Instant) {
	queues := &e.commits
	for queues.completions.Len() > 0 && queues.completions.Front().expiresAt <= now {
		e.counters.commitTimeouts.Increment()
		waiter := queues.completions.PopFront()
		waiter.finish(errCommitTimeout)
	}
	if queues.overdueAt <= now {
		queues.revealNotices(now.Add(e.limits.getNoticeMargin() / 4)) // the lead limits the rate of scans
	}
	queues.notifyAccounts()
}

func (q *commitQueues) markUnnotified(owner *account) {
	if !owner.state.needsNotification && len(owner.state.watchers) > 0 {
		owner.state.needsNotification = true
		q.unnotified = append(q.unnotified, owner)
	}
}

func (q *commitQueues) notifyAccounts() {
	for _, owner := range q.unnotified {
		owner.state.needsNotification = false
		owner.notifyWatchers()
	}
	q.unnotified = q.unnotified[:0]
}
