package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// restoreWithMemory returns a node whose process is in the state before continueRun, in a cluster
// whose other disks are in the state after it. Two clusters with one seed are equal until then.
func restoreWithMemory(t *testing.T, continueRun func(owner *node)) (restored, original *node) {
	_, original, _ = startClusterWithWitnesses(t, 8)
	c, restored, _ := startClusterWithWitnesses(t, 8)
	original.lastSerial = 100
	continueRun(original)
	original.cluster.RunFor(10 * time.Second)
	for index, peer := range c.nodes[1:] {
		source := original.cluster.nodes[1+index]
		peer.stop()
		peer.keys.RestoreImageWithoutReboot(source.keys.TakeBackup())
		peer.data.RestoreImageWithoutReboot(source.data.TakeBackup())
		peer.generation, peer.committed = source.generation, source.committed
	}
	return restored, original
}

// restartAfterRollback expects the recovered log to have the committed records of original.
func (n *node) restartAfterRollback(original *node) {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the relay stops", time.Minute, func() bool { return n.replicator.Err() != nil })
	if err := n.replicator.Err(); !errors.Is(err, ErrRolledBack) {
		n.failTest("Err returned %v, expected ErrRolledBack", err)
	}
	n.committed, n.lastSerial = slices.Clone(original.committed), 1000
	n.start()
	if n.waitUntilRecovered(); len(n.lost) > 0 {
		n.failTest("%d records of the other branch are lost", len(n.lost))
	}
	n.commitRecords(1)
	n.cluster.waitUntilStable()
}

func TestRestoreWithMemoryLosesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		continueRun    func(*node)
		newRecordCount int
	}{
		"idle":                  {func(n *node) { n.commitRecords(5) }, 0},
		"shorter local branch":  {func(n *node) { n.commitRecords(20) }, 2},
		"longer local branch":   {func(n *node) { n.commitRecords(2) }, 20},
		"trimmed other branch":  {func(n *node) { n.commitRecords(300); n.trimRecords(300); n.commitRecords(1) }, 2},
		"replicas have changed": {func(n *node) { n.commitRecords(2); n.replaceMembers() }, 20},
	} {
		t.Run(name, func(t *testing.T) {
			owner, original := restoreWithMemory(t, test.continueRun)
			for range test.newRecordCount {
				owner.appendRecord(true)
			}
			applyToNodes((*node).start, owner.cluster.nodes[1:])
			owner.trims, owner.committedSerial = original.trims, original.committedSerial
			if owner.restartAfterRollback(original); owner.dataLossGeneration != 0 {
				t.Fatal("a data loss was reported")
			}
		})
	}
}

func TestCommitsOfBothBranchesSurviveAndALossIsReported(t *testing.T) {
	owner, original := restoreWithMemory(t, func(n *node) { n.commitRecords(5) })
	members := owner.listMembers()
	applyToNodes((*node).start, slices.DeleteFunc(slices.Clone(owner.cluster.nodes[1:]), func(n *node) bool { return slices.Contains(members, n) }))
	owner.sharedSerial = 2 // which precedes both branches
	owner.commitRecords(3)
	owner.cluster.RunFor(5 * time.Second)
	applyToNodes((*node).start, members)
	owner.restartAfterRollback(original)
	owner.cluster.RunFor(longerCopyTimeout + time.Second)
	for serial := uint64(6); serial <= 8; serial++ {
		if owner.lateRecords[serial] == 0 || owner.dataLossGeneration == 0 {
			t.Fatalf("late records %v with loss generation %d, expected records 6 to 8 and a loss", owner.lateRecords, owner.dataLossGeneration)
		}
	}
}

func TestRestoreWithMemoryRepeatsNoNonce(t *testing.T) {
	o := startCluster(t, 2).nodes[0].replicator.owner
	salts := map[uint32]bool{}
	for _, record := range []string{"first", "other"} {
		for _, commitLag := range []uint32{0, 1} {
			sealed := o.keyring.SealRecord(nil, sealedlog.Header{Term: o.run.Term, CommitLag: commitLag}, 100, []byte(record))
			salts[sealedlog.ParseHeader(sealed).Salt] = true
		}
	}
	if len(salts) != 4 {
		t.Fatalf("4 records at one position have %d salts", len(salts))
	}
}

func TestUnprovenBranchDoesNotStopTheRelay(t *testing.T) {
	c := startCluster(t, 2)
	owner := c.nodes[0]
	owner.commitRecords(5)
	held := c.nodes[1].findCopy(owner)
	last, _ := held.Read(owner.committed[4].position)
	held.Append(slices.Clone(last)) // authentic only at its own position
	held.ScheduleSync(c.Now())
	owner.sendFrame(c.nodes[1], protocol.FetchFrame{From: store.MaxPosition - 1, Limit: store.MaxPosition}.AppendTo(protocol.BeginFrame(nil, protocol.KindFetch, 100))) // ends the stream
	owner.commitRecords(1)
	if err := owner.replicator.Err(); err != nil || held.End() != owner.getLog().End() {
		t.Fatalf("Err returned %v, and the copy ends at %d", err, held.End())
	}
}
