package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// recordUnknownHome records that another relay may have served owner, and that its records are missing here. It may
// have received any message so far, and have retried any failed one, so none of them is said not to have arrived.
func (m *mover) recordUnknownHome(now clock.Instant, owner *account) {
	m.outbox.recordLostKeys(now, owner)
	owner.state.gaps.IsOpen, m.inbox.mayHaveOpenAccountGaps = true, true
	m.events.appendSetting(now, owner, &record.Record{Kind: record.KindGaps, Gaps: owner.state.gaps}, true)
	for _, failed := range m.outbox.listOwnMessages(owner) {
		if failed.outcome == record.OutcomeNo {
			failed.outcome, failed.reason = record.OutcomeUnknown, record.ReasonLost
			event := record.Event{Roles: record.RoleState, Type: record.TypeSettled, Outcome: failed.outcome, Reason: failed.reason, Descriptor: failed.Descriptor}
			m.events.appendEvent(now, owner, &event, 0, nil)
		}
	}
}
