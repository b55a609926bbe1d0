package replica

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
	"mosaiccommons.example/hypermesh/internal/store"
)

// memoryMarks implements VolatileMarks for one node.
type memoryMarks struct {
	data      *disk.Memory
	positions map[memoryMarkKey]store.Position
}

type memoryMarkKey struct {
	bootID uint64
	relay  identity.RelayID
}

func (m memoryMarks) GetPosition(relay identity.RelayID) store.Position {
	return m.positions[memoryMarkKey{m.data.BootID(), relay}]
}

func (m memoryMarks) SetPosition(relay identity.RelayID, position store.Position) {
	m.positions[memoryMarkKey{m.data.BootID(), relay}] = position
}

// replaceMarks gives the next start of n empty marks, as a new container does.
func (n *node) replaceMarks() {
	n.machine.VolatileMarks = memoryMarks{n.data, map[memoryMarkKey]store.Position{}}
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

func TestRollbackOfOnlyTheKeysIsDetected(t *testing.T) {
	for name, passTime := range map[string]func(*node){
		"across a change of membership": func(owner *node) { owner.replaceMembers() },
		"across a write of the mark":    func(owner *node) { owner.commitRecords(1); owner.cluster.RunFor(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c, owner := startOwnerWithMarks(t, 14)
			owner.commitRecords(1)
			keys := owner.keys.TakeBackup()
			passTime(owner)
			owner.commitRecords(1)
			applyToNodes((*node).stop, c.nodes)
			owner.keys.RestoreImageWithoutReboot(keys)
			owner.start()
			c.RunFor(time.Second)
			if state := owner.replicator.owner.directories.Keys; state != recovery.KeysStale {
				t.Errorf("the state of the keys is %d, expected KeysStale", state)
			}
		})
	}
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
			f.waitUntil("the log is open", time.Second, func() bool {
				return !owner.replicator.IsVerifying() && owner.replicator.owner.run.Phase < membership.PhaseRunning
			})
			if o := owner.replicator.owner; o.directories.HasRollbackEvidence() || o.directories.MayMembershipBeStale() {
				owner.failTest("the start suspects a rollback: %+v", o.directories)
			}
			f.RunFor(f.chooseDuration(8 * time.Second))
		}
		f.waitUntilStable()
	})
}

