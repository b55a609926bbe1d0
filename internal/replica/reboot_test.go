package replica

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
)

// A power loss leaves the log intact, so either way out of the wait must keep every record.
func TestRebootedRelayWithDeadReplicasWaitsAndLosesNothing(t *testing.T) {
	for name, endWait := range map[string]func(owner *node, members []*node){
		"the replicas return": func(_ *node, members []*node) {
			for _, member := range members {
				member.start()
			}
		},
		"the operator overrides": func(owner *node, _ []*node) {
			if err := owner.replicator.AcceptDataLoss(owner.Now()); err != nil {
				owner.failTest("AcceptDataLoss: %v", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 7)
			owner, members := c.nodes[0], c.nodes[0].listMembers()
			owner.commitRecords(5)
			for _, member := range members {
				member.stop()
			}
			owner.losePower()
			for range 2 { // a restart must not forget the reboot
				owner.start()
				owner.expectBlocked("its disk may be an older image")
			}
			endWait(owner, members)
			if owner.expectRecoveryWithin(c.limits.DiscoveryTimeout.Duration + 3*time.Second); len(owner.committed) != 5 {
				t.Fatalf("recovered %d records, expected 5", len(owner.committed))
			}
			owner.commitRecords(1)
			c.waitUntilStable()
		})
	}
}

func TestImageFromBeforeAFailoverWaitsForTheNewPrimary(t *testing.T) {
	owner := startCluster(t, 3).nodes[0]
	owner.commitRecords(5)
	keys, data, members := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.listMembers()
	members[0].stop()
	owner.commitRecords(5)
	members[1].stop()
	owner.keys.RestoreImage(keys)
	owner.data.RestoreImage(data)
	owner.start()
	members[0].start() // the image's primary, which never heard of the failover
	owner.expectBlocked(members[1].Endpoint.String())
	members[1].start()
	if owner.waitUntilRecovered(); len(owner.committed) != 10 {
		t.Fatalf("recovered %d records, expected 10", len(owner.committed))
	}
}

func TestRecentImageWaitsForBothReplicas(t *testing.T) {
	_, owner, _ := startClusterWithWitnesses(t, 14)
	keys, data := owner.keys.TakeBackup(), owner.data.TakeBackup()
	owner.commitRecords(2)
	owner.expectRestoreWaitsForMembers("its disk may be an older image", 7, func() {
		owner.keys.RestoreImage(keys)
		owner.data.RestoreImage(data)
	})
}

func TestRebootDoesNotWaitForRelaysThatLeftEarlier(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	applyToNodes((*node).stop, witnesses[:2], owner.listMembers()[:1])
	c.RunFor(3 * time.Minute)
	owner.losePower()
	owner.start()
	owner.expectRecoveryWithoutLoss(5)
}

func TestRebootEndsOnceAllNamedRelaysHaveAnswered(t *testing.T) {
	_, owner, _ := startClusterWithWitnesses(t, 14)
	owner.losePower()
	owner.start()
	owner.expectRecoveryWithin(time.Second)
}

func TestImageFromBeforeTheFirstCommitWaitsForAReplica(t *testing.T) {
	for name, hasStarted := range map[string]bool{"before the first start": false, "before the first commit": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4)
			owner := c.addNode()
			if hasStarted {
				owner.start()
				c.waitUntil("the term has begun", time.Second, func() bool { return owner.replicator.Status().State == "replicating" })
			}
			keys, data := owner.keys.TakeBackup(), owner.data.TakeBackup()
			owner.start()
			c.waitUntilStable()
			owner.commitRecords(5)
			owner.expectRestoreWaitsForMembers("a replica to make contact", 5, func() {
				owner.keys.RestoreImage(keys)
				owner.data.RestoreImage(data)
			})
		})
	}
}

func (n *node) confirmFirstStart() {
	n.cluster.t.Helper()
	n.expectBlocked("hypermesh confirm-first-start")
	if err := n.replicator.ConfirmFirstStart(n.Now()); err != nil {
		n.failTest("ConfirmFirstStart: %v", err)
	}
}

func TestFirstStartAfterARebootOrACopyNeedsAConfirmation(t *testing.T) {
	for name, interrupt := range map[string]func(*node){
		"reboot": (*node).losePower,
		"copy":   func(n *node) { n.keys.RestoreFiles(n.keys.TakeBackup()) },
	} {
		t.Run(name, func(t *testing.T) {
			n := startCluster(t, 2).addNode()
			interrupt(n)
			n.start()
			n.confirmFirstStart()
			n.expectRecoveryWithoutLoss(0)
		})
	}
}

