package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// recordUnknownHome records that another relay may have served owner, and that its records are missing here. It may
// have received any message so far, and have retried any failed one, so none of them is said not to have arrived.
// It may also have revoked any token.
func (m *Mover) recordUnknownHome(now clock.Instant, owner *account) {
	m.accounts.settings.voidAccountTokens(now, owner)
	m.outbox.recordLostKeys(now, owner)
	sharedKeys := owner.Keys()
	if owner.Home().Phase == record.PhaseSuperseded { // see ReclaimAccount
		sharedKeys = sharedKeys[:max(0, len(sharedKeys)-1)]
	}
	gaps := owner.Gaps()
	if gaps.IsOpen = true; len(sharedKeys) > 0 {
		gaps.SharedKey = protocol.NewKeyTag(sharedKeys[len(sharedKeys)-1].Public())
	}
	m.events.appendSetting(now, owner, &record.Record{Kind: record.KindGaps, Gaps: gaps}, true)
	m.withdrawDenials(now, owner)
}

// withdrawDenials makes the status of each of owner's messages that did not arrive unknown: a missing record may be its retry.
func (m *Mover) withdrawDenials(now clock.Instant, owner *account) {
	for _, failed := range m.listOwnMessages(owner) {
		if failed.Outcome() == record.OutcomeNo {
			event := record.Event{Roles: record.RoleState, Type: record.TypeSettled, Outcome: record.OutcomeUnknown, Reason: record.ReasonLost, Descriptor: failed.describe()}
			m.events.appendEvent(now, owner, &event, nil)
		}
	}
}
