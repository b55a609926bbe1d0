package salvage

import (
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// A mailbox belongs to the account's latest creation. A loss can hide an earlier one from the log that then deleted the
// account and created it again. Nobody has deleted that creation's events, and its owner may or may not be the present
// one. So they are withheld: they wait in the quarantine. So do the events and tokens of a creation whose keys are only
// there, because the operator may yet discard it, or create another.

// IsOnlyInQuarantine reports whether the tails have a creation of owner, which has neither keys here nor another home.
func (s *Summary) IsOnlyInQuarantine(owner *state.Account) bool {
	return len(owner.Keys()) == 0 && owner.Home().Phase != record.PhaseImporting && owner.FindDestinationOf(owner.Home()) == 0 && s.HasLineageThatRemains(owner)
}

// CountForeignMessages returns how many messages and sends of plan.Withheld may have had another owner than the account
// that applying plan leaves. That excludes those of a creation that plan itself brings back.
func CountForeignMessages(owner *state.Account, plan Plan) (count int) {
	var known Summary
	known.NoteRecreations(owner)
	for _, entry := range plan.Withheld {
		if entry.Late.Event.HasContent() && (len(owner.Keys()) > 0 || len(plan.Restored) != 1 || known.PrecedesRecreation(entry.Origin)) {
			count++
		}
	}
	return count
}

// summarizeEntries returns a summary for PrecedesRecreation, from the entries of owner alone.
func summarizeEntries(owner *state.Account, entries []Entry) *Summary {
	known := &Summary{Lineages: map[identity.Lineage]Lineage{}}
	for _, entry := range entries {
		if entry.Late.Kind == record.KindHome {
			known.Lineages[entry.Late.Home.Lineage] = Lineage{}
		}
	}
	known.NoteRecreations(owner)
	return known
}

// NewRecreationMarker returns the record of an entry whose origin is where this log began a creation, after the former one
// had moved away. Only another relay can know whether that was deleted.
func NewRecreationMarker() *record.Record { return &record.Record{Kind: record.KindReplacement} }

// NewCreationMarker is NewRecreationMarker for a log that had no former creation, or had deleted it. Lost records may have one.
func NewCreationMarker(lineage identity.Lineage) *record.Record {
	return &record.Record{Kind: record.KindReplacement, Replacement: record.Replacement{Successor: lineage}}
}

// noteCreation takes the marker of the creation of created.
func (s *Summary) noteCreation(created identity.Lineage, createdAt record.Origin) {
	if late, isRepeated := s.Lineages[created]; isRepeated && late.firstOrigin.Compare(createdAt) < 0 {
		createdAt = late.firstOrigin
	}
	for lineage, late := range s.Lineages {
		if _, isSuccessor := s.successions[lineage].findDeparture(created); !isSuccessor && late.firstOrigin.Compare(createdAt) < 0 {
			s.createdAt = createdAt
		}
	}
}

// PrecedesCreation reports whether the account's latest creation follows origin, and the tails have an earlier one.
func (s *Summary) PrecedesCreation(origin record.Origin) bool { return origin.Compare(s.createdAt) < 0 }

// NoteRecreations prepares PrecedesRecreation and PrecedesCreation. The quarantine must already have the lineages of the tails.
func (s *Summary) NoteRecreations(owner *state.Account) {
	entries := ListEntries(owner)
	stored, hasMarker := owner.FindQuarantineEntry(state.FindQuarantineSubject(NewRecreationMarker(), record.Origin{}))
	marker, _ := DecodeEntry(stored) // without an entry, its fields are zero
	if created := marker.Late.Replacement.Successor; created != 0 {
		s.noteCreation(created, marker.Origin)
	} else if !hasMarker && (len(owner.Keys()) > 0 || owner.FindDestinationOf(owner.Home()) != 0) { // an earlier release writes none
		s.noteCreation(owner.Home().Lineage, record.Origin{Generation: math.MaxUint64})
	} else if _, isRepeated := s.Lineages[owner.Home().Lineage]; !isRepeated && s.latestRecreation.Compare(marker.Origin) < 0 { // else the tails have this very creation
		s.latestRecreation = marker.Origin
	}
	for _, deletion := range append(slices.Clone(s.Deletions), owner.MoveState().Deletion) {
		hasEnded := func(departure record.Departure) bool { return departure.Lineage == deletion.Lineage }
		isRecreated := slices.ContainsFunc(owner.Departures(), hasEnded) || slices.ContainsFunc(entries, func(entry Entry) bool {
			return entry.Late.Kind == record.KindHome && deletion.Compare(entry.Origin) < 0 && slices.ContainsFunc(entry.Late.Credentials.Departures, hasEnded)
		})
		if isRecreated && s.latestRecreation.Compare(deletion.Origin) < 0 {
			s.latestRecreation = deletion.Origin
		}
	}
}

// PrecedesRecreation reports whether the account has ended in any log after origin, and was then created again.
func (s *Summary) PrecedesRecreation(origin record.Origin) bool {
	return origin.Compare(s.latestRecreation) < 0
}