func TestFalseConfirmationOfAFirstStartIsRefusedOrReported(t *testing.T) {
	c := startCluster(t, 4)
	owner := c.addNode()
	keys, data := owner.keys.TakeBackup(), owner.data.TakeBackup()
	owner.start()
	c.waitUntilStable()
	owner.commitRecords(5)
	applyToNodes((*node).stop, c.nodes)
	c.addNode().start()
	owner.keys.RestoreImage(keys)
	owner.start()
	if owner.expectBlocked("the replicas of the last run"); owner.replicator.ConfirmFirstStart(c.Now()) == nil {
		t.Fatal("ConfirmFirstStart succeeded beside a log with commits")
	}

	owner.keys.RestoreImage(keys)
	owner.data.RestoreImage(data)
	owner.committed = nil
	owner.start()
	owner.confirmFirstStart()
	owner.expectRecoveryWithoutLoss(0)
	applyToNodes((*node).start, c.nodes[:4])
	c.waitUntil("the late tail is reported", time.Minute, func() bool { return owner.replicator.Log().DataLossGeneration() != 0 })
}

// In each case the primary is down, and only one source shows the rollback.
func TestRolledBackImageIsDetectedWithoutThePrimary(t *testing.T) {
	for name, test := range map[string]struct {
		imageAge           time.Duration
		stoppedMemberCount int
		includesKeys       bool
	}{
		"by the commit mark":   {0, 2, false},
		"by the other replica": {2 * commit.LazyFlushInterval, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, _ := startClusterWithWitnesses(t, 14)
			keys, data, members := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.listMembers()[:test.stoppedMemberCount]
			owner.commitRecords(2)
			c.RunFor(test.imageAge)
			applyToNodes((*node).stop, members)
			if owner.data.RestoreImage(data); test.includesKeys {
				owner.keys.RestoreImage(keys)
			}
			owner.start()
			owner.expectBlocked("out of date")
			applyToNodes((*node).start, members)
			owner.expectRecoveryWithoutLoss(7)
		})
	}
}

func TestIdleRelayWritesNothing(t *testing.T) {
	c, owner, _ := startClusterWithWitnesses(t, 6)
	c.RunFor(2 * time.Minute)
	writeCount := owner.keys.WriteCount + owner.data.WriteCount
	if c.RunFor(5 * time.Minute); owner.keys.WriteCount+owner.data.WriteCount != writeCount {
		t.Errorf("%d writes without a commit, expected 0", owner.keys.WriteCount+owner.data.WriteCount-writeCount)
	}
}

func TestRebootedRelayLocatesAReplicaThatMovedAndLostItsCopy(t *testing.T) {
	owner := startCluster(t, 4).nodes[0]
	owner.commitRecords(5)
	moved := owner.listMembers()[1]
	owner.losePower()
	moved.data.Erase()
	moved.restartAtUnknownEndpoint(owner)
	owner.start()
	owner.expectRecoveryWithoutLoss(5)
}

func TestDataImageWaitsForThePrimaryAlthoughAPowerLossUndidTheCommitMark(t *testing.T) {
	c, owner, _ := startClusterWithWitnesses(t, 14)
	data, members := owner.data.TakeBackup(), owner.listMembers()
	owner.commitRecords(1)
	c.RunFor(time.Second)
	applyToNodes((*node).losePower, members, []*node{owner})
	owner.data.RestoreImage(data)
	owner.start()
	owner.expectBlocked(members[0].Endpoint.String())
	applyToNodes((*node).start, members)
	owner.expectRecoveryWithoutLoss(6)
}

func TestEvidenceOutlivesTheReplicaThatReportedIt(t *testing.T) {
	c, owner, _ := startClusterWithWitnesses(t, 14)
	keys, data, members := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.listMembers()
	owner.commitRecords(2)
	c.RunFor(10 * time.Second)
	members[0].stop()
	owner.keys.RestoreImage(keys)
	owner.data.RestoreImage(data)
	owner.start()
	c.RunFor(1500 * time.Millisecond)
	members[1].stop()
	owner.expectBlocked(recovery.ProblemOutdated)
}

// The model check found this. A run that no named relay heard of has a higher term than the next one.
func TestImageOfAnUnknownRunDoesNotOverrideALaterRun(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	named := slices.Concat(owner.listMembers(), witnesses)
	unnamed := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == owner || slices.Contains(named, n) })
	restoreImages := func(keys, data disk.Backup) {
		owner.stop()
		owner.keys.RestoreImage(keys)
		owner.data.RestoreImage(data)
		owner.start()
	}
	earlyKeys, earlyData := owner.keys.TakeBackup(), owner.data.TakeBackup()

	c.Partition(listHosts(named)...)
	owner.ClockSkew = time.Hour
	owner.start()
	c.waitUntil("the run has begun", time.Minute, func() bool {
		return owner.replicator.owner.run.Phase == membership.PhaseRunning && owner.replicator.owner.roster.HasRecordedRun()
	})
	unknownKeys, unknownData := owner.keys.TakeBackup(), owner.data.TakeBackup()
	applyToNodes((*node).stop, unnamed)

	owner.ClockSkew = 0
	restoreImages(earlyKeys, earlyData)
	c.Heal()
	owner.waitUntilRecovered()
	owner.commitRecords(3)

	restoreImages(unknownKeys, unknownData)
	owner.expectRecoveryWithoutLoss(8)
}
