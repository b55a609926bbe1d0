package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// recordUnknownHome records that another relay may have served owner, and that its records are missing here. It may
// have received any message so far, and have retried any failed one, so none of them is said not to have arrived.
// It may also have revoked any token.
func (m *mover) recordUnknownHome(now clock.Instant, owner *account) {
	m.hosting.settings.voidAccountTokens(now, owner)
	m.outbox.recordLostKeys(now, owner)
	sharedKeys := owner.keys
	if owner.home.Phase == record.PhaseSuperseded { // see ReclaimAccount
		sharedKeys = sharedKeys[:max(0, len(sharedKeys)-1)]
	}
	if len(sharedKeys) > 0 {
		owner.state.gaps.SharedKey = protocol.NewKeyTag(sharedKeys[len(sharedKeys)-1].Public())
	}
	owner.state.gaps.IsOpen, m.inbox.mayHaveOpenAccountGaps = true, true
	m.events.appendSetting(now, owner, &record.Record{Kind: record.KindGaps, Gaps: owner.state.gaps}, true)
	m.withdrawDenials(now, owner)
}

// withdrawDenials makes the status of each of owner's messages that did not arrive unknown: a missing record may be its retry.
func (m *mover) withdrawDenials(now clock.Instant, owner *account) {
	for _, failed := range m.outbox.listOwnMessages(owner) {
		if failed.outcome == record.OutcomeNo {
			failed.outcome, failed.reason = record.OutcomeUnknown, record.ReasonLost
			event := record.Event{Roles: record.RoleState, Type: record.TypeSettled, Outcome: failed.outcome, Reason: failed.reason, Descriptor: failed.Descriptor}
			m.events.appendEvent(now, owner, &event, 0, nil)
		}
	}
}

// mayReachUnknownHome reports whether a message was first sent to dedup.Gaps.SharedKey or an earlier key.
func (r *receiver) mayReachUnknownHome(recipient *account, subject *protocol.Descriptor) bool {
	sharedKey, usedKey := recipient.state.gaps.SharedKey, subject.RecipientKey
	if sharedKey == 0 {
		return false
	}
	if saved := r.epochs.findByNumber(subject.SavedAt.Epoch); usedKey == 0 && saved != nil { // an earlier version's message
		if key := recipient.locate(saved).key; key != nil {
			usedKey = protocol.NewKeyTag(key.Public())
		}
	}
	for _, key := range slices.Backward(recipient.keys) {
		if tag := protocol.NewKeyTag(key.Public()); tag == sharedKey || tag == usedKey {
			return tag == sharedKey
		}
	}
	return true
}
