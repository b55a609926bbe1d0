package replica

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// startClusterWithWitnesses returns the first node once it has all of its witnesses.
func startClusterWithWitnesses(t *testing.T, nodeCount int) (c *cluster, owner *node, witnesses []*node) {
	return startClusterWithTolerance(t, nodeCount, protocol.MaxAbsenceTolerance)
}

// startIntolerantCluster is startClusterWithWitnesses for relays that fail over with one named relay, and whose restores need all.
func startIntolerantCluster(t *testing.T, nodeCount int) (c *cluster, owner *node, witnesses []*node) {
	return startClusterWithTolerance(t, nodeCount, 0)
}

func startClusterWithTolerance(t *testing.T, nodeCount, maxAbsentRelays int) (c *cluster, owner *node, witnesses []*node) {
	c = newCluster(t, 1)
	c.limits.MaxAbsentRelays = maxAbsentRelays
	c.addNodes(nodeCount)
	c.waitUntilStable()
	c.RunFor(20 * time.Second)
	owner = c.nodes[0]
	for _, w := range owner.getMembership().Witnesses {
		if n := c.findNode(w.ID); !slices.Contains(owner.listMembers(), n) {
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

// expectRestoreWaitsForMembers calls restore while n's members are stopped. n must then block for
// reason, and recover recordCount records once they return.
func (n *node) expectRestoreWaitsForMembers(reason string, recordCount int, restore func()) {
	n.cluster.t.Helper()
	members := n.listMembers()
	applyToNodes((*node).stop, members)
	restore()
	n.start()
	n.expectBlocked(reason)
	applyToNodes((*node).start, members)
	n.expectRecoveryWithoutLoss(recordCount)
}

var restoreMethods = map[string]func(*disk.Memory, disk.Backup){
	"file copy":     (*disk.Memory).RestoreFiles,
	"changed files": (*disk.Memory).RestoreChangedFiles,
	"disk image":    (*disk.Memory).RestoreImage,
}

// One witness learns of the successors. The former members report complete copies.
func TestOldKeysWaitForSuccessorsThatNoFormerMemberKnows(t *testing.T) {
	for name, restore := range restoreMethods {
		t.Run(name, func(t *testing.T) {
			_, owner, witnesses := startIntolerantCluster(t, 14)
			keys, data := owner.keys.TakeBackup(), owner.data.TakeBackup()
			informed, uninformed := witnesses[:1], witnesses[1:]
			informed[0].replicator.env.Limits.MaxHeldLogs = 0 // so it cannot become a member
			applyToNodes((*node).stop, uninformed)
			former := owner.replaceMembers()
			successors := owner.listMembers()

			applyToNodes((*node).losePower, successors, informed)
			restore(owner.keys, keys)
			restore(owner.data, data)
			applyToNodes((*node).start, former, uninformed, []*node{owner})
			owner.expectBlocked(informed[0].Endpoint.String() + ", which may know of later replicas")
			informed[0].start()
			owner.expectBlocked(successors[0].Endpoint.String() + ", which has not answered")
			applyToNodes((*node).start, successors)
			owner.expectRecoveryWithoutLoss(10)
		})
	}
}

func TestKeysOfStateVersion1WaitForWitnessesOnlyAfterARestore(t *testing.T) {
	c, owner, witnesses := startIntolerantCluster(t, 14)
	register, encoded, err := store.OpenRegister(owner.keys, stateName)
	if err != nil {
		t.Fatal(err)
	}
	register.Write(slices.Concat([]byte{1}, encoded[1:1+3*8], encoded[1+6*8:]), func(clock.Instant, error) {})
	c.RunFor(time.Second)
	keys, data := owner.keys.TakeBackup(), owner.data.TakeBackup()
	witnesses[0].stop()
	owner.start()
	owner.expectRecoveryWithin(time.Second)

	owner.keys.RestoreChangedFiles(keys)
	owner.data.RestoreChangedFiles(data)
	owner.start()
	owner.expectBlocked(witnesses[0].Endpoint.String())
}

func TestNewcomerCommitsOnlyAfterAWitnessHasSyncedIt(t *testing.T) {
	for name, isRestarted := range map[string]bool{"in one run": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startIntolerantCluster(t, 14)
			applyToNodes((*node).stop, owner.listMembers(), witnesses)
			owner.appendRecord(true)
			isWaiting := func() bool { return owner.replicator.owner.roster.IsFailoverBlocked() }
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

func TestRelayWithoutMembersAndWitnessesCommitsOnlyOnceOneReturns(t *testing.T) {
	_, owner, witnesses := startIntolerantCluster(t, 14)
	keys, former := owner.keys.TakeBackup(), owner.listMembers()
	applyToNodes((*node).stop, former, witnesses)
	owner.appendRecord(true)
	if owner.expectBlockedStatus("the change of replicas"); len(owner.pending) != 1 {
		t.Fatal("a record was committed on a primary that the earlier membership does not lead to")
	}
	witnesses[0].restartAtUnknownEndpoint(owner)
	owner.commitRecords(4)

	successors := slices.DeleteFunc(owner.listMembers(), func(n *node) bool { return !n.isAlive })
	applyToNodes((*node).stop, successors)
	owner.keys.RestoreFiles(keys)
	owner.data.Erase()
	applyToNodes((*node).start, former, witnesses[1:], []*node{owner})
	owner.expectBlocked(successors[0].ID.Tag().String())
	applyToNodes((*node).start, successors)
	owner.expectRecoveryWithoutLoss(10)
}

func TestLogStaysWithASoleWitnessUntilASecondOneReturns(t *testing.T) {
	c, owner, witnesses := startIntolerantCluster(t, 14)
	keys, data, former := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.listMembers()
	applyToNodes((*node).stop, former, witnesses[1:])
	owner.commitRecords(1)
	c.RunFor(5 * time.Minute)
	witnesses[0].stop()
	witnesses[0].data.Erase()
	owner.expectBlockedStatus("the change of replicas")
	witnesses[1].start()
	owner.commitRecords(1)
	c.RunFor(time.Second) // until it stores that it is the primary, a second failed disk needs the operator

	applyToNodes((*node).stop, c.nodes)
	owner.keys.RestoreImage(keys)
	owner.data.RestoreImage(data)
	applyToNodes((*node).start, former, witnesses[:1], witnesses[2:], []*node{owner})
	owner.expectBlocked(witnesses[1].Endpoint.String())
	applyToNodes((*node).start, c.nodes)
	owner.expectRecoveryWithoutLoss(7)
}

func TestOperatorEndsTheWaitOfARunningRelayWithoutALoss(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	applyToNodes((*node).stop, owner.listMembers(), witnesses)
	owner.expectBlockedStatus("the change of replicas")
	if err := owner.replicator.AcceptDataLoss(c.Now()); err != nil {
		t.Fatal(err)
	}
	owner.commitRecords(1)
	owner.start()
	owner.expectRecoveryWithoutLoss(6)
}

func TestEveryWitnessCanConfirmAfterARestart(t *testing.T) {
	for index := range protocol.WitnessCount {
		_, owner, witnesses := startIntolerantCluster(t, 14)
		applyToNodes((*node).stop, owner.listMembers(), slices.Delete(witnesses, index, index+1))
		owner.start()
		owner.expectRecoveryWithoutLoss(5)
	}
}

func TestWitnessThatEvictedTheMembershipDoesNotVouch(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	owner.losePower()
	c.RunFor(5 * time.Minute)
	for index := range 200 {
		witnesses[0].receiveExtraMembership(index, protocol.KindAnnounce)
	}
	c.RunFor(time.Second)
	applyToNodes((*node).start, witnesses[:1], []*node{owner})
	owner.expectBlocked(witnesses[0].Endpoint.String())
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
			owner.expectRestoreWaitsForMembers("a replica to make contact", 5, func() {
				owner.keys.RestoreFiles(keys)
				owner.data.Erase()
			})
		})
	}
}

func TestFirstCommitCanBeRestoredWithoutTheOperator(t *testing.T) {
	c := startCluster(t, 2)
	c.Conditions.Latency = 40 * time.Millisecond
	owner := c.addNode()
	keys := owner.keys.TakeBackup()
	owner.start()
	owner.waitUntilRecovered()
	applyToNodes((*node).stop, c.nodes)
	owner.keys.RestoreChangedFiles(keys)
	owner.data.Erase()
	applyToNodes((*node).start, c.nodes)
	owner.expectRecoveryWithoutLoss(0)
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

// passiveLinks starts no handshake.
type passiveLinks struct{ link.Links }

func (passiveLinks) Connect(clock.Instant, netip.AddrPort, identity.RelayID) {}

// restartAtUnknownEndpoint leaves owner no way to find n but to ask its peers.
func (n *node) restartAtUnknownEndpoint(owner *node) {
	owner.nonNeighbour, n.nonNeighbour = n, owner
	n.wrapLinks = func(links link.Links) link.Links { return passiveLinks{links} }
	n.ChangeEndpoint()
	n.start()
}

func TestRebootedRelayLocatesAWitnessAtANewEndpoint(t *testing.T) {
	_, owner, witnesses := startClusterWithWitnesses(t, 6)
	owner.losePower()
	witnesses[0].restartAtUnknownEndpoint(owner)
	owner.start()
	owner.expectRecoveryWithoutLoss(5)
}

func TestNewRelayCommitsWithoutItsFirstReplicas(t *testing.T) {
	c := newCluster(t, 1)
	c.addNodes(3)
	owner := c.nodes[0]
	owner.waitUntilRecovered()
	owner.commitRecords(1)
	c.addNodes(5)
	c.RunFor(1500 * time.Millisecond)
	applyToNodes((*node).stop, c.nodes[1:3])
	owner.commitRecords(1)
}

func TestWitnessThatNoPeerCanLocateMakesContact(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	owner.losePower()
	c.RunFor(time.Minute)
	moved := witnesses[0]
	for _, n := range c.nodes[1:] {
		if n != moved {
			c.Cut(n.Host, moved.Host)
			c.Cut(moved.Host, n.Host)
		}
	}
	owner.nonNeighbour, moved.nonNeighbour = moved, owner
	moved.ChangeEndpoint()
	moved.start()
	c.RunFor(5 * time.Minute)
	owner.start()
	owner.expectRecoveryWithin(15 * time.Second)
}

func TestFormerWitnessIsDismissed(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	witnesses[0].stop()
	c.RunFor(3 * time.Minute)
	witnesses[0].start()
	if c.RunFor(10 * time.Second); witnesses[0].describeOwner(owner).IsNamed {
		t.Fatal("the former witness still dials the owner")
	}
}

// At a cold start, thousands of relays have only a bootstrap relay and their primary as peers.
func TestFullWitnessDoesNotKeepLaterRelaysUnconfirmed(t *testing.T) {
	c := newCluster(t, 1)
	c.Conditions.Latency = 40 * time.Millisecond
	full, primary, owner := c.addNode(), c.addNode(), c.addNode()
	// The owner does not learn that full has no space before it has named it.
	full.wrapLinks = func(links link.Links) link.Links { return &firstHelloFilter{Links: links} }
	c.limits.MaxWitnessedLogs, c.limits.MaxHeldLogs = 0, 0
	full.start()
	c.limits.MaxWitnessedLogs, c.limits.MaxHeldLogs = host.DefaultLimits().MaxWitnessedLogs, host.DefaultLimits().MaxHeldLogs
	applyToNodes((*node).start, []*node{primary, owner})
	owner.waitUntilRecovered()
	owner.commitRecords(5)
	c.addNodes(12)
	c.RunFor(20 * time.Second)
	if established := owner.getMembership().ListEstablished(); len(established) != protocol.ReplicaCount+protocol.WitnessCount {
		t.Errorf("%d relays are established, expected %d", len(established), protocol.ReplicaCount+protocol.WitnessCount)
	}
	applyToNodes((*node).stop, owner.listMembers())
	owner.commitRecords(5)
}

// firstHelloFilter drops the first hello frame to each peer.
type firstHelloFilter struct {
	link.Links
	greeted []link.Peer
}

func (f *firstHelloFilter) Send(now clock.Instant, peer link.Peer, frame []byte) bool {
	if protocol.FrameKind(frame[1]) == protocol.KindHello && !slices.Contains(f.greeted, peer) {
		f.greeted = append(f.greeted, peer)
		return true
	}
	return f.Links.Send(now, peer, frame)
}

func TestWitnessTableIsBounded(t *testing.T) {
	const extraCount = 200
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	n, linkedCount := witnesses[0], 0
	for _, other := range c.nodes {
		if stored := n.describeOwner(other); stored.Log == nil && stored.SealedMembership != nil {
			linkedCount++
		}
	}
	for index := range extraCount {
		n.receiveExtraMembership(index, protocol.KindAnnounce)
	}
	c.RunFor(time.Second)
	n.losePower()
	n.start()
	c.RunFor(time.Second)
	isStored := func(index int) bool { return n.replicator.holder.DescribeOwner(getExtraOwnerID(index)).IsSynced }
	for index := range extraCount {
		if expected := index >= extraCount-linkedCount-holder.MaxAbsentOwners; isStored(index) != expected {
			t.Errorf("the membership of absent owner %d is stored: %t, expected %t", index, !expected, expected)
		}
	}
	if !n.describeOwner(owner).IsSynced {
		t.Error("the entry of a linked owner was evicted")
	}
}

func TestOwnerNeverNamesTwoShardsOfOneRelay(t *testing.T) {
	for seed := range uint64(4) {
		c := newCluster(t, seed)
		var shards []*node
		isShard := func(id identity.RelayID) bool { return slices.Contains(shards, c.findNode(id)) }
		c.findProcess = func(id identity.RelayID) (identity.RelayID, bool) {
			if isShard(id) {
				return shards[0].ID, true
			}
			return id, true
		}
		for range 9 {
			c.addNode()
		}
		owner, others := c.nodes[0], c.nodes[1:4]
		shards = c.nodes[4:]
		applyToNodes((*node).start, c.nodes)
		for round := range 6 { // each replaces a replica, unless that relay is a witness
			others[round%len(others)].stop()
			if c.RunUntil(15*time.Second, func() bool {
				named := map[identity.RelayID]bool{}
				for _, member := range owner.getMembership().ListRelays() {
					if isShard(member.ID) {
						named[member.ID] = true
					}
				}
				return len(named) > 1
			}) {
				t.Fatalf("seed %d: the membership names two shards of one relay: %v", seed, owner.getMembership().ListRelays())
			}
			others[round%len(others)].start()
			c.RunFor(5 * time.Second)
		}
	}
}
