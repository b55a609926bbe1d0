package replica

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
)

const smallDiskSize = 4 << 20

func startSmallSegmentCluster(t *testing.T, nodeCount int) *cluster {
	c := newCluster(t, 1)
	c.limits.MaxSegmentBytes = smallDiskSize / 64
	c.addNodes(nodeCount)
	c.waitUntilStable()
	return c
}

// fillLog commits records until the log has no space, or is size bytes long.
func (n *node) fillLog(size int64) {
	for n.maxRecordSize = 20_000; n.getLog().HasFreeSpace() && n.replicator.Status().LogBytes < size; {
		n.commitRecords(1)
	}
}

func TestHeldLogsLeaveSpaceForTheOwnLogAndTheNextSnapshot(t *testing.T) {
	c := startSmallSegmentCluster(t, 2)
	large, volunteer := c.nodes[0], c.nodes[1]
	volunteer.data.Capacity, volunteer.reservedBytes = smallDiskSize, smallDiskSize/4
	large.fillLog(smallDiskSize)
	status := volunteer.replicator.Status()
	if status.HeldBytes < smallDiskSize/4 || status.HeldBytes > smallDiskSize*3/8 || status.Held[0].Owner != large.ID || status.Held[0].AllocatedBytes < status.HeldBytes {
		t.Fatalf("the volunteer's status is %+v", status)
	}

	for range 1000 { // as an owner that ignores the lack of space would
		large.appendRecord(true)
		c.RunFor(10 * time.Millisecond)
	}
	if freeBytes, _ := volunteer.data.FreeBytes(); freeBytes < volunteer.reservedBytes {
		t.Fatalf("%d bytes are free, expected at least %d", freeBytes, volunteer.reservedBytes)
	}
	if volunteer.fillLog(smallDiskSize / 8); !volunteer.getLog().HasFreeSpace() {
		t.Fatalf("the volunteer's status is %+v", volunteer.replicator.Status())
	}
}

func TestIdleLogMovesWhenItsReplicaNeedsTheSpace(t *testing.T) {
	c := startSmallSegmentCluster(t, 3)
	owner := c.nodes[0]
	owner.fillLog(smallDiskSize / 4)
	volunteer := owner.listMembers()[0]
	volunteer.data.Capacity = smallDiskSize
	volunteer.fillLog(smallDiskSize * 5 / 8)
	if c.RunFor(10 * time.Second); !volunteer.describeOwner(owner).IsRetired || !volunteer.getLog().HasFreeSpace() || !owner.getLog().HasFreeSpace() {
		t.Fatalf("the volunteer's status is %+v, and the owner's %+v", volunteer.replicator.Status(), owner.replicator.Status())
	}
	if held := volunteer.findCopy(owner); held.End() != held.Start() {
		t.Errorf("the retired copy has the positions %d to %d, expected an empty log", held.Start(), held.End())
	}
}

func TestLogIsNotSentToPeersWithoutSpaceForIt(t *testing.T) {
	c := startSmallSegmentCluster(t, 8)
	owner := c.nodes[0]
	owner.fillLog(smallDiskSize / 2)
	c.RunFor(10 * time.Second)
	members := owner.listMembers()
	applyToNodes(func(n *node) { n.data.Capacity = smallDiskSize }, c.nodes[1:])
	members[0].data.Capacity *= 4
	members[1].stop()
	sentBytes := owner.replicator.env.Counters.SentBytes
	sentBytes.Value = 0
	if c.RunFor(time.Minute); sentBytes.Value > 0 || !owner.hasWarning("no space") {
		t.Fatalf("%d bytes were sent; status: %+v", sentBytes.Value, owner.replicator.Status())
	}
	owner.commitRecords(1)
	c.addNodes(1)
	c.waitUntil("the log is on two replicas", time.Minute, func() bool { return owner.replicator.Status().Summary == "the log is on 2 of 2 replicas" })
}

func TestDiskThatAnotherProcessFillsIsNoticedByTheNextWrite(t *testing.T) {
	c := newCluster(t, 1)
	c.limits.MinSegmentBytes = 1 << 20
	c.addNodes(2)
	c.waitUntilStable()
	owner := c.nodes[0]
	c.RunFor(time.Second)
	owner.data.Capacity = owner.data.UsedBytes() + disk.BlockSize
	if owner.commitRecords(1); owner.getLog().HasFreeSpace() {
		t.Fatal("the log has space on a full disk")
	}
}

