package state

import (
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// Charges and estimates of sizes in the log, in bytes.
const (
	// ChargeOverhead is added to the size of a message or event wherever bytes are limited, so that a byte limit also
	// bounds the number of small items.
	ChargeOverhead = 512
	// OutcomeEventCharge is about what a failed or settled event is charged. No limit can refuse those, so a message
	// is charged for them from the start.
	OutcomeEventCharge = ChargeOverhead + 192
	// MaxDueEvents is the number of such events that a new message can cause.
	MaxDueEvents = 3
	// RecordOverhead is what the log adds to each record.
	RecordOverhead = 40
	// SettingSize is the size of a token, a block or a similar record.
	SettingSize = RecordOverhead + 64
	// AcceptedSize is the size of a dedup.Accepted or a stamp within a record.
	AcceptedSize = 27
)

// ComputeCharge returns what an item of size bytes counts against a limit.
func ComputeCharge(size int) int64 { return int64(size) + ChargeOverhead }

// TotalUsage returns what all accounts store.
func (s *State) TotalUsage() quota.Usage { return s.ledger.Total() }

// GetStoredBytes returns the sum of TotalUsage, with each shared part of the mailboxes' events once.
func (s *State) GetStoredBytes() int64 { return s.ledger.GetStoredBytes() }

// GetEventBytes returns how much of GetStoredBytes is for the events in all mailboxes.
func (s *State) GetEventBytes() int64 {
	return s.ledger.GetStoredBytes() - s.ledger.Total()[quota.ClassRetained]
}

// GetAllowance returns how much of totalBytes an account may hold of received messages, and separately of all else.
// See quota.Limit for isLongTerm.
func (s *State) GetAllowance(totalBytes int64, isLongTerm bool) int64 {
	return s.ledger.GetAllowance(quota.Limit{Bytes: totalBytes, AccountCount: s.hostedCount, IsLongTerm: isLongTerm})
}

// ListLargestAccounts returns up to count of the accounts that store the most, largest first.
func (s *State) ListLargestAccounts(count int) []quota.Holder { return s.ledger.ListLargest(count) }

// charge requires that owner has its own data.
func (s *State) charge(owner *Account, class quota.Class, byteCount int64) {
	s.ledger.Charge(owner.id, &owner.data.usage, class, byteCount)
}

// chargeEntry adds an event to the quotas if sign is 1, and removes it if sign is -1.
func (s *State) chargeEntry(owner *Account, entry mailbox.Entry, sign int) {
	charge := int64(sign) * ComputeCharge(int(entry.Size))
	if entry.Pair != 0 {
		s.pairs.ChargePair(entry.Pair, sign, charge)
	}
	if s.eventCount += sign; sign < 0 {
		s.releaseSharedParts(owner, entry.Stamp)
	}
	s.charge(owner, classifyEntry(entry), charge)
}

func classifyEntry(entry mailbox.Entry) quota.Class {
	if entry.Pair != 0 {
		return quota.ClassReceived
	}
	return quota.ClassOwn
}

// MessageCounts are sums over the pending and failed messages.
type MessageCounts struct {
	Failed      int
	Overdue     int   // pending after a failure notice, and of an account that has not left
	DueEvents   int   // that their outcomes can still cause
	Shared      int   // of messages with several recipients
	RecordBytes int64 // with each shared content once
}

// MessageCounts returns the sums over all pending and failed messages.
func (s *State) MessageCounts() MessageCounts { return s.counts }

// countDueEvents returns how many more events the outcome of m can cause.
func (m *Message) countDueEvents() int {
	switch {
	case m.IsPending() && !m.isOverdue: // without auto-retry too, because a reboot can make it overdue
		return MaxDueEvents
	case m.IsPending():
		return 2
	case m.outcome == record.OutcomeUnknown && !m.reason.IsFinal():
		return 1
	}
	return 0
}

// GetQuotaCharge returns what the sender is charged for m and its due events. A shared content is charged separately, once.
func (m *Message) GetQuotaCharge() int64 {
	return ComputeCharge(int(m.size)) + int64(m.countDueEvents())*OutcomeEventCharge
}

// chargeMessage adds a message to the quotas and counts if sign is 1, and removes it if sign is -1. Every change of its
// outcome lies between a removal and an addition.
func (s *State) chargeMessage(retained *Message, sign int) {
	s.counts.add(retained, sign)
	if retained.shared != nil && retained.countDueEvents() > 0 {
		retained.shared.unresolvedCount += sign
	}
	s.charge(retained.sender, quota.ClassRetained, int64(sign)*retained.GetQuotaCharge())
}

func (c *MessageCounts) add(retained *Message, sign int) {
	c.RecordBytes += int64(sign) * int64(retained.size)
	c.DueEvents += sign * retained.countDueEvents()
	if retained.descriptor.FanOut.IsShared() {
		c.Shared += sign
	}
	if !retained.IsPending() {
		c.Failed += sign
	} else if retained.isOverdue && retained.sender.home.Phase == record.PhaseActive {
		c.Overdue += sign
	}
}
