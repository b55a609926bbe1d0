package overlay

import (
	"testing"
	"time"
)

// The first half hears the probes of the second, which proves nothing about the other direction.
func TestOneWayPartitionIsDetectedOnLinksThatStillReceive(t *testing.T) {
	t.Parallel()
	const timeout = 15 * time.Second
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
		elapsed := m.waitForGroupRing(m.active, first, timeout)
		m.waitForGroupRing(m.active, second, timeout-elapsed)
	}
}
