package send

import (
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	// secondSharePairWeight makes one recipient's part an eighth of what is left of the second share.
	secondSharePairWeight = 8
	// The allowance shrinks as a sender fills it, so the fractions add up to ln 2 when it has taken half.
	fullSecondShareFraction = 0.7
)

// secondShares holds the charges of the messages that were admitted while their sender's share was full.
// Messages for one recipient can fill that share before it is known to be dead, and stay for an hour or more.
// So the sender has a second one, of which each recipient gets a small part.
// A restart or a move counts all messages towards the first.
type secondShares struct {
	usages    map[secondShareKey]secondShareUsage
	allowance int64 // at the latest admission
}

// secondShareKey has no recipient for the total of sender.
type secondShareKey struct {
	sender    *core.Account
	recipient identity.AccountID
}

type secondShareUsage struct {
	byteCount int64
	// fraction is the sum of each charge over the allowance of its time. Other accounts can shrink the
	// allowance below byteCount, but a small part must stay a small part.
	fraction float64
}

// getChargeWithContent returns what m would be charged as the last delivery of its message.
func (m *outgoing) getChargeWithContent() int64 {
	return m.GetQuotaCharge() + int64(m.Size()-m.RecordSize())
}

// addMessage counts added in its sender's second share.
func (s *secondShares) addMessage(added *outgoing) {
	added.secondShareCharge = added.getChargeWithContent()
	s.addCharge(added.sender, added.Recipient(), added.secondShareCharge)
}

// updateCharge must follow each outcome and the removal of a message.
func (s *secondShares) updateCharge(changed *outgoing) {
	if changed.secondShareCharge == 0 {
		return
	}
	var charge int64
	if changed.IsRetained() {
		charge = changed.getChargeWithContent()
	}
	if charge != changed.secondShareCharge {
		s.addCharge(changed.sender, changed.Recipient(), charge-changed.secondShareCharge)
		changed.secondShareCharge = charge
	}
}

func (s *secondShares) addCharge(sender *core.Account, recipient identity.AccountID, charge int64) {
	pairKey := secondShareKey{sender, recipient}
	pair := s.usages[pairKey]
	fraction := min(float64(charge)/float64(max(1, s.allowance)), 1.0/secondSharePairWeight-pair.fraction)
	if charge < 0 {
		fraction = pair.fraction * float64(charge) / float64(pair.byteCount)
	}
	if s.usages == nil {
		s.usages = map[secondShareKey]secondShareUsage{}
	}
	for _, key := range [...]secondShareKey{pairKey, {sender: sender}} {
		if usage := s.usages[key]; usage.byteCount+charge == 0 {
			delete(s.usages, key)
		} else {
			s.usages[key] = secondShareUsage{usage.byteCount + charge, usage.fraction + fraction}
		}
	}
}

func (s *secondShares) measureTotal(sender *core.Account) int64 {
	total := s.usages[secondShareKey{sender: sender}]
	return min(total.byteCount, int64(total.fraction/fullSecondShareFraction*float64(s.allowance)))
}

// fitsList follows measureSecondShare for a message of size bytes, of which deliveryCount deliveries need the second share. Each
// of their pairs may be far below its part, so lists must leave a quarter to the messages with one recipient. Those with auto-retry get half as much.
func (s *secondShares) fitsList(sender *core.Account, deliveryCount, size int, hasAutoRetry bool) bool {
	usedBytes := s.measureTotal(sender) + int64(deliveryCount)*(state.ComputeCharge(size)+state.MaxDueEvents*state.OutcomeEventCharge)
	if hasAutoRetry {
		usedBytes *= 2
	}
	return usedBytes < s.allowance/4*3
}

// measureSecondShare returns what counts against the allowance of sender's second share in a send to recipient.
// Stalled recipients leave half of it to the others.
func (o *outbox) measureSecondShare(sender *core.Account, recipient identity.AccountID, allowance int64) int64 {
	shares := &o.secondShares
	shares.allowance = allowance
	pairBytes := shares.usages[secondShareKey{sender, recipient}].byteCount + getSenderState(sender).submissions.estimateQueuedCharge()
	usedBytes := shares.measureTotal(sender) + secondSharePairWeight*pairBytes
	if _, _, isStalled := o.scheduler.findPairState(sender, recipient); isStalled {
		return 2 * usedBytes
	}
	return usedBytes
}
