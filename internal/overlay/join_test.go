package overlay

import (
	"maps"
	"net/netip"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// getSmallLimits keeps tables so small that a few dozen relays need several hops.
func getSmallLimits() *Limits {
	limits := DefaultLimits()
	limits.MinRingEntries, limits.FollowEntries, limits.AdvertisedEntries, limits.ReducedAdvertisedEntries = 0, 16, 64, 16
	return &limits
}

func chooseSparseHome(m *mesh) int {
	if m.Random.IntN(10) > 0 {
		return -1
	}
	return m.Random.IntN(len(m.relays))
}

// chooseSkewedHome puts 80% of the accounts on the last 1% of the relays, or on the last two.
func chooseSkewedHome(m *mesh) int {
	if m.Random.IntN(5) > 0 {
		return len(m.relays) - 1 - m.Random.IntN(max(2, len(m.relays)/100))
	}
	return m.Random.IntN(len(m.relays))
}

// chooseLastQuarter leaves the bootstrap relays and most others without accounts.
func chooseLastQuarter(m *mesh) int { return len(m.relays) - 1 - m.Random.IntN(len(m.relays)/4) }

var topologies = map[string]meshOptions{
	"one relay":             {relayCount: 1, accountCount: 20},
	"two relays":            {relayCount: 2, accountCount: 600},
	"two accounts":          {relayCount: 8, accountCount: 2},
	"even":                  {relayCount: 30, accountCount: 300},
	"small limits":          {relayCount: 40, accountCount: 200, limits: getSmallLimits(), latency: 40 * time.Millisecond},
	"nearest only":          {relayCount: 40, accountCount: 80, limits: &Limits{RingOffsets: []int{1}}},
	"one account per relay": {relayCount: 80, accountCount: 80, limits: getSmallLimits()},
	"90% hosted nowhere":    {relayCount: 40, accountCount: 1500, chooseHome: chooseSparseHome, limits: getSmallLimits()},
	"skewed":                {relayCount: 40, accountCount: 500, chooseHome: chooseSkewedHome, limits: getSmallLimits()},
	"accountless bootstrap": {relayCount: 40, accountCount: 60, chooseHome: chooseLastQuarter, limits: getSmallLimits()},
}

func TestColdStartConverges(t *testing.T) {
	for name, options := range topologies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newConvergedMesh(t, options)
			m.requireDelivery(m.active, m.relays)
			for _, relay := range m.relays {
				status := relay.overlay.Status()
				if !status.Joined || !status.Epochs[0].Confirmed || status.Epochs[0].HostedEntries != len(relay.accounts) ||
					status.Anchors != min(anchorCount, len(m.relays)-1) {
					t.Errorf("relay %d with %d accounts has status %+v", relay.Index, len(relay.accounts), status)
				}
			}
			if count := m.sumCounters()["overlay_peers_banned"]; count != 0 {
				t.Errorf("%d honest peers were banned", count)
			}
		})
	}
}

func TestColdStartConvergesOnLossyNetwork(t *testing.T) {
	t.Parallel()
	m := newMesh(t, topologies["90% hosted nowhere"])
	m.Conditions.LossRate, m.Conditions.DuplicationRate, m.Conditions.ReorderRate = 0.1, 0.05, 0.05
	m.waitForRing(m.active, time.Minute)
}

func TestRestartWithoutBootstrapUsesRememberedEndpoints(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, topologies["small limits"])
	for index, relay := range m.relays {
		relay.remembered = relay.overlay.ListRememberedEndpoints()
		if relay.Kill(); index >= 3 {
			relay.Restart()
		}
	}
	m.waitForRing(m.active, 20*time.Second)
}

func TestRelayWithoutPeersDoesNotJoin(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{relayCount: 4, accountCount: 40})
	isolated := m.relays[3]
	m.Partition(isolated.Host)
	if m.RunFor(5 * time.Minute); isolated.overlay.IsJoined() {
		t.Fatal("IsJoined is true without a reachable bootstrap relay")
	}
	m.Heal()
	m.waitForRing(m.active, 15*time.Second)
}

func TestSetBootstrapJoinsALoneRelay(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{relayCount: 5, accountCount: 100})
	lone := m.relays[4]
	lone.Advertise, lone.bootstrap = lone.Endpoint, []netip.AddrPort{lone.Endpoint}
	lone.Restart()
	if m.RunFor(time.Minute); !lone.overlay.IsJoined() || lone.Transport.PeerCount() > 0 {
		t.Fatalf("a relay that is its only bootstrap relay has status %+v", lone.overlay.Status())
	}
	lone.overlay.SetBootstrap(m.Now(), []netip.AddrPort{lone.Endpoint, m.relays[0].Endpoint})
	m.waitForRing(m.active, time.Second)
}

func TestContactsNameTheAdvertisedEndpoint(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{relayCount: 2, accountCount: 10})
	relay, other := m.relays[1], m.relays[0]
	relay.Advertise = netip.AddrPortFrom(relay.Endpoint.Addr(), 1)
	relay.Restart()
	m.waitForRing(m.active, time.Second)
	if found := other.overlay.views.active.listContacts(relay.overlay.views.active.members.accounts[0])[0]; found.endpoint != relay.Advertise {
		t.Errorf("contact has endpoint %v, expected %v", found.endpoint, relay.Advertise)
	}
}

func TestBootstrapRelaysCloseVisitorLinks(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{relayCount: 300, accountCount: 300, limits: &Limits{RingOffsets: []int{1}}})
	m.RunFor(time.Minute)
	for _, relay := range m.relays[:3] {
		if count := relay.Transport.PeerCount(); count > len(m.relays)/2 {
			t.Errorf("bootstrap relay %d has %d links, expected at most %d", relay.Index, count, len(m.relays)/2)
		}
	}
}

func TestSameSeedGivesSameRun(t *testing.T) {
	t.Parallel()
	runScenario := func() map[string]uint64 {
		m := newMesh(t, topologies["accountless bootstrap"])
		m.RunFor(time.Second)
		m.relays[len(m.relays)-1].Kill()
		m.addEpoch(makeShuffledEpoch(t, m.active, m.active.Snapshot))
		m.RunFor(time.Minute)
		return m.sumCounters()
	}
	if first, second := runScenario(), runScenario(); !maps.Equal(first, second) {
		t.Errorf("counters of two runs differ:\n%v\n%v", first, second)
	}
}

func TestJoinerWaitsForASlowBootstrapRelay(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 16, accountCount: 160})
	joiner := m.relays[15]
	joiner.Kill()
	m.RunFor(time.Minute)
	m.PathConditions = func(from, to *simnet.Host) simnet.Conditions {
		if from.Index < 3 && to == joiner.Host {
			return simnet.Conditions{Latency: 500 * time.Millisecond}
		}
		return m.Conditions
	}
	joiner.Restart()
	m.RunFor(1400 * time.Millisecond) // less than the three round trips of a visit
	if count := joiner.Counters.Values()["link_handshakes_started"]; count != 1 {
		t.Errorf("the joiner started %d handshakes, expected 1", count)
	}
	m.waitForRing(m.active, 5*time.Second)
}
