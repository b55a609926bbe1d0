package replica

import (
	"testing"
	"time"
)

func TestReplicaLocatesAnOwnerThatHasGivenUpOnIt(t *testing.T) {
	c := startCluster(t, 6)
	owner := c.nodes[0]
	keys, members := owner.keys.TakeBackup(), owner.listMembers()
	owner.commitRecords(5)
	applyToNodes((*node).stop, members, []*node{owner})
	owner.keys.RestoreFiles(keys)
	owner.data.Erase()
	owner.restartAtUnknownEndpoint(members[0])
	owner.expectBlocked("which has not answered")
	owner.expectReportedLoss()
	c.RunFor(time.Minute)
	members[0].start()
	owner.waitUntilLostRecordsArrive()
}
