package replica

import (
	"errors"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/replica/commit"
)

func (n *node) passReadBarrier() (elapsed time.Duration, result error) {
	n.cluster.t.Helper()
	isDone := false
	n.After(0, func() { n.replicator.AwaitReadBarrier(n.Now(), func(err error) { isDone, result = true, err }) })
	elapsed = n.cluster.waitUntil("the read barrier ends", time.Minute, func() bool { return isDone })
	return elapsed, result
}

func (n *node) expectReadWithin(minimum, maximum time.Duration, expected error) {
	n.cluster.t.Helper()
	if elapsed, err := n.passReadBarrier(); !errors.Is(err, expected) || elapsed < minimum || elapsed > maximum {
		n.failTest("the read barrier took %v and returned %v, expected %v to %v and %v", elapsed, err, minimum, maximum, expected)
	}
}

func TestReadAfterARestoreWithMemoryIsRefused(t *testing.T) {
	for name, continueRun := range map[string]func(*node){
		"same replicas":  func(n *node) { n.commitRecords(1) },
		"other replicas": func(n *node) { n.commitRecords(1); n.replaceMembers() },
	} {
		t.Run(name, func(t *testing.T) {
			owner, _ := restoreWithMemory(t, continueRun)
			applyToNodes((*node).start, owner.cluster.nodes[1:])
			if elapsed, err := owner.passReadBarrier(); !errors.Is(err, ErrStaleState) {
				t.Fatalf("the read barrier returned %v after %v, expected ErrStaleState", err, elapsed)
			}
		})
	}
}

func TestReadBarrierTakesOneRoundTripAndOneTimeoutForEachOutage(t *testing.T) {
	c := startCluster(t, 3)
	owner, roundTrip := c.nodes[0], 2*c.Conditions.Latency
	syncCount := owner.replicator.env.Counters.OwnSyncs.Value
	if owner.expectReadWithin(roundTrip, roundTrip+time.Millisecond, nil); owner.replicator.env.Counters.OwnSyncs.Value != syncCount {
		t.Fatal("the read barrier synced the log")
	}
	for range 2 {
		members := owner.listMembers()
		members[0].stop()
		owner.expectReadWithin(roundTrip, time.Second, nil)
		members[1].stop()
		owner.expectReadWithin(commit.ReadBarrierTimeout, commit.ReadBarrierTimeout, ErrNoAnswer)
		owner.expectReadWithin(0, 0, ErrNoAnswer)
		c.RunFor(time.Minute)
		owner.expectReadWithin(0, 0, ErrNoAnswer)
		applyToNodes((*node).start, members)
		c.waitUntilStable()
		owner.expectReadWithin(roundTrip, roundTrip+time.Millisecond, nil)
	}
}
