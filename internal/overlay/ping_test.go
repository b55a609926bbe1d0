package overlay

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
)

// Every relay starts with the pings of one false suspicion. Each third ping pays for another, so the sum is at most 1.5 times those.
func TestPingsThatPayForPingsDieOut(t *testing.T) {
	t.Parallel()
	const relayCount = 80
	m := newConvergedMesh(t, meshOptions{relayCount: relayCount, accountCount: 4000, latency: 40 * time.Millisecond})
	pingCount := 0
	for _, relay := range m.relays {
		relay.Transport.Register(link.ProtocolOverlay, frameFilter{relay.overlay, func(_ link.Peer, data []byte) bool {
			pingCount += countTrue(data[1] == byte(kindPing))
			return false
		}})
		relay.overlay.beginInput(m.Now())
		relay.overlay.detector.payForPings(pingsPerFailedPing, m.Now())
	}
	const initialCount = relayCount * pingsPerFailedPing
	if m.RunFor(3 * time.Second); pingCount <= initialCount || pingCount > initialCount*3/2 {
		t.Errorf("%d pings arrived within 3 s, expected over %d and at most 1.5 times that", pingCount, initialCount)
	}
	pingCount = 0
	if m.RunFor(2 * keepaliveInterval); pingCount > 0 {
		t.Errorf("%d pings arrived after the first 3 s, expected 0", pingCount)
	}
}
