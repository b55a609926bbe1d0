package replica

import (
	"errors"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

func TestCommitNeedsBothDisks(t *testing.T) {
	for slowIndex := range 2 {
		c := startCluster(t, 2)
		c.nodes[slowIndex].data.Latency = 2 * time.Second
		owner := c.nodes[0]
		if owner.commitRecords(1); owner.latencies[0] < time.Second {
			t.Errorf("committed after %v, before disk %d had synced", owner.latencies[0], slowIndex)
		}
	}
}

func TestCommitCostsTwoDatagramsAndTwoSyncs(t *testing.T) {
	const commitCount = 200
	c := startCluster(t, 2)
	c.RunFor(time.Minute)
	datagramCount, owner := 0, c.nodes[0]
	c.Filter = func(*simnet.Host, netip.AddrPort, []byte) bool { datagramCount++; return true }
	countSyncs := func() uint64 {
		return owner.replicator.env.Counters.OwnSyncs.Value + c.nodes[1].replicator.env.Counters.HeldSyncs.Value
	}
	before := countSyncs()
	owner.maxRecordSize = 100
	for range commitCount {
		owner.commitRecords(1)
		c.RunFor(250 * time.Millisecond)
	}
	if syncCount := countSyncs() - before; datagramCount > 2*commitCount+10 || syncCount > 2*commitCount+10 {
		t.Fatalf("%d commits took %d datagrams and %d syncs", commitCount, datagramCount, syncCount)
	}
}

func TestLazyRecordsReachEveryReplica(t *testing.T) {
	c := startCluster(t, 3)
	owner := c.nodes[0]
	owner.appendRecord(false)
	c.waitUntil("the record is committed", commit.LazyFlushInterval+100*time.Millisecond, func() bool { return len(owner.pending) == 0 })
	follower := owner.listMembers()[1].findCopy(owner)
	c.waitUntil("the second replica has synced it", protocol.LazySyncInterval, func() bool { return follower.Synced() == owner.getLog().End() })
}

func TestCommitsContinueWhenReplicasFail(t *testing.T) {
	cases := map[string]struct {
		fail       func(members []*node)
		maxLatency time.Duration
	}{
		"primary is silent":     {func(members []*node) { members[0].stop() }, 500 * time.Millisecond},
		"primary restarts":      {func(members []*node) { members[0].start() }, 500 * time.Millisecond},
		"primary's disk stalls": {func(members []*node) { members[0].data.Latency = time.Hour }, 500 * time.Millisecond},
		"follower is silent":    {func(members []*node) { members[1].stop() }, 100 * time.Millisecond},
		"both are silent":       {func(members []*node) { members[0].stop(); members[1].stop() }, 1200 * time.Millisecond},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.Conditions.Latency = 40 * time.Millisecond
			c.addNodes(6)
			c.waitUntilStable()
			owner := c.nodes[0]
			owner.writeInterval = 30 * time.Millisecond
			c.RunFor(5 * time.Second)
			test.fail(owner.listMembers())
			c.RunFor(30 * time.Second)
			t.Logf("the slowest commit took %v", slices.Max(owner.latencies))
			if status := owner.replicator.Status(); slices.Max(owner.latencies) > test.maxLatency || len(owner.pending) > 20 || status.Summary != "the log is on 2 of 2 replicas" {
				t.Fatalf("expected at most %v; status: %+v", test.maxLatency, status)
			}
		})
	}
}

func TestBothSidesOfAPartitionCommit(t *testing.T) {
	c := startCluster(t, 16)
	var side []*simnet.Host
	for _, n := range c.nodes[:8] {
		side = append(side, n.Host)
	}
	c.Partition(side...)
	for _, n := range c.nodes {
		n.appendRecord(true)
	}
	c.waitUntil("every relay has committed", 5*time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return len(n.pending) > 0 })
	})
}

func TestLogsAreSpreadEvenly(t *testing.T) {
	c := startCluster(t, 24)
	c.RunFor(20 * time.Second)
	total := 0
	for _, n := range c.nodes {
		heldCount := n.replicator.Status().HeldLogs
		if total += heldCount; heldCount > protocol.FairHeldLogs+1 {
			t.Errorf("node %d holds %d logs", n.Index, heldCount)
		}
	}
	if total != protocol.ReplicaCount*len(c.nodes) {
		t.Errorf("%d logs are held in all", total)
	}
}

