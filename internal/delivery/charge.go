package delivery

import (
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// outcomeEventCharge is about what a failed or settled event is charged. No limit can refuse those, so a
// message is charged for them from the start.
const outcomeEventCharge = chargeOverhead + 192

// countDueEvents returns how many more events the outcome of m can cause.
func (m *outgoing) countDueEvents() uint8 {
	switch {
	case m.isPending() && !m.isOverdue: // without auto-retry too, because a reboot can make it overdue
		return 3
	case m.isPending():
		return 2
	case m.outcome == record.OutcomeUnknown && !m.reason.IsFinal():
		return 1
	}
	return 0
}

// chargeMessage adds a pending or failed message to the quotas if sign is 1, and removes it if sign is -1.
func (o *outbox) chargeMessage(retained *outgoing, sign int) {
	o.recordBytes += int64(sign) * int64(retained.size)
	o.dueEventCount += sign * int(retained.dueEventCount)
	o.addCharge(retained, int64(sign)*(retained.getCharge()+int64(retained.dueEventCount)*outcomeEventCharge))
}

// releaseDueEvents must follow each outcome of a message.
func (o *outbox) releaseDueEvents(changed *outgoing) {
	if count := changed.countDueEvents(); changed.isRetained && count != changed.dueEventCount {
		o.addCharge(changed, (int64(count)-int64(changed.dueEventCount))*outcomeEventCharge)
		o.dueEventCount += int(count) - int(changed.dueEventCount)
		changed.dueEventCount = count
	}
}

func (o *outbox) addCharge(retained *outgoing, charge int64) {
	o.ledger.Charge(retained.sender.id, &retained.sender.state.usage, quota.ClassRetained, charge)
	if retained.isInSecondShare {
		o.secondShares.addCharge(retained.sender, retained.recipient, charge)
	}
}

// estimateQueuedCharge returns what a sender will be charged for the submissions that wait for the log.
// Each becomes a sent event and a pending message.
func (s *senderSubmissions) estimateQueuedCharge() int64 {
	return 2 * (s.queuedBytes + int64(s.queuedCount)*outcomeEventCharge)
}
