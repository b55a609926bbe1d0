package core

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// EventLog is the only writer of the log. It appends each record, applies it to the state in the same step, and tracks
// what waits for its commit. So the state always corresponds to the log's end.
type EventLog struct {
	*Environment
	Commits     CommitQueues
	WakeUps     WakeUpQueue
	Transcripts TranscriptLog
	Generation  uint64
	TickedAt    clock.Instant // see AppendTickIfDue

	rows           graph.RowReader
	peerListRecord record.Record  // scratch space
	RunStart       store.Position // the log's end at the promotion

	contents *contentCache // nil until it is needed

	// The latest record with a similarityKey.
	similarKey      similarityKey
	similarPosition store.Position
}

// similarityKey is equal for the records of one step of one message's deliveries, which differ in little but their
// recipients. It is zero for all other records.
type similarityKey struct {
	id        message.ID
	kind      record.Kind
	eventType record.Type
}

func newSimilarityKey(subject *protocol.Descriptor, kind record.Kind, eventType record.Type) similarityKey {
	if !subject.FanOut.IsShared() {
		return similarityKey{}
	}
	return similarityKey{subject.GetMessageID(), kind, eventType}
}

func (l *EventLog) appendEncoded(now clock.Instant, encoded []byte, urgent bool, key similarityKey) store.Position {
	if l.err != nil {
		l.Commits.UrgentEnd = store.MaxPosition
		return store.MaxPosition - 1 // which is never committed
	}
	similar, hasKey := store.MaxPosition, key != similarityKey{}
	if hasKey && key == l.similarKey {
		similar = l.similarPosition
	}
	position := l.Log.AppendSimilar(now, encoded, urgent, similar)
	if hasKey {
		l.similarKey, l.similarPosition = key, position
	}
	if urgent {
		l.Commits.UrgentEnd = position + 1
		l.Load.RecordAppend(now, position+1)
	}
	return position
}

// AppendRecord appends and applies a record. Its encoding stays in buffers.write.
func (l *EventLog) AppendRecord(now clock.Instant, appended *record.Record, urgent bool) (store.Position, state.Effect) {
	if sender, concernsPair := appended.GetPairSender(); concernsPair {
		l.RequirePair(now, l.State.InternAccount(appended.Account), sender)
	}
	return l.appendAndApply(now, appended, urgent)
}

func (l *EventLog) appendAndApply(now clock.Instant, appended *record.Record, urgent bool) (store.Position, state.Effect) {
	if appended.Kind == record.KindEvent && l.hasSharedContent(&appended.Event) {
		appended = l.shareContent(now, appended.Account, &appended.Event)
	}
	l.Buffers.Write = appended.Append(l.Buffers.Write[:0])
	position := l.appendEncoded(now, l.Buffers.Write, urgent, similarityKey{})
	effect := l.State.Apply(now, appended, position, len(l.Buffers.Write))
	l.State.SortMailboxes()
	return position, effect
}

// AppendCopy appends a record of compaction. That of a message, an event, a content, a chunk or a run is applied, which relocates it, and so is
// an eviction. Any other restates what memory has, and applying it would only make a pair or its fingerprints younger.
func (l *EventLog) AppendCopy(now clock.Instant, copied *record.Record) store.Position {
	if kind := copied.Kind; kind == record.KindEvent || kind == record.KindContent || kind == record.KindTranscriptChunk || kind == record.KindRun || kind == record.KindEvictions {
		position, _ := l.appendAndApply(now, copied, false)
		return position
	}
	l.Buffers.Write = copied.Append(l.Buffers.Write[:0])
	return l.appendEncoded(now, l.Buffers.Write, false, similarityKey{})
}

// AppendSetting appends a record about owner's tokens, block list or home.
func (l *EventLog) AppendSetting(now clock.Instant, owner *Account, setting *record.Record, urgent bool) store.Position {
	setting.Account = owner.ID()
	position, _ := l.AppendRecord(now, setting, urgent)
	if kind := setting.Kind; urgent && (kind == record.KindToken || kind == record.KindDevice || kind == record.KindBlock || kind == record.KindPeerList || kind == record.KindPolicy) {
		l.Commits.NoteChange(ChangeSubject{Account: owner.ID()})
	}
	return position
}

