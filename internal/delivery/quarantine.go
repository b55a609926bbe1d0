package delivery

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// quarantine keeps the confirmed changes of late tails that a later record may have undone: creations, deletions and
// moves of accounts, blocks, preferences and restrictions. Only the operator applies or discards them.
//
// An account has one entry for each subject, the one with the latest origin. An entry stays after the operator's
// decision, so that another copy of its tail changes nothing. Entries are log records, and so are replicated, but no
// account's quota counts them.
type quarantine struct {
	*environment
	events        *eventLog
	accounts      *AccountManager
	mover         *Mover
	notifyAccount func(clock.Instant, *account) // see Salvager
}

// Quarantined is how the late tails differ from an account's present state.
type Quarantined struct {
	Account            identity.AccountID
	Name               string            // its handle in the active epoch, or its ID
	HasKeys            bool              // it was created, imported or taken back
	IsDeleted          bool              // as its last change
	MovedTo            identity.RelayTag // as its last change, or 0
	Blocked, Unblocked []string
	Preferences        *message.Preferences
	Restriction        *message.Restriction
}

// quarantineEntry is a record.Quarantine with its decoded record.
type quarantineEntry struct {
	record.Quarantine
	late *record.Record
}

func decodeEntry(stored record.Quarantine) (entry quarantineEntry, err error) {
	entry = quarantineEntry{stored, new(record.Record)}
	return entry, entry.late.Decode(stored.Record)
}

// listEntries returns the account's entries in the order of their origins.
func (a *account) listEntries() (entries []quarantineEntry) {
	for stored := range a.QuarantineEntries {
		entry, _ := decodeEntry(stored) // State.Apply has checked it
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(a, b quarantineEntry) int {
		return cmp.Or(a.Origin.Compare(b.Origin), slices.Compare(a.Record, b.Record))
	})
	return entries
}

func newDiscardedHome(lineage identity.Lineage) *record.Record {
	return &record.Record{Kind: record.KindHome, Home: record.Home{Lineage: lineage, Phase: record.PhaseDiscarded}, Credentials: &record.Credentials{}}
}

func (q *quarantine) appendEntry(now clock.Instant, owner *account, entry quarantineEntry, isPending bool) {
	if !isPending && entry.late.Kind == record.KindHome { // only its subject is needed, and no key may outlast its account
		entry.late = newDiscardedHome(entry.late.Home.Lineage)
	}
	stored := record.Quarantine{Origin: entry.Origin, IsPending: isPending, Record: entry.late.Append(nil)}
	q.events.appendSetting(now, owner, &record.Record{Kind: record.KindQuarantine, Quarantine: stored}, true)
}

// addSummary follows the unions of mergeSummary.
func (q *quarantine) addSummary(now clock.Instant, owner *account, summary *lateSummary) {
	for _, subject := range slices.Sorted(maps.Keys(summary.latest)) {
		entry, _ := decodeEntry(summary.latest[subject]) // PreviewLateRecord has checked it
		stored, isKnown := owner.FindQuarantineEntry(subject)
		isLater := !isKnown || stored.Origin.Compare(entry.Origin) < 0
		switch late := entry.late; {
		case late.Kind == record.KindHome && len(late.Credentials.Keys) > 0:
			if !isKnown && owner.isReplacedBy(late.Credentials) {
				q.endReplacedLineage(now, owner, entry.Origin)
			}
			// The tails of two losses can each have a key that the other lacks.
			keys := summary.lineages[late.Home.Lineage].keys
			if known, _ := decodeEntry(stored); stored.IsPending && len(known.late.Credentials.Keys) > 0 {
				if keys = uniteKeys(known.late.Credentials.Keys, keys); !isLater && len(keys) > len(known.late.Credentials.Keys) {
					entry, isLater = known, true
				}
			}
			entry.late.Credentials.Keys = keys[max(0, len(keys)-record.MaxKeys):]
		case late.Kind == record.KindDevice && isLater && owner.HoldsToken(late.Device.Hash):
			// A name grants nothing, and that of a valid token is the later one.
			if renamed := owner.GetDevice(late.Device.Hash); renamed.Name != late.Device.Name && owner.IsVoid(owner.GetToken(renamed.Hash)) {
				renamed.Name = late.Device.Name
				q.events.appendDevice(now, owner, renamed, true)
			}
		}
		if isLater {
			q.appendEntry(now, owner, entry, owner.differsFrom(entry.late))
		}
	}
}

// wasPurgedAfter reports whether the run that wrote the event at origin then deleted it, or moved it away with its
// account. A purge in another generation may belong to another branch of the log, and so proves nothing.
func (a *account) wasPurgedAfter(origin record.Origin) bool {
	purge, found := a.FindQuarantineEntry(state.FindQuarantineSubject(&record.Record{Kind: record.KindPurge}, origin))
	return found && origin.Compare(purge.Origin) < 0
}

