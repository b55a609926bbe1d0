package transport_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

var accessNames = map[simnet.Access]string{
	simnet.Public: "public", simnet.DualStack: "dual stack", simnet.IPv6Only: "IPv6 only",
	simnet.PreservingNAT: "preserving NAT", simnet.SymmetricNAT: "symmetric NAT", simnet.NoUDP: "no UDP",
}

func newSlowNetwork() *simnet.Network {
	network := simnet.New(1)
	network.Conditions.Latency = 40 * time.Millisecond
	return network
}

// addGateway returns a dual-stack relay that advertises its IPv4 endpoint.
func addGateway(network *simnet.Network) *testRelay {
	gateway := addRelay(network)
	gateway.SetAccess(simnet.DualStack)
	gateway.Advertise = gateway.Endpoint
	gateway.Restart()
	return gateway
}

// joinThrough adds a relay that dials both endpoints of bootstrap until it is linked, as the overlay does.
func joinThrough(network *simnet.Network, access simnet.Access, bootstrap *testRelay) *testRelay {
	relay := addRelay(network)
	relay.SetAccess(access)
	relay.Restart()
	for attempt := 0; attempt < 3 && relay.Transport.PeerCount() == 0; attempt++ {
		relay.Transport.Connect(relay.Now(), bootstrap.Endpoint, identity.RelayID{})
		relay.Transport.Connect(relay.Now(), bootstrap.GetIPv6Endpoint(), identity.RelayID{})
		network.RunFor(7 * time.Second)
	}
	return relay
}

// dialAdvertised links r to other, and holds the link without a keepalive.
func (r *testRelay) dialAdvertised(t *testing.T, network *simnet.Network, other *testRelay) {
	t.Helper()
	r.Transport.Connect(r.Now(), other.Transport.GetOwnEndpoint(), other.ID)
	network.RunFor(time.Second)
	if r.FindPeer(other.Relay) == link.NoPeer || other.FindPeer(r.Relay) == link.NoPeer {
		t.Fatalf("no link; the relays are reached %v and %v", r.Transport.GetReachability(), other.Transport.GetReachability())
	}
	r.Transport.Hold(r.Now(), r.FindPeer(other.Relay), link.ProtocolForward, 0)
}

func TestEveryKindOfAccessLinksToEveryOtherAndOutlastsItsMappings(t *testing.T) {
	for dialerAccess, dialerName := range accessNames {
		for listenerAccess, listenerName := range accessNames {
			for _, sharesGateway := range []bool{false, true} {
				t.Run(fmt.Sprint(dialerName, " to ", listenerName, ", one gateway: ", sharesGateway), func(t *testing.T) {
					network := newSlowNetwork()
					gateways := [2]*testRelay{addGateway(network), addGateway(network)}
					if sharesGateway {
						gateways[1] = gateways[0]
					}
					a, b := joinThrough(network, dialerAccess, gateways[0]), joinThrough(network, listenerAccess, gateways[1])
					a.dialAdvertised(t, network, b)
					for _, pair := range [][2]*testRelay{{a, b}, {b, a}} {
						network.RunFor(6 * time.Minute) // refreshes have ended
						pair[1].frames = nil
						pair[0].sendTo(pair[1], makeFrame(1, 10_000))
						network.RunFor(120 * time.Millisecond) // two gateways at most, and no retransmission
						if len(pair[1].frames) != 1 {
							t.Fatalf("the frame of relay %d has not arrived", pair[0].Index)
						}
					}
					network.RunFor(time.Second)
					for _, relay := range []*testRelay{a, b} {
						relay.expectCount(t, "probes_sent", 0)
					}
				})
			}
		}
	}
}

func TestBusyLinkBetweenPreservingNATsLeavesItsTunnels(t *testing.T) {
	for access, isDirect := range map[simnet.Access]bool{simnet.PreservingNAT: true, simnet.SymmetricNAT: false} {
		network := newSlowNetwork()
		gateway := addGateway(network)
		a, b := joinThrough(network, simnet.PreservingNAT, gateway), joinThrough(network, access, gateway)
		a.dialAdvertised(t, network, b)
		for range 100 {
			expectExchange(t, network, a, b)
		}
		if count := gateway.getCount("datagrams_tunnelled"); (count < 20) != isDirect {
			t.Errorf("%s: the gateway passed %d datagrams on", accessNames[access], count)
		}
	}
}

func TestRecentlyUsedLinkStaysDirect(t *testing.T) {
	network := newSlowNetwork()
	gateway := addGateway(network)
	client, peer := joinThrough(network, simnet.SymmetricNAT, gateway), joinThrough(network, simnet.Public, gateway)
	peer.dialAdvertised(t, network, client)
	for _, step := range [][2]int{{4, 1}, {10, 0}} {
		idleMinutes, expectedCount := step[0], step[1]
		network.RunFor(time.Duration(idleMinutes) * time.Minute)
		client.frames = nil
		peer.sendTo(client, makeFrame(0, 100))
		network.RunFor(40 * time.Millisecond)
		if len(client.frames) != expectedCount {
			t.Errorf("after %d idle minutes, %d frames took the direct path, expected %d", idleMinutes, len(client.frames), expectedCount)
		}
		network.RunFor(time.Second)
	}
}

