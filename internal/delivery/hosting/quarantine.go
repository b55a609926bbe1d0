package hosting

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// quarantine keeps the confirmed changes of late tails that a later record may have undone: creations, deletions and
// moves of accounts, blocks, preferences and restrictions. It also keeps the events that package salvage calls withheld.
// Only the operator applies or discards them.
//
// An account has one entry for each subject, the one with the latest origin. An entry stays after the operator's
// decision, so that another copy of its tail changes nothing. Entries are log records, and so are replicated, but no
// account's quota counts them.
type quarantine struct {
	*core.Environment
	events        *core.EventLog
	accounts      *AccountManager
	mover         *Mover
	notifyAccount func(clock.Instant, *core.Account) // see Salvager
	releaseEvent  func(clock.Instant, *core.Account, *record.Record)
}

// Quarantined is how the late tails differ from an account's present state.
type Quarantined struct {
	Account             identity.AccountID
	Name                string            // its handle in the active epoch, or its ID
	HasKeys             bool              // it was created, imported or taken back
	IsDeleted           bool              // as its last change
	MovedTo             identity.RelayTag // as its last change, or 0
	WithheldCount       int               // of messages and sends of a creation that another has followed
	JoinsCreations      bool              // HasKeys concerns another creation than the one that would be served
	Blocked, Unblocked  []string
	Allowed, Disallowed []string
	Preferences         *message.Preferences
	Restriction         *message.Restriction
	IsBlockedByOperator *bool // as a sender

	lineage      identity.Lineage // that HasKeys refers to
	messageCount int              // which WithheldCount is a part of
}

// CountAcrossShards returns listed, the quarantines of all shards. If they restore two creations of an account, those would
// share a mailbox, so all their messages count as withheld.
func CountAcrossShards(listed []Quarantined) []Quarantined {
	restored, isShared := map[identity.AccountID]identity.Lineage{}, map[identity.AccountID]bool{}
	for _, entry := range listed {
		if other, found := restored[entry.Account]; entry.HasKeys {
			restored[entry.Account], isShared[entry.Account] = entry.lineage, isShared[entry.Account] || found && other != entry.lineage
		}
	}
	for index, entry := range listed {
		if isShared[entry.Account] {
			listed[index].WithheldCount, listed[index].JoinsCreations = max(entry.WithheldCount, entry.messageCount), entry.HasKeys
		}
	}
	return listed
}

func (q *quarantine) appendEntry(now clock.Instant, owner *core.Account, entry salvage.Entry, isPending bool) {
	if !isPending && entry.Late.Kind == record.KindHome { // no key may outlast its account
		departures := entry.Late.Credentials.Departures
		entry.Late = salvage.NewDiscardedHome(entry.Late.Home.Lineage)
		entry.Late.Credentials.Departures = departures
	}
	if event := &entry.Late.Event; !isPending && entry.Late.Kind == record.KindEvent { // only its subject stays
		entry.Late = &record.Record{Kind: record.KindEvent, Event: record.Event{Type: record.TypeDataLoss, Stamp: event.Stamp, Descriptor: protocol.Descriptor{ID: event.ID}}}
	}
	stored := record.Quarantine{Origin: entry.Origin, IsPending: isPending, Record: entry.Late.Append(nil)}
	q.events.AppendSetting(now, owner, &record.Record{Kind: record.KindQuarantine, Quarantine: stored}, true)
}

// RecordRestrictionChoice accompanies a command that gives fields their values in restriction, on any shard. No late record that
// lacks the choice reverts those, even if the choice is late itself. It calls done once that is committed.
func (q *quarantine) RecordRestrictionChoice(now clock.Instant, id identity.AccountID, restriction message.Restriction, fields []message.PolicyField, done func(error)) {
	for _, field := range fields {
		choice := &record.Record{Kind: record.KindRestrictionChoice, Field: field, Policy: record.Policy{Restriction: restriction}}
		q.appendEntry(now, q.InternAccount(id), salvage.Entry{Quarantine: record.Quarantine{Origin: q.getNextOrigin()}, Late: choice}, false)
	}
	q.events.AwaitCommit(now, core.Completion{Done: done})
}

