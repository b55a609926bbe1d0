package replica

import (
	"slices"
	"testing"
	"time"
)

func TestCommitsArePacedOnlyWhileTheDiskIsSlow(t *testing.T) {
	c := newCluster(t, 1)
	c.limits.MinSegmentBytes = 1 << 20 // a write that crosses segments takes two syncs
	c.addNodes(2)
	c.waitUntilStable()
	owner := c.nodes[0]
	owner.maxRecordSize, owner.writeInterval = 100, 5*time.Millisecond
	heldSyncs := c.nodes[1].replicator.counters.heldSyncs
	for _, step := range []struct {
		diskLatency, maxCommitLatency time.Duration
		maxSyncsPerSecond             uint64
	}{
		{20 * time.Millisecond, 160 * time.Millisecond, 20},
		{time.Millisecond, 10 * time.Millisecond, 250},
	} {
		owner.data.Latency = step.diskLatency
		c.RunFor(2 * time.Second) // the first write takes up to a second to start
		owner.latencies, heldSyncs.Value = nil, 0
		c.RunFor(time.Second)
		if latency := slices.Max(owner.latencies); latency > step.maxCommitLatency || heldSyncs.Value > step.maxSyncsPerSecond {
			t.Errorf("the slowest commit took %v and the primary synced %d times, expected at most %+v", latency, heldSyncs.Value, step)
		}
	}
}

func TestSlowLocalDiskExtendsThePrimaryTimeout(t *testing.T) {
	for localLatency, expectsProbe := range map[time.Duration]bool{time.Millisecond: true, 200 * time.Millisecond: false} {
		c := newCluster(t, 1)
		c.limits.MinSegmentBytes = 1 << 20
		c.addNodes(2)
		c.waitUntilStable()
		owner := c.nodes[0]
		owner.maxRecordSize, owner.writeInterval, owner.data.Latency = 100, 50*time.Millisecond, localLatency
		c.RunFor(6 * time.Second)
		probes := owner.replicator.counters.probes
		probes.Value, c.nodes[1].data.Latency = 0, 500*time.Millisecond
		c.RunFor(3 * time.Second)
		if (probes.Value > 0) != expectsProbe {
			t.Errorf("a local latency of %v caused %d probes, expected any: %t", localLatency, probes.Value, expectsProbe)
		}
	}
}

func TestOnlyLargeCommitsAreSpacedAndReportedByThePrimary(t *testing.T) {
	const interval = 100 * time.Millisecond
	for maxRecordSize, isLarge := range map[int]bool{100: false, 2000: true} {
		c := newCluster(t, 1)
		c.limits.MinSegmentBytes, c.limits.MaxSegmentBytes = 4<<20, 4<<20
		c.addNodes(2)
		c.waitUntilStable()
		owner, primary := c.nodes[0], c.nodes[1].replicator
		owner.maxRecordSize = maxRecordSize
		owner.replicator.SetLargeCommitInterval(interval)
		wasReported, elapsed := false, time.Duration(0)
		for range 2 {
			for range 20 {
				owner.appendRecord(true)
			}
			elapsed = c.waitUntil("the records are committed", time.Second, func() bool {
				wasReported = wasReported || primary.IsWritingLargeCommit()
				return len(owner.pending) == 0
			})
		}
		if (elapsed > interval/2) != isLarge || wasReported != isLarge || primary.IsWritingLargeCommit() {
			t.Errorf("records of up to %d bytes: the second commit took %v; reported as large: %t", maxRecordSize, elapsed, wasReported)
		}
	}
}
