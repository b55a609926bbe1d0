package replica

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
)

const writeQuorum = protocol.ReplicaCount + protocol.WitnessCount - protocol.ReadQuorum + 1

func TestRebootAfterAShutdownNeedsOnlyAReadQuorum(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	owner.shutDown()
	applyToNodes((*node).losePower, c.nodes)
	applyToNodes((*node).start, witnesses[:protocol.ReadQuorum], []*node{owner})
	owner.expectRecoveryWithin(3 * time.Second)
	owner.expectRecoveryWithoutLoss(5)
}

func TestShutdownNeedsNoPeer(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	c.Partition(owner.Host)
	owner.appendRecord(true)
	c.RunFor(5 * time.Minute)
	owner.shutDown()
	applyToNodes((*node).losePower, witnesses[:2], []*node{owner})
	c.Heal()
	owner.start()
	owner.expectRecoveryWithoutLoss(6)
}

func TestWitnessThatLostItsDiskDoesNotVote(t *testing.T) {
	for name, damage := range map[string]func(*disk.Memory){
		"empty":     (*disk.Memory).Erase,
		"file copy": func(data *disk.Memory) { data.RestoreFiles(data.TakeBackup()) },
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startClusterWithWitnesses(t, 14)
			owner.shutDown()
			damage(witnesses[0].data)
			witnesses[0].start()
			witnesses[0].waitUntilRecovered()
			applyToNodes((*node).losePower, c.nodes)
			applyToNodes((*node).start, witnesses[:protocol.ReadQuorum], []*node{owner})
			owner.expectBlocked("any 1 of")
			witnesses[protocol.ReadQuorum].start()
			owner.expectRecoveryWithoutLoss(5)
		})
	}
}

// The two quorums have exactly one relay in common.
func TestImageOfAShutdownDetectsTheNextRun(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	former := owner.listMembers()
	owner.shutDown()
	keys, data := owner.keys.TakeBackup(), owner.data.TakeBackup()
	applyToNodes((*node).stop, former, witnesses[writeQuorum-1:])
	for range 2 { // a restart must not forget the shutdown
		owner.start()
		owner.expectBlocked("this start is recorded by any 1 of")
	}
	witnesses[writeQuorum-1].start()
	owner.waitUntilRecovered()
	owner.commitRecords(5)

	applyToNodes((*node).losePower, c.nodes)
	owner.keys.RestoreImage(keys)
	owner.data.RestoreImage(data)
	applyToNodes((*node).start, former, witnesses[writeQuorum:], []*node{owner})
	owner.expectBlocked("any 1 of")
	witnesses[0].start()
	owner.expectBlocked("the keys directory may be out of date")
	applyToNodes((*node).start, c.nodes)
	owner.expectRecoveryWithoutLoss(10)
}

func TestShutdownDoesNotExcuseAnOlderDataImage(t *testing.T) {
	_, owner, _ := startClusterWithWitnesses(t, 14)
	data, members := owner.data.TakeBackup(), owner.listMembers()
	owner.commitRecords(1)
	owner.shutDown()
	applyToNodes((*node).losePower, members, []*node{owner})
	owner.data.RestoreImage(data)
	owner.start()
	owner.expectBlocked(recovery.ProblemOutdated)
	members[0].start()
	owner.expectRecoveryWithoutLoss(6)
}

func TestOperatorEndsTheWaitForAWriteQuorumWithoutALoss(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	owner.shutDown()
	applyToNodes((*node).stop, witnesses)
	owner.start()
	owner.expectBlocked("this start")
	if err := owner.replicator.AcceptDataLoss(c.Now()); err != nil {
		t.Fatal(err)
	}
	owner.expectRecoveryWithoutLoss(5)
}

// A later image, of a shutdown, may exist.
func TestStartAfterAPowerLossNeedsAWriteQuorum(t *testing.T) {
	_, owner, witnesses := startClusterWithWitnesses(t, 14)
	owner.losePower()
	applyToNodes(func(n *node) { n.data.Latency = time.Hour }, witnesses)
	owner.start()
	owner.expectBlocked("this start")
}

func TestNewcomerDoesNotVote(t *testing.T) {
	_, owner, witnesses := startClusterWithWitnesses(t, 14)
	applyToNodes((*node).stop, owner.listMembers(), witnesses)
	owner.expectBlockedStatus("the change of replicas")
	owner.shutDown()
	owner.losePower()
	applyToNodes((*node).start, witnesses[:protocol.ReadQuorum-1], []*node{owner})
	owner.expectBlocked("any 1 of")
}