// prepareDiscard keeps a discard, which resets the account's settings, from turning an entry into a change. So it ends those that
// the account has come to agree with, which no command shows. If isDeletion, the end of its restriction counts as a choice.
func (q *quarantine) prepareDiscard(now clock.Instant, owner *core.Account, isDeletion bool) {
	if owner.HasPendingQuarantine() && len(owner.Keys()) > 0 && !salvage.HasChanges(&owner.Account) {
		q.resolveEntries(now, owner, slices.DeleteFunc(salvage.ListEntries(&owner.Account), func(entry salvage.Entry) bool {
			return entry.Late.Kind != record.KindPolicy && entry.Late.Kind != record.KindBlock
		}), func(error) {})
	}
	if fields := salvage.ListRestrictingFields(&owner.Account); isDeletion && len(fields) > 0 {
		q.RecordRestrictionChoice(now, owner.ID(), message.Restriction{}, fields, func(error) {})
	}
}

// getNextOrigin follows the origins of all records so far, including the lost ones.
func (q *quarantine) getNextOrigin() record.Origin {
	return record.Origin{Generation: q.Log.Generation(), Position: uint64(q.Log.End())}
}

// addVoidToken adds a token that only late records have, with its name. The lost cursor may pass events since the loss,
// so the device starts at the oldest one.
func (q *quarantine) addVoidToken(now clock.Instant, owner *core.Account, hash message.TokenHash) {
	if !owner.HoldsToken(hash) && !owner.GetToken(hash).HasEnded() {
		q.events.AppendToken(now, owner, record.Token{Hash: hash, Status: record.TokenVoid}, true)
	}
	subject := state.FindQuarantineSubject(&record.Record{Kind: record.KindDevice, Device: &record.Device{Hash: hash}}, record.Origin{})
	if stored, found := owner.FindQuarantineEntry(subject); found && owner.HoldsToken(hash) && owner.GetDevice(hash).Name == "" { // also after a crash between the two
		entry, _ := salvage.DecodeEntry(stored) // State.Apply has checked it
		q.renameVoidToken(now, owner, entry.Late.Device)
	}
}

// renameVoidToken leaves a valid token its name, which is the later one. A name grants nothing.
func (q *quarantine) renameVoidToken(now clock.Instant, owner *core.Account, late *record.Device) {
	if renamed := owner.GetDevice(late.Hash); renamed.Name != late.Name && owner.IsVoid(owner.GetToken(late.Hash)) {
		renamed.Name = late.Name
		q.events.AppendDevice(now, owner, renamed, true)
	}
}

// addSummary follows the deletions and keys of mergeSummary.
func (q *quarantine) addSummary(now clock.Instant, owner *core.Account, summary *salvage.Summary) {
	for _, subject := range slices.Sorted(maps.Keys(summary.Latest)) {
		entry, _ := salvage.DecodeEntry(summary.Latest[subject]) // PreviewLateRecord has checked it
		stored, isKnown := owner.FindQuarantineEntry(subject)
		isLater := !isKnown || stored.Origin.Compare(entry.Origin) < 0
		switch late := entry.Late; {
		case late.Kind == record.KindHome && len(late.Credentials.Keys) > 0:
			// The tails of two losses can each have a key that the other lacks.
			keys := summary.Lineages[late.Home.Lineage].Keys
			if known, _ := salvage.DecodeEntry(stored); stored.IsPending && len(known.Late.Credentials.Keys) > 0 {
				if keys = salvage.UniteKeys(known.Late.Credentials.Keys, keys); !isLater && len(keys) > len(known.Late.Credentials.Keys) {
					entry, isLater = known, true
				}
			}
			entry.Late.Credentials.Keys = keys[max(0, len(keys)-record.MaxKeys):]
		case late.Kind == record.KindDevice && isLater && owner.HoldsToken(late.Device.Hash) && !summary.WasDeletedAfter(&owner.Account, entry.Origin):
			q.renameVoidToken(now, owner, late.Device)
		}
		if isLater {
			q.appendEntry(now, owner, entry, salvage.DiffersFrom(&owner.Account, entry.Late))
		}
	}
}

// ListQuarantine yields the accounts that have quarantined changes. The caller must not use the Engine meanwhile.
func (q *quarantine) ListQuarantine() iter.Seq[Quarantined] {
	return func(yield func(Quarantined) bool) {
		for _, owner := range q.ListAccounts(state.SubsetQuarantined) {
			if plan := salvage.MakePlan(&owner.Account); q.IsPromoted() && !plan.IsEmpty() && !yield(q.describePlan(owner, plan)) {
				return
			}
		}
	}
}

