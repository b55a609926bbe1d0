package delivery

import (
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// HomeState is what one log says about an account's home. A relay compares those of its shards.
type HomeState struct {
	Hosting
	IsRetired   bool
	LacksKeys   bool              // the account is active and has data, but no key
	Destination identity.RelayTag // of its export, also after the discard
}

// GetHomeState returns the zero value for an account that the log does not mention.
func (h *hosting) GetHomeState(id identity.AccountID) HomeState {
	owner := h.accounts.byID.Get(id)
	return HomeState{h.GetHosting(id), h.IsRetired(id), owner != nil && owner.lacksKeys(), owner.findDestination()}
}

// HasAccountLeft reports whether this log discarded an account at or after lineage and moveCounter.
func (h *hosting) HasAccountLeft(id identity.AccountID, lineage identity.Lineage, moveCounter uint32) bool {
	owner := h.accounts.byID.Get(id)
	return owner != nil && owner.hasLeft(lineage, moveCounter)
}

// ListDiscardedAccounts returns the destination of each discarded account, or 0 for a deleted one.
func (h *hosting) ListDiscardedAccounts() map[identity.AccountID]identity.RelayTag {
	destinations := map[identity.AccountID]identity.RelayTag{}
	for _, owner := range h.accounts.all {
		if owner.home.Phase == record.PhaseDiscarded {
			destinations[owner.id] = owner.findDestination()
		}
	}
	return destinations
}
