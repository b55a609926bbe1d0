package salvage

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// A mailbox belongs to the account's latest creation. A loss can hide an earlier one from the log that then deleted the
// account and created it again. Nobody has deleted that creation's events, and its owner may or may not be the present
// one. So they are withheld: they wait in the quarantine.

// NoteRecreations prepares PrecedesRecreation. The quarantine must already have the lineages of the tails.
func (s *Summary) NoteRecreations(owner *state.Account) {
	entries := ListEntries(owner)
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

// PrecedesRecreation reports whether any log has deleted the account after origin, and created it again.
func (s *Summary) PrecedesRecreation(origin record.Origin) bool {
	return origin.Compare(s.latestRecreation) < 0
}