func (q *quarantine) describePlan(owner *core.Account, plan salvage.Plan) Quarantined {
	described := Quarantined{Account: owner.ID(), Name: q.Epochs.GetName(owner.ID()), HasKeys: len(plan.Restored) > 0, WithheldCount: salvage.CountForeignMessages(&owner.Account, plan)}
	if described.messageCount = plan.CountMessages(); described.HasKeys {
		described.lineage, described.JoinsCreations = plan.Restored[0].Home.Lineage, len(plan.Restored) > 1 || restoresOtherCreation(owner, plan)
	}
	if described.IsBlockedByOperator = plan.IsBlockedByOperator; plan.Ending != nil {
		described.IsDeleted, described.MovedTo = plan.Ending.Destination == 0, plan.Ending.Destination
	}
	return q.describeSettings(owner, plan.Settings, described)
}

// restoresOtherCreation reports whether plan gives owner, which has keys, those of another creation, for which no replacement has prepared it.
func restoresOtherCreation(owner *core.Account, plan salvage.Plan) bool {
	return len(owner.Keys()) > 0 && slices.ContainsFunc(plan.Restored, func(late *record.Record) bool {
		return late.Home.Lineage != owner.Home().Lineage && !owner.IsMerged(deriveReplacementStamp(late.Home.Lineage))
	})
}

// describeSettings returns described with what applySettings would change in owner, instead of the settings that it has.
func (q *quarantine) describeSettings(owner *core.Account, settings []*record.Record, described Quarantined) Quarantined {
	described.Blocked, described.Unblocked, described.Allowed, described.Disallowed = nil, nil, nil, nil
	described.Preferences, described.Restriction = nil, nil
	for _, late := range settings {
		switch present := owner.Policy(); {
		case !salvage.DiffersFrom(&owner.Account, late):
		case late.Kind == record.KindBlock && late.Relation == record.RelationBlocked:
			described.Blocked = append(described.Blocked, q.Epochs.GetName(late.Peer))
		case late.Kind == record.KindBlock && late.Relation == record.RelationAllowed:
			described.Allowed = append(described.Allowed, q.Epochs.GetName(late.Peer))
		case late.Kind == record.KindBlock && owner.GetRelation(late.Peer) == record.RelationAllowed:
			described.Disallowed = append(described.Disallowed, q.Epochs.GetName(late.Peer))
		case late.Kind == record.KindBlock:
			described.Unblocked = append(described.Unblocked, q.Epochs.GetName(late.Peer))
		default:
			if merged := salvage.MergePolicy(&owner.Account, late.Policy); salvage.ChangesPreferences(&owner.Account, late.Policy) {
				described.Preferences = &merged.Preferences
			}
			if late.Policy.Restriction != present.Restriction {
				described.Restriction = &late.Policy.Restriction
			}
		}
	}
	for _, names := range [...][]string{described.Blocked, described.Unblocked, described.Allowed, described.Disallowed} {
		slices.Sort(names)
	}
	return described
}

// FindLateDestination returns Quarantined.MovedTo.
func (q *quarantine) FindLateDestination(id identity.AccountID) identity.RelayTag {
	if q.HasQuarantine(id) {
		if ending := salvage.MakePlan(&q.FindAccount(id).Account).Ending; ending != nil {
			return ending.Destination
		}
	}
	return 0
}

// HasAnyHome reports whether this log has keys of the account, or a late tail has had its home, whatever the operator has decided.
func (q *quarantine) HasAnyHome(id identity.AccountID) bool {
	owner := q.FindAccount(id)
	return owner != nil && (len(owner.Keys()) > 0 ||
		slices.ContainsFunc(salvage.ListEntries(&owner.Account), func(entry salvage.Entry) bool { return entry.Late.Kind == record.KindHome }))
}

// HasQuarantine reports whether ListQuarantine yields the account.
func (q *quarantine) HasQuarantine(id identity.AccountID) bool {
	owner := q.FindAccount(id)
	return q.IsPromoted() && owner != nil && salvage.HasChanges(&owner.Account)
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
	owner := q.FindAccount(id)
	plan := salvage.MakePlan(&owner.Account)
	hasLeftInTail := owner.Home().Phase == record.PhaseActive && len(owner.Keys()) == 0 && len(plan.Restored) == 0 && len(owner.TransferKeys()) > 0
	sendsWithheld := (isElsewhere(owner) || hasLeftInTail) && len(plan.Withheld) > 0 // a restored home would keep them from the present one
	if sendsWithheld {
		q.releaseWithheld(now, owner, plan)
	}
	followsDeparture := slices.ContainsFunc(plan.Restored, func(late *record.Record) bool { return salvage.ContinuesLineage(owner.Home().Lineage, late) })
	if sendsWithheld || len(plan.Restored) == 0 && !owner.IsServed() || owner.FindDestination() != 0 && !followsDeparture {
		q.applyRestriction(now, owner, plan, done)
		return
	}
	for _, late := range plan.Restored {
		q.restoreHome(now, owner, late)
	}
	if len(plan.Restored) > 0 {
		for _, hash := range plan.Tokens {
			q.addVoidToken(now, owner, hash)
		}
	}
	q.applySettings(now, owner, plan.Settings)
	q.releaseWithheld(now, owner, plan)
	if plan.Ending != nil {
		q.mover.SupersedeAccount(now, id, plan.Ending.Destination)
	}
	q.accounts.outdated = append(q.accounts.outdated, id)
	q.resolveEntries(now, owner, listApplicableEntries(owner), done) // last, so that a crash leaves the rest to be repeated
}

