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

// mayShareMailbox is false only if plan restores one creation, which every other that the relay knows has preceded in one log.
// A record does not name its creation, so in any other case those that plan adds may be of two.
func mayShareMailbox(owner *state.Account, plan Plan) bool {
	if len(owner.Keys()) > 0 || len(plan.Restored) != 1 {
		return true
	}
	if owner.FindDestinationOf(owner.Home()) != 0 && (len(plan.Withheld) > 0 || !ContinuesLineage(owner.Home().Lineage, plan.Restored[0])) {
		return true // withheld events go to the creation that has left
	}
	followsRestored := false // a predecessor with a later record was revived by another loss
	for _, entry := range ListEntries(owner) {
		if entry.Late.Kind != record.KindHome {
			continue
		}
		if followsRestored || !ContinuesLineage(entry.Late.Home.Lineage, plan.Restored[0]) {
			return true
		}
		followsRestored = entry.Late.Home.Lineage == plan.Restored[0].Home.Lineage
	}
	return false
}

// CountForeignMessages returns how many messages and sends that plan adds may have had another owner than the account
// that applying plan leaves. That excludes those of a creation that plan itself brings back.
func CountForeignMessages(owner *state.Account, plan Plan) (count int) {
	known := Summary{latestRecreation: findRecordedRecreation(owner)}
	known.NoteRecreations(owner)
	isShared := mayShareMailbox(owner, plan)
	for _, entry := range plan.Withheld {
		if entry.hasContent() && (isShared || known.PrecedesRecreation(entry.Origin) || entry.Origin.Compare(plan.provenUntil) >= 0) {
			count++
		}
	}
	takesTransfers := slices.ContainsFunc(plan.Restored, func(late *record.Record) bool { return late.Home.Lineage != owner.Home().Lineage })
	for _, stored := range owner.PendingTransfers() { // they may be of the creation that has left
		if late := new(record.Record); takesTransfers && late.Decode([]byte(stored.Content)) == nil && late.Kind == record.KindEvent && late.Event.HasContent() {
			count++
		}
	}
	return count
}

// summarizeEntries returns a summary for PrecedesRecreation, from the entries of owner alone.
func summarizeEntries(owner *state.Account, entries []Entry) *Summary {
	known := &Summary{Lineages: map[identity.Lineage]Lineage{}, latestRecreation: findRecordedRecreation(owner)}
	for _, entry := range entries {
		if entry.Late.Kind == record.KindHome {
			known.Lineages[entry.Late.Home.Lineage] = Lineage{}
		}
	}
	known.NoteRecreations(owner)
	return known
}

// findRecordedRecreation returns the origin of the entry from FindLateRecreation, or zero.
func findRecordedRecreation(owner *state.Account) record.Origin {
	stored, _ := owner.FindQuarantineEntry(state.FindQuarantineSubject(&record.Record{Kind: record.KindDiscard}, record.Origin{}))
	return stored.Origin
}

// FindLateRecreation follows NoteRecreations. It returns an entry at the origin of the latest recreation, unless the entries of owner
// show that. They have only the last record of each creation, and records of one that has left can follow its last.
func (s *Summary) FindLateRecreation(owner *state.Account) (marker Entry, found bool) {
	marker = Entry{record.Quarantine{Origin: s.latestRecreation}, &record.Record{Kind: record.KindDiscard}}
	for _, successor := range s.successions {
		_, followsOwner := successor.findDeparture(owner.Home().Lineage)
		if followsOwner && owner.FindDestinationOf(owner.Home()) != 0 && marker.Origin.Compare(successor.origin) < 0 {
			marker.Origin = successor.origin
		}
	}
	return marker, marker.Origin != (record.Origin{}) && summarizeEntries(owner, ListEntries(owner)).latestRecreation.Compare(marker.Origin) < 0
}

// NewRecreationMarker returns the record of an entry whose origin is where this log began a creation, after the former one
// had moved away. Only another relay can know whether that was deleted.
func NewRecreationMarker() *record.Record { return &record.Record{Kind: record.KindReplacement} }

