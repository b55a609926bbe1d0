package replica

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// The only relay that knew of the later commits loses both directories, so the image looks like a stop beside one lost disk.
func TestDeclaredImageWaitsBesideALostSolePrimary(t *testing.T) {
	for name, isShutDown := range map[string]bool{"running": false, "after a clean shutdown": true} {
		t.Run(name, func(t *testing.T) {
			c, owner, witnesses := startClusterWithWitnesses(t, 5)
			if isShutDown {
				owner.shutDown()
			}
			restore, witnessKeys := owner.takeImage(), witnesses[0].keys.TakeBackup()
			if applyToNodes((*node).stop, owner.listMembers(), witnesses[1:]); isShutDown {
				owner.start()
				owner.waitUntilRecovered()
			}
			owner.commitRecords(5)
			applyToNodes((*node).stop, c.nodes)
			witnesses[0].keys.RestoreFiles(witnessKeys)
			witnesses[0].data.Erase()
			restore()
			owner.declareRestore()
			applyToNodes((*node).start, c.nodes)
			owner.expectBlocked("the former data directories of")
		})
	}
}

func (n *node) declareRestore() {
	isDeclared := false
	n.Restart() // without isAlive, this only lets the disks complete
	invalidateKeys(n.keys, func(_ clock.Instant, err error) { isDeclared = err == nil })
	n.cluster.waitUntil("the restore is declared", time.Second, func() bool { return isDeclared })
}