func (q *quarantine) applySettings(now clock.Instant, owner *core.Account, settings []*record.Record) {
	for _, late := range settings {
		switch {
		case !salvage.DiffersFrom(&owner.Account, late):
		case late.Kind == record.KindBlock:
			q.events.RestoreRelation(now, owner, late.Peer, late.Relation, late.SetIn)
		default:
			merged := salvage.MergePolicy(&owner.Account, late.Policy)
			q.events.AppendPolicy(now, owner, record.Policy{Preferences: merged.Preferences, Restriction: merged.Restriction, SetIn: merged.SetIn})
		}
	}
}

func (q *quarantine) releaseWithheld(now clock.Instant, owner *core.Account, plan salvage.Plan) {
	for _, entry := range plan.Withheld {
		released := *entry.Late // a merge changes its stamp
		q.releaseEvent(now, owner, &released)
		q.appendEntry(now, owner, entry, false)
	}
}

// applyRestriction is ApplyQuarantine for an account that has left. Only the restriction stays on this relay, for its return.
func (q *quarantine) applyRestriction(now clock.Instant, owner *core.Account, plan salvage.Plan, done func(error)) {
	for _, late := range plan.Settings {
		if policy := owner.Policy(); late.Kind == record.KindPolicy && policy.Restriction != late.Policy.Restriction {
			policy.Restriction = late.Policy.Restriction
			q.events.AppendPolicy(now, owner, policy)
		}
	}
	if !salvage.HasChanges(&owner.Account) {
		q.resolveEntries(now, owner, listApplicableEntries(owner), done)
		return
	}
	done(newNotHomeError(owner.ID()))
}

func newNotHomeError(id identity.AccountID) error {
	return message.Refuse(message.CodeConflict, "this relay is not the home of account %s; repeat the listed changes at its home, and then discard them here", id)
}

// restoreHome adds the keys of late, and serves the account unless this log has a state of it that late does not follow.
func (q *quarantine) restoreHome(now clock.Instant, owner *core.Account, late *record.Record) {
	keys := salvage.UniteKeys(owner.Keys(), late.Credentials.Keys)
	if slices.ContainsFunc(late.Credentials.Departures, func(departure record.Departure) bool { return departure.Lineage == owner.Home().Lineage }) {
		keys = salvage.UniteKeys(late.Credentials.Keys, owner.Keys())
	}
	restored := editHome(owner)
	restored.setKeys(keys)
	restored.Handle = cmp.Or(restored.Handle, late.Credentials.Handle)
	if len(owner.Keys()) > 0 && owner.Home().Phase != record.PhaseImporting && !salvage.IsResumedBy(&owner.Account, late.Home) {
		q.accounts.appendHome(now, owner, restored) // another lineage continues this one, as in mergeListing
		return
	}
	q.events.VoidAccountTokens(now, owner)
	if owner.Home().Phase == record.PhaseDiscarded {
		q.accounts.clearHistory(now, owner) // its data_loss event was purged
		q.events.AppendPolicy(now, owner, owner.GetOperatorPolicy())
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
	owner := q.FindAccount(id)
	q.resolveEntries(now, owner, salvage.ListEntries(&owner.Account), done)
}

// resolveEntries ends those of entries that no later one has replaced.
func (q *quarantine) resolveEntries(now clock.Instant, owner *core.Account, entries []salvage.Entry, done func(error)) {
	for _, entry := range entries {
		if stored, _ := owner.FindQuarantineEntry(state.FindQuarantineSubject(entry.Late, entry.Origin)); stored.IsPending && stored.Origin == entry.Origin {
			q.appendEntry(now, owner, entry, false)
		}
	}
	q.events.AwaitCommit(now, core.Completion{Done: done})
}
