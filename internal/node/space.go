package node

// Upper estimates of the size of a snapshot and its address table.
const (
	snapshotBytesPerAccount = 128
	snapshotBytesPerFollow  = 8
)

// estimateSnapshotSpace returns the disk space that the next epoch needs. It may be twice the present one.
func (n *Node) estimateSnapshotSpace() int64 {
	active := n.Epochs.Active()
	if active == nil {
		return 0
	}
	return 2 * (snapshotBytesPerAccount*int64(active.Snapshot.AccountCount()) + snapshotBytesPerFollow*int64(active.Snapshot.FollowCount()))
}