// AppendEvent appends and applies an event of owner. One with the mailbox role becomes visible with its commit.
// CorrelationID is that of an outcome's conversation, and otherwise 0.
func (l *EventLog) AppendEvent(now clock.Instant, owner *Account, event *record.Event, correlationID uint64) (store.Position, state.Effect) {
	l.AppendTickIfDue(now)
	if event.Type == record.TypeMessage {
		l.RequirePair(now, &owner.Account, event.Peer)
	}
	if l.hasSharedContent(event) {
		event = &l.shareContent(now, owner.ID(), event).Event
	}
	l.Buffers.Write = event.Append(l.Buffers.Write[:0], owner.ID())
	position := l.appendEncoded(now, l.Buffers.Write, event.Type != record.TypeDelivered, newSimilarityKey(&event.Descriptor, record.KindEvent, event.Type))
	effect := l.State.ApplyEvent(now, &owner.Account, event, position, len(l.Buffers.Write))
	l.State.SortMailboxes()
	if event.Roles&record.RoleMailbox == 0 {
		return position, effect
	}
	if event.Type == record.TypeMessage && !event.IsRequest || event.Type == record.TypeFailed {
		l.WakeUps.noteEvent(now, owner, event.Stamp)
	}
	l.Commits.Publications.PushBack(newPublication(owner, event, position, correlationID))
	return position, effect
}

// ReadEvent reads the event at position. The result is valid until the next read.
func (l *EventLog) ReadEvent(position store.Position) (*record.Event, error) {
	event := &l.Buffers.Record.Event
	err := l.readRecord(position, record.KindEvent, &l.Buffers.Read, &l.Buffers.Record)
	if err == nil {
		err = l.ResolveContent(event, nil)
	}
	if err != nil {
		return nil, err
	}
	return event, nil
}

// ReadMessage is ReadEvent for the record of retained, without the other deliveries that it saves.
func (l *EventLog) ReadMessage(retained *state.Message) (*record.Event, error) {
	event, err := l.ReadEvent(retained.Position())
	if err == nil {
		event.SelectDelivery(retained.FanOut().Index)
	}
	return event, err
}

// AwaitCommit finishes waiter once every urgent record appended so far is committed.
func (l *EventLog) AwaitCommit(now clock.Instant, waiter Completion) {
	if l.Commits.Completions.Len() == 0 && l.Log.Committed() >= l.Commits.UrgentEnd {
		waiter.finish(nil)
		return
	}
	waiter.end, waiter.ExpiresAt = l.Commits.UrgentEnd, now.Add(l.Limits.CommitTimeout.Duration)
	l.Commits.Completions.PushBack(waiter)
}

// GetIncarnation returns the incarnation of the sequence numbers that this run gives owner.
func (l *EventLog) GetIncarnation(owner *Account) protocol.Incarnation {
	return protocol.NewIncarnation(owner.Home().MoveCounter, l.Generation)
}

// AllocateSequence returns the next number for a message or an event of owner.
func (l *EventLog) AllocateSequence(owner *Account) protocol.Sequence {
	volatile := owner.GetVolatile()
	if owner.Home().Lineage != 0 {
		volatile.Counter = max(volatile.Counter, LineageCounterBase)
	}
	volatile.Counter++
	return protocol.Sequence{Incarnation: l.GetIncarnation(owner), Counter: volatile.Counter}
}

// RevealStoredEvents makes the events of earlier incarnations visible.
func (l *EventLog) RevealStoredEvents(owner *Account) {
	owner.Mailbox().Visible.Events.RaiseTo(protocol.Sequence{Incarnation: l.GetIncarnation(owner)})
}

// LineageCounterBase is below the counter of every stamp whose cursor names its lineage, and above the
// counters of the versions whose cursors did not.
const LineageCounterBase = 1 << 34

// AppendDevice replaces what is stored about one token's device.
func (l *EventLog) AppendDevice(now clock.Instant, owner *Account, stored record.Device, urgent bool) {
	l.AppendSetting(now, owner, &record.Record{Kind: record.KindDevice, Device: &stored}, urgent)
}

// AppendTickIfDue precedes another append, so ticks cost no timer and no sync of their own. See state.TickInterval.
func (l *EventLog) AppendTickIfDue(now clock.Instant) {
	if now.Sub(l.TickedAt) >= state.TickInterval {
		l.TickedAt = now
		l.AppendRecord(now, &record.Record{Kind: record.KindTick}, false)
	}
}

// NewEventLog returns the writer of shared.Log. wakeDevice is Dependencies.WakeDevice.
func NewEventLog(shared *Environment, wakeDevice func(message.WakeUp)) *EventLog {
	l := &EventLog{Environment: shared, Commits: CommitQueues{overdueAt: clock.Never}, WakeUps: WakeUpQueue{wake: wakeDevice}}
	l.Transcripts.log = l
	return l
}

// EmitEvent restates an event of a mailbox, for compaction or an export.
func (l *EventLog) EmitEvent(entry *mailbox.Entry, emit state.Emit) error {
	event, err := l.ReadEvent(entry.Position)
	if err == nil {
		event.Roles, event.IsTentative = event.Roles&^record.RoleState, entry.Class == mailbox.ClassTentative
		event.Deliveries = nil
		emit(&l.Buffers.Record)
	}
	return err
}
