package workload

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// AreStrangers reports whether a and b are different accounts of which neither follows the other.
func AreStrangers(snapshot *graph.Snapshot, a, b graph.Index) bool {
	_, follows := slices.BinarySearch(snapshot.Follows(a), b)
	_, isFollowed := slices.BinarySearch(snapshot.Followers(a), b)
	return a != b && !follows && !isFollowed
}

// MarkStrangers reports for each row of the trace whether its accounts are strangers in snapshot.
func (w *Workload) MarkStrangers(snapshot *graph.Snapshot) []bool {
	const chunkSize = 1 << 14
	indexes, isKnown := make([]graph.Index, len(w.Handles)), make([]bool, len(w.Handles))
	parallel.ForEachChunk(0, len(w.Handles), chunkSize, func(_, start, end int) {
		for account := start; account < end; account++ {
			indexes[account], isKnown[account] = snapshot.FindHandle(w.Handles[account])
		}
	})
	marks := make([]bool, len(w.Trace))
	parallel.ForEachChunk(0, len(w.Trace), chunkSize, func(_, start, end int) {
		for row := start; row < end; row++ {
			sender, recipient := w.Trace[row].Sender, w.Trace[row].Recipient
			marks[row] = isKnown[sender] && isKnown[recipient] && AreStrangers(snapshot, indexes[sender], indexes[recipient])
		}
	})
	return marks
}
