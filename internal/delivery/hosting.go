package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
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

// hosting adds and deletes accounts.
type hosting struct {
	*environment
	accounts  *accountTable
	events    *eventLog
	outbox    *outbox
	settings  *settings
	submitter *submitter
	stranded  *strandedQueue

	backfill   credentialBackfill
	outdated   []identity.AccountID // see TakeOutdatedAccounts
	keyless    []*account           // as of Recover; see lacksKeys
	superseded []*account           // see ListSupersededAccounts
}

// AddAccount hosts an account that tokens open, as the keys directory lists it. For an account that is
// already hosted, it adds the key, which takes effect in the epochs that list it. Before Recover, the
// call takes effect in Recover.
func (h *hosting) AddAccount(now clock.Instant, added identity.Account, tokens []message.TokenHash) {
	if !h.isRecovered() {
		h.accounts.listings = append(h.accounts.listings, listing{added, tokens})
		return
	}
	owner := h.accounts.getOrCreate(added.ID)
	earlierTokens := slices.Clone(owner.initialTokens)
	if h.applyListing(now, owner, listing{added, tokens}) {
		h.settings.validateInitialTokens(now, owner, earlierTokens)
		h.markChanged(now, owner)
		h.logCredentials(now, owner)
	}
}

// applyListings reconciles the keys directory with the replayed log, and finds the accounts whose
// entries in it are out of date.
func (h *hosting) applyListings(now clock.Instant) {
	table := h.accounts
	for _, listed := range table.listings {
		table.getOrCreate(listed.ID)
	}
	type comparison struct {
		keyCount                        int
		isChanged, isBehind, addsHandle bool
	}
	comparisons := make([]comparison, len(table.all))
	for _, listed := range table.listings {
		owner := table.byID.Get(listed.ID)
		compared := &comparisons[owner.index]
		compared.isChanged = h.applyListing(now, owner, listed) || compared.isChanged
		compared.keyCount++
		if owner.handle == "" && listed.Handle != "" && len(owner.keys) > 0 {
			owner.handle, compared.addsHandle = listed.Handle, true
		}
		compared.isBehind = compared.isBehind || listed.Lineage != owner.home.Lineage || listed.Handle != owner.handle ||
			listed.MoveCounter != owner.home.MoveCounter && owner.home.Phase == record.PhaseActive
	}
	table.listings = nil
	for index, compared := range comparisons {
		owner := table.all[index]
		if compared.isChanged && !owner.isPregenerated() {
			h.logCredentials(now, owner)
		} else if compared.isChanged || compared.addsHandle {
			h.backfill.queue = append(h.backfill.queue, owner)
		}
		if compared.isBehind || compared.keyCount != len(owner.keys) {
			h.outdated = append(h.outdated, owner.id)
		}
		if owner.lacksKeys() {
			h.keyless = append(h.keyless, owner)
		}
		if owner.home.Phase == record.PhaseSuperseded {
			h.superseded = append(h.superseded, owner)
		}
		// No import resumes after a start. One with keys is complete and listed.
		if owner.holdsPartialImport() && len(owner.keys) == 0 && !h.mayHaveLostImportEnd(owner) {
			h.deleteAccountData(now, owner)
		}
	}
}

// mayHaveLostImportEnd reports whether the account's unfinished import precedes a data loss, whose tail can hold its end.
func (h *hosting) mayHaveLostImportEnd(owner *account) bool {
	return h.log.DataLossGeneration() > 0 && !h.hasChangedSinceLoss(owner)
}

// applyListing is mergeListing, and first ends what listed replaces.
func (h *hosting) applyListing(now clock.Instant, owner *account, listed listing) (isChanged bool) {
	// An unfinished import has replaced the listed copy. If it may have finished, listed may be the last key.
	if home := owner.home; home.Phase == record.PhaseImporting && listed.Lineage == home.Lineage && listed.MoveCounter < home.MoveCounter && !h.mayHaveLostImportEnd(owner) {
		return false
	}
	h.abortReplacedImport(now, owner, listed.Account)
	if owner.home.Phase == record.PhaseDiscarded && !owner.hasLeft(listed.Lineage, listed.MoveCounter) {
		h.clearHistory(now, owner)
	}
	return h.accounts.mergeListing(owner, listed)
}

// abortReplacedImport deletes the partial data of an unfinished import if listed was created in its place.
func (h *hosting) abortReplacedImport(now clock.Instant, owner *account, listed identity.Account) {
	if owner.home.Phase == record.PhaseImporting && listed.Lineage != owner.home.Lineage && !owner.hasLeft(listed.Lineage, listed.MoveCounter) {
		owner.home.MoveCounter-- // the export's counter was never served here, so the file stays importable
		owner.home.Phase = record.PhaseDiscarded
		h.discardAccount(now, owner)
	}
}

