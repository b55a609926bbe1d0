package hosting

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// recordUnknownHome records that another relay may have served owner, and that its records are missing here. It may
// have received any message so far, and have retried any failed one, so none of them is said not to have arrived.
// It may also have revoked any token.
func (m *Mover) recordUnknownHome(now clock.Instant, owner *core.Account) {
	m.events.VoidAccountTokens(now, owner)
	m.sender.RecordLostKeys(now, owner)
	sharedKeys := owner.Keys()
	if owner.Home().Phase == record.PhaseSuperseded { // see ReclaimAccount
		sharedKeys = sharedKeys[:max(0, len(sharedKeys)-1)]
	}
	gaps := owner.Gaps()
	if gaps.IsOpen = true; len(sharedKeys) > 0 {
		gaps.SharedKey = protocol.NewKeyTag(sharedKeys[len(sharedKeys)-1].Public())
	}
	m.events.AppendSetting(now, owner, &record.Record{Kind: record.KindGaps, Gaps: gaps}, true)
	m.sender.WithdrawDenials(now, owner)
}
