// Package mailbox indexes an account's unacknowledged events, whose contents stay in the log, and
// decides which of them a cursor sees next.
package mailbox

import (
	"iter"
	"math"
	"slices"
	"sort"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/store"
)

// retainedCapacity is the largest array that is reused, not abandoned, when entries are freed. About half of
// it must have been in use, or every account would in time keep the array of its largest burst.
const retainedCapacity = 16

// Entry locates one event. It holds no pointer and takes 32 bytes.
type Entry struct {
	Stamp    protocol.Sequence
	Position store.Position
	Pair     uint32 // for a received message, the dedup.Slot that it is charged to; otherwise 0
	Size     uint16 // of the log record, in bytes
	Class    Class
	// RepeatsFailure marks a failure whose committed form is a second failed event for a reader of its provisional form.
	RepeatsFailure bool
}

// Class is what the index knows of an event's type.
type Class uint8

// The classes of an Entry.
const (
	ClassPlain Class = iota
	ClassSent
	ClassDelivered
	ClassFailed
	ClassDataLoss
	ClassTentative // a received message that is neither confirmed nor discarded
	ClassRequest   // a received message that causes no wake-up
)

// Mailbox is the index of one account's events, in order of stamp. The zero value is empty.
type Mailbox struct{ View }

// View is a Mailbox without the methods that add, move and delete events. Its user decides which are visible.
type View struct {
	entries       []Entry
	copies        *[]Entry          // normally nil: a second sorted run, which Sort merges into entries
	overdue       *overdueReceipts  // normally nil
	highest       protocol.Sequence // of all added and freed stamps, so that adding a newer one does not wait for a load of the last entry
	latestFailure protocol.Sequence // the highest stamp of ClassFailed that was added
	freed         protocol.Sequence

	// Visible bounds what clients see: Events is the newest committed stamp, and Notices is the
	// newest overdue notice.
	Visible Cursor
}

// Freed returns the stamp of the newest event that was deleted.
func (m *View) Freed() protocol.Sequence { return m.freed }

// Entries returns the index, which is read-only.
func (m *View) Entries() []Entry { return m.entries }

// PrefetchEnd loads the newest entries, and the space for the next, into the processor's cache.
func (m *View) PrefetchEnd() {
	const count = 4
	prefetch.Slice(m.entries[max(0, len(m.entries)-count):min(len(m.entries)+1, cap(m.entries))])
}

// Relocate reports whether the event with stamp was added before, and then gives it position unless it was freed.
func (m *Mailbox) Relocate(stamp protocol.Sequence, position store.Position) (isKnown bool) {
	return !m.highest.Less(stamp) && m.relocateEarlier(stamp, position)
}

func (m *Mailbox) relocateEarlier(stamp protocol.Sequence, position store.Position) (isKnown bool) {
	return !m.freed.Less(stamp) || relocateEntry(m.entries, stamp, position) || m.copies != nil && relocateEntry(*m.copies, stamp, position)
}

func relocateEntry(run []Entry, stamp protocol.Sequence, position store.Position) (found bool) {
	if canAppend(run, stamp) {
		return false
	}
	index, found := slices.BinarySearchFunc(run, stamp, func(entry Entry, target protocol.Sequence) int { return entry.Stamp.Compare(target) })
	if found {
		run[index].Position = position
	}
	return found
}

func canAppend(run []Entry, stamp protocol.Sequence) bool {
	return len(run) == 0 || run[len(run)-1].Stamp.Less(stamp)
}

// Add inserts an entry that Relocate does not know. Unless IsSorted is then true, Sort must precede the next read.
//
// A replay meets the copies that compaction made of old events after newer events. Each pass copies in order of stamp,
// so they are collected as one run, and cost one merge instead of an insertion each.
func (m *Mailbox) Add(entry Entry) {
	if entry.Class == ClassFailed {
		m.latestFailure.RaiseTo(entry.Stamp)
	}
	if m.highest.Less(entry.Stamp) || canAppend(m.entries, entry.Stamp) {
		m.highest.RaiseTo(entry.Stamp)
		m.entries = append(m.entries, entry)
		return
	}
	if m.copies == nil || !canAppend(*m.copies, entry.Stamp) {
		m.Sort()
		m.copies = new([]Entry)
	}
	*m.copies = append(*m.copies, entry)
}

// IsSorted reports whether the mailbox can be read.
func (m *View) IsSorted() bool { return m.copies == nil }

// Sort makes the mailbox readable, in linear time.
func (m *Mailbox) Sort() {
	if m.copies == nil {
		return
	}
	copies, count := *m.copies, len(m.entries)
	m.entries, m.copies = append(m.entries, copies...), nil
	for target := len(m.entries) - 1; len(copies) > 0; target-- {
		if last := len(copies) - 1; count == 0 || m.entries[count-1].Stamp.Less(copies[last].Stamp) {
			m.entries[target], copies = copies[last], copies[:last]
		} else {
			m.entries[target], count = m.entries[count-1], count-1
		}
	}
}

