package delivery

import (
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// outcomeEventCharge is about what a failed or settled event is charged. No limit can refuse those, so a
// message is charged for them from the start.
const outcomeEventCharge = chargeOverhead + 192

// countDueEvents returns how many more events the outcome of m can cause.
func (m *outgoing) countDueEvents() uint8 {
	switch {
	case m.isPending() && m.HasAutoRetry && !m.isOverdue:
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
	charge := int64(sign) * (retained.getCharge() + int64(retained.dueEventCount)*outcomeEventCharge)
	o.ledger.Charge(retained.sender.id, &retained.sender.state.usage, quota.ClassRetained, charge)
	if retained.isInSecondShare {
		o.secondShares.addCharge(secondShareKey{sender: retained.sender}, charge)
		o.secondShares.addCharge(secondShareKey{retained.sender, retained.recipient}, charge)
	}
}

// releaseDueEvents must follow each outcome of a message.
func (o *outbox) releaseDueEvents(changed *outgoing) {
	if changed.isRetained {
		o.chargeMessage(changed, -1)
		changed.dueEventCount = changed.countDueEvents()
		o.chargeMessage(changed, 1)
	}
}

// estimateQueuedCharge returns what a sender will be charged for the submissions that wait for the log.
// Each becomes a sent event and a pending message.
func (s *senderSubmissions) estimateQueuedCharge() int64 {
	return 2 * (s.queuedBytes + int64(s.queuedCount)*outcomeEventCharge)
}

// secondShares holds the charges of the messages that were admitted while their sender's share was full.
// Messages for one recipient can fill that share before it is known to be dead, and stay for an hour or more.
// So the sender has a second one, of which each recipient gets a small part.
// A restart or a move counts all messages towards the first.
type secondShares map[secondShareKey]int64

// secondShareKey has no recipient for the total of sender.
type secondShareKey struct {
	sender    *account
	recipient identity.AccountID
}

// secondSharePairWeight makes one recipient's part an eighth of what is left of the second share.
const secondSharePairWeight = 8

func (s *secondShares) addCharge(key secondShareKey, charge int64) {
	if *s == nil {
		*s = secondShares{}
	}
	if (*s)[key] += charge; (*s)[key] == 0 {
		delete(*s, key)
	}
}

// measureSecondShare returns what counts against the allowance of sender's second share in a send to recipient.
// Stalled recipients leave half of it to the others.
func (o *outbox) measureSecondShare(sender *account, recipient identity.AccountID) int64 {
	pairBytes := o.secondShares[secondShareKey{sender, recipient}] + sender.state.sending.submissions.estimateQueuedCharge()
	usedBytes := o.secondShares[secondShareKey{sender: sender}] + secondSharePairWeight*pairBytes
	if _, _, isStalled := o.scheduler.findPairState(sender, recipient); isStalled {
		return 2 * usedBytes
	}
	return usedBytes
}
