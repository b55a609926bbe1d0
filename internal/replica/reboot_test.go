package replica

import (
	"testing"
	"time"
)

// A power loss leaves the log intact, so either way out of the wait must keep every record.
func TestRebootedRelayWithDeadReplicasWaitsAndLosesNothing(t *testing.T) {
	for name, endWait := range map[string]func(owner *node, members []*node){
		"the replicas return": func(_ *node, members []*node) {
			for _, member := range members {
				member.start()
			}
		},
		"the operator overrides": func(owner *node, _ []*node) {
			if err := owner.replicator.AcceptDataLoss(owner.Now()); err != nil {
				owner.failTest("AcceptDataLoss: %v", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 7)
			owner, members := c.nodes[0], c.nodes[0].listMembers()
			owner.commitRecords(5)
			for _, member := range members {
				member.stop()
			}
			owner.losePower()
			for range 2 { // a restart must not forget the reboot
				owner.start()
				owner.expectBlocked("its disk may be an older image")
			}
			endWait(owner, members)
			if owner.expectRecoveryWithin(c.limits.DiscoveryTimeout.Duration + 3*time.Second); len(owner.committed) != 5 {
				t.Fatalf("recovered %d records, expected 5", len(owner.committed))
			}
			owner.commitRecords(1)
			c.waitUntilStable()
		})
	}
}

func TestImageFromBeforeAFailoverWaitsForTheNewPrimary(t *testing.T) {
	owner := startCluster(t, 3).nodes[0]
	owner.commitRecords(5)
	keys, data, members := owner.keys.TakeBackup(), owner.data.TakeBackup(), owner.listMembers()
	members[0].stop()
	owner.commitRecords(5)
	members[1].stop()
	owner.keys.RestoreImage(keys)
	owner.data.RestoreImage(data)
	owner.start()
	members[0].start() // the image's primary, which never heard of the failover
	owner.expectBlocked(members[1].Endpoint.String())
	members[1].start()
	if owner.waitUntilRecovered(); len(owner.committed) != 10 {
		t.Fatalf("recovered %d records, expected 10", len(owner.committed))
	}
}
