package hosting

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// An account is superseded when this log serves it although a later state exists, as after a forced redirect
// or a data loss. It then keeps its data, because a former home that misuses a key can make the same claim.

// LaterHome is a relay that has proved with Key that it hosts Account under MoveCounter.
type LaterHome struct {
	Account     identity.AccountID
	Key         identity.PublicKey
	Relay       identity.RelayTag
	MoveCounter uint32
}

// HandleLaterHome stops serving an account whose move counter is lower than that of later. A key that has been
// rotated here counts only while a data loss may hide a move. It must not be called before Promote.
// While the disk stalls it changes nothing, and must be repeated.
func (m *Mover) HandleLaterHome(now clock.Instant, later LaterHome) (isHandled bool) {
	owner := m.FindAccount(later.Account)
	if !owner.IsServed() || later.MoveCounter <= owner.Home().MoveCounter || owner.FindKey(later.Key) == nil {
		return true
	}
	mayHaveMoved := m.Log.DataLossGeneration() > 0 && !m.accounts.hasChangedSinceLoss(owner)
	if !mayHaveMoved && later.Key != owner.Keys()[len(owner.Keys())-1].Public() {
		return true
	}
	scope := handOverUrgent
	if mayHaveMoved {
		scope = handOverExclusive
	}
	if !m.accounts.awaitHandoverLoads(owner, scope) {
		return false
	}
	m.SupersedeAccount(now, owner.ID(), later.Relay)
	_ = m.accounts.handOverLoadedRecords(now, owner, scope) // after a read error, DiscardExport repeats it
	return true
}

// SupersedeAccount stops serving an account that has moved to destination, or was deleted if that is 0.
func (m *Mover) SupersedeAccount(now clock.Instant, id identity.AccountID, destination identity.RelayTag) {
	owner := m.FindAccount(id)
	if !owner.IsServed() {
		return
	}
	m.sender.FlushSubmissions(now, owner)
	m.sender.SuspendAccount(owner)
	superseded := editHome(owner)
	superseded.Destination = destination
	m.accounts.setPhase(now, owner, superseded, record.PhaseSuperseded)
	owner.NotifyWatchers()
}

// RecordRemoval tells this log that another shard has discarded an account after its move to destination, or has
// deleted it if that is 0. A copy that is served here stops if the account has moved. A log that has no copy records
// the same removal if it may get a late tail, or has an earlier destination. It reports whether the log has changed.
func (m *Mover) RecordRemoval(now clock.Instant, id identity.AccountID, destination identity.RelayTag, hasEarlierDestination bool) (isChanged bool) {
	switch owner := m.FindAccount(id); {
	case owner.IsServed() && destination != 0:
		m.SupersedeAccount(now, id, destination)
		return true
	case m.Log.DataLossGeneration() == 0 && !hasEarlierDestination:
		return false
	case owner != nil && (len(owner.Keys()) > 0 || owner.LacksKeys() || owner.Home().Phase == record.PhaseImporting):
		return false
	}
	owner := m.InternAccount(id)
	m.accounts.markChanged(now, owner)
	removed := editHome(owner)
	removed.Phase, removed.Destination = record.PhaseExported, destination
	m.accounts.discardAccount(now, owner, removed)
	return true
}

// ReclaimAccount serves a superseded account again. The caller has just added a key that no other home has.
func (m *Mover) ReclaimAccount(now clock.Instant, id identity.AccountID) {
	if m.accounts.IsSuperseded(id) {
		owner := m.FindAccount(id)
		m.recordUnknownHome(now, owner)
		m.resumeAccount(now, owner, editHome(owner), func(error) {})
	}
}

// IsSuperseded reports whether a later state of an account has stopped this log from serving it.
func (h *AccountManager) IsSuperseded(id identity.AccountID) bool {
	owner := h.FindAccount(id)
	return h.IsPromoted() && owner != nil && owner.Home().Phase == record.PhaseSuperseded
}

// ListSupersededAccounts returns the accounts for which IsSuperseded is true.
func (h *AccountManager) ListSupersededAccounts() []identity.AccountID {
	if !h.IsPromoted() {
		return nil
	}
	return h.ListAccountIDs(state.SubsetSuperseded)
}

// markChanged records that a command has changed the keys or the home of owner since the latest data loss.
func (h *AccountManager) markChanged(now clock.Instant, owner *core.Account) {
	changed := owner.MoveState()
	changed.ChangedGeneration = h.Log.DataLossGeneration()
	h.setMoveState(now, owner, changed)
}

func (h *AccountManager) hasChangedSinceLoss(owner *core.Account) bool {
	generation := owner.MoveState().ChangedGeneration
	return generation > 0 && generation >= h.Log.DataLossGeneration()
}

// clearHistory forgets the losses and exports of an earlier stay of owner, whose move counters say nothing about the next.
func (h *AccountManager) clearHistory(now clock.Instant, owner *core.Account) {
	cleared := owner.MoveState()
	cleared.Loss, cleared.NotifiedGeneration, cleared.ConfirmedMoveCounter = record.Loss{}, 0, 0
	h.setMoveState(now, owner, cleared)
}

// HandOverToSibling hands the messages of a superseded account to the shard that serves it, and discards the copy unless that
// may delete history. hasSiblingLoss says that the sibling may have lost what it inherited. The next start repeats a failed call.
func (m *Mover) HandOverToSibling(now clock.Instant, id identity.AccountID, hasSiblingLoss bool) {
	switch owner := m.FindAccount(id); {
	case !m.accounts.IsSuperseded(id):
	case hasExclusiveHistory(owner) || hasSiblingLoss && len(owner.Transcript().Items()) > 0:
		_ = m.handOverIfSuperseded(now, id)
	default:
		m.DiscardExport(now, id, func(error) {})
	}
}
