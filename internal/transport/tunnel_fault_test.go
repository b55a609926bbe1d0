package transport_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// tunnelMesh keeps every relay linked to every other, with a frame on each link each second.
type tunnelMesh struct {
	*simnet.Network
	relays []*testRelay
}

func (m *tunnelMesh) runSecond() {
	for _, r := range m.relays {
		if !r.IsRunning() {
			continue
		}
		if r.Transport.PeerCount() == 0 && r != m.relays[0] {
			for _, endpoint := range m.relays[0].ListLocalEndpoints() {
				r.Transport.Connect(r.Now(), endpoint, identity.RelayID{})
			}
		}
		for _, other := range m.relays {
			if r.FindPeer(other.Relay) != link.NoPeer {
				r.sendTo(other, makeFrame(0, 100))
			} else if endpoint := other.Transport.GetOwnEndpoint(); other != r && endpoint != (netip.AddrPort{}) {
				r.Transport.Connect(r.Now(), endpoint, other.ID)
			}
		}
		r.frames = nil
	}
	m.RunFor(time.Second)
}

func (m *tunnelMesh) findMissingLink() error {
	for _, r := range m.relays {
		for _, other := range m.relays {
			if peer := r.FindPeer(other.Relay); other != r && (peer == link.NoPeer || r.Transport.Info(peer).Silent) {
				return fmt.Errorf("relay %d, reached %v, has no working link to relay %d, reached %v",
					r.Index, r.Transport.GetReachability(), other.Index, other.Transport.GetReachability())
			}
		}
	}
	return nil
}

// Long pauses stand for a machine that is short of CPU time. Gateways are scarce, and restart.
func TestTunnelsRecoverFromPausesAndRestarts(t *testing.T) {
	const public, dualStack, preserving, symmetric = simnet.Public, simnet.DualStack, simnet.PreservingNAT, simnet.SymmetricNAT
	for seed := range uint64(20) {
		m := &tunnelMesh{Network: simnet.New(seed)}
		m.Conditions.Latency = 40 * time.Millisecond
		for _, access := range []simnet.Access{dualStack, dualStack, dualStack, public, simnet.IPv6Only, simnet.IPv6Only, preserving, preserving, symmetric, simnet.NoUDP} {
			r := addRelay(m.Network)
			r.SetAccess(access)
			r.Limits.MaxTunnels = 3
			r.Restart()
			m.relays = append(m.relays, r)
		}
		for second := range 60 {
			m.runSecond()
			switch r := m.relays[m.Random.IntN(len(m.relays))]; {
			case second%20 == 19:
				m.relays[1+m.Random.IntN(2)].Restart()
			case r.IsRunning():
				r.Pause()
				m.After(time.Duration(m.Random.IntN(5000))*time.Millisecond, r.Resume)
			}
		}
		for range 40 {
			m.runSecond()
		}
		if err := m.findMissingLink(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The client's new advertisement follows the segments that its former gateway has lost.
func TestBusyLinkSurvivesTheLossOfAGateway(t *testing.T) {
	for _, access := range []simnet.Access{simnet.SymmetricNAT, simnet.IPv6Only, simnet.NoUDP} {
		for _, frameSize := range []int{300, 8000} { // the larger frames fill the congestion window
			const frameCount = 20
			network := newSlowNetwork()
			first, second, peer := addGateway(network), addGateway(network), addRelay(network)
			client := joinThrough(network, access, first)
			client.dialAdvertised(t, network, second)
			peer.Limits.MaxTunnels = 0
			peer.Restart()
			peer.dialAdvertised(t, network, client)
			first.Kill()
			for number := range frameCount {
				client.sendTo(peer, makeFrame(number, frameSize))
			}
			if !network.RunUntil(5*time.Second, func() bool { return len(peer.frames) == frameCount }) {
				t.Errorf("%s: %d of %d frames of %d bytes arrived", accessNames[access], len(peer.frames), frameCount, frameSize)
			}
		}
	}
}

// The client opens both links over TCP, and then sends only on the connection to its gateway.
func TestPeerLeavesAnIdleTCPConnectionBeforeItCloses(t *testing.T) {
	network := newSlowNetwork()
	peers, client := []*testRelay{addGateway(network), addGateway(network)}, addRelay(network)
	client.SetAccess(simnet.NoUDP)
	client.Restart()
	for range 2 {
		for _, peer := range peers {
			client.Transport.Connect(client.Now(), peer.Endpoint, peer.ID)
		}
		network.RunFor(7 * time.Second)
	}
	for range 30 {
		for _, peer := range peers {
			client.sendTo(peer, makeFrame(0, 100))
		}
		network.RunFor(time.Second)
	}
	client.expectEvents(t, "up", "up") // neither peer became silent
}

func TestHandshakeSurvivesTheReleaseOfATunnel(t *testing.T) {
	for delay := 50 * time.Millisecond; delay < 300*time.Millisecond; delay += 20 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			network := newSlowNetwork()
			gateway := addGateway(network)
			client, dialer := joinThrough(network, simnet.Public, gateway), joinThrough(network, simnet.NoUDP, gateway)
			client.Transport.SetVerdict(client.Now(), transport.Verdict{IsUnreachable: true})
			network.RunFor(time.Second)
			dialer.Transport.Connect(dialer.Now(), gateway.Endpoint, client.ID)
			network.RunFor(network.Conditions.Latency + delay)
			client.Transport.SetVerdict(client.Now(), transport.Verdict{Reached: client.Endpoint})
			network.RunFor(time.Second)
			client.expectEvents(t, "up", "up")
			expectExchange(t, network, dialer, client)
		})
	}
}

