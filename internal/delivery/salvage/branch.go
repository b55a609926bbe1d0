package salvage

import (
	"math"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// A record does not name its creation. It is that of the preceding record of KindHome only within one branch of the log, and
// each loss begins a branch. An account's entries of KindMoveState name the losses at which a log has served it.

// noBranch follows all origins.
var noBranch = record.Origin{Generation: math.MaxUint64}

// NewLossMarker returns the entry for a loss in generation.
func NewLossMarker(generation uint64) Entry {
	late := &record.Record{Kind: record.KindMoveState, MoveState: record.MoveState{NotifiedGeneration: generation}}
	return Entry{record.Quarantine{Origin: record.Origin{Generation: generation}}, late}
}

// findNextBranch returns the first origin after origin at which a log with a loss began to serve the account, or noBranch.
func findNextBranch(entries []Entry, origin record.Origin) record.Origin {
	next := noBranch
	for _, entry := range entries {
		var beginning record.Origin
		switch entry.Late.Kind {
		case record.KindMoveState:
			beginning.Generation = entry.Late.MoveState.NotifiedGeneration
		case record.KindReplacement: // see NewCreationMarker
			beginning = entry.Origin
		}
		if origin.Compare(beginning) < 0 && beginning.Compare(next) < 0 {
			next = beginning
		}
	}
	return next
}

// findProvenEnd returns the origin from which entries may be of another creation than the one that they restore, or noBranch.
// That concerns only an account without keys, for which the relay knows two creations.
func findProvenEnd(a *state.Account, entries []Entry) record.Origin {
	var restored Entry
	for _, entry := range entries {
		if entry.IsPending && entry.Late.Kind == record.KindHome && canRestore(a, entry.Late) {
			restored = entry
		}
	}
	if len(a.Keys()) > 0 || restored.Late == nil {
		return noBranch
	}
	lineage := restored.Late.Home.Lineage
	hasOtherCreation := a.Home().Phase != record.PhaseActive && a.Home().Lineage != lineage ||
		slices.ContainsFunc(entries, func(entry Entry) bool {
			return entry.Late.Kind == record.KindHome && entry.Late.Home.Lineage != lineage
		})
	if !hasOtherCreation {
		return noBranch
	}
	return findNextBranch(entries, restored.Origin)
}
