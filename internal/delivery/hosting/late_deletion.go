package hosting

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// An account that is created again keeps its ID, but may have another owner. So no message passes from one lineage into
// the next, whichever log has the deletion between them. No later record can undo the deletion of a message, so unlike
// that of the account it needs no decision of the operator.

func (h *AccountManager) raiseDeletedAt(now clock.Instant, owner *core.Account, deletedAt record.Origin) {
	if raised := owner.MoveState(); raised.DeletedAt.Compare(deletedAt) < 0 {
		raised.DeletedAt = deletedAt
		h.setMoveState(now, owner, raised)
	}
}

// endReplacedLineage prepares the mailbox that a backup has revived for the events of the lineage at origin. It frees the
// events from before that loss, and voids the tokens, which may have been reissued to the former owner.
func (q *quarantine) endReplacedLineage(now clock.Instant, owner *core.Account, origin record.Origin) {
	q.events.VoidAccountTokens(now, owner)
	home := owner.NewHomeRecord()
	for _, entry := range owner.Entries() {
		// An imported event has another log's generation, but one that precedes a data_loss event precedes a loss.
		if entry.Stamp.Incarnation.GetGeneration() > origin.Generation || !entry.Stamp.Less(owner.MoveState().Loss.Stamp) {
			break
		}
		home.Freed = entry.Stamp
	}
	q.events.AppendSetting(now, owner, home, true)
	q.Logger.Warn("the late records delete an account and create it again, so its tokens are void", "account", owner.ID())
}
