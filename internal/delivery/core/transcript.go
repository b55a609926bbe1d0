package core

import (
	"iter"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// TranscriptLog reads and writes the records of transcripts.
type TranscriptLog struct {
	log *EventLog
	// Changed has, once each, the accounts whose transcript may need packing or shortening.
	Changed deque.Deque[*Account]
	// GetDateRange is that of Dependencies.
	GetDateRange func(now clock.Instant) (earliest, latest time.Time)
	// WaitingCount is the number of accounts with AwaitsHistorySpace.
	WaitingCount int

	// Scratch space.
	data, encoded, packed []byte
	read, written         record.Record
	events                []record.KeptEvent
	queued                []transcript.Item
	queuedBytes           int64
}

// MarkChanged adds owner to Changed.
func (t *TranscriptLog) MarkChanged(owner *Account) {
	if volatile := owner.GetVolatile(); !volatile.hasChangedTranscript {
		volatile.hasChangedTranscript = true
		t.Changed.PushBack(owner)
	}
}

// TakeChanged removes the first account of Changed.
func (t *TranscriptLog) TakeChanged() *Account {
	owner := t.Changed.PopFront()
	owner.Volatile.hasChangedTranscript = false
	return owner
}

// RequeueChanged makes owner, a result of TakeChanged, the first account of Changed again.
func (t *TranscriptLog) RequeueChanged(owner *Account) {
	if owner.Volatile.hasChangedTranscript {
		t.Changed.Remove(t.Changed.RIndex(func(changed *Account) bool { return changed == owner }))
	}
	owner.Volatile.hasChangedTranscript = true
	t.Changed.PushFront(owner)
}

// IsKept reports whether entry is of a type that a transcript has.
func IsKept(entry *mailbox.Entry) bool {
	return entry.Class == mailbox.ClassSent || entry.Pair != 0 && entry.Class != mailbox.ClassTentative
}

// GetDate returns the calendar time in the unit of transcripts.
func (t *TranscriptLog) GetDate(now clock.Instant) transcript.Seconds {
	return transcript.ConvertTime(t.log.Wall(now))
}

// GetPlausibleDates returns the bounds of the right date. An event is dated by the latest and deleted by the earliest, so one
// wrong calendar deletes none early.
func (t *TranscriptLog) GetPlausibleDates(now clock.Instant) (earliest, latest transcript.Seconds) {
	if t.GetDateRange == nil {
		return t.GetDate(now), t.GetDate(now)
	}
	first, last := t.GetDateRange(now)
	return transcript.ConvertTime(first), transcript.ConvertTime(last)
}

// RaiseFloor deletes the transcript's events up to floor, which were kept up to date.
func (t *TranscriptLog) RaiseFloor(now clock.Instant, owner *Account, floor protocol.Sequence, cause message.HistoryCause, date transcript.Seconds) {
	t.written.Kind, t.written.TranscriptBounds = record.KindTranscriptBounds, transcript.Bounds{Floor: floor, Cause: cause, Time: date}
	t.log.AppendSetting(now, owner, &t.written, cause == message.HistoryDeleted || cause == message.HistoryDisabled)
}

// Clear deletes all events that have been added.
func (t *TranscriptLog) Clear(now clock.Instant, owner *Account, cause message.HistoryCause) {
	t.RaiseFloor(now, owner, owner.Transcript().Bounds().Through, cause, t.GetDate(now))
}

// FindLoad is Log.FindLoad for ReadEvents.
func (t *TranscriptLog) FindLoad(item *transcript.Item) func() {
	if item.IsUnpacked() {
		return t.log.FindEventLoad(item.Position)
	}
	return t.log.Log.FindLoad(item.Position)
}

// ReadEvents returns the events of item that follow the transcript's floor, oldest first. They are valid until the next call.
func (t *TranscriptLog) ReadEvents(owner *Account, item *transcript.Item) (events []record.KeptEvent, err error) {
	if item.IsUnpacked() {
		t.events, err = t.appendUnpackedEvent(t.events[:0], owner, item)
	} else if err = t.log.readRecord(item.Position, record.KindTranscriptChunk, &t.data, &t.read); err == nil {
		t.events, err = t.read.Chunk.AppendEvents(t.events[:0])
	}
	if err != nil {
		return nil, err
	}
	for index := range t.events {
		t.events[index].KeptAt = min(t.events[index].KeptAt, item.KeptAt) // see transcript.Undated
	}
	floor := owner.Transcript().Bounds().Floor
	return slices.DeleteFunc(t.events, func(event record.KeptEvent) bool { return !floor.Less(event.Stamp) }), nil
}

func (t *TranscriptLog) appendUnpackedEvent(events []record.KeptEvent, owner *Account, item *transcript.Item) ([]record.KeptEvent, error) {
	stored, err := t.log.ReadEvent(item.Position)
	if err != nil {
		return events, err
	}
	content, err := protocol.DecodeContent(stored.Content)
	stored.Roles, stored.IsTentative, stored.Deliveries, stored.PeerHandle = stored.Roles&record.RoleLate, false, nil, nil
	stored.Floor, stored.BootExpiry, stored.RemainingTime = protocol.Sequence{}, clock.BootTime{}, 0 // no client sees these
	t.encoded = stored.Append(t.encoded[:0], owner.ID())
	return append(events, record.KeptEvent{
		Stamp: item.Last, KeptAt: item.KeptAt, Conversation: transcript.IdentifyConversation(owner.ID(), stored.Peer, &content), Record: t.encoded,
	}), err
}

// MaxItemRecordBytes leaves space in a record of record.KindTranscriptItems for one more item of any size.
const MaxItemRecordBytes = record.MaxSize / 2

// maxChunkBytes bounds a chunk of several events. A page of a quiet conversation can need one chunk for each of its events.
const maxChunkBytes = 20 << 10

// CountPackable returns how many of the first of items fit one chunk, which is at least 1.
func CountPackable(items []transcript.Item) int {
	size := 0
	for index := range items {
		if size += int(items[index].Size) + record.KeptEventOverhead; size > maxChunkBytes {
			return max(1, index)
		}
	}
	return len(items)
}

// Pack returns the record that replaces items, a result of CountPackable, by one chunk of the events for which isDropped is
// false. isDropped may be nil. The record is valid until the next call.
func (t *TranscriptLog) Pack(owner *Account, items []transcript.Item, isDropped func(*record.KeptEvent) bool) (*record.Record, error) {
	chunk := record.Chunk{First: items[0].Last, Last: items[len(items)-1].Last, KeptAt: items[len(items)-1].KeptAt, Events: t.packed[:0]}
	for index := range items {
		events, err := t.ReadEvents(owner, &items[index])
		if err != nil {
			return nil, err
		}
		for offset := range events {
			if isDropped == nil || !isDropped(&events[offset]) {
				chunk.AddEvent(events[offset])
			}
		}
	}
	t.packed, t.written.Kind, t.written.Account, t.written.Chunk = chunk.Events, record.KindTranscriptChunk, owner.ID(), chunk
	return &t.written, nil
}

// ListPositions yields the positions of items, for FindLoads.
func ListPositions(items []transcript.Item) iter.Seq[store.Position] {
	return func(yield func(store.Position) bool) {
		for index := range items {
			if !yield(items[index].Position) {
				return
			}
		}
	}
}

// AppendLoads appends the results of FindLoad for items that are not nil.
func (t *TranscriptLog) AppendLoads(loads []func(), items []transcript.Item) []func() {
	for index := range items {
		if load := t.FindLoad(&items[index]); load != nil {
			loads = append(loads, load)
		}
	}
	return loads
}

// FindLoads returns one function that runs those of AppendLoads, or nil if there is none.
func (t *TranscriptLog) FindLoads(items []transcript.Item) (load func()) {
	for _, next := range t.AppendLoads(nil, items) {
		load = JoinLoads(load, next)
	}
	return load
}