func TestLogMovesToMuchNearerPeers(t *testing.T) {
	c := newCluster(t, 1)
	isNear := func(host *simnet.Host) bool { return host.Index == 0 || host.Index > 2 }
	c.PathConditions = func(from, to *simnet.Host) simnet.Conditions {
		if isNear(from) == isNear(to) {
			return simnet.Conditions{Latency: time.Millisecond}
		}
		return simnet.Conditions{Latency: 40 * time.Millisecond}
	}
	c.addNodes(3)
	owner := c.nodes[0]
	owner.writeInterval = 10 * time.Millisecond
	c.RunFor(10 * time.Second)
	c.addNodes(3)
	c.RunFor(30 * time.Second)
	if members := owner.listMembers(); len(members) != 2 || !isNear(members[0].Host) || !isNear(members[1].Host) {
		t.Fatalf("status: %+v", owner.replicator.Status())
	}
	if slowest := slices.Max(owner.latencies); slowest > 200*time.Millisecond {
		t.Errorf("the move delayed a commit by %v", slowest)
	}
}

func TestNearerMemberBecomesThePrimary(t *testing.T) {
	const nearLatency, farLatency = 22 * time.Millisecond, 40 * time.Millisecond
	c := newCluster(t, 1)
	c.PathConditions = func(from, to *simnet.Host) simnet.Conditions {
		if from.Index == 2 || to.Index == 2 {
			return simnet.Conditions{Latency: nearLatency}
		}
		return simnet.Conditions{Latency: farLatency}
	}
	c.addNodes(2)
	owner := c.nodes[0]
	owner.writeInterval = 10 * time.Millisecond
	c.RunFor(10 * time.Second)
	c.addNodes(1)
	c.RunFor(30 * time.Second)
	if latest := owner.latencies[len(owner.latencies)-1]; latest >= 2*farLatency {
		t.Errorf("a commit takes %v, expected about %v", latest, 2*nearLatency)
	}
}

func TestPeersOnOtherMachinesArePreferred(t *testing.T) {
	c := newCluster(t, 1)
	c.addNodes(6)
	owner := c.nodes[0]
	for _, n := range c.nodes[:4] {
		owner.replicator.env.LocalAddresses = append(owner.replicator.env.LocalAddresses, n.Endpoint.Addr())
	}
	c.RunFor(time.Minute)
	if members := owner.listMembers(); len(members) != 2 || members[0].Index < 4 || members[1].Index < 4 {
		t.Fatalf("status: %+v", owner.replicator.Status())
	}
}

func TestTrimFreesEveryDisk(t *testing.T) {
	c := newCluster(t, 1)
	c.limits.MaxSegmentBytes = 32 << 10
	c.addNodes(3)
	c.waitUntilStable()
	owner := c.nodes[0]
	for range 200 {
		owner.commitRecords(20)
		owner.trimRecords(20)
		c.RunFor(2 * time.Second)
	}
	for _, n := range c.nodes {
		if used := n.data.UsedBytes(); used > 256<<10 {
			t.Errorf("node %d uses %d bytes after %d were written and trimmed", n.Index, used, owner.getLog().End())
		}
	}
}

func TestCopiedLogTakesLittleMoreThanItsRecords(t *testing.T) {
	c := startCluster(t, 2)
	owner := c.nodes[0]
	owner.maxRecordSize = 20_000
	owner.commitRecords(150)
	for _, n := range c.nodes {
		n.data.Erase()
		n.start()
		c.waitUntilStable()
		if used, size := n.data.UsedBytes(), int64(owner.getLog().End()); used > size*3/2 {
			t.Errorf("node %d uses %d bytes for a log of %d", n.Index, used, size)
		}
	}
}

func TestFullDiskRefusesMessagesButKeepsWorking(t *testing.T) {
	for fullIndex, name := range []string{"owner", "replica"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2)
			owner, full := c.nodes[0], c.nodes[fullIndex]
			full.data.Capacity, full.keys.Capacity = full.data.UsedBytes(), full.keys.UsedBytes()
			for owner.getLog().HasFreeSpace() {
				owner.commitRecords(1)
			}
			owner.commitRecords(3)
			full.start()
			owner.waitUntilRecovered()
			owner.commitRecords(3)
			full.data.Capacity = math.MaxInt64
			c.waitUntil("the log has space", 3*time.Second, owner.getLog().HasFreeSpace)
		})
	}
}

func TestHeldBytesAreCapped(t *testing.T) {
	c := newCluster(t, 1)
	c.limits.MaxHeldBytes = 200 << 10
	c.addNodes(2)
	c.waitUntilStable()
	owner := c.nodes[0]
	for owner.getLog().HasFreeSpace() {
		owner.commitRecords(1)
	}
	owner.trimRecords(len(owner.committed) - 1)
	c.waitUntil("the trim frees space", 3*time.Second, owner.getLog().HasFreeSpace)

	for range 2000 {
		owner.appendRecord(true)
	}
	c.RunFor(time.Minute)
	if held := c.nodes[1].replicator.Status().HeldBytes; held > c.limits.MaxHeldBytes {
		t.Fatalf("%d bytes are held", held)
	}
}

