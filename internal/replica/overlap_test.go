package replica

import (
	"testing"
	"time"
)

// The earlier run moves its log after the later one has read the memberships, and before that fences it.
func TestLaterRunFollowsAFailoverDuringItsDiscovery(t *testing.T) {
	for delay := 14 * time.Second; delay < 20*time.Second; delay += time.Second / 2 {
		t.Run(delay.String(), func(t *testing.T) { testFailoverDuringDiscovery(t, delay) })
	}
}

func testFailoverDuringDiscovery(t *testing.T, delay time.Duration) {
	c, earlier, _ := startClusterWithWitnesses(t, 8)
	members := earlier.listMembers()
	earlier.Pause()
	earlier.isAlive = false
	later := c.addNode()
	later.Key, later.ID, later.lastSerial = earlier.Key, earlier.ID, 100
	later.keys.RestoreFiles(earlier.keys.TakeBackup())
	later.start()
	c.RunFor(delay)

	later.Pause()
	later.isAlive, earlier.isAlive = false, true
	for _, member := range members {
		c.Cut(earlier.Host, member.Host)
	}
	earlier.Resume()
	earlier.commitRecords(3)
	earlier.stop()

	later.isAlive, later.committed = true, earlier.committed
	later.Resume()
	later.expectRecoveryWithoutLoss(8)
}
