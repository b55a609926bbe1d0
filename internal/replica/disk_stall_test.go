package replica

import (
	"testing"
	"time"
)

func TestStalledWitnessIsReplacedAndLaterEligibleAgain(t *testing.T) {
	c, owner, witnesses := startClusterWithWitnesses(t, 6)
	stalled := witnesses[0]
	isNamed := func() bool { return owner.replicator.owner.membership.hasRelay(stalled.ID) }
	normalLatency := stalled.data.Latency
	stalled.data.Latency = 4 * time.Minute
	owner.start() // each witness writes the new membership
	c.waitUntil("the stalled witness is dropped", time.Minute, func() bool { return !isNamed() })
	owner.commitRecords(5)
	stalled.data.Latency = normalLatency
	c.waitUntil("the relay is named again", 10*time.Minute, isNamed)
}
