package hosting

import (
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// moveState is the volatile state of an account's moves.
type moveState struct {
	progress  *moveProgress // of an export or import
	transit   *transit      // of an exported account
	transfers transferState
}

// getMoveState allocates the state on first use.
func getMoveState(owner *core.Account) *moveState {
	volatile := owner.GetVolatile()
	if volatile.Departure == nil {
		volatile.Departure = &moveState{}
	}
	return volatile.Departure.(*moveState)
}

// findTransit returns the transit of an exported account, or nil. It allocates nothing.
func findTransit(owner *core.Account) *transit {
	if owner.Volatile == nil || owner.Volatile.Departure == nil {
		return nil
	}
	return getMoveState(owner).transit
}

// IsInTransit reports whether owner is exported, and this relay still gives or shows the failure notices of its sends.
func IsInTransit(owner *core.Account) bool { return findTransit(owner) != nil }

// HasDueTransitNotices reports whether this relay may yet give owner, which is exported, another failure notice.
func HasDueTransitNotices(owner *core.Account) bool {
	tracked := findTransit(owner)
	return tracked != nil && len(tracked.due) > 0
}

// GetTransitNotice implements core.Departure.
func (s *moveState) GetTransitNotice() protocol.Sequence {
	if s.transit == nil {
		return protocol.Sequence{}
	}
	return s.transit.latestNotice
}
