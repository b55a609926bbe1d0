package replica

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// startLargeLog returns an owner whose log takes about 10 s to copy, while it commits 30 records a second.
func startLargeLog(t *testing.T) (c *cluster, owner *node) {
	c = newCluster(t, 1)
	c.Conditions.Latency = 40 * time.Millisecond
	c.addNodes(8)
	c.waitUntilStable()
	owner = c.nodes[0]
	owner.fillLog(2 << 20)
	c.RunFor(10 * time.Second)
	for _, n := range c.nodes[1:] {
		n.replicator.env.Limits.MaxSegmentBytes = 16 << 10 // each takes four operations of the disk
		n.data.Latency = 20 * time.Millisecond
	}
	owner.maxRecordSize, owner.writeInterval = 300, 30*time.Millisecond
	c.RunFor(10 * time.Second)
	owner.latencies = nil
	return c, owner
}

func (n *node) hasBase() bool { return n.getMembership().Base.ID != protocol.NoRelay }

func (n *node) commitOnASuffix() {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the primary has a suffix", 3*time.Second, n.hasBase)
	if n.commitRecords(1); !n.hasBase() {
		n.failTest("the whole log was copied too soon")
	}
}

func TestCommitsContinueWhileALargeLogIsCopied(t *testing.T) {
	c, owner := startLargeLog(t)
	applyToNodes((*node).stop, owner.listMembers())
	owner.writeInterval = 0
	owner.appendRecord(true)
	owner.commitOnASuffix()
	owner.writeInterval = 30 * time.Millisecond
	copyTime := c.waitUntil("the primary has the whole log", time.Minute, func() bool { return !owner.hasBase() })
	c.waitUntilStable()
	t.Logf("the copy took %v, and the slowest commit %v", copyTime, slices.Max(owner.latencies))
	if slices.Max(owner.latencies) > 2*time.Second || copyTime < 5*time.Second {
		t.Fatal("expected a copy of over 5 s, and no commit of over 2 s")
	}
	owner.data.Erase()
	owner.start()
	owner.waitUntilRecovered()
}

func TestLargeLogRestartsWithoutItsReplicas(t *testing.T) {
	_, owner := startLargeLog(t)
	applyToNodes((*node).stop, owner.listMembers())
	owner.start()
	owner.expectRecoveryWithin(4 * time.Second)
}

func TestRestoreNeedsTheBaseAndTheSuffix(t *testing.T) {
	for name, damage := range map[string]func(owner *node){
		"empty":    func(owner *node) { owner.data.Erase() },
		"bit flip": func(owner *node) { owner.data.FlipBit("log.00000000.segment", 8000) },
	} {
		t.Run(name, func(t *testing.T) {
			_, owner := startLargeLog(t)
			former := owner.listMembers()
			owner.writeInterval = 0
			applyToNodes((*node).stop, former)
			owner.appendRecord(true)
			owner.commitOnASuffix()
			first := owner.listMembers()[0]
			first.stop()
			owner.commitRecords(1)
			if !owner.hasBase() || owner.listMembers()[0] == first {
				t.Fatalf("expected a second suffix; status: %+v", owner.replicator.Status())
			}

			applyToNodes((*node).stop, owner.listMembers()[1:])
			damage(owner)
			owner.start()
			owner.expectBlocked(former[0].Endpoint.String())
			former[0].start()
			owner.expectRecoveryWithoutLoss(len(owner.committed))
		})
	}
}

func TestTrimWaitsForTheWholeCopy(t *testing.T) {
	c, owner := startLargeLog(t)
	owner.writeInterval = 0
	applyToNodes((*node).stop, owner.listMembers())
	owner.appendRecord(true)
	owner.commitOnASuffix()
	owner.commitRecords(2)
	owner.trimRecords(len(owner.committed) - 1)
	log := owner.replicator.owner.log
	c.waitUntil("the log is trimmed", time.Minute, func() bool { return log.Start() > 0 })
	if owner.hasBase() {
		t.Fatal("records that only the base has were trimmed")
	}
}

func TestSuffixOnTheOnlyPeerBecomesWhole(t *testing.T) {
	c, owner := startLargeLog(t)
	owner.writeInterval = 0
	applyToNodes((*node).stop, owner.listMembers())
	owner.appendRecord(true)
	owner.commitOnASuffix()
	primary := owner.listMembers()[0]
	applyToNodes((*node).stop, slices.DeleteFunc(c.listAliveNodes(), func(n *node) bool { return n == owner || n == primary }))
	c.waitUntil("a trim is due", time.Minute, func() bool { return owner.getLog().GetDueTrim() > 0 })
	owner.trimRecords(1)
	if c.RunFor(5 * time.Second); !owner.hasBase() {
		t.Fatal("the base was dropped although it has live records that the primary lacks")
	}
	owner.commitRecords(2)
	owner.trimRecords(len(owner.committed) - 2)
	c.waitUntil("the log is trimmed", 5*time.Second, func() bool { return !owner.hasBase() && owner.replicator.Status().LogBytes < 100<<10 })
	owner.commitRecords(1)
	owner.data.Erase()
	owner.start()
	owner.expectRecoveryWithoutLoss(len(owner.committed))
}

