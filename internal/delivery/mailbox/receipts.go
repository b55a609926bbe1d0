package mailbox

import (
	"sort"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// A delivered event is final, so it is never shown before its commit: a restart that lost it could fail
// the message afterwards. If it is overdue, a provisional failure notice is shown in its place. That notice
// has a stamp of its own, because a cursor passes the account's other uncommitted receipts unseen.

// overdueReceipt is such a notice. It is not in the log.
type overdueReceipt struct{ noticeStamp, receiptStamp protocol.Sequence }

type overdueReceipts struct {
	notices      []overdueReceipt                        // in order of noticeStamp
	noticeStamps map[protocol.Sequence]protocol.Sequence // by receiptStamp
}

// RevealReceipt shows a notice for the uncommitted entry of ClassDelivered at receiptStamp. noticeStamp must
// be the account's newest.
func (m *View) RevealReceipt(receiptStamp, noticeStamp protocol.Sequence) {
	if m.overdue == nil {
		m.overdue = &overdueReceipts{noticeStamps: map[protocol.Sequence]protocol.Sequence{}}
	}
	m.overdue.notices = append(m.overdue.notices, overdueReceipt{noticeStamp, receiptStamp})
	m.overdue.noticeStamps[receiptStamp] = noticeStamp
	m.Visible.Notices = noticeStamp
}

// hasSeenProvisionally reports whether cursor has passed the provisional form of entry.
func (m *View) hasSeenProvisionally(cursor Cursor, entry Entry) bool {
	if entry.Class != ClassDelivered {
		return entry.Class == ClassFailed && !cursor.Notices.Less(entry.Stamp)
	}
	if m.overdue == nil {
		return false
	}
	noticeStamp, isRevealed := m.overdue.noticeStamps[entry.Stamp]
	return isRevealed && !cursor.Notices.Less(noticeStamp)
}

func (m *View) getOverdueReceiptsAfter(stamp protocol.Sequence) []overdueReceipt {
	if m.overdue == nil {
		return nil
	}
	notices := m.overdue.notices
	return notices[sort.Search(len(notices), func(index int) bool { return stamp.Less(notices[index].noticeStamp) }):]
}

// freeOverdueReceipts drops the notices once all of their receipts have been deleted.
func (m *View) freeOverdueReceipts() {
	if m.overdue != nil && (len(m.entries) == 0 || len(m.getOverdueReceiptsAfter(m.entries[0].Stamp)) == 0) {
		m.overdue = nil
	}
}

// yieldProvisional yields the overdue notices after cursor, which has seen every committed event.
func (m *View) yieldProvisional(cursor Cursor, yield func(Item) bool) {
	cursor.Notices.RaiseTo(cursor.Events)
	entries, receipts := m.GetEntriesAfter(cursor.Notices), m.getOverdueReceiptsAfter(cursor.Notices)
	for len(receipts) > 0 || len(entries) > 0 && !m.Visible.Notices.Less(entries[0].Stamp) {
		var entry Entry
		var isShown bool
		if len(receipts) == 0 || len(entries) > 0 && entries[0].Stamp.Less(receipts[0].noticeStamp) {
			entry, cursor.Notices, isShown = entries[0], entries[0].Stamp, entries[0].Class == ClassFailed
			entries = entries[1:]
		} else {
			entry, isShown = m.FindEntry(receipts[0].receiptStamp)
			cursor.Notices, isShown = receipts[0].noticeStamp, isShown && cursor.Events.Less(entry.Stamp)
			receipts = receipts[1:]
		}
		if isShown && !yield(Item{Entry: entry, Cursor: cursor, IsProvisional: true}) {
			return
		}
	}
}
