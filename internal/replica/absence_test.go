package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

// listOtherRelays returns the named relays of n other than its primary: the second replica first.
func (n *node) listOtherRelays() (others []*node) {
	current := n.getMembership()
	for _, relay := range current.ListDistinctRelays() {
		if relay.ID != current.Primary {
			others = append(others, n.cluster.findNode(relay.ID))
		}
	}
	return others
}

// The backup names other replicas than the last membership, and the two relays leave with the machine, so they state nothing.
func TestRestoreOfOldKeysToleratesAnyTwoAbsentRelays(t *testing.T) {
	for first := range protocol.ReplicaCount + protocol.WitnessCount - 1 {
		t.Run(fmt.Sprint("first=", first), func(t *testing.T) {
			t.Parallel()
			c, owner, _ := startClusterWithWitnesses(t, 14)
			keys := owner.keys.TakeBackup()
			applyToNodes((*node).start, owner.replaceMembers())
			c.RunFor(20 * time.Second)
			owner.commitRecords(1)
			others := owner.listOtherRelays()
			applyToNodes((*node).losePower, []*node{owner, others[first], others[(first+1)%len(others)]})
			owner.keys.RestoreFiles(keys)
			owner.data.Erase()
			owner.start()
			owner.expectRecoveryWithoutLoss(11)
			owner.commitRecords(1)
		})
	}
}

func TestRestoreWaitsForThePrimaryAndForAThirdRelay(t *testing.T) {
	for name, chooseAbsent := range map[string]func(owner *node) []*node{
		"primary":     func(owner *node) []*node { return owner.listMembers()[:1] },
		"third relay": func(owner *node) []*node { return owner.listOtherRelays()[:3] },
	} {
		t.Run(name, func(t *testing.T) {
			_, owner, _ := startClusterWithWitnesses(t, 14)
			absent := chooseAbsent(owner)
			owner.restoreKeysOnNewDisk()
			applyToNodes((*node).stop, absent)
			owner.start()
			owner.expectBlocked(absent[0].Endpoint.String())
			absent[0].start()
			owner.expectRecoveryWithoutLoss(5)
		})
	}
}

func TestRelayThatLeftAStatementDoesNotCountAsAbsent(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	owner.restoreKeysOnNewDisk()
	applyToNodes((*node).stop, witnesses[:2])
	c.RunFor(outageDuration)
	applyToNodes((*node).stop, witnesses[2:4])
	owner.start()
	owner.expectRecoveryWithoutLoss(5)
}

// The relays that alone know of the failover must not all be among those that a restore may go on without.
func TestFailoverNeedsThreeRelaysOfWhichARestoreHearsOne(t *testing.T) {
	for name, restore := range restoreMethods {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startClusterWithWitnesses(t, 14)
			keys, data, members := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.listMembers()
			applyToNodes((*node).stop, members[:1], witnesses[1:])
			owner.appendRecord(true)
			if owner.expectBlockedStatus("the change of replicas is recorded by any 3 of"); len(owner.pending) != 1 {
				t.Fatal("a record was committed on a primary that only two relays know")
			}
			witnesses[1].start()
			owner.commitRecords(1)

			applyToNodes((*node).stop, c.nodes)
			restore(owner.keys, keys)
			restore(owner.data, data)
			applyToNodes((*node).start, members[:1], witnesses[1:], []*node{owner})
			owner.expectBlocked("which has not answered")
			applyToNodes((*node).start, c.nodes[1:])
			owner.expectRecoveryWithoutLoss(7)
		})
	}
}

// Until a failover is confirmed, the former primary gets every commit, so a restore that hears of none is complete.
func TestUnconfirmedFailoverCommitsOnBothPrimaries(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	members := owner.listMembers()
	applyToNodes((*node).stop, witnesses)
	members[0].Pause()
	owner.appendRecord(true)
	c.waitUntil("the primary changes", time.Second, func() bool { return owner.listMembers()[0] == members[1] })
	members[0].Resume()
	owner.commitRecords(3)
	if held := members[0].findCopy(owner); held.Synced() < owner.getLog().Committed() {
		t.Fatalf("the former primary has synced %d, expected %d", held.Synced(), owner.getLog().Committed())
	}
}

