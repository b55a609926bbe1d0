package hosting

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// MayHaveImported reports whether this log may have served an account under export or a later one.
func (h *AccountManager) MayHaveImported(id identity.AccountID, export message.Export) bool {
	owner := h.FindAccount(id)
	if owner == nil {
		return false
	}
	servedCounter := owner.Home().MoveCounter
	if owner.Home().Phase == record.PhaseImporting {
		servedCounter--
	}
	// An account that has lost its keys can continue under another lineage, without a departure.
	mayBeSameLineage := owner.Home().Lineage == export.Lineage || owner.Home().Phase == record.PhaseActive
	return mayBeSameLineage && servedCounter >= export.MoveCounter || owner.HasLeft(export.Lineage, export.MoveCounter)
}

// HasCancelledImport reports whether CancelImport has barred the file of export that followed requestCount requests.
func (h *AccountManager) HasCancelledImport(id identity.AccountID, export message.Export, requestCount uint32) bool {
	owner := h.FindAccount(id)
	if owner == nil {
		return false
	}
	cancelled := owner.MoveState().CancelledImport
	return cancelled.Lineage == export.Lineage && cmp.Or(cmp.Compare(cancelled.MoveCounter, export.MoveCounter), cmp.Compare(cancelled.RequestCount, requestCount)) > 0
}

// CancelImport records that the relay will never import a file of export that precedes request number requestCount,
// which is positive. It calls done once that is committed, and must not be called before Promote.
func (h *AccountManager) CancelImport(now clock.Instant, id identity.AccountID, export message.Export, requestCount uint32, done func(error)) {
	if !h.HasCancelledImport(id, export, requestCount-1) {
		owner := h.InternAccount(id)
		changed := owner.MoveState()
		changed.CancelledImport = record.ImportCancellation{Lineage: export.Lineage, MoveCounter: export.MoveCounter, RequestCount: requestCount}
		h.setMoveState(now, owner, changed)
	}
	h.events.AwaitCommit(now, core.Completion{Done: done})
}

// CountCancellationRequests returns the number of calls of RecordCancellationRequest for an account's export.
func (h *AccountManager) CountCancellationRequests(id identity.AccountID, export message.Export) uint32 {
	if requested := h.FindAccount(id).MoveState().Requested; requested.Lineage == export.Lineage && requested.MoveCounter == export.MoveCounter {
		return requested.RequestCount
	}
	return 0
}

// RecordCancellationRequest numbers a request to cancel the import of an export from this log, and calls done once that is committed.
func (h *AccountManager) RecordCancellationRequest(now clock.Instant, id identity.AccountID, export message.Export, done func(requestCount uint32, err error)) {
	owner := h.FindAccount(id)
	changed := owner.MoveState()
	changed.Requested = record.ImportCancellation{Lineage: export.Lineage, MoveCounter: export.MoveCounter, RequestCount: h.CountCancellationRequests(id, export) + 1}
	h.setMoveState(now, owner, changed)
	h.events.AwaitCommit(now, core.Completion{Done: func(err error) { done(changed.Requested.RequestCount, err) }})
}

func (h *AccountManager) setMoveState(now clock.Instant, owner *core.Account, changed record.MoveState) {
	if owner.MoveState() != changed {
		h.events.AppendSetting(now, owner, &record.Record{Kind: record.KindMoveState, MoveState: changed}, true)
	}
}
