package replica

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// outageDuration is long enough for every named relay to fence an owner and deposit its statement.
const outageDuration = 2 * time.Minute

func listHosts(groups ...[]*node) (hosts []*simnet.Host) {
	applyToNodes(func(n *node) { hosts = append(hosts, n.Host) }, groups...)
	return hosts
}

// takeImage returns a function that restores both directories as they are now, and reboots.
func (n *node) takeImage() (restore func()) {
	keys, data := n.keys.TakeBackup(), n.data.TakeBackup()
	return func() {
		n.stop()
		n.keys.RestoreImage(keys)
		n.data.RestoreImage(data)
	}
}

func TestStartAfterAPowerLossDoesNotWaitForRelaysThatLeftDuringIt(t *testing.T) {
	for name, chooseLeavers := range map[string]func(members, witnesses []*node) []*node{
		"four witnesses":              func(_, witnesses []*node) []*node { return witnesses[:4] },
		"both replicas and a witness": func(members, witnesses []*node) []*node { return append(members, witnesses[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startClusterWithWitnesses(t, 14)
			leavers := chooseLeavers(owner.listMembers(), witnesses)
			owner.losePower()
			c.RunFor(outageDuration)
			applyToNodes((*node).losePower, c.nodes) // the statements are on disk
			applyToNodes((*node).start, slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(leavers, n) }))
			c.waitUntil("the term has begun", 5*time.Second, func() bool { return owner.replicator.owner.run.Phase == membership.PhaseFencing })
			owner.losePower()
			owner.start()
			owner.expectRecoveryWithin(5 * time.Second)
			owner.expectRecoveryWithoutLoss(5)
			owner.commitRecords(1)
		})
	}
}

// A witness that knows fewer than six other named relays leaves no statement.
func TestFirstWitnessesLeaveAStatementAfterAnEarlyPowerLoss(t *testing.T) {
	for delay := time.Duration(0); delay < 4*time.Second; delay += 500 * time.Millisecond {
		c := startCluster(t, 4)
		owner := c.nodes[0]
		getWitnesses := func() []protocol.Member { return owner.getMembership().Witnesses }
		c.waitUntil("there is a witness", 10*time.Second, func() bool { return len(getWitnesses()) > 0 })
		first := c.findNode(getWitnesses()[0].ID)
		c.RunFor(delay)
		c.addNodes(10)
		c.waitUntil("there are enough witnesses", 10*time.Second, func() bool { return len(getWitnesses()) >= protocol.ReadQuorum })
		c.RunFor(100 * time.Millisecond)
		owner.losePower()
		c.RunFor(outageDuration)
		first.stop()
		owner.start()
		owner.expectRecoveryWithin(5 * time.Second)
	}
}

func TestStatementsNeedSixAnswers(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	owner.losePower()
	c.RunFor(outageDuration)
	applyToNodes((*node).stop, witnesses[:5])
	owner.start()
	owner.expectBlocked("its disk may be an older image")
	witnesses[0].start()
	owner.expectRecoveryWithoutLoss(5)
}

func TestStatementSuppliesRecordsThatTheOwnerHadNotSynced(t *testing.T) {
	c, owner, _ := startClusterWithWitnesses(t, 14)
	restore, members := owner.takeImage(), owner.listMembers()
	owner.commitRecords(1) // to the start, this is the same as a write that the power loss interrupted
	restore()
	c.RunFor(outageDuration)
	applyToNodes((*node).stop, members)
	owner.start()
	owner.expectRecoveryWithoutLoss(6)
}

func TestImageWaitsForRecordsThatAStatementShows(t *testing.T) {
	for name, commit := range map[string]func(owner *node){
		"several commits": func(owner *node) { owner.commitRecords(3) },
		"one large commit": func(owner *node) {
			for end := owner.getLog().End() + 2*protocol.MaxStatementTail; owner.getLog().End() < end; {
				owner.appendRecord(true)
			}
			owner.commitRecords(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, _ := startClusterWithWitnesses(t, 14)
			restore, members := owner.takeImage(), owner.listMembers()
			commit(owner)
			restore()
			c.RunFor(outageDuration)
			applyToNodes((*node).stop, members)
			owner.start()
			owner.expectBlocked(members[0].Endpoint.String())
			applyToNodes((*node).start, members)
			owner.expectRecoveryWithoutLoss(len(owner.committed))
		})
	}
}