func TestShrinkingNetworkLowersTheTolerance(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 11)
	applyToNodes((*node).stop, witnesses[1:])
	c.RunFor(3 * time.Minute)
	if current := owner.getMembership(); current.GetBindingTolerance() != 0 || len(current.ListDistinctRelays()) != 3 {
		t.Fatalf("the membership names %d relays with a tolerance of %d, expected 3 and no tolerance", len(current.ListDistinctRelays()), current.GetBindingTolerance())
	}
	applyToNodes((*node).stop, slices.Concat(owner.listMembers()[:1], witnesses))
	owner.commitRecords(1)
}

// Failovers in partitions alternate with restores of any earlier keys, from which random relays are absent.
func TestRandomRestoresWithAbsentRelays(t *testing.T) {
	runSeeds(t, func(f *faultInjector) {
		f.addNodes(13 - len(f.nodes))
		applyToNodes(func(n *node) { n.writeInterval = 0 }, f.nodes)
		f.waitUntilStable()
		owner := f.nodes[0]
		for range 8 {
			f.RunFor(10 * time.Second)
			f.takeBackups(owner)
			f.partitionRandomly(6 + f.Random.IntN(6))
			f.startWrites(owner)
			f.RunFor(f.chooseDuration(16*time.Second) + time.Second)
			owner.stop()
			owner.keys.RestoreFiles(f.keysBackups[owner][1+f.Random.IntN(len(f.keysBackups[owner])-1)])
			owner.data.Erase()
			f.partitionRandomly(f.Random.IntN(5))
			owner.start()
			f.RunFor(30 * time.Second)
			if f.Heal(); !f.RunUntil(time.Minute, func() bool { return owner.isRecovered }) && owner.replicator.Err() != nil {
				owner.start() // it has heard of an unfinished start with a later term
			}
			f.waitUntilStable()
		}
		if owner.dataLossGeneration != 0 {
			owner.failTest("a data loss was reported")
		}
	})
}

func TestWitnessThatMissedItsAnnouncementDoesNotDelayAStart(t *testing.T) {
	c, owner, _ := startClusterWithWitnesses(t, 10)
	added := c.addNode()
	added.start()
	c.waitUntil("the new relay is named", time.Minute, func() bool { return owner.getMembership().HasRelay(added.ID) })
	applyToNodes((*node).losePower, []*node{added, owner})
	applyToNodes((*node).start, []*node{added, owner})
	owner.expectRecoveryWithin(5 * time.Second)
}

// A relay that answers from a lost disk counts as absent, so it cannot stand in for the third that knows of a failover.
func TestLostDiskAndTwoAbsentRelaysThatHideAFailoverBlockARestore(t *testing.T) {
	for name, restore := range restoreMethods {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startClusterWithWitnesses(t, 14)
			keys, data, members := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.listMembers()
			applyToNodes((*node).stop, members[:1], witnesses[2:])
			owner.commitRecords(1)

			applyToNodes((*node).stop, c.nodes)
			restore(owner.keys, keys)
			restore(owner.data, data)
			witnesses[1].data.Erase()
			applyToNodes((*node).start, members[:1], witnesses[1:], []*node{owner})
			owner.expectBlocked("only accepting data loss")
			applyToNodes((*node).start, members[1:], witnesses[:1])
			owner.expectRecoveryWithoutLoss(6)
		})
	}
}

// Only established relays confirm a failover, so one that joins within a burst must not wait for a lazy announcement.
func TestFailoverCountsRelaysThatJoinedJustBeforeAPartition(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed)
			c.addNodes(9)
			c.waitUntilStable()
			owner := c.nodes[0]
			c.waitUntil("the tolerance is 2", time.Minute, func() bool { return owner.getMembership().AbsenceTolerance == 2 })
			firstRelays := owner.listOtherRelays()
			c.addNodes(2)
			c.waitUntil("the added relays are linked", time.Minute, func() bool { return len(owner.getMembership().ListDistinctRelays()) == 10 })
			c.RunFor(500 * time.Millisecond)

			// The primary and five of the first witnesses leave, so the failover needs an added relay.
			applyToNodes((*node).stop, slices.Concat(owner.listMembers()[:1], firstRelays[1:6]))
			owner.commitRecords(1)
		})
	}
}
