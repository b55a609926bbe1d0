package replica

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/store"
)

func TestCommitStartsAfterThePreviousWriteAndTheMinimumInterval(t *testing.T) {
	for _, test := range []struct {
		diskLatency, interval, maxCommitLatency time.Duration
		maxSyncsPerSecond                       uint64
	}{
		{time.Millisecond, 0, 10 * time.Millisecond, 250},
		{20 * time.Millisecond, 0, 60 * time.Millisecond, 60},
		{time.Millisecond, 100 * time.Millisecond, 110 * time.Millisecond, 11},
	} {
		c := newCluster(t, 1)
		c.limits.MinSegmentBytes = 1 << 20 // a write that crosses segments takes two syncs
		c.limits.MinCommitInterval.Duration = test.interval
		c.addNodes(2)
		c.waitUntilStable()
		owner, heldSyncs := c.nodes[0], c.nodes[1].replicator.env.Counters.HeldSyncs
		owner.maxRecordSize, owner.writeInterval, owner.data.Latency = 100, 5*time.Millisecond, test.diskLatency
		c.RunFor(2 * time.Second) // the first write takes up to a second to start
		owner.latencies, heldSyncs.Value = nil, 0
		c.RunFor(time.Second)
		if latency := slices.Max(owner.latencies); latency > test.maxCommitLatency || heldSyncs.Value > test.maxSyncsPerSecond {
			t.Errorf("the slowest commit took %v and the primary synced %d times, expected at most %+v", latency, heldSyncs.Value, test)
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
		probes := owner.replicator.env.Counters.Probes
		probes.Value, c.nodes[1].data.Latency = 0, 500*time.Millisecond
		c.RunFor(3 * time.Second)
		if (probes.Value > 0) != expectsProbe {
			t.Errorf("a local latency of %v caused %d probes, expected any: %t", localLatency, probes.Value, expectsProbe)
		}
	}
}

func TestBacklogFollowsTheThroughput(t *testing.T) {
	c := startCluster(t, 2)
	owner := c.nodes[0]
	appendBytes := func(count store.Position) {
		for end := owner.getLog().End() + count; owner.getLog().End() < end; {
			owner.appendRecord(true)
		}
	}
	for _, step := range []struct {
		idleTime     time.Duration
		size         store.Position
		isBacklogged bool
	}{
		{0, commit.MinBacklogSize / 2, false},
		{0, 8 * commit.MinBacklogSize, true},
		{0, 4 * commit.MinBacklogSize, false},
		{2 * commit.BacklogDelay, 4 * commit.MinBacklogSize, true},
	} {
		c.RunFor(step.idleTime)
		appendBytes(step.size)
		if owner.getLog().IsBacklogged(c.Now()) != step.isBacklogged {
			t.Errorf("IsBacklogged is %t in step %+v", !step.isBacklogged, step)
		}
		owner.commitRecords(1)
	}
}

func TestSchedulingDelaysCauseFewFailovers(t *testing.T) {
	c := newCluster(t, 1)
	c.Conditions.Latency = 40 * time.Millisecond
	c.addNodes(6)
	c.waitUntilStable()
	owner := c.nodes[0]
	owner.writeInterval = 100 * time.Millisecond
	for range 100 {
		delayed := c.nodes[c.Random.IntN(len(c.nodes))]
		if c.Random.IntN(2) == 0 {
			delayed = owner.listMembers()[0]
		}
		delayed.Pause()
		c.RunFor(time.Duration(100+c.Random.IntN(400)) * time.Millisecond)
		delayed.Resume()
		c.RunFor(time.Second)
	}
	if count := owner.replicator.env.Counters.Failovers.Value; count > 5 {
		t.Errorf("100 delays caused %d failovers, expected at most 5", count)
	}

	owner.latencies = nil
	owner.listMembers()[0].stop()
	if c.RunFor(5 * time.Second); slices.Max(owner.latencies) > 800*time.Millisecond {
		t.Errorf("the slowest commit after a crash of the primary took %v", slices.Max(owner.latencies))
	}
}