// The owner is only paused while all fence it. It goes on with as few relays as can confirm a secret.
func TestImageDetectsCommitsThatFollowedTheStatements(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 11)
	restore, members := owner.takeImage(), owner.listMembers()
	owner.Pause()
	c.RunFor(outageDuration)
	informed, uninformed := append(members, witnesses[:writeQuorum-protocol.ReplicaCount]...), witnesses[writeQuorum-protocol.ReplicaCount:]
	c.Partition(listHosts(informed[:writeQuorum-1], []*node{owner})...)
	owner.Resume()
	owner.appendRecord(true)
	if owner.expectBlockedStatus("the change of replicas"); len(owner.pending) != 1 {
		t.Fatal("a record was committed on a replica whose new secret no write quorum knows")
	}
	c.Heal()
	c.Partition(listHosts(uninformed)...)
	owner.commitRecords(1)

	restore()
	applyToNodes((*node).stop, informed)
	c.Heal()
	owner.start()
	owner.expectBlocked("its disk may be an older image")
	informed[writeQuorum-1].start()
	owner.expectBlocked("the keys directory may be out of date")
	applyToNodes((*node).start, informed)
	owner.expectRecoveryWithoutLoss(7)
}

func TestReplicaThatForgotItsStatementDoesNotCount(t *testing.T) {
	for name, restoreDisk := range restoreMethods {
		t.Run(name, func(t *testing.T) {
			c, owner, _ := startClusterWithWitnesses(t, 11)
			primary := owner.listMembers()[0]
			before := primary.data.TakeBackup()
			owner.Pause()
			c.RunFor(outageDuration)
			primary.stop()
			restoreDisk(primary.data, before)
			c.Partition(owner.Host, primary.Host)
			primary.start()
			owner.Resume()
			owner.appendRecord(true)
			if owner.expectBlockedStatus("the change of replicas"); len(owner.pending) != 1 {
				t.Fatal("a record was committed under a secret that has a statement")
			}
		})
	}
}

func TestNewSecretDoesNotCountWhileItIsBeingSaved(t *testing.T) {
	c, owner, _ := startClusterWithWitnesses(t, 11)
	owner.Pause()
	c.RunFor(outageDuration)
	owner.keys.Latency = time.Hour
	owner.Resume()
	owner.appendRecord(true)
	if c.RunFor(time.Minute); len(owner.pending) != 1 {
		t.Fatal("a record was committed under a secret that has a statement")
	}
}

// Two witnesses alone learn of the move, and all that answer still store the image's membership.
func TestStatementOfALaterMembershipExcusesNothing(t *testing.T) {
	c, owner, witnesses := startIntolerantCluster(t, 11)
	restore, informed := owner.takeImage(), witnesses[:2]
	applyToNodes(func(n *node) { n.replicator.env.Limits.MaxHeldLogs = 0 }, informed)
	successor := c.addNode()
	successor.start()
	c.Partition(listHosts(informed, []*node{owner, successor})...)
	owner.commitRecords(1)
	restore()
	successor.stop()
	c.Heal()
	c.RunFor(outageDuration)
	applyToNodes((*node).stop, informed)
	owner.start()
	owner.expectBlocked(informed[0].Endpoint.String())
}

func TestDepartedRelaysCountInAWriteQuorumUntilAConfirmation(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 11)
	members, remaining := owner.listMembers(), witnesses[4:]
	applyToNodes((*node).stop, witnesses[:4])
	c.waitUntil("a witness has departed", 3*time.Minute, func() bool {
		saving := owner.replicator.owner.roster.GetPending()
		return saving != nil && len(saving.Departed) > 0
	})
	applyToNodes((*node).stop, members, remaining)
	owner.shutDown()
	applyToNodes((*node).start, remaining, []*node{owner})
	owner.expectBlocked("this start is recorded by any 1 of")
}

func TestMinorityDoesNotFenceAPausedOwner(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	c.Partition(listHosts(witnesses[:writeQuorum-1], []*node{owner})...)
	owner.Pause()
	c.RunFor(outageDuration)
	owner.Resume()
	owner.commitRecords(1)
}

