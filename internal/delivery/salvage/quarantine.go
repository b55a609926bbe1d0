package salvage

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Entry is a record.Quarantine with its decoded record.
type Entry struct {
	record.Quarantine
	Late *record.Record
}

// hasContent reports whether e is a withheld message or send.
func (e Entry) hasContent() bool { return e.Late.Kind == record.KindEvent && e.Late.Event.HasContent() }

// DecodeEntry decodes the record of stored.
func DecodeEntry(stored record.Quarantine) (entry Entry, err error) {
	entry = Entry{stored, new(record.Record)}
	return entry, entry.Late.Decode(stored.Record)
}

// ListEntries returns the account's entries in the order of their origins. A record of KindPolicy has all fields, whichever it
// changed, so it gets those that the operator has chosen later.
func ListEntries(a *state.Account) (entries []Entry) {
	for stored := range a.QuarantineEntries {
		entry, _ := DecodeEntry(stored) // State.Apply has checked it
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(a.Origin.Compare(b.Origin), slices.Compare(a.Record, b.Record))
	})
	var policies []*record.Policy
	for _, entry := range entries {
		if late := entry.Late; late.Kind == record.KindPolicy {
			policies = append(policies, &late.Policy)
		} else if late.Kind == record.KindRestrictionChoice {
			for _, policy := range policies {
				policy.SetField(late.Field, &late.Policy, 0)
			}
		}
	}
	return entries
}

// NewDiscardedHome returns a record that has the subject of lineage, and no key.
func NewDiscardedHome(lineage identity.Lineage) *record.Record {
	return &record.Record{Kind: record.KindHome, Home: record.Home{Lineage: lineage, Phase: record.PhaseDiscarded}, Credentials: &record.Credentials{}}
}

// WasPurgedAfter reports whether the run that wrote the event at origin then deleted it, or moved it away with its
// account. A purge in another generation may belong to another branch of the log, and so proves nothing.
func WasPurgedAfter(a *state.Account, origin record.Origin) bool {
	purge, found := a.FindQuarantineEntry(state.FindQuarantineSubject(&record.Record{Kind: record.KindPurge}, origin))
	return found && origin.Compare(purge.Origin) < 0
}

// DiffersFrom reports whether applying late would change the account.
func DiffersFrom(a *state.Account, late *record.Record) bool {
	switch late.Kind {
	case record.KindEvent, record.KindOperatorBlocks:
		return true
	case record.KindBlock:
		return late.Relation != a.GetRelation(late.Peer) || hasSettingsElsewhere(a)
	case record.KindPolicy:
		return ChangesPreferences(a, late.Policy) || late.Policy.Restriction != a.Policy().Restriction
	case record.KindHome:
		return canRestore(a, late) || isEndedBy(a, late)
	}
	return false
}

// hasSettingsElsewhere reports whether the owner's settings have moved to another log. The default values in this one then say nothing.
func hasSettingsElsewhere(a *state.Account) bool {
	return a.Home().Phase == record.PhaseDiscarded && a.FindDestinationOf(a.Home()) != 0
}

// ChangesPreferences reports whether applying late would, or may, change what the owner has chosen.
func ChangesPreferences(a *state.Account, late record.Policy) bool {
	merged, present := MergePolicy(a, late), a.Policy()
	return merged.Preferences != present.Preferences || merged.SetIn != present.SetIn && hasSettingsElsewhere(a)
}

// MergePolicy returns late with the preferences that the owner has chosen since. A record has all fields, whichever it changed,
// and that of a discard has no preference. A choice since the loss is the later one even if a lost move has a higher incarnation.
func MergePolicy(a *state.Account, late record.Policy) record.Policy {
	present, lossStamp := a.Policy(), a.MoveState().Loss.Stamp
	for field, setIn := range present.SetIn {
		if late.SetIn[field] < setIn || late.MovedTo != 0 || !lossStamp.IsZero() && setIn >= lossStamp.Incarnation {
			late.SetField(message.PolicyField(field), &present, setIn)
		}
	}
	return late
}

// canRestore reports whether late, a record of KindHome, has keys that the account lacks, or takes back its export.
func canRestore(a *state.Account, late *record.Record) bool {
	if len(late.Credentials.Keys) == 0 || a.HasLeft(late.Home.Lineage, late.Home.MoveCounter) {
		return false
	}
	return len(SubtractKeys(late.Credentials.Keys, a.Keys())) > 0 || IsResumedBy(a, late.Home)
}

// IsResumedBy reports whether late takes back the export, or finishes the import, that the account has here.
func IsResumedBy(a *state.Account, late record.Home) bool {
	if late.Lineage != a.Home().Lineage || late.Phase != record.PhaseActive {
		return false
	}
	return a.Home().HasDestination() && late.MoveCounter > a.Home().MoveCounter || a.Home().Phase == record.PhaseImporting && late.MoveCounter >= a.Home().MoveCounter
}

// findHomeOf returns the lineage and move counter that late, a record of KindHome, states for lineage or for its end.
func findHomeOf(lineage identity.Lineage, late *record.Record) (home record.Departure, found bool) {
	if late.Home.Lineage == lineage {
		return record.Departure{Lineage: lineage, MoveCounter: late.Home.MoveCounter}, true
	}
	return succession{departures: late.Credentials.Departures}.findDeparture(lineage)
}

// ContinuesLineage reports whether late is a record of KindHome of lineage, or of a creation that has followed it in the same log.
func ContinuesLineage(lineage identity.Lineage, late *record.Record) bool {
	if late.Kind != record.KindHome {
		return false
	}
	_, found := findHomeOf(lineage, late)
	return found
}

// isEndedBy reports whether late, a record of KindHome, shows the move or the deletion of the account that is served here, or of its
// successor. A deletion also counts if the revived account has moved since, and so has a higher move counter.
func isEndedBy(a *state.Account, late *record.Record) bool {
	ended, found := findHomeOf(a.Home().Lineage, late)
	if !found || !late.Home.HasDestination() && late.Home.Phase != record.PhaseDiscarded {
		return false
	}
	deletion, isSuccessor := a.MoveState().Deletion, late.Home.Lineage != ended.Lineage
	isDeleted := deletion != record.Deletion{} &&
		(late.Home.Phase == record.PhaseDiscarded && deletion.Lineage == late.Home.Lineage || isSuccessor && deletion.Lineage == ended.Lineage)
	if a.IsServed() {
		return isDeleted || ended.MoveCounter >= a.Home().MoveCounter
	}
	return isDeleted && a.FindDestinationOf(a.Home()) != 0
}