func TestLinksSurviveTheLossOfAGateway(t *testing.T) {
	for _, access := range []simnet.Access{simnet.SymmetricNAT, simnet.IPv6Only, simnet.NoUDP} {
		network := newSlowNetwork()
		first, second, peer := addGateway(network), addGateway(network), addRelay(network)
		client := joinThrough(network, access, first)
		client.dialAdvertised(t, network, second)
		peer.Limits.MaxTunnels = 0
		peer.Restart()
		peer.dialAdvertised(t, network, client)
		network.RunFor(45 * time.Second)
		first.Kill()
		peer.sendTo(client, makeFrame(0, 100))
		if !network.RunUntil(7*time.Second, func() bool { return len(client.frames) == 1 }) {
			t.Fatalf("%s: the frame did not arrive; the client is reached %v", accessNames[access], client.Transport.GetReachability())
		}
		if actual := peer.Transport.Info(peer.FindPeer(client.Relay)); actual.Advertised != second.Endpoint || actual.Server.IsValid() {
			t.Errorf("%s: Info = %+v, expected the second gateway and no server", accessNames[access], actual)
		}
	}
}

func TestFullGatewayRefersToAnother(t *testing.T) {
	for _, access := range []simnet.Access{simnet.PreservingNAT, simnet.IPv6Only, simnet.NoUDP} {
		network := newSlowNetwork()
		full, other := addGateway(network), addGateway(network)
		full.Limits.MaxTunnels = 1
		full.Restart()
		full.dialAdvertised(t, network, other)
		for _, expected := range []*testRelay{full, other} {
			if actual := joinThrough(network, access, full).Transport.GetReachability(); actual.Gateway != expected.Endpoint {
				t.Errorf("%s is reached %v, expected relay %d as its gateway", accessNames[access], actual, expected.Index)
			}
		}
	}
}

func TestVerdictOverridesThePresumption(t *testing.T) {
	network := newSlowNetwork()
	gateway := addGateway(network)
	relay := joinThrough(network, simnet.PreservingNAT, gateway)
	relay.Transport.Hold(relay.Now(), 1, link.ProtocolForward, time.Second)
	tunnelled := "through a tunnel at 10.0.0.1:7400, because it is behind NAT or a firewall"
	forwarded := netip.AddrPortFrom(relay.Endpoint.Addr(), 17400)
	for _, step := range []struct {
		verdict    transport.Verdict
		expected   string
		advertised netip.AddrPort
	}{
		{transport.Verdict{}, tunnelled, gateway.Endpoint},
		{transport.Verdict{Reached: relay.Endpoint}, "directly", relay.Endpoint},
		{transport.Verdict{Reached: forwarded}, "directly", forwarded},
		{transport.Verdict{IsUnreachable: true}, tunnelled, gateway.Endpoint},
	} {
		relay.Transport.SetVerdict(relay.Now(), step.verdict)
		network.RunFor(time.Second)
		if actual := relay.Transport.GetReachability().String(); actual != step.expected || gateway.Transport.Info(1).Advertised != step.advertised {
			t.Errorf("verdict %v: reached %s at %v, expected %s at %v", step.verdict, actual, gateway.Transport.Info(1).Advertised, step.expected, step.advertised)
		}
	}
	gateway.Kill()
	network.RunFor(time.Minute)
	if actual := relay.Transport.GetReachability().String(); !strings.Contains(actual, "no peer has granted a tunnel") {
		t.Errorf("without peers, the relay is reached %s", actual)
	}
}

func TestOnlyUnaskedDirectLinksShowThatARelayCanBeDialled(t *testing.T) {
	network := newSlowNetwork()
	gateway := addGateway(network)
	client, other := joinThrough(network, simnet.PreservingNAT, gateway), joinThrough(network, simnet.Public, gateway)
	other.Transport.Connect(other.Now(), gateway.Endpoint, client.ID)
	network.RunFor(time.Second)
	client.expectEvents(t, "up", "up")
	for relay, expected := range map[*testRelay]int{gateway: 2, client: 0, other: 0} {
		if actual := relay.Transport.TakeDialledCount(); actual != expected || relay.Transport.TakeDialledCount() != 0 {
			t.Errorf("relay %d was dialled %d times, expected %d", relay.Index, actual, expected)
		}
	}
}

func TestGatewayPassesOnlyItsClientsDatagramsToAllowedEndpoints(t *testing.T) {
	network := newSlowNetwork()
	gateway := addGateway(network)
	client, stranger := joinThrough(network, simnet.IPv6Only, gateway), joinThrough(network, simnet.Public, gateway)
	captured, initialCount := captureDatagrams(network, stranger), gateway.getCount("datagrams_tunnelled")
	stranger.sendTo(gateway, makeFrame(0, 100))
	network.RunFor(time.Second)
	asClient := append(append([]byte{0x38}, (*captured)[0][1:5]...), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, 0, 9, 0xe8, 0x1c)
	stranger.SendDatagram(gateway.Endpoint, append(append(asClient, make([]byte, 8)...), (*captured)[0]...))
	client.Transport.Connect(client.Now(), netip.MustParseAddrPort("127.0.0.1:7400"), identity.RelayID{})
	network.RunFor(300 * time.Millisecond)
	gateway.expectCount(t, "datagrams_rejected.tunnel", 2)
	gateway.expectCount(t, "datagrams_tunnelled", initialCount)
}
