package salvage

import (
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// succession is the earliest late record of a lineage that has predecessors on this relay.
type succession struct {
	origin     record.Origin
	departures []record.Departure
}

func (s succession) findDeparture(lineage identity.Lineage) (departure record.Departure, found bool) {
	index := slices.IndexFunc(s.departures, func(departure record.Departure) bool { return departure.Lineage == lineage })
	if index < 0 {
		return departure, false
	}
	return s.departures[index], true
}

func (s *Summary) addSuccession(late *record.Record, origin record.Origin) {
	if late.Kind != record.KindHome || late.Credentials == nil || len(late.Credentials.Departures) == 0 {
		return
	}
	if known, found := s.successions[late.Home.Lineage]; !found || origin.Compare(known.origin) < 0 {
		s.successions[late.Home.Lineage] = succession{origin, late.Credentials.Departures}
	}
}

// ListReplacements returns one for each late lineage that follows the end of owner's, if this log has revived that.
func (s *Summary) ListReplacements(owner *state.Account) (replacements []record.Replacement) {
	home := owner.Home()
	for _, successor := range slices.Sorted(maps.Keys(s.successions)) {
		late := s.successions[successor]
		departure, found := late.findDeparture(home.Lineage)
		// If the account has left under the departure's move counter, the departure is that move, unless it was served after
		// the loss, or the tails delete it under that counter.
		moveState := owner.MoveState()
		wasRevived := moveState.NotifiedGeneration > late.origin.Generation && moveState.Loss.Stamp.Incarnation.GetMoveCounter() < home.MoveCounter
		wasDeleted := home.MoveCounter == departure.MoveCounter && slices.ContainsFunc(s.Deletions, func(deletion record.Deletion) bool {
			return deletion != record.Deletion{} && deletion.Lineage == home.Lineage
		})
		if !found || owner.FindDestinationOf(home) != 0 && home.MoveCounter <= departure.MoveCounter && !wasRevived && !wasDeleted {
			continue
		}
		moveCounter := min(departure.MoveCounter, moveState.Loss.Stamp.Incarnation.GetMoveCounter())
		replacements = append(replacements, record.Replacement{
			Lineage: home.Lineage, Successor: successor, Through: protocol.NewIncarnation(moveCounter, late.origin.Generation),
			WithholdsRecovered: slices.ContainsFunc(ListEntries(owner), func(entry Entry) bool {
				_, hasEnded := late.findDeparture(entry.Late.Home.Lineage)
				return entry.Late.Kind == record.KindHome && entry.Late.Home.Lineage != successor && !hasEnded
			}),
		})
	}
	return replacements
}

// FollowsRevival reports whether origin is in a log that had lost a successor of owner's lineage, and so may have served the former owner.
func FollowsRevival(owner *state.Account, origin record.Origin) bool {
	lineage, entries := owner.Home().Lineage, ListEntries(owner)
	return slices.ContainsFunc(entries, func(entry Entry) bool {
		return entry.Late.Home.Lineage != lineage && ContinuesLineage(lineage, entry.Late) && origin.Compare(findNextBranch(entries, entry.Origin)) >= 0
	})
}
