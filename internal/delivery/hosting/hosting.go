package hosting

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// The log is the authority for which accounts a relay hosts. The keys directory can be a backup of any age, and
// contributes only what the log lacks: accounts of an earlier version, those that were created while the relay was
// stopped, and those of lost records. The log appends these once, and wins wherever it has the later state.

// listing is one key of an account in the keys directory.
type listing struct {
	identity.Account
	tokens []message.TokenHash
}

// Hosting is what the keys directory should hold about an account: nothing, if it has no Keys.
type Hosting struct {
	Keys        []*identity.PrivateKey // oldest first
	Lineage     identity.Lineage
	MoveCounter uint32
	Tokens      []message.TokenHash
	Handle      string // see identity.Account
}

// AccountManager adds and deletes accounts, and says which the log hosts.
type AccountManager struct {
	*core.Environment
	events     *core.EventLog
	sender     *send.Sender
	transfers  *transferQueue
	quarantine *quarantine

	listings   []listing // from AddAccount until Promote
	backfill   credentialBackfill
	isSurveyed bool                 // see surveyAccounts
	outdated   []identity.AccountID // see TakeOutdatedAccounts
	keyless    []*core.Account      // see state.Account.LacksKeys
}

// AddAccount hosts an account that tokens open, as the keys directory lists it. For an account that is
// already hosted, it adds the key, which takes effect in the epochs that list it. Before Promote, the
// call takes effect in Promote.
func (h *AccountManager) AddAccount(now clock.Instant, added identity.Account, tokens []message.TokenHash) {
	if !h.IsPromoted() {
		h.listings = append(h.listings, listing{added, tokens})
		return
	}
	owner := h.InternAccount(added.ID)
	if change := h.mergeListing(now, owner, listing{added, tokens}, owner.HasLoggedCredentials()); change != nil {
		h.events.ValidateInitialTokens(now, owner, change.InitialTokens)
		h.markChanged(now, owner)
		h.appendHome(now, owner, change)
		owner.ListedKeyCount++
	}
}

// Promote applies the earlier calls of AddAccount, and ends the imports of earlier runs.
func (h *AccountManager) Promote(now clock.Instant) {
	h.applyListings(now)
	h.deletePartialImports(now)
}

// applyListings reconciles the keys directory with the replayed log. Its time depends only on the listed accounts.
func (h *AccountManager) applyListings(now clock.Instant) {
	wasUnlogged := map[*core.Account]bool{} // of those that an earlier listing has caused to be logged
	for _, listed := range h.listings {
		owner := h.InternAccount(listed.ID)
		wasLogged := owner.HasLoggedCredentials() && !wasUnlogged[owner]
		switch change := h.mergeListing(now, owner, listed, wasLogged); {
		case change != nil && staysPregenerated(owner, change):
			h.State.SetListedCredentials(&owner.Account, change.Keys, change.InitialTokens)
			owner.ListedHandle, h.backfill.queue = change.Handle, append(h.backfill.queue, owner)
		case change != nil:
			if h.appendHome(now, owner, change); !wasLogged {
				wasUnlogged[owner] = true
			}
		case owner.GetHandle() == "" && listed.Handle != "" && len(owner.Keys()) > 0:
			owner.ListedHandle, h.backfill.queue = listed.Handle, append(h.backfill.queue, owner)
		}
		home := owner.Home()
		owner.ListedKeyCount++
		owner.IsListedBehind = owner.IsListedBehind || listed.Lineage != home.Lineage || listed.Handle != owner.GetHandle() ||
			listed.MoveCounter != home.MoveCounter && home.Phase == record.PhaseActive
	}
	h.listings = nil
}

// deletePartialImports runs at a promotion, after which no import resumes. One with keys is complete and listed.
func (h *AccountManager) deletePartialImports(now clock.Instant) {
	for _, owner := range h.ListAccounts(state.SubsetInactive) {
		if holdsPartialImport(owner) && len(owner.Keys()) == 0 && !h.mayHaveLostImportEnd(owner) {
			h.deleteAccountData(now, owner, owner.GetOperatorPolicy())
		}
	}
}

// surveyAccounts finds, once, the accounts that the keys directory lacks or has an earlier state of. It visits all
// accounts, so it waits for the first caller that has a keys directory.
func (h *AccountManager) surveyAccounts() {
	if h.isSurveyed || !h.IsPromoted() {
		return
	}
	h.isSurveyed, h.keyless = true, nil
	for owner := range h.AllAccounts {
		if owner.IsListedBehind || int(owner.ListedKeyCount) != len(owner.Keys()) {
			h.outdated = append(h.outdated, owner.ID())
		}
		if owner.LacksKeys() {
			h.keyless = append(h.keyless, owner)
		}
	}
}

