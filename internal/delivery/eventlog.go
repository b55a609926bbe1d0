package delivery

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

// eventLog is the only writer of the log. It appends each record, applies it to the state in the same step, and tracks
// what waits for its commit. So the state always corresponds to the log's end.
type eventLog struct {
	*environment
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

// appendRecord appends and applies a record. Its encoding stays in buffers.write.
func (l *eventLog) appendRecord(now clock.Instant, appended *record.Record, urgent bool) (store.Position, state.Effect) {
	l.buffers.write = appended.Append(l.buffers.write[:0])
	position := l.appendEncoded(now, l.buffers.write, urgent)
	effect := l.state.Apply(now, appended, position, len(l.buffers.write))
	l.state.SortMailboxes()
	return position, effect
}

// appendCopy appends a record of compaction. That of a message or an event is applied, which relocates it. Any other
// restates what memory has, and applying it would only make a pair or its fingerprints younger.
func (l *eventLog) appendCopy(now clock.Instant, copied *record.Record) store.Position {
	if copied.Kind == record.KindEvent {
		position, _ := l.appendRecord(now, copied, false)
		return position
	}
	l.buffers.write = copied.Append(l.buffers.write[:0])
	return l.appendEncoded(now, l.buffers.write, false)
}

// appendSetting appends a record about owner's tokens, block list or home.
func (l *eventLog) appendSetting(now clock.Instant, owner *account, setting *record.Record, urgent bool) store.Position {
	setting.Account = owner.ID()
	position, _ := l.appendRecord(now, setting, urgent)
	if kind := setting.Kind; urgent && (kind == record.KindToken || kind == record.KindDevice || kind == record.KindBlock || kind == record.KindPolicy) {
		l.commits.noteChange(changeSubject{account: owner.ID()})
	}
	return position
}

// appendEvent appends and applies an event of owner. One with the mailbox role becomes visible with its commit.
// source is the conversation of an outcome.
func (l *eventLog) appendEvent(now clock.Instant, owner *account, event *record.Event, source *conversation) (store.Position, state.Effect) {
	l.appendTickIfDue(now)
	l.buffers.write = event.Append(l.buffers.write[:0], owner.ID())
	position := l.appendEncoded(now, l.buffers.write, event.Type != record.TypeDelivered)
	effect := l.state.ApplyEvent(now, &owner.Account, event, position, len(l.buffers.write))
	l.state.SortMailboxes()
	if event.Roles&record.RoleMailbox == 0 {
		return position, effect
	}
	if event.Type == record.TypeMessage || event.Type == record.TypeFailed {
		l.wakeUps.noteEvent(now, owner, event.Stamp)
	}
	published := publication{position: position, owner: owner, stamp: event.Stamp, conversation: source, overdueAt: clock.Never}
	if event.Type == record.TypeDelivered || event.Outcome == record.OutcomeYes {
		published.receiptID = event.ID
	}
	l.commits.publications.PushBack(published)
	return position, effect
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
	return protocol.NewIncarnation(owner.Home().MoveCounter, l.generation)
}

func (l *eventLog) allocateSequence(owner *account) protocol.Sequence {
	volatile := owner.getVolatile()
	if owner.Home().Lineage != 0 {
		volatile.counter = max(volatile.counter, lineageCounterBase)
	}
	volatile.counter++
	return protocol.Sequence{Incarnation: l.getIncarnation(owner), Counter: volatile.counter}
}

// revealStoredEvents makes the events of earlier incarnations visible.
func (l *eventLog) revealStoredEvents(owner *account) {
	owner.Mailbox().Visible.Events.RaiseTo(protocol.Sequence{Incarnation: l.getIncarnation(owner)})
}
