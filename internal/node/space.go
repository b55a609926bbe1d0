package node

// estimateSnapshotSpace returns the disk space that the next epoch needs: its snapshot, which may
// have grown, beside a delta and an address table.
func (n *Node) estimateSnapshotSpace() int64 {
	if active := n.Epochs.Active(); active != nil {
		return 2 * int64(len(active.Snapshot.Bytes()))
	}
	return 0
}