// mayHaveLostImportEnd reports whether the account's unfinished import precedes a data loss, whose tail can hold its end.
func (h *AccountManager) mayHaveLostImportEnd(owner *core.Account) bool {
	return h.Log.DataLossGeneration() > 0 && !h.hasChangedSinceLoss(owner)
}

// mergeListing ends what listed replaces, and returns the change that it makes to owner. That is nil if the log has
// the same or a later state. isLogged is owner.HasLoggedCredentials as of before the account's first listing.
func (h *AccountManager) mergeListing(now clock.Instant, owner *core.Account, listed listing, isLogged bool) *homeChange {
	// An unfinished import has replaced the listed copy. If it may have finished, listed may be the last key.
	if home := owner.Home(); home.Phase == record.PhaseImporting && listed.Lineage == home.Lineage && listed.MoveCounter < home.MoveCounter && !h.mayHaveLostImportEnd(owner) {
		return nil
	}
	h.abortReplacedImport(now, owner, listed.Account)
	if owner.HasLeft(listed.Lineage, listed.MoveCounter) {
		return nil
	}
	isAcceptingLoss := h.Log.DataLossGeneration() > h.State.NotifiedGeneration()
	if isAcceptingLoss && owner.Home().HasDestination() && listed.Lineage != owner.Home().Lineage && owner.FindKey(listed.Key.Public()) == nil {
		h.withholdMailbox(now, owner) // the copy of a creation that has left cannot continue as listed
		h.discardAccount(now, owner, editHome(owner))
	}
	h.withholdFormerCreation(now, owner, listed.Lineage)
	if owner.Home().Phase == record.PhaseDiscarded {
		h.clearHistory(now, owner)
	}
	change := describeListing(owner, listed, isLogged)
	if change == nil || listed.Lineage == owner.Home().Lineage {
		return change
	}
	if len(owner.Transcript().Items()) > 0 { // the log may lack a deletion, and the account have another owner
		h.events.Transcripts.Clear(now, owner, message.HistoryDeleted)
	}
	if owner.IsServed() && isAcceptingLoss {
		h.withholdMailbox(now, owner)
		h.revokeTokens(now, owner, listed.tokens)
	}
	return change
}

// abortReplacedImport deletes the partial data of an unfinished import if listed was created in its place.
func (h *AccountManager) abortReplacedImport(now clock.Instant, owner *core.Account, listed identity.Account) {
	if owner.Home().Phase == record.PhaseImporting && listed.Lineage != owner.Home().Lineage && !owner.HasLeft(listed.Lineage, listed.MoveCounter) {
		aborted := editHome(owner)
		aborted.MoveCounter-- // the export's counter was never served here, so the file stays importable
		aborted.Phase = record.PhaseDiscarded
		h.discardAccount(now, owner, aborted)
	}
}

// describeListing returns the change that listed makes to an account that has not left, or nil.
func describeListing(a *core.Account, listed listing, isLogged bool) *homeChange {
	home := a.Home()
	isSameLineage, isNewKey := listed.Lineage == home.Lineage, a.FindKey(listed.Key.Public()) == nil
	isLater := isSameLineage && listed.MoveCounter > home.MoveCounter // the log is older than the account's import
	if !isLater && !isNewKey {
		return nil
	}
	change := editHome(a)
	change.Handle = cmp.Or(listed.Handle, change.Handle)
	switch {
	case isLater:
		change.Home = record.Home{Lineage: listed.Lineage, MoveCounter: listed.MoveCounter}
	case !isSameLineage && (home.Phase == record.PhaseDiscarded || home.Phase == record.PhaseActive && len(a.Keys()) == 0):
		change.beginLineage(listed.Lineage, listed.MoveCounter)
		change.Phase = record.PhaseActive
	}
	if !isNewKey {
		return change
	}
	// Another lineage of an account that the log holds keys of was created after an old backup was
	// restored. It continues the log's lineage, as a rotated key does.
	change.setKeys(append(change.Keys, listed.Key))
	for _, hash := range listed.tokens {
		if (!isSameLineage || !isLogged) && !slices.Contains(change.InitialTokens, hash) {
			change.InitialTokens = append(change.InitialTokens, hash)
		}
	}
	return change
}

// ListKeylessAccounts returns the accounts that the relay cannot serve because it has lost their keys.
func (h *AccountManager) ListKeylessAccounts() (ids []identity.AccountID) {
	h.surveyAccounts()
	for _, owner := range h.keyless {
		if owner.LacksKeys() {
			ids = append(ids, owner.ID())
		}
	}
	return ids
}

