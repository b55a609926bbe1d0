package transport_test

import (
	"net/netip"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

func newPublicMesh() *tunnelMesh {
	m := &tunnelMesh{Network: newSlowNetwork()}
	for range 4 {
		m.relays = append(m.relays, addRelay(m.Network))
	}
	for _, r := range m.relays[1:] {
		r.Transport.Connect(r.Now(), m.relays[0].Endpoint, m.relays[0].ID)
	}
	m.sendLongFrames(5)
	return m
}

func (m *tunnelMesh) sendLongFrames(secondCount int) {
	for range secondCount {
		for _, r := range m.relays {
			for _, other := range m.relays {
				if r.FindPeer(other.Relay) != link.NoPeer {
					r.sendTo(other, makeFrame(0, 2000))
				}
			}
		}
		m.runSecond()
	}
}

// expectOnlyObstacleAt requires that every relay but obstructed, which may be nil, is reached directly.
func (m *tunnelMesh) expectOnlyObstacleAt(t *testing.T, obstructed *testRelay) {
	t.Helper()
	for _, r := range m.relays {
		if reachability := r.Transport.GetReachability(); (reachability.Obstacle != "") != (r == obstructed) {
			t.Fatalf("relay %d is reached %v", r.Index, reachability)
		}
	}
}

func TestFilterOfLongDatagramsCausesFallbackUntilItEnds(t *testing.T) {
	for _, direction := range []string{"inbound", "outbound", "both"} {
		t.Run(direction, func(t *testing.T) {
			m := newPublicMesh()
			filtered := m.relays[3]
			m.Filter = func(from *simnet.Host, to netip.AddrPort, datagram []byte) bool {
				isAffected := direction != "inbound" && from == filtered.Host || direction != "outbound" && to == filtered.Endpoint
				return !isAffected || len(datagram) <= 600
			}
			m.sendLongFrames(90)
			m.expectOnlyObstacleAt(t, filtered)
			if err := m.findMissingLink(); err != nil {
				t.Fatal(err)
			}
			for _, other := range m.relays[:3] {
				filtered.frames, other.frames = nil, nil
				filtered.sendTo(other, makeFrame(1, 2000))
				other.sendTo(filtered, makeFrame(1, 2000))
				if !m.RunUntil(5*time.Second, func() bool { return len(filtered.frames) > 0 && len(other.frames) > 0 }) {
					t.Fatalf("long frames do not pass the link to relay %d", other.Index)
				}
			}
			m.Filter = nil
			m.sendLongFrames(15)
			m.expectOnlyObstacleAt(t, nil)
		})
	}
}

func TestRandomLossCausesNoFallback(t *testing.T) {
	m := newPublicMesh()
	m.Conditions.LossRate = 0.4
	for range 3600 {
		m.sendLongFrames(1)
		m.expectOnlyObstacleAt(t, nil)
	}
}