func TestStatementThatARelayHasAlteredIsIgnored(t *testing.T) {
	c, owner, witnesses := startIntolerantCluster(t, 14)
	owner.losePower()
	c.RunFor(outageDuration)
	witnesses[0].stop()
	for _, n := range c.listAliveNodes() {
		n.replicator.env.Links = statementForger{n.replicator.env.Links, witnesses[0].ID}
	}
	owner.start()
	owner.expectBlocked(witnesses[0].Endpoint.String())
}

// The calendar is set back, so it does not order the terms.
func TestUnfinishedStartDoesNotOutrankALaterRun(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	restore, loner := owner.takeImage(), witnesses[0]
	owner.losePower()
	c.RunFor(outageDuration)
	owner.ClockSkew = 100 * time.Hour
	owner.start()
	c.waitUntil("the term has begun", time.Minute, func() bool { return owner.replicator.owner.run.Phase == membership.PhaseFencing })
	c.Partition(owner.Host, loner.Host)
	c.RunFor(5 * time.Second)
	loner.stop()

	restore()
	owner.ClockSkew = 0
	c.Heal()
	owner.start()
	owner.waitUntilRecovered()
	owner.replaceMembers()
	owner.stop()
	owner.keys.RestoreFiles(owner.keys.TakeBackup())
	owner.data.RestoreFiles(disk.Backup{})
	applyToNodes((*node).start, slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.isAlive }))
	c.waitUntil("the owner has heard from all", time.Minute, func() bool { return loner.FindPeer(owner.Relay) != 0 })
	sealed := loner.describeOwner(owner).SealedMembership
	owner.replicator.HandleFrame(c.Now(), owner.FindPeer(loner.Relay), protocol.Report{State: protocol.CopyRetired, SealedMembership: sealed}.AppendTo(protocol.BeginFrame(nil, protocol.KindReport, 0)))
	owner.expectRecoveryWithoutLoss(10)
}

func TestRunningOwnerNeedsAWriteQuorumIfAllThatItReachesHaveRebooted(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 14)
	members := owner.listMembers()
	applyToNodes((*node).losePower, members, witnesses)
	applyToNodes((*node).start, members, witnesses[:2])
	owner.appendRecord(true)
	if c.RunFor(time.Minute); len(owner.pending) == 0 {
		t.Fatal("a record was committed with four rebooted relays of ten")
	}
	witnesses[2].start()
	owner.commitRecords(1)
}

// This is an expected failure of docs/known-issues.md.
func TestPowerLossBeforeAnAnnouncementDelaysTheStart(t *testing.T) {
	c := startCluster(t, 4)
	owner := c.nodes[0]
	c.waitUntilStable()
	owner.commitRecords(1)
	added := c.addNode()
	added.start()
	for added.replicator == nil || !owner.getMembership().HasRelay(added.replicator.env.ID) {
		c.RunFor(50 * time.Microsecond)
	}
	added.losePower() // so that the announcement never arrives
	owner.losePower()
	added.start()
	c.RunFor(outageDuration)
	owner.start()
	if elapsed := owner.waitUntilRecovered(); elapsed <= 5*time.Second {
		t.Fatalf("recovery took %v, so the known issue is gone; require that instead", elapsed)
	}
}

// statementForger lowers the version in each statement of issuer that it passes on to an owner.
type statementForger struct {
	link.Links
	issuer identity.RelayID
}

func (f statementForger) Send(now clock.Instant, peer link.Peer, frame []byte) bool {
	if protocol.FrameKind(frame[1]) == protocol.KindStatement {
		if signed := protocol.ReadSignedStatement(new(wire.NewReader(frame[3:]))); signed.Issuer == f.issuer {
			stored := protocol.ReadVersion(new(wire.NewReader(signed.Body)))
			copy(signed.Body, protocol.AppendVersion(nil, protocol.Version{Term: stored.Term, Number: stored.Number - 1}))
			frame = signed.AppendTo(protocol.BeginFrame(nil, protocol.KindStatement, 0))
		}
	}
	return f.Links.Send(now, peer, frame)
}