// differsFrom reports whether applying late would change the account.
func (a *account) differsFrom(late *record.Record) bool {
	switch late.Kind {
	case record.KindBlock:
		return late.Blocked != a.IsBlocked(late.Peer)
	case record.KindPolicy:
		return late.Policy.Preferences != a.Policy().Preferences || late.Policy.Restriction != a.Policy().Restriction
	case record.KindHome:
		return a.canRestore(late) || a.isEndedBy(late.Home)
	}
	return false
}

// canRestore reports whether late, a record of KindHome, has keys that the account lacks, or takes back its export.
func (a *account) canRestore(late *record.Record) bool {
	if len(late.Credentials.Keys) == 0 || a.HasLeft(late.Home.Lineage, late.Home.MoveCounter) {
		return false
	}
	return len(subtractKeys(late.Credentials.Keys, a.Keys())) > 0 || a.isResumedBy(late.Home)
}

func (a *account) isResumedBy(late record.Home) bool {
	if late.Lineage != a.Home().Lineage || late.Phase != record.PhaseActive {
		return false
	}
	return a.Home().HasDestination() && late.MoveCounter > a.Home().MoveCounter || a.Home().Phase == record.PhaseImporting && late.MoveCounter >= a.Home().MoveCounter
}

// isEndedBy reports whether late shows the deletion or the move of the account that is served here.
func (a *account) isEndedBy(late record.Home) bool {
	return a.isServed() && late.Lineage == a.Home().Lineage && late.MoveCounter >= a.Home().MoveCounter && (late.HasDestination() || late.Phase == record.PhaseDiscarded)
}

// quarantinePlan is an account's pending entries that would still change it.
type quarantinePlan struct {
	restored []*record.Record // of KindHome, oldest first
	settings []*record.Record
	// ending is the latest home if that is a deletion or a move, and the account is served once restored is applied.
	ending *record.Home
}

func (a *account) planQuarantine() (plan quarantinePlan) {
	for _, entry := range a.listEntries() {
		late := entry.late
		if late.Kind == record.KindPolicy && plan.ending != nil && plan.ending.Phase == record.PhaseDiscarded {
			plan.ending.Destination, late.Policy.Preferences = late.Policy.MovedTo, a.Policy().Preferences // a discard keeps only these
		}
		switch isPending := entry.IsPending && a.differsFrom(late); {
		case late.Kind == record.KindPurge:
			plan.settings = nil
		case late.Kind == record.KindHome:
			if plan.ending = nil; isPending && a.canRestore(late) {
				plan.restored = append(plan.restored, late)
			}
			if isPending && (a.isEndedBy(late.Home) || late.Home.HasDestination() && len(a.Keys()) == 0) {
				plan.ending = &late.Home
			}
		case isPending:
			plan.settings = append(plan.settings, late)
		}
	}
	if len(plan.restored) == 0 && len(a.Keys()) == 0 && a.Home().Phase == record.PhaseDiscarded && a.findDestination() == 0 {
		plan.settings = nil // the account is deleted
	}
	return plan
}

func (p quarantinePlan) isEmpty() bool {
	return len(p.restored) == 0 && len(p.settings) == 0 && p.ending == nil
}

// ListQuarantine yields the accounts that have quarantined changes. The caller must not use the Engine meanwhile.
func (q *quarantine) ListQuarantine() iter.Seq[Quarantined] {
	return func(yield func(Quarantined) bool) {
		for _, owner := range q.listAccounts(state.SubsetQuarantined) {
			if plan := owner.planQuarantine(); q.isPromoted() && !plan.isEmpty() && !yield(q.describePlan(owner, plan)) {
				return
			}
		}
	}
}

func (q *quarantine) describePlan(owner *account, plan quarantinePlan) Quarantined {
	described := Quarantined{Account: owner.ID(), Name: q.epochs.getName(owner.ID()), HasKeys: len(plan.restored) > 0}
	if plan.ending != nil {
		described.IsDeleted, described.MovedTo = plan.ending.Destination == 0, plan.ending.Destination
	}
	for _, late := range plan.settings {
		switch present := owner.Policy(); {
		case late.Kind == record.KindBlock && late.Blocked:
			described.Blocked = append(described.Blocked, q.epochs.getName(late.Peer))
		case late.Kind == record.KindBlock:
			described.Unblocked = append(described.Unblocked, q.epochs.getName(late.Peer))
		default:
			if late.Policy.Preferences != present.Preferences {
				described.Preferences = &late.Policy.Preferences
			}
			if late.Policy.Restriction != present.Restriction {
				described.Restriction = &late.Policy.Restriction
			}
		}
	}
	slices.Sort(described.Blocked)
	slices.Sort(described.Unblocked)
	return described
}

