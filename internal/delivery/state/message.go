package state

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Message is an outgoing message to one recipient that is pending or has failed. A send to several recipients has one
// for each: see protocol.FanOut. Its content stays in the log. A delivered one leaves
// only an entry in the history.
//
//	           failure notice              outcome                settlement
//	pending ------------------> overdue -----------> failed (unknown) ------> failed (no), or delivered
//	   |                           |
//	   +---------------------------+---------------> failed (no), or delivered
type Message struct {
	// Container is the object of the Host that embeds the Message.
	Container any

	sender       *Account
	shared       *SharedMessage // nil unless it has other recipients too
	older, newer *Message       // in State.byPosition

	descriptor        protocol.Descriptor
	recipient         identity.AccountID
	epoch             uint64
	announcedDeadline int64
	position          store.Position
	latest            LatestRecord
	tickCount         uint32 // see State.GetMinAge
	size              uint16 // of the first record that was applied, without a shared content, so that its charge is constant

	outcome         record.Outcome
	reason          record.Reason
	isOverdue       bool
	needsKeyBinding bool
	isRetained      bool
}

// LatestRecord is what the latest record of record.TypeSent says about the volatile state of its message, from which a
// restart or an import continues. The fields are those of record.Event.
type LatestRecord struct {
	Deadline      int64
	BootExpiry    clock.BootTime
	RemainingTime time.Duration
	Attempts      uint32
}

// Sender returns the account that has sent m.
func (m *Message) Sender() *Account { return m.sender }

// Descriptor returns what identifies m to its recipient.
func (m *Message) Descriptor() protocol.Descriptor { return m.descriptor }

// ID returns the ID of the Descriptor.
func (m *Message) ID() message.ID { return m.descriptor.ID }

// Sequence returns the Sequence of the Descriptor.
func (m *Message) Sequence() protocol.Sequence { return m.descriptor.Sequence }

// Origin returns the Origin of the Descriptor.
func (m *Message) Origin() protocol.Sequence { return m.descriptor.Origin }

// IsRetry reports whether an earlier send of m may have arrived.
func (m *Message) IsRetry() bool { return m.descriptor.IsRetry() }

// HasAutoRetry reports whether the attempts go on after the deadline.
func (m *Message) HasAutoRetry() bool { return m.descriptor.HasAutoRetry }

// FanOut returns the FanOut of the Descriptor.
func (m *Message) FanOut() protocol.FanOut { return m.descriptor.FanOut }

// Recipient returns the account that m is for.
func (m *Message) Recipient() identity.AccountID { return m.recipient }

// Epoch returns the number of the epoch that m is pinned to.
func (m *Message) Epoch() uint64 { return m.epoch }

// AnnouncedDeadline returns the result of record.Event.GetAnnouncedDeadline.
func (m *Message) AnnouncedDeadline() int64 { return m.announcedDeadline }

// Position returns the position of the latest record with the content.
func (m *Message) Position() store.Position { return m.position }

// LatestRecord returns more of the record at Position.
func (m *Message) LatestRecord() LatestRecord { return m.latest }

// Shared returns what m has in common with the other deliveries of its message, or nil if there is only one recipient.
func (m *Message) Shared() *SharedMessage { return m.shared }

// RecordSize returns about the size of the record at Position, in bytes.
func (m *Message) RecordSize() int { return int(m.size) }

// Size returns RecordSize with the size of a shared content.
func (m *Message) Size() int {
	if m.shared == nil {
		return int(m.size)
	}
	return int(m.size) + m.shared.ContentSize()
}

// Outcome returns what is known about the arrival of m.
func (m *Message) Outcome() record.Outcome { return m.outcome }

// Reason returns the cause of its latest failure notice.
func (m *Message) Reason() record.Reason { return m.reason }

// IsPending reports whether m is still attempted.
func (m *Message) IsPending() bool { return m.outcome == record.OutcomePending }

// IsOverdue reports whether m has had a failure notice after which its attempts went on.
func (m *Message) IsOverdue() bool { return m.isOverdue }

// IsLoggedAsUnbound reports whether the log says that no copy of m has left: see record.Event.NeedsKeyBinding.
func (m *Message) IsLoggedAsUnbound() bool { return m.needsKeyBinding }

// IsRetained reports whether the State still has m. One that it has removed is not pending.
func (m *Message) IsRetained() bool { return m.isRetained }

// Summarize returns the history entry of m after attemptCount attempts.
func (m *Message) Summarize(attemptCount uint32) history.Entry {
	return history.Entry{ID: m.descriptor.ID, Epoch: m.epoch, Deadline: m.announcedDeadline, Account: m.sender.index, Attempts: attemptCount}
}

// messageList links the messages in the order of their records, so that compaction finds the oldest without a scan.
type messageList struct{ oldest, newest *Message }

func (l *messageList) pushNewest(added *Message) {
	added.older, added.newer = l.newest, nil
	if l.newest == nil {
		l.oldest = added
	} else {
		l.newest.newer = added
	}
	l.newest = added
}

func (l *messageList) remove(removed *Message) {
	if removed.older == nil {
		l.oldest = removed.newer
	} else {
		removed.older.newer = removed.newer
	}
	if removed.newer == nil {
		l.newest = removed.older
	} else {
		removed.newer.older = removed.older
	}
	removed.older, removed.newer = nil, nil
}
