package hosting

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/salvage"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// A late tail returns to the shard that wrote it, but a rebalance before or after the loss can have left the account on a sibling.
// The changes then apply to that copy, which has all that was confirmed since the loss. So a lost rebalance is never repeated.

// SiblingChanges is the quarantine of an account in a log that lacks its keys. It shares no memory with that log's state.
type SiblingChanges struct {
	lineage identity.Lineage // of the copy that they apply to
	plan    salvage.Plan
	entries []salvage.Entry
	ended   []record.Token // revoked or replaced
	// isOtherCreation says that they concern neither lineage nor its successor, because the loss has hidden their creation.
	isOtherCreation bool
}

// ReadSiblingChanges returns nil unless the account's quarantined changes concern lineage or its successor and end in no move, or
// have the keys of another creation.
func (l *Salvager) ReadSiblingChanges(id identity.AccountID, lineage identity.Lineage) *SiblingChanges {
	owner := l.FindAccount(id)
	if !l.HasQuarantine(id) || len(owner.Keys()) > 0 {
		return nil
	}
	changes := &SiblingChanges{lineage: lineage, plan: salvage.MakePlan(&owner.Account), entries: listApplicableEntries(owner)}
	hasLineage := owner.Home().Lineage == lineage || slices.ContainsFunc(changes.entries, func(entry salvage.Entry) bool {
		return entry.Late.Kind == record.KindHome && entry.Late.Home.Lineage == lineage
	})
	if changes.isOtherCreation = !hasLineage && len(changes.plan.Restored) > 0; changes.isOtherCreation {
		changes.plan.Ending = nil
	} else if !hasLineage || changes.plan.Ending != nil && changes.plan.Ending.Destination != 0 {
		return nil
	}
	if changes.HasKeys() { // a setting that equals this log's default is not pending, but the sibling's may differ
		changes.plan.Settings = nil
		var policies salvage.PolicyMerger
		for _, entry := range changes.entries {
			entry.IsPending = true
			if policies.AddEntry(&owner.Account, entry); entry.Late.Kind == record.KindPurge {
				changes.plan.Settings = nil
			} else if entry.Late.Kind == record.KindBlock {
				changes.plan.Settings = append(changes.plan.Settings, entry.Late)
			}
		}
		if late := policies.GetPolicy(); late != nil {
			changes.plan.Settings = append(changes.plan.Settings, late)
		}
	}
	changes.ended = slices.DeleteFunc(slices.Clone(owner.Tokens()), func(token record.Token) bool { return !token.HasEnded() })
	return changes
}

// HasKeys reports whether the changes include the import of the account.
func (c *SiblingChanges) HasKeys() bool {
	return slices.ContainsFunc(c.plan.Restored, func(late *record.Record) bool { return late.Home.Lineage == c.lineage })
}

// IsOtherCreation reports whether the changes are of a creation that is unrelated to the copy that they apply to.
func (c *SiblingChanges) IsOtherCreation() bool { return c.isOtherCreation }

// listSettings returns the settings to apply to owner.
func (c *SiblingChanges) listSettings(owner *core.Account) (settings []*record.Record) {
	for _, late := range c.plan.Settings {
		kept := *late
		if kept.Kind == record.KindPolicy {
			kept.Policy = salvage.KeepUnchosenRestriction(&owner.Account, c.entries, kept.Policy)
			for field, setIn := range owner.Policy().SetIn {
				if c.isOtherCreation && setIn != 0 { // a choice since the loss, although its incarnation may be lower
					kept.Policy.SetIn[field] = 0
				}
			}
		}
		settings = append(settings, &kept)
	}
	return settings
}

// DescribeSiblingChanges corrects listed, the sibling's description of changes, by comparing the settings with this log's copy.
func (l *Salvager) DescribeSiblingChanges(listed Quarantined, changes *SiblingChanges) Quarantined {
	owner := l.FindAccount(listed.Account)
	if owner == nil {
		return listed
	}
	if changes.isOtherCreation {
		listed.MovedTo = 0
	}
	if listed.JoinsCreations = changes.isOtherCreation || restoresOtherCreation(owner, changes.plan); listed.JoinsCreations {
		listed.WithheldCount = salvage.CountForeignMessages(&owner.Account, changes.plan)
	}
	return l.describeSettings(owner, changes.listSettings(owner), listed)
}

// ListNextReplacements returns the replacements among the account's pending transfers that no message precedes.
func (l *Salvager) ListNextReplacements(id identity.AccountID) (replacements []record.Replacement) {
	owner := l.FindAccount(id)
	if !l.IsPromoted() || owner == nil {
		return nil
	}
	for _, stored := range owner.PendingTransfers() {
		var late record.Record
		if late.Decode([]byte(stored.Content)) != nil || late.Kind == record.KindEvent && late.Event.HasContent() {
			break
		}
		if late.Kind == record.KindReplacement {
			replacements = append(replacements, late.Replacement)
		}
	}
	return replacements
}

