package transport_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// captureDatagrams records what relay sends from now on.
func captureDatagrams(network *simnet.Network, relay *testRelay) *[][]byte {
	captured := new([][]byte)
	network.Filter = func(from *simnet.Host, _ netip.AddrPort, datagram []byte) bool {
		if from == relay.Host {
			*captured = append(*captured, bytes.Clone(datagram))
		}
		return true
	}
	return captured
}

func TestConnectToBootstrapEndpointLearnsItsRelay(t *testing.T) {
	network, a, b := newPair(1, 80*time.Millisecond)
	a.Transport.Connect(a.Now(), b.Endpoint, identity.RelayID{})
	a.Transport.Connect(a.Now(), a.Endpoint, identity.RelayID{})
	network.RunFor(200 * time.Millisecond)
	a.expectEvents(t, "up")
	info := a.Transport.Info(a.Transport.FindByEndpoint(b.Endpoint))
	if info.Relay != b.ID || info.Inbound || info.RoundTrip != 80*time.Millisecond || !b.Transport.Info(1).Inbound {
		t.Fatalf("Info = %+v and %+v", info, b.Transport.Info(1))
	}
}

func TestHandshakeRejectsWrongRelayAndWrongNetwork(t *testing.T) {
	for cause, change := range map[string]func(*testRelay){
		"recipient":      func(b *testRelay) { b.ID[0]++ },
		"network":        func(b *testRelay) { b.NetworkID[0]++ },
		"authentication": func(b *testRelay) { b.NetworkID[31]++ },
	} {
		_, a, b := newPair(1, time.Millisecond)
		change(b)
		b.Restart()
		a.ConnectTo(b.Relay)
		a.expectEvents(t)
		a.expectCount(t, "handshakes_abandoned", 1)
		b.expectCount(t, "datagrams_rejected."+cause, 5)
	}
}

func TestSimultaneousOpenYieldsOneLink(t *testing.T) {
	for seed := range uint64(500) {
		network, a, b := newPair(seed, 20*time.Millisecond)
		faultless := network.Conditions
		if seed%2 == 1 {
			network.Conditions = simnet.Conditions{Jitter: 30 * time.Millisecond, LossRate: 0.1, DuplicationRate: 0.2, ReorderRate: 0.5}
		}
		a.Transport.Connect(a.Now(), b.Endpoint, b.ID)
		network.RunFor(time.Duration(network.Random.IntN(35)) * time.Millisecond)
		b.Transport.Connect(b.Now(), a.Endpoint, []identity.RelayID{a.ID, a.ID, {}}[seed%3])
		network.RunFor(4 * time.Second)
		network.Conditions = faultless
		expectExchange(t, network, a, b)
		if slices.Contains(append(a.events, b.events...), "down") {
			t.Fatalf("seed %d: a link was replaced; events: %v and %v", seed, a.events, b.events)
		}
	}
}

func TestSimultaneousOpenSurvivesAStaleEndpoint(t *testing.T) {
	for seed := range uint64(8) { // covers both orders of the relay IDs
		network, a, b := newPair(seed, 20*time.Millisecond)
		a.Transport.Connect(a.Now(), b.Endpoint, b.ID)
		b.ChangeEndpoint()
		b.Transport.Connect(b.Now(), a.Endpoint, a.ID)
		network.RunFor(50 * time.Millisecond)
		expectExchange(t, network, a, b)
	}
}

func TestReplayedAndAlteredDatagramsChangeNothing(t *testing.T) {
	network, a, b := newPair(1, time.Millisecond)
	captured := captureDatagrams(network, a)
	a.Transport.Connect(a.Now(), b.Endpoint, identity.RelayID{})
	network.RunFor(time.Second)
	expectExchange(t, network, a, b)
	network.RunFor(time.Second)
	network.Filter = nil
	for _, source := range []netip.AddrPort{a.Endpoint, network.AddHost().Endpoint} {
		for _, datagram := range *captured {
			for index := range len(datagram) + 1 {
				altered, sentBytes := bytes.Clone(datagram), b.getCount("bytes_sent")
				if index < len(altered) {
					altered[index] ^= 1
				}
				b.Transport.HandleDatagram(b.Now(), source, altered)
				if replySize := b.getCount("bytes_sent") - sentBytes; replySize > len(datagram) {
					t.Fatalf("a datagram of %d bytes got a reply of %d", len(datagram), replySize)
				}
				network.RunFor(10 * time.Millisecond)
			}
		}
	}
	b.expectEvents(t, "up")
	b.expectCount(t, "frames_received", 1)
	b.expectCount(t, "endpoint_changes", 0)
	expectExchange(t, network, a, b)
}

