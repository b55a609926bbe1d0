package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// MayHaveImported reports whether this log may have served an account under export or a later one.
func (h *hosting) MayHaveImported(id identity.AccountID, export message.Export) bool {
	owner := h.accounts.byID.Get(id)
	if owner == nil {
		return false
	}
	servedCounter := owner.home.MoveCounter
	if owner.home.Phase == record.PhaseImporting {
		servedCounter--
	}
	return servedCounter >= export.MoveCounter || owner.hasLeft(export.Lineage, export.MoveCounter)
}

// HasRenounced reports whether RenounceExport has been called for export, or for a later one of its lineage.
func (h *hosting) HasRenounced(id identity.AccountID, export message.Export) bool {
	owner := h.accounts.byID.Get(id)
	if owner == nil || owner.state == nil {
		return false
	}
	renounced := owner.state.moveState.Renounced
	return renounced.MoveCounter > 0 && renounced.Lineage == export.Lineage && renounced.MoveCounter >= export.MoveCounter
}

// RenounceExport records that the relay will never import export, and calls done once that is committed.
// It must not be called before Recover.
func (h *hosting) RenounceExport(now clock.Instant, id identity.AccountID, export message.Export, done func(error)) {
	if !h.HasRenounced(id, export) {
		owner := h.accounts.getOrCreate(id)
		changed := owner.getState().moveState
		changed.Renounced = record.Departure(export)
		h.setMoveState(now, owner, changed)
	}
	h.events.awaitCommit(now, completion{done: done})
}

func (h *hosting) setMoveState(now clock.Instant, owner *account, changed record.MoveState) {
	if state := owner.getState(); state.moveState != changed {
		state.moveState = changed
		h.events.appendSetting(now, owner, &record.Record{Kind: record.KindMoveState, MoveState: changed}, true)
	}
}