// GetEntriesAfter returns the entries whose stamps follow stamp.
func (m *View) GetEntriesAfter(stamp protocol.Sequence) []Entry {
	return getEntriesAfter(m.entries, stamp)
}

func getEntriesAfter(run []Entry, stamp protocol.Sequence) []Entry {
	// Readers are usually near the end, so search a suffix that doubles until it holds stamp.
	length := 2
	for length < len(run) && stamp.Less(run[len(run)-length].Stamp) {
		length *= 2
	}
	suffix := run[max(0, len(run)-length):]
	return suffix[sort.Search(len(suffix), func(index int) bool { return stamp.Less(suffix[index].Stamp) }):]
}

// HasFailureAfter reports whether there is a visible event of ClassFailed that cursor has not seen.
func (m *View) HasFailureAfter(cursor Cursor) bool {
	seen, visible := cursor.Events, m.Visible.Events
	seen.RaiseTo(cursor.Notices)
	visible.RaiseTo(m.Visible.Notices)
	if slices.ContainsFunc(m.getOverdueReceiptsAfter(seen), func(overdue overdueReceipt) bool { return m.Visible.Events.Less(overdue.receiptStamp) }) {
		return true
	}
	if m.latestFailure.Less(visible) {
		visible = m.latestFailure
	}
	unseen := m.GetEntriesAfter(seen)
	for _, entry := range slices.Backward(unseen[:max(0, len(unseen)-len(m.GetEntriesAfter(visible)))]) {
		if entry.Class == ClassFailed {
			return true
		}
	}
	return false
}

// FindEntry returns the entry with that stamp.
func (m *View) FindEntry(stamp protocol.Sequence) (entry Entry, found bool) {
	following := m.GetEntriesAfter(protocol.Sequence{Incarnation: stamp.Incarnation, Counter: stamp.Counter - 1})
	if len(following) == 0 {
		return entry, false
	}
	return following[0], following[0].Stamp == stamp
}

// ListIncarnationEnds returns the stamp of each event that precedes one of another incarnation.
func (m *View) ListIncarnationEnds() (ends []protocol.Sequence) {
	for entries := m.entries; len(entries) > 0 && entries[0].Stamp.Incarnation != entries[len(entries)-1].Stamp.Incarnation; {
		later := m.GetEntriesAfter(protocol.Sequence{Incarnation: entries[0].Stamp.Incarnation, Counter: math.MaxUint64})
		ends, entries = append(ends, entries[len(entries)-len(later)-1].Stamp), later
	}
	return ends
}

// FindLastStamp returns the stamp of the newest event up to limit, or Freed if there is none.
func (m *View) FindLastStamp(limit protocol.Sequence) protocol.Sequence {
	if count := len(m.entries) - len(m.GetEntriesAfter(limit)); count > 0 {
		return m.entries[count-1].Stamp
	}
	return m.freed
}

// FreeThrough deletes the events up to stamp, calls release for each, and raises Freed to stamp.
func (m *Mailbox) FreeThrough(stamp protocol.Sequence, release func(Entry)) {
	m.freed.RaiseTo(stamp)
	m.highest.RaiseTo(stamp)
	for m.copies != nil && len(*m.copies) > 0 && !stamp.Less((*m.copies)[0].Stamp) {
		release((*m.copies)[0])
		*m.copies = (*m.copies)[1:]
	}
	remaining := m.GetEntriesAfter(stamp)
	for _, entry := range m.entries[:len(m.entries)-len(remaining)] {
		release(entry)
	}
	// While events remain, a later acknowledgement can still free the array.
	isBusy := len(remaining) > 0 && len(remaining) <= len(m.entries)/2 && cap(m.entries) <= 4*len(m.entries)
	switch {
	case isBusy || cap(m.entries) <= min(retainedCapacity, 2*len(m.entries)+2):
		m.entries = append(m.entries[:0], remaining...)
	case len(remaining) <= max(retainedCapacity, len(m.entries)/2):
		m.entries = append([]Entry(nil), remaining...)
	default:
		m.entries = remaining
	}
	m.freeOverdueReceipts()
}

// Item is an event that a cursor sees next.
type Item struct {
	Entry
	Cursor Cursor // includes this event
	// IsProvisional marks a notice that overtook uncommitted events. A restore can undo it.
	IsProvisional bool
	// IsRepeat marks a committed notice that the cursor has already seen as provisional.
	IsRepeat bool
}

// ReadAfter yields the visible events that cursor has not seen: first the committed ones, then
// provisional notices.
func (m *View) ReadAfter(cursor Cursor) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for _, entry := range m.GetEntriesAfter(cursor.Events) {
			if m.Visible.Events.Less(entry.Stamp) {
				m.yieldProvisional(cursor, yield)
				return
			}
			if entry.Class == ClassDataLoss {
				cursor.BeforeLoss = cursor.Events
			}
			cursor.Events = entry.Stamp
			if !yield(Item{Entry: entry, Cursor: cursor, IsRepeat: m.hasSeenProvisionally(cursor, entry)}) {
				return
			}
		}
	}
}
