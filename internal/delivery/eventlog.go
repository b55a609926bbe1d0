package delivery

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

// eventLog appends records to the log, indexes the events among them, and tracks what waits for their commit.
type eventLog struct {
	*environment
	inbox      *inbox
	commits    commitQueues
	wakeUps    wakeUpQueue
	generation uint64
	tickedAt   clock.Instant // see appendTickIfDue
}

func (l *eventLog) appendEncoded(now clock.Instant, encoded []byte, urgent bool) store.Position {
	position := l.log.Append(now, encoded, urgent)
	if urgent {
		l.commits.urgentEnd = position + 1
	}
	return position
}

func (l *eventLog) appendRecord(now clock.Instant, appended *record.Record, urgent bool) store.Position {
	l.buffers.write = appended.Append(l.buffers.write[:0])
	return l.appendEncoded(now, l.buffers.write, urgent)
}

// appendSetting appends a record about owner's tokens, block list or home.
func (l *eventLog) appendSetting(now clock.Instant, owner *account, setting *record.Record, urgent bool) store.Position {
	setting.Account = owner.id
	state := owner.getState()
	position := l.appendRecord(now, setting, urgent)
	state.settingsPosition = min(state.settingsPosition, position)
	if kind := setting.Kind; urgent && (kind == record.KindToken || kind == record.KindDevice || kind == record.KindBlock || kind == record.KindPolicy) {
		l.commits.noteChange(changeSubject{account: owner.id})
	}
	return position
}

// appendEvent appends an event of owner and, if it has the mailbox role, indexes it. pair is the
// slot that a received message is charged to, and source is the conversation of an outcome.
func (l *eventLog) appendEvent(now clock.Instant, owner *account, event *record.Event, pair dedup.Slot, source *conversation) mailbox.Entry {
	l.appendTickIfDue(now)
	l.buffers.write = event.Append(l.buffers.write[:0], owner.id)
	position := l.appendEncoded(now, l.buffers.write, event.Type != record.TypeDelivered)
	entry := newMailboxEntry(event, position, len(l.buffers.write), pair)
	if event.Roles&record.RoleMailbox == 0 {
		return entry
	}
	owner.getState().mailbox.Add(entry)
	l.chargeEntry(owner, entry, 1)
	if event.Type == record.TypeMessage || event.Type == record.TypeFailed {
		l.wakeUps.noteEvent(now, owner, event.Stamp)
	}
	published := publication{position: position, owner: owner, stamp: event.Stamp, conversation: source, overdueAt: clock.Never}
	if event.Type == record.TypeDelivered || event.Outcome == record.OutcomeYes {
		published.receiptID = event.ID
	}
	l.commits.publications.PushBack(published)
	return entry
}

// readEvent reads the event at position. The result is valid until the next read.
func (l *eventLog) readEvent(position store.Position) (*record.Event, error) {
	data, _, err := l.log.Read(position, l.buffers.read)
	if err == nil {
		l.buffers.read = data
		err = l.buffers.record.Decode(data)
	}
	if err == nil && l.buffers.record.Kind != record.KindEvent {
		err = fmt.Errorf("record has kind %d, expected an event", l.buffers.record.Kind)
	}
	if err != nil {
		l.counters.readErrors.Increment()
		return nil, fmt.Errorf("read log position %d: %w", position, err)
	}
	return &l.buffers.record.Event, nil
}

// awaitCommit finishes waiter once every urgent record appended so far is committed.
func (l *eventLog) awaitCommit(now clock.Instant, waiter completion) {
	if l.commits.completions.Len() == 0 && l.log.Committed() >= l.commits.urgentEnd {
		waiter.finish(nil)
		return
	}
	waiter.end, waiter.expiresAt = l.commits.urgentEnd, now.Add(l.limits.CommitTimeout.Duration)
	l.commits.completions.PushBack(waiter)
}

func (l *eventLog) getIncarnation(owner *account) protocol.Incarnation {
	return protocol.NewIncarnation(owner.home.MoveCounter, l.generation)
}

func (l *eventLog) allocateSequence(owner *account) protocol.Sequence {
	state := owner.getState()
	if owner.home.Lineage != 0 {
		state.counter = max(state.counter, lineageCounterBase)
	}
	state.counter++
	return protocol.Sequence{Incarnation: l.getIncarnation(owner), Counter: state.counter}
}

// revealStoredEvents makes the events of earlier incarnations visible.
func (l *eventLog) revealStoredEvents(owner *account) {
	owner.state.mailbox.Visible.Events.RaiseTo(protocol.Sequence{Incarnation: l.getIncarnation(owner)})
}