func TestRestartIsNoticedTwoRoundTripsAfterFirstUse(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, 80*time.Millisecond)
	expectExchange(t, network, a, b)
	network.RunFor(time.Second)
	b.Restart()
	var positions []uint64
	a.onDown = func(peer link.Peer) {
		for position, frame := range a.Transport.Unacknowledged(peer) {
			if bytes.Equal(frame, makeFrame(int(position), 300)) {
				positions = append(positions, position)
			}
		}
	}
	a.sendTo(b, makeFrame(2, 300))
	a.sendTo(b, makeFrame(3, 300))
	network.RunFor(160 * time.Millisecond)
	a.expectEvents(t, "up", "down", "up")
	if !slices.Equal(positions, []uint64{2, 3}) {
		t.Fatalf("unacknowledged positions = %v, expected [2 3]", positions)
	}
	network.RunFor(time.Second)
	expectExchange(t, network, a, b)
}

func TestFalseUnknownSessionHintKeepsTheLink(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	captured := captureDatagrams(network, a)
	expectExchange(t, network, a, b)
	for range 50 {
		b.SendDatagram(a.Endpoint, append([]byte{0x36}, (*captured)[0][1:5]...))
		network.RunFor(10 * time.Millisecond)
	}
	a.expectCount(t, "handshakes_started", 2)
	a.expectEvents(t, "up")
	b.expectEvents(t, "up")
	expectExchange(t, network, a, b)
}

func TestInitiationsFromUnreachableSourcesDoNotBlockHandshakes(t *testing.T) {
	network, a, b := newPair(1, time.Millisecond)
	b.Limits.MaxHandshakes = 16
	b.Restart()
	other := addRelay(network)
	captured := captureDatagrams(network, other)
	other.ConnectTo(b.Relay)
	for range 1000 {
		b.Transport.HandleDatagram(b.Now(), network.AddHost().Endpoint, bytes.Clone((*captured)[0]))
	}
	b.expectCount(t, "cookies_sent", 1000-8)
	a.Transport.Connect(a.Now(), b.Endpoint, b.ID)
	network.RunFor(3 * time.Millisecond)
	expectExchange(t, network, a, b)
}

func TestConnectsAreQueuedAndRateLimited(t *testing.T) {
	network := simnet.New(1)
	a := addRelay(network)
	a.Limits.HandshakesPerSecond, a.Limits.MaxQueuedConnects, a.Limits.MaxLinks = 10, 30, 25
	a.Restart()
	for range 40 {
		peer := addRelay(network)
		a.Transport.Connect(a.Now(), peer.Endpoint, peer.ID)
	}
	a.expectCount(t, "requests_refused.connect_queue", 10)
	network.RunFor(1050 * time.Millisecond)
	a.expectCount(t, "opened", 2+10)
	network.RunFor(5 * time.Second)
	a.expectCount(t, "opened", 25)
}

func TestInboundLimitLeavesSpaceForOutboundLinks(t *testing.T) {
	network, a, b := newPair(1, time.Millisecond)
	b.Limits.MaxInboundLinks = 1
	b.Restart()
	c := addRelay(network)
	if a.ConnectTo(b.Relay) == link.NoPeer || c.ConnectTo(b.Relay) != link.NoPeer || b.ConnectTo(c.Relay) == link.NoPeer {
		t.Fatalf("expected one inbound and one outbound link; events: %v", b.events)
	}
}

func TestBanRefusesBothDirectionsUntilItExpires(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	b.sendTo(a, makeFrame(0, 10))
	b.Transport.Close(b.Now(), 1, time.Minute)
	b.expectEvents(t, "up")
	network.RunFor(time.Second)
	a.expectCount(t, "frames_received", 1)
	a.ConnectTo(b.Relay)
	b.ConnectTo(a.Relay)
	a.expectEvents(t, "up", "down")
	b.expectEvents(t, "up", "down")
	network.RunFor(40 * time.Second)
	a.ConnectTo(b.Relay)
	expectExchange(t, network, a, b)
}

func TestValidateRejectsUnusableLimits(t *testing.T) {
	limits := transport.DefaultLimits()
	if err := limits.Validate(); err != nil {
		t.Fatal(err)
	}
	limits.LinkSendBytes = 100
	if err := limits.Validate(); err == nil || err.Error() != "link_send_bytes is 100, expected at least 65536" {
		t.Fatalf("Validate() = %v", err)
	}
}

