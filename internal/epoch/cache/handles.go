package cache

import "mosaiccommons.example/hypermesh/internal/graph"

// ListRenamed is graph.HandleTable.ListRenamed for two snapshots that were verified. It writes no file.
func (c Cache) ListRenamed(earlier, later graph.Hash) (accounts []graph.Index, err error) {
	err = c.withHandleTable(earlier, func(earlierTable *graph.HandleTable) error {
		return c.withHandleTable(later, func(laterTable *graph.HandleTable) error {
			accounts = earlierTable.ListRenamed(laterTable)
			return nil
		})
	})
	return accounts, err
}

func (c Cache) withHandleTable(hash graph.Hash, use func(*graph.HandleTable) error) error {
	h := c.readHistory(hash)
	if !h.isComplete {
		return ErrNoSnapshot
	}
	base, err := graph.Open(c.getSnapshotPath(h.getBase()))
	if err != nil {
		return err
	}
	defer base.Close()
	table := graph.NewHandleTable(base)
	for _, revisionHash := range h.hashes[1:] {
		addRevision := func(revision *graph.Revision) error { table.AddRevision(revision); return nil }
		if err := c.withStoredRevision(revisionHash, graph.ParseRevisionHandles, addRevision); err != nil {
			return err
		}
	}
	return use(table)
}