// HasQuarantine reports whether ListQuarantine yields the account.
func (q *quarantine) HasQuarantine(id identity.AccountID) bool {
	owner := q.findAccount(id)
	return q.isPromoted() && owner != nil && owner.hasQuarantinedChanges()
}

func (a *account) hasQuarantinedChanges() bool {
	return a.HasPendingQuarantine() && !a.planQuarantine().isEmpty()
}

func newNoQuarantineError(id identity.AccountID) error {
	return message.Refuse(message.CodeNotFound, "the quarantine has no change of account %s", id)
}

// ApplyQuarantine applies an account's quarantined changes, and calls done once that is committed. It deletes no data
// and makes no token valid: a restored account has void tokens, and a deleted or moved one is only superseded.
func (q *quarantine) ApplyQuarantine(now clock.Instant, id identity.AccountID, done func(error)) {
	if !q.HasQuarantine(id) {
		done(newNoQuarantineError(id))
		return
	}
	owner := q.findAccount(id)
	plan := owner.planQuarantine()
	if len(plan.restored) == 0 && !owner.isServed() {
		q.applyRestriction(now, owner, plan, done)
		return
	}
	for _, late := range plan.restored {
		q.restoreHome(now, owner, late)
	}
	for _, late := range plan.settings {
		if late.Kind == record.KindBlock {
			q.accounts.settings.changeBlock(now, owner, late.Peer, late.Blocked)
		} else {
			q.events.appendPolicy(now, owner, record.Policy{Preferences: late.Policy.Preferences, Restriction: late.Policy.Restriction})
		}
	}
	if plan.ending != nil {
		q.mover.SupersedeAccount(now, id, plan.ending.Destination)
	}
	q.accounts.outdated = append(q.accounts.outdated, id)
	q.resolveEntries(now, owner, done) // last, so that a crash leaves the rest to be repeated
}

// applyRestriction is ApplyQuarantine for an account that has left. Only the restriction stays on this relay, for its return.
func (q *quarantine) applyRestriction(now clock.Instant, owner *account, plan quarantinePlan, done func(error)) {
	for _, late := range plan.settings {
		if policy := owner.Policy(); late.Kind == record.KindPolicy && policy.Restriction != late.Policy.Restriction {
			policy.Restriction = late.Policy.Restriction
			q.events.appendPolicy(now, owner, policy)
		}
	}
	if !owner.hasQuarantinedChanges() {
		q.resolveEntries(now, owner, done)
		return
	}
	done(message.Refuse(message.CodeConflict, "this relay is not the home of account %s; repeat the listed settings at its home, and then discard them here", owner.ID()))
}

// restoreHome adds the keys of late, and serves the account unless this log has a state of it that late does not follow.
func (q *quarantine) restoreHome(now clock.Instant, owner *account, late *record.Record) {
	keys := uniteKeys(owner.Keys(), late.Credentials.Keys)
	if slices.ContainsFunc(late.Credentials.Departures, func(departure record.Departure) bool { return departure.Lineage == owner.Home().Lineage }) {
		keys = uniteKeys(late.Credentials.Keys, owner.Keys())
	}
	restored := owner.editHome()
	restored.setKeys(keys)
	restored.Handle = cmp.Or(restored.Handle, late.Credentials.Handle)
	if len(owner.Keys()) > 0 && owner.Home().Phase != record.PhaseImporting && !owner.isResumedBy(late.Home) {
		q.accounts.appendHome(now, owner, restored) // another lineage continues this one, as in mergeListing
		return
	}
	q.accounts.settings.voidAccountTokens(now, owner)
	if owner.Home().Phase == record.PhaseDiscarded {
		q.accounts.clearHistory(now, owner) // its data_loss event was purged
		q.events.appendPolicy(now, owner, owner.getOperatorPolicy())
	}
	if late.Home.Lineage != owner.Home().Lineage {
		restored.beginLineage(late.Home.Lineage, late.Home.MoveCounter)
	}
	restored.MoveCounter = max(restored.MoveCounter, late.Home.MoveCounter)
	q.mover.resumeAccount(now, owner, restored, func(error) {})
	q.notifyAccount(now, owner)
}

// DiscardQuarantine deletes an account's quarantined changes and keys, and calls done once that is committed.
func (q *quarantine) DiscardQuarantine(now clock.Instant, id identity.AccountID, done func(error)) {
	if !q.HasQuarantine(id) {
		done(newNoQuarantineError(id))
		return
	}
	q.resolveEntries(now, q.findAccount(id), done)
}

func (q *quarantine) resolveEntries(now clock.Instant, owner *account, done func(error)) {
	for _, entry := range owner.listEntries() {
		if entry.IsPending {
			q.appendEntry(now, owner, entry, false)
		}
	}
	q.events.awaitCommit(now, completion{done: done})
}
