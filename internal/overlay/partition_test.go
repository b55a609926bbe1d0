package overlay

import (
	"testing"
	"time"
)

// The first half hears the probes of the second, which proves nothing about the other direction.
//
// This is an expected failure: the pings that follow a failure leave out the peers that have just been heard.
func TestOneWayPartitionIsDetectedLate(t *testing.T) {
	t.Parallel()
	const timeout = 15 * time.Second
	var slowest time.Duration
	for seed := range uint64(12) {
		options := topologies["90% hosted nowhere"]
		options.seed = seed
		m := newConvergedMesh(t, options)
		first, second := m.relays[:len(m.relays)/2], m.relays[len(m.relays)/2:]
		for _, from := range first {
			for _, to := range second {
				m.Cut(from.Host, to.Host)
			}
		}
		m.generateTraffic()
		elapsed := m.waitForGroupRing(m.active, first, time.Minute)
		slowest = max(slowest, elapsed+m.waitForGroupRing(m.active, second, time.Minute))
	}
	if slowest <= timeout {
		t.Errorf("the rings were repaired within %v, expected over %v; remove the known issue", slowest, timeout)
	}
}