// NewCreationMarker is NewRecreationMarker for a log that had no former creation, or had deleted it. Lost records may have one.
func NewCreationMarker(lineage identity.Lineage) *record.Record {
	return &record.Record{Kind: record.KindReplacement, Replacement: record.Replacement{Successor: lineage}}
}

// findBeginning returns the origin of the marker of lineage, or an earlier one if the tails have that very creation.
func (s *Summary) findBeginning(lineage identity.Lineage, markedAt record.Origin) record.Origin {
	if _, isRepeated := s.Lineages[lineage]; isRepeated && s.firstOrigins[lineage].Compare(markedAt) < 0 {
		return s.firstOrigins[lineage]
	}
	return markedAt
}

// noteCreation takes the marker of the creation of created.
func (s *Summary) noteCreation(created identity.Lineage, markedAt record.Origin) {
	createdAt := s.findBeginning(created, markedAt)
	for lineage := range s.Lineages {
		if _, isSuccessor := s.successions[lineage].findDeparture(created); !isSuccessor && s.firstOrigins[lineage].Compare(createdAt) < 0 {
			s.createdAt = createdAt
		}
	}
}

// PrecedesCreation reports whether the account's latest creation follows origin, and the tails may have an earlier one.
func (s *Summary) PrecedesCreation(origin record.Origin) bool { return origin.Compare(s.createdAt) < 0 }

// NoteRecreations prepares PrecedesRecreation and PrecedesCreation. The quarantine must already have the lineages of the tails.
func (s *Summary) NoteRecreations(owner *state.Account) {
	entries := ListEntries(owner)
	stored, hasMarker := owner.FindQuarantineEntry(state.FindQuarantineSubject(NewRecreationMarker(), record.Origin{}))
	marker, _ := DecodeEntry(stored) // without an entry, its fields are zero
	if created := marker.Late.Replacement.Successor; created != 0 {
		s.noteCreation(created, marker.Origin)
		if _, isRepeated := s.Lineages[created]; !isRepeated { // so no earlier record is known to be its own
			s.createdAt = marker.Origin
		}
	} else if !hasMarker && (len(owner.Keys()) > 0 || owner.FindDestinationOf(owner.Home()) != 0) { // an earlier release writes none
		s.noteCreation(owner.Home().Lineage, record.Origin{Generation: math.MaxUint64})
	} else if beginning := s.findBeginning(owner.Home().Lineage, marker.Origin); s.latestRecreation.Compare(beginning) < 0 {
		s.latestRecreation = beginning
	}
	noteEnd := func(lineage identity.Lineage, end record.Origin, laterDepartures []record.Departure) {
		hasEnded := func(departure record.Departure) bool { return departure.Lineage == lineage }
		isRecreated := slices.ContainsFunc(laterDepartures, hasEnded) || slices.ContainsFunc(entries, func(entry Entry) bool {
			return entry.Late.Kind == record.KindHome && end.Compare(entry.Origin) < 0 && slices.ContainsFunc(entry.Late.Credentials.Departures, hasEnded)
		})
		if isRecreated && s.latestRecreation.Compare(end) < 0 {
			s.latestRecreation = end
		}
	}
	for _, deletion := range append(slices.Clone(s.Deletions), owner.MoveState().Deletion) {
		noteEnd(deletion.Lineage, deletion.Origin, owner.Departures())
	}
	for _, entry := range entries { // the last record of a lineage that has a successor is its deletion or its move
		if entry.Late.Kind == record.KindHome {
			noteEnd(entry.Late.Home.Lineage, entry.Origin, nil)
		}
	}
	for _, successor := range s.successions { // a second loss can revive its predecessor, whose last record then follows it
		for lineage := range s.Lineages {
			if s.firstOrigins[lineage].Compare(successor.origin) < 0 {
				noteEnd(lineage, successor.origin, successor.departures)
			}
		}
	}
}

// PrecedesRecreation reports whether the account has ended in any log after origin, and was then created again.
func (s *Summary) PrecedesRecreation(origin record.Origin) bool {
	return origin.Compare(s.latestRecreation) < 0
}