// The owner is in the state that an earlier version's compaction left: it has synced more than its replicas accept.
func TestStartCommitsALogThatExceedsMaxHeldBytes(t *testing.T) {
	c := newCluster(t, 1)
	c.limits.MaxHeldBytes = 200 << 10
	c.addNodes(3)
	c.waitUntilStable()
	owner := c.nodes[0]
	for owner.getLog().End() < 220<<10 {
		owner.appendRecord(true)
	}
	if c.RunFor(time.Minute); len(owner.pending) == 0 {
		t.Fatal("a running owner committed more than max_held_bytes")
	}
	applyToNodes((*node).start, c.nodes)
	owner.waitUntilRecovered()
	c.waitUntil("compaction has space", 3*time.Second, func() bool { return owner.getLog().GetCompactionBudget(owner.getLog().End()) > 1000 })
	owner.commitRecords(1)
	owner.trimRecords(len(owner.committed) - 1)
	c.waitUntil("the trim frees space", 3*time.Second, owner.getLog().HasFreeSpace)
	c.waitUntilStable()
}

func TestCompactionBudgetCommitsAndLeavesAReserve(t *testing.T) {
	for name, limitSpace := range map[string]func(owner, replica *node){
		"own disk":         func(owner, _ *node) { owner.data.Capacity = owner.data.UsedBytes() + 100<<10 },
		"own inodes":       func(owner, _ *node) { owner.data.IsOutOfInodes = true },
		"replica's disk":   func(_, replica *node) { replica.data.Capacity = replica.data.UsedBytes() },
		"replica's inodes": func(_, replica *node) { replica.data.IsOutOfInodes = true },
		"max_held_bytes":   func(_, replica *node) { replica.replicator.env.Limits.MaxHeldBytes = 600 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			c := startSmallSegmentCluster(t, 2)
			owner := c.nodes[0]
			owner.fillLog(400 << 10)
			limitSpace(owner, c.nodes[1])
			log, before := owner.getLog(), owner.getLog().End()/3
			for owner.maxRecordSize = 200; log.GetCompactionBudget(before) > 300; c.RunFor(10 * time.Millisecond) {
				owner.commitRecords(1)
			}
			if owner.commitRecords(5); log.HasFreeSpace() || log.GetCompactionBudget(log.End()) < 300 {
				t.Fatalf("HasFreeSpace is %t, and a trim of the whole log may copy %d bytes", log.HasFreeSpace(), log.GetCompactionBudget(log.End()))
			}
			owner.trimRecords(len(owner.committed) - 1)
			owner.commitRecords(1)
		})
	}
}

func TestSmallLogWithoutAnotherReplicaIsOvercommitted(t *testing.T) {
	c := newCluster(t, 1)
	c.limits.MinFreeBytes = 512 << 10
	c.addNodes(4)
	c.waitUntilStable()
	owner := c.nodes[0]
	members := owner.listMembers()
	peer := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n != owner && !slices.Contains(members, n) })]
	peer.data.Capacity = peer.data.UsedBytes() + c.limits.MinFreeBytes*3/2
	c.RunFor(5 * time.Second)
	applyToNodes((*node).stop, members)
	for range 100 { // several times the overcommitted space passes through the log
		c.waitUntil("the log has space", 5*time.Second, owner.getLog().HasFreeSpace)
		owner.commitRecords(30)
		owner.trimRecords(len(owner.committed) - 1)
	}
	if freeBytes, _ := peer.data.FreeBytes(); freeBytes < c.limits.MinFreeBytes {
		t.Fatalf("%d bytes are free, expected at least min_free_bytes", freeBytes)
	}
}

func TestLogMovesToLargerReplicasWhenTheirCapacityLimitsIt(t *testing.T) {
	c := startSmallSegmentCluster(t, 8)
	owner := c.nodes[0]
	applyToNodes(func(n *node) { n.data.Capacity = smallDiskSize }, c.nodes[1:])
	owner.fillLog(smallDiskSize / 32)
	c.RunFor(10 * time.Second)
	sentBytes := owner.replicator.env.Counters.SentBytes
	sentBytes.Value = 0
	owner.getLog().RequestCapacity()
	if c.RunFor(time.Minute); sentBytes.Value > 0 || owner.getLog().GetCapacity() > smallDiskSize/2 {
		t.Fatalf("%d bytes were sent to peers of one size, and the capacity is %d", sentBytes.Value, owner.getLog().GetCapacity())
	}
	c.addNodes(1)
	c.waitUntil("the capacity has grown", 5*time.Minute, func() bool { return owner.getLog().GetCapacity() > smallDiskSize })
	c.waitUntil("the large peer is the primary", time.Minute, func() bool { return owner.listMembers()[0] == c.nodes[8] })
}
