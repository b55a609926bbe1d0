package delivery

import (
	"sort"

	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// lineageCounterBase is below the counter of every stamp whose cursor names its lineage, and above the
// counters of the versions whose cursors did not.
const lineageCounterBase = 1 << 34

// isOwnCursor reports whether cursor refers to the account's present mailbox. Stamps start anew with each
// lineage, so another's cursor would skip events.
func (a *account) isOwnCursor(cursor mailbox.Cursor, lineage identity.Lineage) bool {
	if lineage != 0 || a.Home().Lineage == 0 {
		return lineage == a.Home().Lineage
	}
	// A client that had read an event above lineageCounterBase would have a cursor with a lineage.
	cursor.Events.RaiseTo(cursor.Notices)
	entries := a.Entries()
	coveredCount := sort.Search(len(entries), func(index int) bool { return cursor.Events.Less(entries[index].Stamp) })
	return coveredCount == 0 || entries[coveredCount-1].Stamp.Counter < lineageCounterBase
}
