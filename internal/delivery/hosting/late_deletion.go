package hosting

import (
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/message"
)

// An account that is created again keeps its ID, but may have another owner. So no message passes from one lineage into
// the next, whichever log has the deletion between them. No later record can undo the deletion of a message, so unlike
// that of the account it needs no decision of the operator.

func (h *AccountManager) recordDeletion(now clock.Instant, owner *core.Account, deletion record.Deletion) {
	if raised := owner.MoveState(); raised.Deletion.Compare(deletion.Origin) < 0 {
		raised.Deletion = deletion
		h.setMoveState(now, owner, raised)
	}
}

// mergeDeletions precedes the account's late events. A replacement takes the same path to the mailbox as they do, so none
// of them overtakes it.
func (l *Salvager) mergeDeletions(now clock.Instant, owner *core.Account, late *salvage.Summary) {
	for _, deletion := range late.Deletions {
		l.accounts.recordDeletion(now, owner, deletion)
	}
	for _, replacement := range late.ListReplacements(&owner.Account) {
		if owner.IsServed() {
			l.applyReplacement(now, owner, replacement)
		} else if len(owner.Keys()) > 0 || isElsewhere(owner) {
			l.accounts.transfers.queueRecord(now, owner, &record.Record{Kind: record.KindReplacement, Replacement: replacement})
		}
	}
}

// applyReplacement prepares a mailbox that a backup has revived for the events of a later lineage. It removes the events
// that precede that lineage, and voids the tokens, which may have been reissued to the former owner. An account without a
// data loss was never revived.
func (l *Salvager) applyReplacement(now clock.Instant, owner *core.Account, replacement record.Replacement) {
	// A repetition would remove the successor's messages. No event has this stamp, and it moves with the account.
	marker := protocol.Sequence{Incarnation: math.MaxUint64, Counter: uint64(replacement.Successor)}
	lossStamp := owner.MoveState().Loss.Stamp
	if replacement.Lineage != owner.Home().Lineage || lossStamp.IsZero() || owner.IsMerged(marker) {
		return
	}
	l.events.VoidAccountTokens(now, owner)
	l.events.Transcripts.Clear(now, owner, message.HistoryDeleted) // whole, because a recovered message can be anywhere in it
	home := owner.NewHomeRecord()
	for _, entry := range slices.Clone(owner.Entries()) {
		if entry.Stamp.Incarnation <= replacement.Through && entry.Stamp.Less(lossStamp) {
			home.Freed = entry.Stamp
		} else if entry.Pair != 0 && !replacement.KeepsRecovered {
			// A failed read has already stopped the relay.
			if event, err := l.events.ReadEvent(entry.Position); err == nil && event.Roles&record.RoleLate != 0 && event.LostStamp.Incarnation <= replacement.Through {
				l.events.AppendSetting(now, owner, &record.Record{Kind: record.KindDiscard, Stamp: entry.Stamp}, true)
			}
		}
	}
	l.events.AppendSetting(now, owner, home, true)
	l.appendMergedStamp(now, owner, marker)
	l.Logger.Warn("late records delete an account and create it again, so its tokens are void", "account", owner.ID())
}
