package replica

import (
	"errors"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/store"
)

// startSummarizedLog returns an owner whose log has many times the MaxSegmentBytes, in three terms.
func startSummarizedLog(t *testing.T) (c *cluster, owner *node) {
	c = startSmallSegmentCluster(t, 2)
	owner = c.nodes[0]
	for range 3 {
		for range 30 {
			owner.commitRecords(40)
		}
		owner.start()
		owner.waitUntilRecovered() // which reads every record
	}
	return c, owner
}

func TestStartSkipsOldEntriesAndStillFindsTheirRecords(t *testing.T) {
	_, owner := startSummarizedLog(t)
	history := owner.replicator.owner.log.History
	owner.losePower()
	owner.start()
	log := owner.replicator.owner.log
	if size := int64(log.End() - log.Start()); log.UnverifiedBytes() < size/2 || len(log.History) != len(history) {
		t.Fatalf("the start has skipped %d of %d bytes, and found the terms %v, expected %v", log.UnverifiedBytes(), size, log.History, history)
	}
	owner.waitUntilRecovered()
	for _, index := range owner.cluster.Random.Perm(len(owner.committed)) {
		expected := owner.committed[index]
		if record, _, err := owner.getLog().Read(expected.position, nil); err != nil || owner.decodeRecord(record) != expected.serial {
			t.Fatalf("Read(%d) did not return record %d; error: %v", expected.position, expected.serial, err)
		}
	}
}

func TestDamageInASkippedEntryIsRepaired(t *testing.T) {
	c, owner := startSummarizedLog(t)
	primary := owner.listMembers()[0]
	primary.data.FlipBit(holder.LogNamePrefix+owner.ID.String()+".00000000.segment", 80_000)
	primary.start()
	c.waitUntil("that the replica finds its damage", 5*time.Second, func() bool { return primary.replicator.env.Counters.UnreliableLogs.Value > 0 })
	c.waitUntilStable()

	owner.data.FlipBit("log.00000000.segment", 80_000)
	owner.start()
	c.waitUntil("that the owner finds its damage", 5*time.Second, func() bool { return errors.Is(owner.replicator.Err(), store.ErrDamaged) })
	owner.start()
	owner.expectRecoveryWithin(3 * time.Second)
}