// TakeOutdatedAccounts returns, once, the accounts for which Promote found that the keys directory
// differs from GetHosting.
func (h *AccountManager) TakeOutdatedAccounts() []identity.AccountID {
	h.surveyAccounts()
	outdated := h.outdated
	h.outdated = nil
	return outdated
}

// GetHosting describes an account after Promote.
func (h *AccountManager) GetHosting(id identity.AccountID) Hosting {
	owner := h.FindAccount(id)
	if owner == nil {
		return Hosting{}
	}
	return Hosting{slices.Clone(owner.Keys()), owner.Home().Lineage, owner.Home().MoveCounter, slices.Clone(owner.InitialTokens()), owner.GetHandle()}
}

// HasAccount reports whether the relay hosts an account, or its log says anything about it.
func (h *AccountManager) HasAccount(id identity.AccountID) bool { return h.FindAccount(id) != nil }

// IsRetired reports whether an account was exported or deleted from this relay, or its import is
// unfinished. The relay must not claim to host it. The result is false before Promote.
func (h *AccountManager) IsRetired(id identity.AccountID) bool {
	found := h.FindAccount(id)
	return h.IsPromoted() && found != nil && found.Home().Phase != record.PhaseActive
}

// GetKeptRestriction returns the operator's restriction of an account, also of a retired one. It may be uncommitted.
func (h *AccountManager) GetKeptRestriction(id identity.AccountID) (restriction message.Restriction) {
	if found := h.FindAccount(id); found != nil {
		restriction = found.Policy().Restriction
	}
	return restriction
}

// ListExports returns the relay that each exported account is for, until it is discarded.
func (h *AccountManager) ListExports() map[identity.AccountID]identity.RelayTag {
	destinations := map[identity.AccountID]identity.RelayTag{}
	for _, owner := range h.ListAccounts(state.SubsetInactive) {
		if owner.Home().Phase == record.PhaseExported {
			destinations[owner.ID()] = owner.Home().Destination
		}
	}
	return destinations
}

func (h *AccountManager) removeAccount(now clock.Instant, id identity.AccountID, done func(error)) {
	switch owner := h.FindAccount(id); {
	case !h.IsPromoted():
		done(core.ErrRecovering)
	case owner == nil:
		done(message.Refuse(message.CodeNotFound, "account %s is not hosted on this relay", id))
	default:
		start := h.quarantine.getNextOrigin()
		h.markChanged(now, owner)
		h.discardAccount(now, owner, editHome(owner))
		if owner.Home().Phase == record.PhaseDiscarded && owner.FindDestination() == 0 {
			h.deleteWithheldMailbox(now, owner)
			h.recordDeletion(now, owner, record.Deletion{Origin: start, FirstGeneration: h.Log.DataLossGeneration(), Lineage: owner.Home().Lineage})
		}
		h.events.AwaitCommit(now, core.Completion{Done: done})
	}
}

// discardAccount durably deletes an account's keys and data, and ends its sessions. change has the home to discard.
func (h *AccountManager) discardAccount(now clock.Instant, owner *core.Account, change *homeChange) {
	destination, phase := owner.FindDestinationOf(change.Home), record.PhaseDiscarded
	if change.Phase == record.PhaseImporting { // its move counter was never served here, so the export stays importable
		phase = record.PhaseImporting
	}
	if destination != 0 {
		h.transfers.keepTransferKeys(now, owner, owner.Keys())
	}
	h.quarantine.prepareDiscard(now, owner, destination == 0 && phase == record.PhaseDiscarded)
	h.sender.SuspendAccount(owner)
	kept := owner.GetOperatorPolicy()
	change.Keys, change.InitialTokens, change.Handle, owner.GetVolatile().Location = nil, nil, "", core.Location{}
	h.setPhase(now, owner, change, phase) // first, so that no crash leaves an empty account exportable
	h.deleteAccountData(now, owner, kept)
	if kept.MovedTo = destination; destination != 0 {
		h.events.AppendPolicy(now, owner, kept)
	}
	owner.NotifyWatchers()
}

// deleteAccountData durably purges an account that is not active. An unfinished import keeps operatorPolicy.
func (h *AccountManager) deleteAccountData(now clock.Instant, owner *core.Account, operatorPolicy record.Policy) {
	volatile := owner.GetVolatile()
	volatile.PurgePosition = h.events.AppendSetting(now, owner, &record.Record{Kind: record.KindPurge}, true)
	volatile.SendBudget, volatile.WakeUps = nil, nil
	if owner.Home().Phase == record.PhaseImporting && operatorPolicy != (record.Policy{}) {
		h.events.AppendPolicy(now, owner, operatorPolicy)
	}
}

// CountListings returns the number of calls of AddAccount that wait for the promotion.
func (h *AccountManager) CountListings() int { return len(h.listings) }