// mergeListing applies listed unless the log has a later state, and reports whether owner changed.
func (t *accountTable) mergeListing(owner *account, listed listing) (isChanged bool) {
	home := &owner.home
	isSameLineage := listed.Lineage == home.Lineage
	switch {
	case owner.hasLeft(listed.Lineage, listed.MoveCounter):
		return false
	case isSameLineage && listed.MoveCounter > home.MoveCounter: // the log is older than the account's import
		*home = record.Home{Lineage: listed.Lineage, MoveCounter: listed.MoveCounter}
		isChanged = true
	case !isSameLineage && (home.Phase == record.PhaseDiscarded || home.Phase == record.PhaseActive && len(owner.keys) == 0):
		owner.beginLineage(listed.Lineage, listed.MoveCounter)
		home.Phase = record.PhaseActive
	}
	// Another lineage of an account that the log holds keys of was created after an old backup was
	// restored. It continues the log's lineage, as a rotated key does.
	isNewKey := owner.findKey(listed.Key.Public()) == nil
	if isNewKey && (!isSameLineage || !owner.hasLoggedCredentials) {
		t.addInitialTokens(owner, listed.tokens)
	}
	if isNewKey {
		t.setKeys(owner, append(owner.keys, listed.Key))
	}
	if isChanged || isNewKey {
		owner.handle = cmp.Or(listed.Handle, owner.handle)
	}
	return isChanged || isNewKey
}

// hasLeft reports whether the account was discarded or replaced here after it had that lineage and move counter.
func (a *account) hasLeft(lineage identity.Lineage, moveCounter uint32) bool {
	if lineage == a.home.Lineage {
		return a.home.Phase == record.PhaseDiscarded && moveCounter <= a.home.MoveCounter
	}
	return a.state != nil && slices.ContainsFunc(a.state.departures, func(departure record.Departure) bool {
		return departure.Lineage == lineage && moveCounter <= departure.MoveCounter
	})
}

// beginLineage replaces the account's lineage, and remembers the earlier one if it has ended here.
func (a *account) beginLineage(lineage identity.Lineage, moveCounter uint32) {
	state := a.getState()
	state.departures = slices.DeleteFunc(state.departures, func(departure record.Departure) bool { return departure.Lineage == lineage })
	if a.home.Phase != record.PhaseActive {
		state.departures = append(state.departures, record.Departure{Lineage: a.home.Lineage, MoveCounter: a.home.MoveCounter})
		state.departures = state.departures[max(0, len(state.departures)-record.MaxDepartures):]
		state.mailbox.Visible = mailbox.Cursor{} // the new stamps may be lower
	} else { // its mailbox stays, so its stamps must go on rising
		moveCounter = max(moveCounter, a.home.MoveCounter)
	}
	a.home.Lineage, a.home.MoveCounter = lineage, moveCounter
	state.gaps.ResetLineage()
}

// logCredentials appends the account's keys, initial tokens and handle.
func (h *hosting) logCredentials(now clock.Instant, owner *account) store.Position {
	owner.hasLoggedCredentials = true
	return h.events.appendSetting(now, owner, newHomeRecord(owner), true)
}

// restoreHome applies a replayed record of KindHome.
func (t *accountTable) restoreHome(owner *account, replayed *record.Record) {
	owner.home = replayed.Home
	if credentials := replayed.Credentials; credentials != nil {
		owner.hasLoggedCredentials, owner.initialTokens, owner.state.departures = true, nil, credentials.Departures
		owner.handle = credentials.Handle
		t.setKeys(owner, credentials.Keys)
		t.addInitialTokens(owner, credentials.InitialTokens)
	}
}

func (t *accountTable) setKeys(owner *account, keys []*identity.PrivateKey) {
	t.hostedCount += min(1, len(keys)) - min(1, len(owner.keys))
	owner.keys = append(owner.inlineKeys[:0], keys[max(0, len(keys)-record.MaxKeys):]...)
	if len(owner.keys) != len(owner.inlineKeys) {
		clear(owner.inlineKeys[:]) // so that no dropped key stays in memory
	}
}

// lacksKeys reports whether the log has data of an active account whose keys are nowhere on this relay.
func (a *account) lacksKeys() bool {
	return len(a.keys) == 0 && a.home.Phase == record.PhaseActive && a.state != nil &&
		(a.home.MoveCounter > 0 || len(a.state.mailbox.Entries()) > 0)
}

// ListKeylessAccounts returns the accounts that the relay cannot serve because it has lost their keys.
func (h *hosting) ListKeylessAccounts() (ids []identity.AccountID) {
	for _, owner := range h.keyless {
		if owner.lacksKeys() {
			ids = append(ids, owner.id)
		}
	}
	return ids
}

