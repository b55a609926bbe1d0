package hosting

import (
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// HomeState is what one log says about an account's home. A relay compares those of its shards.
type HomeState struct {
	Hosting
	IsRetired   bool
	IsImporting bool              // an import is in progress, or was aborted
	LacksKeys   bool              // the account is active and has data, but no key
	Destination identity.RelayTag // of its export, also after the discard
}

// GetHomeState returns the zero value for an account that the log does not mention.
func (h *AccountManager) GetHomeState(id identity.AccountID) HomeState {
	owner := h.FindAccount(id)
	isImporting := owner != nil && owner.Home().Phase == record.PhaseImporting
	return HomeState{h.GetHosting(id), h.IsRetired(id), isImporting, owner != nil && owner.LacksKeys(), owner.FindDestination()}
}

// HasAccountLeft reports whether this log discarded an account at or after lineage and moveCounter.
func (h *AccountManager) HasAccountLeft(id identity.AccountID, lineage identity.Lineage, moveCounter uint32) bool {
	owner := h.FindAccount(id)
	return owner != nil && owner.HasLeft(lineage, moveCounter)
}

// ListDiscardedAccounts returns the destination of each discarded account, or 0 for a deleted one. That includes one whose
// return has not finished.
func (h *AccountManager) ListDiscardedAccounts() map[identity.AccountID]identity.RelayTag {
	destinations := map[identity.AccountID]identity.RelayTag{}
	for _, owner := range h.ListAccounts(state.SubsetInactive) {
		if phase, destination := owner.Home().Phase, FindClientDestination(owner); phase == record.PhaseDiscarded || phase == record.PhaseImporting && destination != 0 {
			destinations[owner.ID()] = destination
		}
	}
	return destinations
}

// FindExport returns an account's latest export and its destination, or zero values unless it is exported and not discarded.
func (h *AccountManager) FindExport(id identity.AccountID) (export message.Export, destination identity.RelayTag) {
	if owner := h.FindAccount(id); owner != nil && owner.Home().Phase == record.PhaseExported {
		return message.Export{Lineage: owner.Home().Lineage, MoveCounter: owner.Home().MoveCounter + 1}, owner.Home().Destination
	}
	return export, 0
}

// CountPendingSends returns the number of an account's saved messages that are still to be attempted. Those
// of an unfinished import do not count, because its old home has them.
func (h *AccountManager) CountPendingSends(id identity.AccountID) (pendingCount int) {
	owner := h.FindAccount(id)
	if owner == nil || owner.Home().Phase == record.PhaseImporting {
		return 0
	}
	for _, retained := range h.State.ListOwnMessages(&owner.Account) {
		if retained.IsPending() {
			pendingCount++
		}
	}
	return pendingCount
}
