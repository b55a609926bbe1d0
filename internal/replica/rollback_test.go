package replica

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// memoryMarks implements VolatileMarks for one node.
type memoryMarks struct {
	data      *disk.Memory
	positions map[uint64]store.Position // by boot ID
}

func (m memoryMarks) GetPosition(identity.RelayID) store.Position {
	return m.positions[m.data.BootID()]
}

func (m memoryMarks) SetPosition(_ identity.RelayID, position store.Position) {
	m.positions[m.data.BootID()] = position
}

// replaceMarks gives the next start of n empty marks, as a new container does.
func (n *node) replaceMarks() {
	n.machine.VolatileMarks = memoryMarks{n.data, map[uint64]store.Position{}}
}

func startOwnerWithMarks(t *testing.T, nodeCount int) (*cluster, *node) {
	c, owner, _ := startClusterWithWitnesses(t, nodeCount)
	owner.replaceMarks()
	owner.start()
	c.waitUntilStable()
	return c, owner
}

// takeSnapshot returns a function that stops n, and rolls its directories back without a trace.
func (n *node) takeSnapshot() (rollBack func()) {
	keys, data := n.keys.TakeBackup(), n.data.TakeBackup()
	return func() {
		n.stop()
		n.keys.RestoreImageWithoutReboot(keys)
		n.data.RestoreImageWithoutReboot(data)
	}
}

func (n *node) expectReportedLoss() {
	n.cluster.t.Helper()
	if err := n.replicator.AcceptDataLoss(n.Now()); err != nil {
		n.failTest("AcceptDataLoss: %v", err)
	}
	if n.waitUntilRecovered(); len(n.lost) == 0 || n.dataLossGeneration != n.generation {
		n.failTest("lost %d records with loss generation %d, expected some and %d", len(n.lost), n.dataLossGeneration, n.generation)
	}
}

func TestSnapshotRollbackWaitsForTheReplicas(t *testing.T) {
	for name, isNewContainer := range map[string]bool{"same container": false, "new container": true} {
		t.Run(name, func(t *testing.T) {
			_, owner := startOwnerWithMarks(t, 14)
			rollBack := owner.takeSnapshot()
			owner.commitRecords(1)
			owner.expectRestoreWaitsForMembers("waiting for replica", 6, func() {
				if rollBack(); isNewContainer {
					owner.replaceMarks()
				}
			})
		})
	}
}

func TestSnapshotRollbackOfOwnerAndPrimaryBlocks(t *testing.T) {
	c, owner := startOwnerWithMarks(t, 2)
	rollBackOwner, rollBackPrimary := owner.takeSnapshot(), c.nodes[1].takeSnapshot()
	owner.commitRecords(1)
	rollBackOwner()
	rollBackPrimary()
	applyToNodes((*node).start, c.nodes)
	owner.expectBlocked("the records that were committed")
	owner.expectReportedLoss()
	owner.start()
	owner.expectRecoveryWithin(3 * time.Second)
}

// A kill at any instant leaves no evidence of a rollback, and counts as no reboot.
func TestRandomCrashesLeaveVolatileMarksConsistent(t *testing.T) {
	runSeeds(t, func(f *faultInjector) {
		owner := f.nodes[0]
		f.waitUntilStable()
		owner.replaceMarks()
		for range 30 {
			f.startWrites(owner)
			owner.start()
			f.waitUntil("the log is open", time.Second, func() bool { return !owner.replicator.IsVerifying() && owner.replicator.owner.phase < phaseRunning })
			if o := owner.replicator.owner; o.hasRollbackEvidence() || o.recovery.hasRebooted {
				owner.failTest("the start suspects a rollback: %+v", o.recovery)
			}
			f.RunFor(f.chooseDuration(8 * time.Second))
		}
		f.waitUntilStable()
	})
}

// The owner fails over while it reaches only the confirmers, which then lose their disks.
func TestLostDisksThatMayHideAFailoverBlockARestore(t *testing.T) {
	for name, test := range map[string]struct {
		confirmerCount int
		restore        func(*disk.Memory, disk.Backup)
	}{
		"sole primary, file copy":   {1, (*disk.Memory).RestoreFiles},
		"two witnesses, file copy":  {2, (*disk.Memory).RestoreFiles},
		"two witnesses, disk image": {2, (*disk.Memory).RestoreImage},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startClusterWithWitnesses(t, 14)
			keys, data, confirmers := owner.keys.TakeBackup(), owner.data.TakeBackup(), witnesses[:test.confirmerCount]
			former := owner.listMembers()
			applyToNodes((*node).stop, former, witnesses[test.confirmerCount:])
			owner.commitRecords(5)
			c.RunFor(5 * time.Second)
			applyToNodes((*node).stop, c.nodes)
			applyToNodes(func(n *node) { n.data.Erase() }, confirmers)
			test.restore(owner.keys, keys)
			test.restore(owner.data, data)
			applyToNodes((*node).start, former, witnesses, []*node{owner})
			owner.expectBlocked("the former data directories of")
			owner.expectReportedLoss()
		})
	}
}

func TestStatementOfALostSolePrimaryBlocksADiskImage(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	restore, isolated := owner.takeImage(), slices.Concat(owner.listMembers(), witnesses[1:])
	applyToNodes((*node).stop, isolated)
	owner.commitRecords(5)
	restore()
	applyToNodes((*node).start, isolated)
	c.RunFor(2 * time.Minute)
	applyToNodes((*node).stop, slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(isolated, n) }))
	witnesses[0].data.Erase()
	witnesses[0].start()
	owner.start()
	owner.expectBlocked("the former data directories of")
}

func TestWitnessThatHadNotSyncedDoesNotBlockARestore(t *testing.T) {
	c := startCluster(t, 7)
	owner := c.addNode()
	owner.start()
	owner.waitUntilRecovered()
	owner.commitRecords(2)
	keys := owner.keys.TakeBackup()
	if !slices.ContainsFunc(owner.replicator.owner.witnesses, func(w *witness) bool {
		witness := c.findNode(w.id)
		return witness.findCopy(owner) == nil && witness.replicator.service.witnessTable.synced.findEntry(owner.ID).sealedMembership == nil
	}) {
		t.Fatal("every witness has synced the membership")
	}
	applyToNodes((*node).losePower, c.nodes)
	owner.keys.RestoreFiles(keys)
	owner.data.Erase()
	applyToNodes((*node).start, c.nodes)
	owner.expectRecoveryWithoutLoss(2)
}