// Each client sends its new advertisement to the gateway that the other has just released.
func TestLinkSurvivesWhenBothEndsReleaseAPausedGateway(t *testing.T) {
	network := newSlowNetwork()
	first, second := addGateway(network), addGateway(network)
	a, b := joinThrough(network, simnet.SymmetricNAT, first), joinThrough(network, simnet.SymmetricNAT, first)
	a.dialAdvertised(t, network, b)
	a.dialAdvertised(t, network, second)
	b.dialAdvertised(t, network, second)
	first.Pause()
	network.RunFor(3 * time.Second)
	first.Resume()
	expectExchange(t, network, a, b)
	if actual := a.Transport.Info(a.FindPeer(b.Relay)).Advertised; actual != second.Endpoint {
		t.Errorf("b advertises %v, expected the second gateway at %v", actual, second.Endpoint)
	}
}

// Peers that have dialled the forwarded port observe it, so it can lead the vote.
func TestForwardedPortOfASymmetricNATIsAdvertisedWhenItLeadsTheVote(t *testing.T) {
	network := newSlowNetwork()
	first, second := addGateway(network), addGateway(network)
	relay := joinThrough(network, simnet.SymmetricNAT, first)
	relay.dialAdvertised(t, network, second)
	forwarded := first.Transport.Info(first.FindPeer(relay.Relay)).Endpoint
	relay.Transport.SetVerdict(relay.Now(), transport.Verdict{Reached: forwarded})
	network.RunFor(time.Second)
	if actual := second.Transport.Info(second.FindPeer(relay.Relay)).Advertised; actual != forwarded {
		t.Errorf("the relay is advertised at %v, expected %v", actual, forwarded)
	}
}

func TestClientAdvertisesItsGatewayWhenItsRouterRewritesTheSourcePort(t *testing.T) {
	network := newSlowNetwork()
	gateway, client, peer := addRelay(network), addRelay(network), addGateway(network)
	gateway.SetAccess(simnet.DualStack)
	gateway.Restart()
	gateway.dialAdvertised(t, network, peer)
	rewritten := netip.AddrPortFrom(gateway.Endpoint.Addr(), 44044)
	network.Filter = func(from *simnet.Host, to netip.AddrPort, datagram []byte) bool {
		datagram = slices.Clone(datagram)
		switch {
		case from == gateway.Host && to == client.Endpoint:
			network.After(network.Conditions.Latency, func() { client.Transport.HandleDatagram(client.Now(), rewritten, datagram) })
		case to == rewritten:
			client.SendDatagram(gateway.Endpoint, datagram)
		default:
			return true
		}
		return false
	}
	client.dialAdvertised(t, network, gateway)
	client.Transport.SetVerdict(client.Now(), transport.Verdict{IsUnreachable: true})
	network.RunFor(time.Second)
	if actual := client.Transport.GetOwnEndpoint(); actual != gateway.Endpoint {
		t.Fatalf("the client advertises %v, expected %v", actual, gateway.Endpoint)
	}
	peer.dialAdvertised(t, network, client)
}

func TestProbeThroughANewGatewayTriesTheForwardedPort(t *testing.T) {
	network := newSlowNetwork()
	first, second := addGateway(network), addGateway(network)
	client, peer := joinThrough(network, simnet.NoUDP, first), joinThrough(network, simnet.SymmetricNAT, first)
	peer.Advertise, peer.Limits.MaxTunnels = peer.Endpoint, 0
	peer.Restart()
	network.Filter = func(from *simnet.Host, to netip.AddrPort, datagram []byte) bool {
		if to == peer.Advertise {
			datagram = slices.Clone(datagram)
			network.After(network.Conditions.Latency, func() { peer.Transport.HandleDatagram(peer.Now(), from.Endpoint, datagram) })
		}
		return to != peer.Advertise
	}
	client.dialAdvertised(t, network, second)
	peer.dialAdvertised(t, network, client)
	first.Kill()
	network.RunFor(3 * time.Second)
	expectExchange(t, network, client, peer)
}

// Early losses on the direct IPv6 path have moved the client's only other link to its gateway.
func TestIPv6OnlyClientTakesAGatewayOnASuspectedPath(t *testing.T) {
	network := newSlowNetwork()
	first, second := addGateway(network), addGateway(network)
	client := joinThrough(network, simnet.IPv6Only, first)
	network.Cut(client.Host, second.Host)
	client.dialAdvertised(t, network, second)
	network.Cut(first.Host, second.Host)
	client.sendTo(second, makeFrame(0, 100))
	network.RunFor(2 * time.Second)
	network.Heal()
	network.RunFor(20 * time.Second)
	if endpoint := client.Transport.Info(client.FindPeer(second.Relay)).Endpoint; len(second.frames) != 1 || endpoint != second.Endpoint {
		t.Fatalf("%d frames arrived and the link uses %v, expected 1 and the IPv4 endpoint", len(second.frames), endpoint)
	}

	first.Kill()
	if !network.RunUntil(3*time.Second, func() bool { return client.Transport.GetOwnEndpoint() == second.Endpoint }) {
		t.Fatalf("3 s after the loss of its gateway the client is reached %v", client.Transport.GetReachability())
	}
	expectExchange(t, network, client, second)
}