// Two Ed25519 keys that differ in their sign bit have the same X25519 form and the same tag.
func TestHandshakeAuthenticatesEveryBitOfTheResponderID(t *testing.T) {
	network, a, b := newPair(1, time.Millisecond)
	negatedID := b.ID
	negatedID[len(negatedID)-1] ^= 0x80
	a.Transport.Connect(a.Now(), b.Endpoint, negatedID)
	network.RunFor(time.Second)
	a.expectEvents(t)
	a.ConnectTo(b.Relay)
	expectExchange(t, network, a, b)
}

func TestRelayOfAnOlderVersionIsReported(t *testing.T) {
	network, a, _ := newPair(1, time.Millisecond)
	older := network.AddHost()
	network.Filter = func(from *simnet.Host, _ netip.AddrPort, datagram []byte) bool {
		if from == a.Host && datagram[0] == 0x11 { // version 1 answers its hello with a cookie
			cookie := append([]byte{0x12}, datagram[1:]...)
			network.After(0, func() { older.SendDatagram(a.Endpoint, cookie) })
		}
		return true
	}
	a.Transport.Connect(a.Now(), older.Endpoint, identity.RelayID{})
	network.RunFor(time.Minute)
	expected := "the relay at 10.0.0.3:7400 uses wire version 1 and this one version 3, so they cannot link: upgrade that relay"
	if err := a.Transport.GetVersionMismatch(a.Now()); err == nil || err.Error() != expected {
		t.Fatalf("GetVersionMismatch() = %v, expected %q", err, expected)
	}
	network.RunFor(time.Hour)
	if err := a.Transport.GetVersionMismatch(a.Now()); err != nil {
		t.Fatalf("GetVersionMismatch() = %v an hour later", err)
	}
}

func TestPeersLearnTheAdvertisedEndpoint(t *testing.T) {
	network, a, b := newPair(1, time.Millisecond)
	a.Advertise, b.Advertise = netip.MustParseAddrPort("192.0.2.1:17400"), netip.MustParseAddrPort("[2001:db8::2]:17400")
	a.Restart()
	b.Restart()
	a.ConnectTo(b.Relay)
	if a.Transport.Info(1).Advertised != b.Advertise || b.Transport.Info(1).Advertised != a.Advertise {
		t.Fatalf("Info = %+v and %+v", a.Transport.Info(1), b.Transport.Info(1))
	}
	for advertised, expected := range map[string]string{
		"192.0.2.9:7400": "192.0.2.9:7400",
		"10.9.9.9:7400":  "10.9.9.9:7400", // as local as the source
		"127.0.0.1:7400": a.Endpoint.String(),
		"224.0.0.1:7400": a.Endpoint.String(),
		"192.0.2.9:0":    a.Endpoint.String(),
	} {
		a.Transport.SetAdvertised(a.Now(), netip.MustParseAddrPort(advertised))
		network.RunFor(time.Second)
		if actual := b.Transport.Info(1).Advertised.String(); actual != expected {
			t.Errorf("after %s was advertised, Advertised = %s, expected %s", advertised, actual, expected)
		}
	}
}

func TestOwnEndpointIsWhatMostPeersObserve(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	if a.Transport.GetOwnEndpoint() != a.Endpoint || b.Transport.GetOwnEndpoint() != b.Endpoint {
		t.Fatalf("own endpoints are %v and %v", a.Transport.GetOwnEndpoint(), b.Transport.GetOwnEndpoint())
	}
	a.ChangeEndpoint()
	for range 5 {
		a.ConnectTo(addRelay(network).Relay)
	}
	if actual := a.Transport.GetOwnEndpoint(); actual != a.Endpoint {
		t.Fatalf("own endpoint is %v after a change, expected %v", actual, a.Endpoint)
	}
}

func TestRaisedLimitAdmitsARefusedPeer(t *testing.T) {
	network, hub, first := newPair(1, 20*time.Millisecond)
	second := addRelay(network)
	hub.Limits.MaxInboundLinks = 1
	hub.Restart()
	if first.ConnectTo(hub.Relay) == link.NoPeer || second.ConnectTo(hub.Relay) != link.NoPeer {
		t.Fatalf("the hub has %d links, expected only the first", hub.Transport.PeerCount())
	}
	hub.Transport.RaiseLimits(transport.DefaultLimits())
	if second.ConnectTo(hub.Relay) == link.NoPeer {
		t.Fatal("the second peer is still refused")
	}
}