// ListLateKeys returns the keys that the tails of this run have of an account's lineage.
func (l *Salvager) ListLateKeys(id identity.AccountID, lineage identity.Lineage) []*identity.PrivateKey {
	if summary := l.summaries[id]; summary != nil {
		return slices.Clone(summary.Lineages[lineage].Keys)
	}
	return nil
}

// MergeSiblingKeys takes a sibling's result of ListLateKeys, if the account has keys of lineage here. Repeating it is harmless.
func (l *Salvager) MergeSiblingKeys(now clock.Instant, id identity.AccountID, lineage identity.Lineage, keys []*identity.PrivateKey) {
	if owner := l.FindAccount(id); l.IsPromoted() && owner != nil && len(owner.Keys()) > 0 && owner.Home().Lineage == lineage {
		l.mergeLineage(now, owner, salvage.Lineage{Keys: keys})
	}
}

// ApplySiblingReplacements takes a sibling's result of ListNextReplacements, if the account is served here. Repeating it is harmless.
func (l *Salvager) ApplySiblingReplacements(now clock.Instant, id identity.AccountID, replacements []record.Replacement) {
	if owner := l.FindAccount(id); l.IsPromoted() && owner != nil && owner.IsServed() {
		for _, replacement := range replacements {
			l.applyReplacement(now, owner, replacement)
		}
	}
}

// ApplySiblingChanges applies changes to an account that is served here, or that the sibling has superseded if they have its
// keys. It calls done once that is committed. Repeating it is harmless.
func (l *Salvager) ApplySiblingChanges(now clock.Instant, id identity.AccountID, changes *SiblingChanges, done func(error)) {
	owner := l.FindAccount(id)
	for _, late := range changes.plan.Restored {
		if late.Home.Lineage == changes.lineage {
			l.revertLostRebalance(now, owner, late)
		} else if owner.IsServed() {
			l.restoreHome(now, owner, late)
		}
	}
	if !owner.IsServed() {
		done(newNotHomeError(id))
		return
	}
	for _, token := range changes.ended {
		l.endLateToken(now, owner, token.Hash, token.Status)
	}
	if changes.isOtherCreation || restoresOtherCreation(owner, changes.plan) {
		changes.plan.DropForeignTokens(&owner.Account)
	}
	for _, hash := range changes.plan.Tokens {
		l.addVoidToken(now, owner, hash)
	}
	l.applySettings(now, owner, changes.listSettings(owner))
	for _, entry := range changes.plan.Withheld {
		if released := *entry.Late; changes.HasKeys() { // a merge changes its stamp
			l.mergeEvent(now, owner, &released.Event, mergeMode{trustsPair: true}) // the import has repeated this mailbox
		} else {
			l.releaseEvent(now, owner, &released)
		}
	}
	if changes.plan.Ending != nil {
		l.mover.SupersedeAccount(now, id, 0)
	}
	l.accounts.outdated = append(l.accounts.outdated, id)
	l.events.AwaitCommit(now, core.Completion{Done: done})
}

// revertLostRebalance serves the account with the keys and move counter of late, the lost import on a sibling.
func (l *Salvager) revertLostRebalance(now clock.Instant, owner *core.Account, late *record.Record) {
	if late.Home.MoveCounter <= owner.Home().MoveCounter && !owner.IsServed() {
		return
	}
	precedesImport := late.Home.MoveCounter > owner.Home().MoveCounter
	if l.accounts.IsSuperseded(owner.ID()) {
		l.mover.resumeAccount(now, owner, editHome(owner), func(error) {})
	}
	l.mergeLineage(now, owner, salvage.Lineage{Keys: late.Credentials.Keys, MoveCounter: late.Home.MoveCounter})
	if precedesImport && l.HasQuarantine(owner.ID()) { // this log's changes are the earlier ones
		l.ApplyQuarantine(now, owner.ID(), func(error) {})
	}
}

// ResolveSiblingChanges ends the entries that changes was read from, and calls done once that is committed.
func (l *Salvager) ResolveSiblingChanges(now clock.Instant, id identity.AccountID, changes *SiblingChanges, done func(error)) {
	owner := l.FindAccount(id)
	for _, late := range changes.plan.Restored {
		if isElsewhere(owner) { // an epoch may list only this creation's key
			l.accounts.transfers.keepTransferKeys(now, owner, late.Credentials.Keys)
		}
	}
	l.resolveEntries(now, owner, changes.entries, done)
}