// Starts are killed in every phase, and some lose the data directory.
func TestRandomKillsOfRestoresLeaveTheKeysCurrent(t *testing.T) {
	runSeeds(t, func(f *faultInjector) {
		owner := f.nodes[0]
		f.waitUntilStable()
		owner.replaceMarks()
		for range 60 {
			if owner.stop(); f.Random.IntN(2) == 0 {
				owner.data.Erase()
			}
			owner.start()
			f.waitUntil("the log is open", time.Second, func() bool { return !owner.replicator.IsVerifying() })
			if owner.replicator.owner.directories.Keys == recovery.KeysStale {
				owner.failTest("the start suspects a rollback of the keys: %+v", owner.replicator.owner.directories)
			}
			f.RunFor(f.chooseDuration(2 * time.Second))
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
		"sole primary, disk image":  {1, (*disk.Memory).RestoreImage},
		"two witnesses, file copy":  {2, (*disk.Memory).RestoreFiles},
		"two witnesses, disk image": {2, (*disk.Memory).RestoreImage},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startIntolerantCluster(t, 14)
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
	c, owner, witnesses := startIntolerantCluster(t, 14)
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
	if !slices.ContainsFunc(owner.replicator.owner.roster.ListWitnesses(), func(w *membership.Witness) bool {
		stored := c.findNode(w.ID).describeOwner(owner)
		return stored.Log == nil && !stored.IsSynced
	}) {
		t.Fatal("every witness has synced the membership")
	}
	applyToNodes((*node).losePower, c.nodes)
	owner.keys.RestoreFiles(keys)
	owner.data.Erase()
	applyToNodes((*node).start, c.nodes)
	owner.expectRecoveryWithoutLoss(2)
}

// restoreKeysOnNewDisk stops n, and leaves it with only a file copy of its keys directory.
func (n *node) restoreKeysOnNewDisk() {
	n.stop()
	n.keys.RestoreFiles(n.keys.TakeBackup())
	n.data.Erase()
}

func TestFailedDiskOfASolePrimaryBlocksARestore(t *testing.T) {
	for name, prepareFault := range map[string]func(*node) func(){
		"new disk": func(n *node) func() { return n.restoreKeysOnNewDisk },
		"snapshot": (*node).takeSnapshot,
		"image of the data directory": func(n *node) func() {
			data := n.data.TakeBackup()
			return func() { n.data.RestoreImage(data) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startIntolerantCluster(t, 14)
			witnesses[0].replaceMarks()
			witnesses[0].start()
			c.RunFor(20 * time.Second)
			former, keys, injectFault := owner.listMembers(), owner.keys.TakeBackup(), prepareFault(witnesses[0])
			applyToNodes((*node).stop, former, witnesses[1:])
			owner.commitRecords(5)
			applyToNodes((*node).stop, c.nodes)
			injectFault()
			owner.keys.RestoreFiles(keys)
			owner.data.Erase()
			applyToNodes((*node).start, former, witnesses, []*node{owner})
			owner.expectBlocked("the former data directories of")
		})
	}
}

func TestSnapshotRollbackOfAnIdlePrimaryBlocksARestore(t *testing.T) {
	c, primary := startOwnerWithMarks(t, 2)
	owner := c.nodes[1]
	c.RunFor(time.Minute)
	keys, rollBack := owner.keys.TakeBackup(), primary.takeSnapshot()
	owner.commitRecords(1)
	owner.stop()
	rollBack()
	owner.keys.RestoreFiles(keys)
	owner.data.Erase()
	applyToNodes((*node).start, c.nodes)
	owner.expectBlocked("has lost part or all of its copy")
}

func TestWitnessesThatKeptTheirKeysDoNotBlockARestore(t *testing.T) {
	for _, nodeCount := range []int{5, 14} {
		_, owner, witnesses := startClusterWithWitnesses(t, nodeCount)
		owner.restoreKeysOnNewDisk()
		applyToNodes(func(n *node) { n.stop(); n.data.Erase(); n.start() }, witnesses)
		owner.start()
		owner.expectRecoveryWithoutLoss(5)
	}
}

func TestWitnessThatLeftAStatementDoesNotBlockARestore(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	keys := owner.keys.TakeBackup()
	witnesses[0].losePower() // so that the backup lacks the secret of its statement
	witnesses[0].start()
	c.RunFor(time.Minute)
	owner.stop()
	c.RunFor(2 * time.Minute)
	witnesses[0].restoreKeysOnNewDisk()
	owner.keys.RestoreFiles(keys)
	owner.data.Erase()
	applyToNodes((*node).start, []*node{witnesses[0], owner})
	owner.expectRecoveryWithoutLoss(5)
}

// Any later run has given its term to all but five named relays.
func TestKeysOfACleanShutdownTolerateLostDisksShortOfAWriteQuorum(t *testing.T) {
	for _, test := range []struct{ nodeCount, lostCount int }{{5, 2}, {14, 4}, {14, 5}} {
		c, owner, witnesses := startClusterWithWitnesses(t, test.nodeCount)
		owner.shutDown()
		applyToNodes(func(n *node) { n.restoreKeysOnNewDisk(); n.start() }, witnesses[:test.lostCount])
		c.RunFor(time.Second)
		owner.restoreKeysOnNewDisk()
		if owner.start(); test.lostCount < 5 {
			owner.expectRecoveryWithoutLoss(5)
		} else {
			owner.expectBlocked("the former data directories of")
		}
	}
}

func TestMembershipOfASmallNetworkRecordsEveryDiskID(t *testing.T) {
	c := startCluster(t, 4)
	c.RunFor(time.Minute)
	late := c.addNode()
	late.data.Latency = time.Second // so that links precede its stamp
	late.start()
	c.RunFor(time.Minute)
	for _, n := range c.nodes {
		current := n.getMembership()
		for _, relay := range current.ListRelays() {
			if current.GetSecret(relay.ID).GetDiskID() == (protocol.DiskID{}) {
				t.Errorf("node %d has no disk ID of node %d", n.Index, c.findNode(relay.ID).Index)
			}
		}
	}
}