// TakeOutdatedAccounts returns, once, the accounts for which Recover found that the keys directory
// differs from GetHosting.
func (h *hosting) TakeOutdatedAccounts() []identity.AccountID {
	outdated := h.outdated
	h.outdated = nil
	return outdated
}

// GetHosting describes an account after Recover.
func (h *hosting) GetHosting(id identity.AccountID) Hosting {
	owner := h.accounts.byID.Get(id)
	if owner == nil {
		return Hosting{}
	}
	return Hosting{slices.Clone(owner.keys), owner.home.Lineage, owner.home.MoveCounter, slices.Clone(owner.initialTokens), owner.handle}
}

// HasAccount reports whether the relay hosts an account, or its log says anything about it.
func (h *hosting) HasAccount(id identity.AccountID) bool { return h.accounts.byID.Get(id) != nil }

// IsRetired reports whether an account was exported or deleted from this relay, or its import is
// unfinished. The relay must not claim to host it. The result is false before Recover.
func (h *hosting) IsRetired(id identity.AccountID) bool {
	found := h.accounts.byID.Get(id)
	return h.isRecovered() && found != nil && found.home.Phase != record.PhaseActive
}

// ListExports returns the relay that each exported account is for, until it is discarded.
func (h *hosting) ListExports() map[identity.AccountID]identity.RelayTag {
	destinations := map[identity.AccountID]identity.RelayTag{}
	for _, owner := range h.accounts.all {
		if owner.home.Phase == record.PhaseExported {
			destinations[owner.id] = owner.home.Destination
		}
	}
	return destinations
}

// DeleteAccount implements message.Mover. It also deletes the account's stranded records.
func (h *hosting) DeleteAccount(now clock.Instant, id identity.AccountID, done func(error)) {
	if owner := h.accounts.byID.Get(id); h.isRecovered() && owner.countStranded() > 0 {
		h.stranded.releaseStranded(now, owner, owner.state.stranded.nextIndex)
	}
	h.removeAccount(now, id, done)
}

func (h *hosting) removeAccount(now clock.Instant, id identity.AccountID, done func(error)) {
	switch owner := h.accounts.byID.Get(id); {
	case !h.isRecovered():
		done(errRecovering)
	case owner == nil:
		done(message.Refuse(message.CodeNotFound, "account %s is not hosted on this relay", id))
	default:
		h.markChanged(now, owner)
		h.discardAccount(now, owner)
		h.events.awaitCommit(now, completion{done: done})
	}
}

// discardAccount durably deletes an account's keys and data, and ends its sessions.
func (h *hosting) discardAccount(now clock.Instant, owner *account) {
	destination, phase := owner.findDestination(), record.PhaseDiscarded
	if owner.home.Phase == record.PhaseImporting { // its move counter was never served here, so the export stays importable
		phase = record.PhaseImporting
	}
	if destination != 0 {
		h.stranded.keepForwardingKeys(now, owner, owner.keys)
	}
	h.suspendMessages(owner)
	h.accounts.setKeys(owner, nil)
	owner.initialTokens, owner.handle, owner.getState().location = nil, "", location{}
	h.setPhase(now, owner, phase) // first, so that no crash leaves an empty account exportable
	kept := owner.state.getOperatorPolicy()
	h.deleteAccountData(now, owner)
	if kept.MovedTo = destination; destination != 0 {
		h.events.appendPolicy(now, owner, kept)
	}
	owner.notifyWatchers()
}

// deleteAccountData durably purges an account that is not active. An unfinished import keeps its restriction.
func (h *hosting) deleteAccountData(now clock.Instant, owner *account) {
	for _, entry := range owner.state.mailbox.Entries() {
		h.events.chargeEntry(owner, entry, -1)
	}
	owner.state.purgePosition = h.events.appendSetting(now, owner, &record.Record{Kind: record.KindPurge}, true)
	kept := owner.state.getOperatorPolicy()
	h.purgeAccount(owner)
	if owner.home.Phase == record.PhaseImporting && kept != (record.Policy{}) {
		h.events.appendPolicy(now, owner, kept)
	}
}

// purgeAccount deletes an account's data, except its pairs and history, which stay true and expire.
func (h *hosting) purgeAccount(owner *account) {
	for _, retained := range h.outbox.listOwnMessages(owner) {
		h.outbox.forgetMessage(retained)
	}
	state := owner.getState()
	h.settings.chargeBlockList(owner, -len(state.blocked))
	state.mailbox, state.tokens, state.checkedToken, state.blocked = mailbox.Mailbox{}, nil, message.TokenHash{}, nil
	state.settings, state.blockedIn = nil, nil
	state.gaps.ResetLineage()
}
