// Package mailbox indexes an account's unacknowledged events, whose contents stay in the log, and
// decides which of them a cursor sees next.
package mailbox

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/store"
)

// retainedCapacity is the largest array that is reused, not abandoned, when entries are freed.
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
)

// Mailbox is the index of one account's events, in order of stamp. The zero value is empty.
type Mailbox struct {
	entries       []Entry
	overdue       *overdueReceipts  // normally nil
	latestFailure protocol.Sequence // the highest stamp of ClassFailed that was added

	// Freed is the stamp of the newest event that was deleted.
	Freed protocol.Sequence
	// Visible bounds what clients see: Events is the newest committed stamp, and Notices is the
	// newest overdue notice.
	Visible Cursor
}

// Entries returns the index. The caller may change an entry's Position.
func (m *Mailbox) Entries() []Entry { return m.entries }

// PrefetchEnd loads the newest entries, and the space for the next, into the processor's cache.
func (m *Mailbox) PrefetchEnd() {
	const count = 4
	prefetch.Slice(m.entries[max(0, len(m.entries)-count):min(len(m.entries)+1, cap(m.entries))])
}

// Add appends entry. Unless its stamp is the highest, the caller must then call Sort.
func (m *Mailbox) Add(entry Entry) {
	m.entries = append(m.entries, entry)
	if entry.Class == ClassFailed {
		m.latestFailure.RaiseTo(entry.Stamp)
	}
}

// Sort restores the order after a log replay, in which compacted events appear late or twice.
// It keeps the newest copy of each event, and drops the events up to Freed.
func (m *Mailbox) Sort() {
	live := slices.DeleteFunc(m.entries, func(entry Entry) bool { return !m.Freed.Less(entry.Stamp) })
	slices.SortFunc(live, func(a, b Entry) int {
		return cmp.Or(a.Stamp.Compare(b.Stamp), cmp.Compare(b.Position, a.Position))
	})
	live = slices.CompactFunc(live, func(a, b Entry) bool { return a.Stamp == b.Stamp })
	m.entries = append([]Entry(nil), live...)
}

// GetEntriesAfter returns the entries whose stamps follow stamp.
func (m *Mailbox) GetEntriesAfter(stamp protocol.Sequence) []Entry {
	// Readers are usually near the end, so search a suffix that doubles until it holds stamp.
	length := 2
	for length < len(m.entries) && stamp.Less(m.entries[len(m.entries)-length].Stamp) {
		length *= 2
	}
	suffix := m.entries[max(0, len(m.entries)-length):]
	return suffix[sort.Search(len(suffix), func(index int) bool { return stamp.Less(suffix[index].Stamp) }):]
}

// HasFailureAfter reports whether there is a visible event of ClassFailed that cursor has not seen.
func (m *Mailbox) HasFailureAfter(cursor Cursor) bool {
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
func (m *Mailbox) FindEntry(stamp protocol.Sequence) (entry Entry, found bool) {
	following := m.GetEntriesAfter(protocol.Sequence{Incarnation: stamp.Incarnation, Counter: stamp.Counter - 1})
	if len(following) == 0 {
		return entry, false
	}
	return following[0], following[0].Stamp == stamp
}

// ListIncarnationEnds returns the stamp of each event that precedes one of another incarnation.
func (m *Mailbox) ListIncarnationEnds() (ends []protocol.Sequence) {
	for entries := m.entries; len(entries) > 0 && entries[0].Stamp.Incarnation != entries[len(entries)-1].Stamp.Incarnation; {
		later := m.GetEntriesAfter(protocol.Sequence{Incarnation: entries[0].Stamp.Incarnation, Counter: math.MaxUint64})
		ends, entries = append(ends, entries[len(entries)-len(later)-1].Stamp), later
	}
	return ends
}

// FreeThrough deletes the events up to stamp, and calls release for each.
func (m *Mailbox) FreeThrough(stamp protocol.Sequence, release func(Entry)) {
	remaining := m.GetEntriesAfter(stamp)
	for _, entry := range m.entries[:len(m.entries)-len(remaining)] {
		m.Freed = entry.Stamp
		release(entry)
	}
	// While events remain, a later acknowledgement can still free the array.
	isBusy := len(remaining) > 0 && len(remaining) <= len(m.entries)/2 && cap(m.entries) <= 4*len(m.entries)
	switch {
	case isBusy || cap(m.entries) <= retainedCapacity:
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
func (m *Mailbox) ReadAfter(cursor Cursor) iter.Seq[Item] {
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
