package salvage

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Plan is an account's pending entries that would still change it.
type Plan struct {
	Restored []*record.Record // of KindHome, oldest first
	Settings []*record.Record
	Withheld []Entry             // of KindEvent, oldest first
	Tokens   []message.TokenHash // of Restored
	// Ending is the latest home if that is a deletion or a move, and the account is served once Restored is applied.
	Ending *record.Home
	// IsBlockedByOperator is nil unless the operator's list changes for this account as a sender.
	IsBlockedByOperator *bool

	provenUntil record.Origin // see findProvenEnd
}

// MakePlan returns what applying the account's quarantine would do.
func MakePlan(a *state.Account) (plan Plan) {
	entries := ListEntries(a)
	known := summarizeEntries(a, entries)
	plan.provenUntil = findProvenEnd(a, entries)
	isUnproven := func(entry Entry) bool { return entry.Origin.Compare(plan.provenUntil) >= 0 }
	hasWarning := slices.ContainsFunc(entries, func(entry Entry) bool { return entry.IsPending && entry.hasContent() && isUnproven(entry) })
	var policies PolicyMerger
	for _, entry := range entries {
		late := entry.Late
		isForeign := known.PrecedesRecreation(entry.Origin) || isUnproven(entry) && !hasWarning
		if isForeign { // the choices of another owner; the operator's restriction outlasts a deletion
			entry.IsPending = entry.IsPending && late.Kind != record.KindBlock
			late.Policy.Preferences, late.Policy.SetIn = a.Policy().Preferences, a.Policy().SetIn
		}
		if late.Kind == record.KindPolicy && plan.Ending != nil && plan.Ending.Phase == record.PhaseDiscarded {
			plan.Ending.Destination = late.Policy.MovedTo // a discard keeps only this and the restriction
			late.Policy.Preferences, late.Policy.SetIn = a.Policy().Preferences, a.Policy().SetIn
		}
		policies.AddEntry(a, entry)
		switch isPending := entry.IsPending && DiffersFrom(a, late); {
		case late.Kind == record.KindPurge:
			plan.Settings = nil
		case late.Kind == record.KindHome:
			if plan.Ending = nil; isPending && canRestore(a, late) {
				plan.Restored = append(plan.Restored, late)
			}
			if isPending && (isEndedBy(a, late) || late.Home.HasDestination() && len(a.Keys()) == 0) {
				plan.Ending = &late.Home
			}
		case isPending && late.Kind == record.KindOperatorBlocks:
			plan.IsBlockedByOperator = new(len(late.OperatorBlocks) > 0)
		case entry.IsPending && late.Kind == record.KindToken && !isForeign:
			plan.Tokens = append(plan.Tokens, late.Token.Hash)
		case isPending && late.Kind == record.KindEvent:
			plan.Withheld = append(plan.Withheld, entry)
		case isPending && late.Kind == record.KindBlock:
			plan.Settings = append(plan.Settings, late)
		}
	}
	if late := policies.GetPolicy(); late != nil {
		if late.Policy = MergePolicy(a, KeepUnchosenRestriction(a, entries, late.Policy)); DiffersFrom(a, late) {
			plan.Settings = append(plan.Settings, late)
		}
	}
	plan.DropForeignTokens(a)
	if len(plan.Restored) == 0 && len(a.Keys()) == 0 && a.Home().Phase == record.PhaseDiscarded && a.FindDestinationOf(a.Home()) == 0 {
		plan.Settings = nil // the account is deleted
	}
	return plan
}

// DropForeignTokens omits the tokens of a creation that would share a with another, unless the operator is warned of that by CountForeignMessages.
func (p *Plan) DropForeignTokens(a *state.Account) {
	if len(p.Tokens) > 0 && mayShareMailbox(a, *p) && CountForeignMessages(a, *p) == 0 {
		p.Tokens = nil
	}
}

// CountMessages returns the number of messages and sends in Withheld.
func (p Plan) CountMessages() (count int) {
	for _, entry := range p.Withheld {
		if entry.hasContent() {
			count++
		}
	}
	return count
}

// IsEmpty reports whether the plan changes nothing.
func (p Plan) IsEmpty() bool {
	return len(p.Restored) == 0 && len(p.Settings) == 0 && p.CountMessages() == 0 && p.Ending == nil && p.IsBlockedByOperator == nil
}

// HasChanges reports whether the account's quarantine would change it.
func HasChanges(a *state.Account) bool {
	return a.HasPendingQuarantine() && !MakePlan(a).IsEmpty()
}
