package replica

import (
	"testing"
	"time"
)

func (n *node) changeAttributes() {
	n.keys.ChangeAttributes()
	n.data.ChangeAttributes()
}

func TestChangeOfAttributesIsNoRollback(t *testing.T) {
	for name, stop := range map[string]func(*node){"shutdown": (*node).shutDown, "crash": (*node).stop} {
		t.Run(name, func(t *testing.T) {
			c, owner, _ := startClusterWithWitnesses(t, 6)
			applyToNodes(stop, c.nodes)
			applyToNodes((*node).changeAttributes, c.nodes)
			applyToNodes((*node).start, c.nodes)
			if elapsed := c.waitUntilStable(); elapsed > 3*time.Second {
				t.Fatalf("the restart took %v", elapsed)
			}
			for _, n := range c.nodes {
				if count := n.replicator.env.Counters.UnreliableLogs.Value; count != 0 {
					t.Errorf("node %d distrusts %d held logs", n.Index, count)
				}
			}
			owner.expectRecoveryWithoutLoss(5)
		})
	}
}

func TestRestoreInPlaceWaitsForTheReplicas(t *testing.T) {
	for name, isShutDown := range map[string]bool{"backup of a running relay": false, "backup of a stopped relay": true} {
		t.Run(name, func(t *testing.T) {
			c, owner, _ := startClusterWithWitnesses(t, 14)
			if isShutDown {
				owner.shutDown()
			}
			keys, data := owner.keys.TakeBackup(), owner.data.TakeBackup()
			if isShutDown {
				owner.start()
				c.waitUntilStable()
			}
			owner.commitRecords(2)
			owner.expectRestoreWaitsForMembers("waiting for replica", 7, func() {
				owner.keys.RestoreImageWithoutReboot(keys)
				owner.data.RestoreImageWithoutReboot(data)
				owner.changeAttributes()
				owner.start() // a restart must not forget the change
				c.RunFor(5 * time.Second)
			})
		})
	}
}