func TestUncommittedBacklogIsLimited(t *testing.T) {
	c := newCluster(t, 1)
	c.limits.MaxUncommittedBytes = 10_000
	c.addNodes(2)
	c.waitUntilStable()
	owner := c.nodes[0]
	c.nodes[1].stop()
	owner.writeInterval = 10 * time.Millisecond
	if c.RunFor(10 * time.Second); owner.getLog().HasFreeSpace() || owner.getLog().Synced() != owner.getLog().End() {
		t.Fatalf("status: %+v", owner.replicator.Status())
	}
	c.nodes[1].start()
	c.waitUntil("the log has space", 5*time.Second, owner.getLog().HasFreeSpace)
}

func TestSyncErrorStopsTheRelay(t *testing.T) {
	c := startCluster(t, 2)
	owner, injected := c.nodes[0], errors.New("injected I/O error")
	owner.data.WriteError = injected
	owner.appendRecord(true)
	if c.RunFor(time.Minute); !errors.Is(owner.replicator.Err(), injected) || len(owner.pending) != 1 {
		t.Fatalf("error %v with %d uncommitted records", owner.replicator.Err(), len(owner.pending))
	}
}

func TestAbandonedLogExpiresOnlyWhenItsSpaceIsNeeded(t *testing.T) {
	for _, newcomerDelay := range []time.Duration{0, 3 * time.Hour} {
		c := newCluster(t, 1)
		c.limits.MaxHeldLogs, c.limits.AbandonTimeout = 1, clock.Duration{Duration: 2 * time.Hour}
		c.addNodes(2)
		c.waitUntilStable()
		absent, peer := c.nodes[0], c.nodes[1]
		absent.stop()
		if c.RunFor(newcomerDelay); peer.findCopy(absent) == nil {
			t.Fatal("the log was deleted without need")
		}
		c.addNodes(1)
		c.RunFor(time.Minute)
		isExpected := newcomerDelay > c.limits.AbandonTimeout.Duration
		if isDeleted := peer.findCopy(absent) == nil; isDeleted != isExpected || c.nodes[2].isRecovered != isExpected {
			t.Fatalf("after %v: deleted %t, newcomer ready %t", newcomerDelay, isDeleted, c.nodes[2].isRecovered)
		}
	}
}

func TestSecondReplicaCostsOneExchangeASecond(t *testing.T) {
	const intervalCount = 20
	c := startCluster(t, 3)
	c.RunFor(time.Minute)
	owner, datagramCount := c.nodes[0], 0
	second := owner.listMembers()[1]
	c.Filter = func(from *simnet.Host, to netip.AddrPort, _ []byte) bool {
		if from == owner.Host && to == second.Endpoint || from == second.Host && to == owner.Endpoint {
			datagramCount++
		}
		return true
	}
	owner.maxRecordSize, owner.writeInterval = 20, 500*time.Millisecond
	c.RunFor(intervalCount * protocol.LazySyncInterval)
	const maxDatagramCount = intervalCount * int(2*protocol.LazySyncInterval/commit.LazyFlushInterval+1) // a sync adds an answer
	if datagramCount > maxDatagramCount {
		t.Errorf("%d intervals took %d datagrams, expected at most %d", intervalCount, datagramCount, maxDatagramCount)
	}
}

// The syncs of all second replicas coincide, so a short queue can drop their acknowledgements every time.
func TestLostAcknowledgementsDoNotMakeTheSecondReplicaSlow(t *testing.T) {
	c := startCluster(t, 4)
	owner := c.nodes[0]
	second := owner.listMembers()[1]
	c.Filter = func(from *simnet.Host, to netip.AddrPort, _ []byte) bool {
		sinceSync := protocol.LazySyncInterval - clock.Phase(0).RoundUp(c.Now()+1, protocol.LazySyncInterval).Sub(c.Now())
		return from != second.Host || to != owner.Endpoint || sinceSync > 100*time.Millisecond
	}
	owner.maxRecordSize, owner.writeInterval = 1000, 50*time.Millisecond
	c.RunFor(time.Minute)
	if count := owner.replicator.env.Counters.SlowMembers.Value; count > 0 {
		t.Errorf("%d members counted as slow, expected none", count)
	}
}

func TestLostAcknowledgementOfTheSecondReplicaIsRepeated(t *testing.T) {
	c := startCluster(t, 3)
	owner := c.nodes[0]
	second := owner.listMembers()[1]
	owner.commitRecords(1)
	c.waitUntil("the second replica has the record", protocol.LazySyncInterval+time.Second, func() bool { return second.findCopy(owner).End() == owner.getLog().End() })
	c.Cut(second.Host, owner.Host)
	c.RunFor(50 * time.Millisecond)
	c.Heal()
	isAcknowledged := func() bool {
		return owner.replicator.owner.roster.FindRemoteByID(second.ID).GetAcknowledged() == owner.getLog().End()
	}
	if isAcknowledged() {
		t.Fatal("the acknowledgement was not lost")
	}
	c.waitUntil("the owner knows that", protocol.LazySyncInterval+time.Second, isAcknowledged)
}