func TestInterruptedCopyResumes(t *testing.T) {
	c, owner := startLargeLog(t)
	owner.writeInterval = 0
	former, size := owner.listMembers(), owner.getLog().End()
	former[1].stop()
	owner.replicator.env.Counters.SentBytes.Value = 0
	var learner *node
	c.waitUntil("half of the log is copied", time.Minute, func() bool {
		learner = owner.listMembers()[len(owner.listMembers())-1]
		return !slices.Contains(former, learner) && owner.replicator.owner.roster.FindRemoteByID(learner.ID).GetAcknowledged() > size/2
	})
	synced := learner.findCopy(owner).Synced()
	learner.stop()
	c.RunFor(3 * time.Second)
	sentBytes := owner.replicator.env.Counters.SentBytes
	sentBytes.Value = 0
	learner.start()
	if c.waitUntilStable(); sentBytes.Value > uint64(size-synced)*11/10 {
		t.Fatalf("%d more bytes were sent, although the learner lacked %d", sentBytes.Value, size-synced)
	}
}

func TestLogLeavesReplicasThatCannotKeepUp(t *testing.T) {
	c, owner, _ := startClusterWithWitnesses(t, 8)
	slow := owner.listMembers()
	c.limits.MaxSegmentBytes = 16 << 10
	for _, n := range slow {
		n.data.Latency = 20 * time.Millisecond
		n.start()
	}
	c.limits.MaxSegmentBytes = host.DefaultLimits().MaxSegmentBytes
	c.waitUntilStable()
	owner.maxRecordSize, owner.writeInterval = 10_000, 10*time.Millisecond
	c.RunFor(30 * time.Second)
	t.Logf("the slowest commit took %v", slices.Max(owner.latencies))
	owner.latencies = nil
	c.RunFor(5 * time.Second)
	if slices.ContainsFunc(owner.listMembers(), func(n *node) bool { return slices.Contains(slow, n) }) || slices.Max(owner.latencies) > 50*time.Millisecond {
		t.Fatalf("the slowest commit took %v; status: %+v", slices.Max(owner.latencies), owner.replicator.Status())
	}
}

func TestBurstOnASlowUplinkReplacesNoReplica(t *testing.T) {
	const burstSize, bitsPerSecond = 8 << 20, 5e6
	c, owner, _ := startClusterWithWitnesses(t, 12)
	members, counters := owner.listMembers(), owner.replicator.env.Counters
	c.Conditions.Latency, owner.Uplink = 10*time.Millisecond, simnet.Uplink{BitsPerSecond: bitsPerSecond, MaxDelay: 100 * time.Millisecond}
	for owner.maxRecordSize = 32_000; owner.getLog().End() < burstSize; {
		owner.appendRecord(true)
	}
	elapsed := c.waitUntil("the burst is committed", 2*time.Minute, func() bool { return len(owner.pending) == 0 })
	c.RunFor(time.Minute)
	t.Logf("committed after %v, with %d bytes sent and %d addedLearners", elapsed, counters.SentBytes.Value, counters.AddedLearners.Value)
	if copyTime := burstSize * 8 * time.Second / bitsPerSecond; elapsed > 3*copyTime || counters.SentBytes.Value > 3*burstSize {
		t.Errorf("the burst took %v and %d bytes, expected at most three copies", elapsed, counters.SentBytes.Value)
	}
	if current := owner.listMembers(); len(current) != protocol.ReplicaCount || !slices.Contains(members, current[0]) {
		t.Errorf("status: %+v", owner.replicator.Status())
	}
}

func TestLogIsNotCopiedIfItsReplicasReturnSoon(t *testing.T) {
	for name, interrupt := range map[string]func(c *cluster, owner *node){
		"the replicas restart": func(c *cluster, owner *node) {
			members := owner.listMembers()
			applyToNodes((*node).stop, members)
			c.waitUntil("the primary has a suffix", 3*time.Second, owner.hasBase)
			c.RunFor(3 * time.Second)
			applyToNodes((*node).start, members)
		},
		"the owner is paused and relinks slowly": func(c *cluster, owner *node) {
			c.waitUntil("a commit is under way", time.Second, func() bool { return len(owner.pending) > 0 })
			owner.Pause()
			c.RunFor(30 * time.Second)
			c.Partition(listHosts(owner.listMembers())...)
			owner.Resume()
			c.RunFor(15 * time.Second)
			c.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner := startLargeLog(t)
			members, sentBytes := owner.listMembers(), owner.replicator.env.Counters.SentBytes
			sentBytes.Value = 0
			interrupt(c, owner)
			c.RunFor(30 * time.Second)
			current := owner.listMembers()
			if len(current) != protocol.ReplicaCount || !slices.Contains(members, current[0]) || sentBytes.Value > uint64(owner.getLog().End())*3/4 {
				t.Fatalf("%d bytes were sent for a log of %d; status: %+v", sentBytes.Value, owner.getLog().End(), owner.replicator.Status())
			}
		})
	}
}

