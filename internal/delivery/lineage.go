package delivery

import (
	"sort"

	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// isOwnCursor reports whether cursor refers to the account's present mailbox. Stamps start anew with each
// lineage, so another's cursor would skip events.
func isOwnCursor(a *core.Account, cursor mailbox.Cursor, lineage identity.Lineage) bool {
	if lineage != 0 || a.Home().Lineage == 0 {
		return lineage == a.Home().Lineage
	}
	// A client that had read an event above LineageCounterBase would have a cursor with a lineage.
	cursor.Events.RaiseTo(cursor.Notices)
	entries := a.Entries()
	coveredCount := sort.Search(len(entries), func(index int) bool { return cursor.Events.Less(entries[index].Stamp) })
	return coveredCount == 0 || entries[coveredCount-1].Stamp.Counter < core.LineageCounterBase
}
