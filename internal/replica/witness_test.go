package replica

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
)

// startClusterWithWitnesses returns the first node once it has all of its witnesses.
func startClusterWithWitnesses(t *testing.T, nodeCount int) (c *cluster, owner *node, witnesses []*node) {
	c = startCluster(t, nodeCount)
	c.RunFor(20 * time.Second)
	owner = c.nodes[0]
	for _, w := range owner.replicator.owner.membership.witnesses {
		if n := c.findNode(w.id); !slices.Contains(owner.listMembers(), n) {
			witnesses = append(witnesses, n)
		}
	}
	owner.commitRecords(5)
	return c, owner, witnesses
}

func applyToNodes(action func(*node), groups ...[]*node) {
	for _, n := range slices.Concat(groups...) {
		action(n)
	}
}

func (n *node) expectRecoveryWithoutLoss(recordCount int) {
	n.cluster.t.Helper()
	if n.waitUntilRecovered(); len(n.committed) != recordCount || n.dataLossGeneration != 0 {
		n.failTest("recovered %d records with loss generation %d, expected %d and 0", len(n.committed), n.dataLossGeneration, recordCount)
	}
}

// Only one witness learns of the successors. The former members report complete copies.
func TestOldKeysWaitForSuccessorsThatNoFormerMemberKnows(t *testing.T) {
	for name, restore := range map[string]func(*disk.Memory, disk.Backup){
		"file copy": (*disk.Memory).RestoreFiles, "disk image": (*disk.Memory).RestoreImage,
	} {
		t.Run(name, func(t *testing.T) {
			_, owner, witnesses := startClusterWithWitnesses(t, 14)
			keys, data := owner.keys.TakeBackup(), owner.data.TakeBackup()
			informed := witnesses[0]
			informed.replicator.Limits.MaxHeldLogs = 0 // so it cannot become a member
			applyToNodes((*node).stop, witnesses[1:])
			former := owner.replaceMembers()
			successors := owner.listMembers()

			applyToNodes((*node).losePower, successors, []*node{informed})
			restore(owner.keys, keys)
			restore(owner.data, data)
			applyToNodes((*node).start, former, witnesses[1:], []*node{owner})
			owner.expectBlocked(informed.Endpoint.String() + ", which may know of later replicas")
			informed.start()
			owner.expectBlocked(successors[0].Endpoint.String() + ", which has not answered")
			applyToNodes((*node).start, successors)
			owner.expectRecoveryWithoutLoss(10)
		})
	}
}

func TestNewcomerCommitsOnlyAfterAWitnessHasSyncedIt(t *testing.T) {
	for name, isRestarted := range map[string]bool{"in one run": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startClusterWithWitnesses(t, 14)
			applyToNodes((*node).stop, owner.listMembers(), witnesses)
			owner.appendRecord(true)
			isWaiting := func() bool { return owner.replicator.owner.announcementDeadline != 0 }
			if c.waitUntil("a newcomer has the log", time.Minute, isWaiting); isRestarted {
				owner.start()
				c.waitUntil("a newcomer has the log again", time.Minute, isWaiting)
			}
			isCommitted := func() bool { return owner.getLog().Committed() == owner.getLog().End() }
			if c.RunFor(time.Second); isCommitted() {
				t.Fatal("a record was committed on a primary that the earlier membership does not lead to")
			}
			witnesses[0].start()
			c.waitUntil("the record is committed", time.Second, isCommitted)
		})
	}
}

func TestRelayWithoutMembersAndWitnessesCommitsAndAnnouncesLater(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	keys, former := owner.keys.TakeBackup(), owner.listMembers()
	applyToNodes((*node).stop, former, witnesses)
	if owner.commitRecords(5); owner.replicator.counters.unannouncedFailovers.Value != 1 {
		t.Fatalf("expected 1 unannounced failover; counters: %v", owner.Counters.Values())
	}
	c.RunFor(2 * time.Minute)
	witnesses[0].start()
	c.RunFor(time.Second)

	successors := owner.listMembers()
	applyToNodes((*node).stop, successors)
	owner.keys.RestoreFiles(keys)
	owner.data.Erase()
	applyToNodes((*node).start, former, witnesses, []*node{owner})
	owner.expectBlocked(successors[0].Endpoint.String())
}

func TestKeysFromBeforeTheFirstStartWaitForAReplica(t *testing.T) {
	for name, hasState := range map[string]bool{"with state": true, "without state": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4)
			owner, keys := c.addNode(), disk.Backup{}
			if hasState {
				keys = owner.keys.TakeBackup()
			}
			owner.start()
			c.waitUntilStable()
			owner.commitRecords(5)
			members := owner.listMembers()
			applyToNodes((*node).stop, members)
			owner.keys.RestoreFiles(keys)
			owner.data.Erase()
			owner.start()
			owner.expectBlocked("a replica to make contact")
			applyToNodes((*node).start, members)
			owner.expectRecoveryWithoutLoss(5)
		})
	}
}

func TestFirstStartAfterACopyOrRebootNeedsTheOperator(t *testing.T) {
	c := startCluster(t, 2)
	rebooted, copied := c.addNode(), c.addNode()
	rebooted.losePower()
	copied.keys.RestoreFiles(copied.keys.TakeBackup())
	for _, n := range []*node{rebooted, copied} {
		n.start()
		n.expectBlocked("if this relay has never run")
		if err := n.replicator.AcceptDataLoss(c.Now()); err != nil {
			t.Fatal(err)
		}
		n.waitUntilRecovered()
	}
}

func TestMovedRelayDoesNotWaitForAWitnessThatLeftEarlier(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	witnesses[0].stop()
	c.RunFor(3 * time.Minute)
	owner.stop()
	owner.ChangeEndpoint()
	owner.keys.RestoreFiles(owner.keys.TakeBackup())
	owner.data.Erase()
	owner.start()
	owner.expectRecoveryWithoutLoss(5)
}

func TestRebootedRelayLocatesAWitnessAtANewEndpoint(t *testing.T) {
	_, owner, witnesses := startClusterWithWitnesses(t, 6)
	owner.losePower()
	owner.nonNeighbour, witnesses[0].nonNeighbour = witnesses[0], owner
	witnesses[0].ChangeEndpoint()
	witnesses[0].start()
	owner.start()
	owner.expectRecoveryWithoutLoss(5)
}