// A slow disk and a queue on the uplink stand for a shortage of CPU.
func TestOverloadedOwnerKeepsItsReplicas(t *testing.T) {
	c, owner, _ := startClusterWithWitnesses(t, 12)
	owner.fillLog(2 << 20)
	counters := owner.replicator.env.Counters
	counters.AddedLearners.Value = 0
	owner.data.Latency, owner.maxRecordSize, owner.writeInterval = 300*time.Millisecond, 10_000, 50*time.Millisecond
	c.RunFor(5 * time.Second)
	owner.data.Latency, owner.Uplink = time.Second, simnet.Uplink{BitsPerSecond: 1e6, MaxDelay: time.Second}
	if c.RunFor(time.Minute); counters.AddedLearners.Value+counters.SlowMembers.Value > 0 {
		t.Fatalf("%d addedLearners and %d slow members, expected none", counters.AddedLearners.Value, counters.SlowMembers.Value)
	}
}

func TestReplacementOfTheSecondReplicaIsPaced(t *testing.T) {
	const logSize = 4 << 20
	c, owner, _ := startClusterWithWitnesses(t, 8)
	owner.fillLog(logSize)
	c.RunFor(10 * time.Second)
	owner.maxRecordSize, owner.writeInterval = 300, 30*time.Millisecond
	owner.listMembers()[1].stop()
	counters := owner.replicator.env.Counters
	counters.AddedLearners.Value, counters.Probes.Value = 0, 0
	c.waitUntil("a learner is added", time.Minute, func() bool { return counters.AddedLearners.Value > 0 })
	if copyTime, expected := c.waitUntilStable(), logSize*time.Second/commit.MinPacedRate; copyTime < expected*3/4 || copyTime > expected*3/2 {
		t.Errorf("the copy took %v, expected about %v", copyTime, expected)
	}
	if counters.Probes.Value+counters.SlowMembers.Value > 0 {
		t.Errorf("%d probes and %d slow members, expected none", counters.Probes.Value, counters.SlowMembers.Value)
	}
}

// A false alarm has raised the failover delay, and the log commits 1 MB a second.
func TestBusyLogSurvivesItsReplicasQuickly(t *testing.T) {
	for stoppedCount, maxLatency := range map[int]time.Duration{1: 800 * time.Millisecond, 2: 2 * time.Second} {
		c := newCluster(t, 1)
		c.limits, c.Conditions.Latency = host.DefaultLimits(), 40*time.Millisecond
		c.addNodes(12)
		c.waitUntilStable()
		owner := c.nodes[0]
		owner.maxRecordSize, owner.writeInterval = 10_000, 5*time.Millisecond
		c.RunFor(5 * time.Second)
		owner.replicator.owner.roster.FailoverDelay.RecordFalseAlarm(c.Now(), time.Second)
		owner.latencies = nil
		applyToNodes((*node).stop, owner.listMembers()[:stoppedCount])
		c.RunFor(15 * time.Second)
		t.Logf("without %d replicas, the slowest commit took %v", stoppedCount, slices.Max(owner.latencies))
		if slices.Max(owner.latencies) > maxLatency || len(owner.pending) > 100 {
			t.Errorf("expected at most %v, and %d records are pending", maxLatency, len(owner.pending))
		}
	}
}

func TestResumedOwnerWaitsForItsReplicasToRelink(t *testing.T) {
	c, owner := startLargeLog(t)
	members, addedLearners := owner.listMembers(), owner.replicator.env.Counters.AddedLearners
	addedLearners.Value = 0
	owner.Pause()
	c.RunFor(30 * time.Second)
	c.Partition(listHosts(members)...) // as if their handshakes were queued behind thousands
	owner.Resume()
	c.RunFor(time.Second)
	c.Heal()
	c.RunFor(2 * time.Second)
	pendingCount := len(owner.pending)
	c.RunFor(10 * time.Second)
	if addedLearners.Value > 0 || pendingCount > 10 {
		t.Errorf("%d addedLearners and %d pending records, expected 0 and at most 10", addedLearners.Value, pendingCount)
	}
}

func TestOverloadedRelayIsNotChosenForALargeLog(t *testing.T) {
	for idleIndex := range 3 {
		c, owner, candidates := startClusterWithWitnesses(t, 6)
		owner.fillLog(holder.LargeLogSize + 1<<20)
		idle := candidates[idleIndex]
		for _, n := range slices.Delete(candidates, idleIndex, idleIndex+1) {
			n.replicator.env.OverloadedUntil = c.Now().Add(time.Hour)
		}
		owner.listMembers()[1].stop()
		c.RunFor(time.Minute)
		if !slices.Contains(owner.listMembers(), idle) {
			t.Errorf("the log is not on node %d, the only idle one", idle.Index)
		}
	}
}
