package transport_test

import (
	"net/netip"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// sharedSocket runs several transports on one host.
type sharedSocket struct {
	relays     []identity.RelayID
	transports []*transport.Transport
}

func startSharedSocket(network *simnet.Network, host *simnet.Host, instanceCount int) *sharedSocket {
	socket := new(sharedSocket)
	var keys []*identity.PrivateKey
	for index := range instanceCount {
		keys = append(keys, identity.NewPrivateKey(identity.Seed{byte(host.Index), byte(index)}))
		socket.relays = append(socket.relays, identity.RelayID(keys[index].Public()))
	}
	for index, key := range keys {
		socket.transports = append(socket.transports, transport.New(transport.Config{
			Key: key, Instance: transport.Instance{Index: index, Relays: socket.relays},
			Limits: transport.DefaultLimits(), Random: network.NewRandom(), Counters: new(counter.Set), Output: host,
		}))
	}
	host.Kill()
	host.Start(socket)
	return socket
}

func (s *sharedSocket) HandleDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	selected := transport.SelectInstance(datagram, s.relays)
	for index, instance := range s.transports {
		if selected == index || selected == transport.AllInstances {
			instance.HandleDatagram(now, from, datagram)
		}
	}
}

func (s *sharedSocket) Advance(now clock.Instant) {
	for _, instance := range s.transports {
		instance.Advance(now)
	}
}

func (s *sharedSocket) Deadline() clock.Instant {
	deadline := clock.Never
	for _, instance := range s.transports {
		deadline = min(deadline, instance.Deadline())
	}
	return deadline
}

func TestInstancesOfTwoSocketsLinkAndRelinkAfterARestart(t *testing.T) {
	const instanceCount = 5
	network := simnet.New(1)
	leftHost, rightHost := network.AddHost(), network.AddHost()
	left, right := startSharedSocket(network, leftHost, instanceCount), startSharedSocket(network, rightHost, instanceCount)
	expectFullMesh := func() {
		t.Helper()
		network.RunFor(time.Second)
		for index, instance := range append(left.transports, right.transports...) {
			if actual := instance.PeerCount(); actual != instanceCount {
				t.Fatalf("transport %d has %d peers, expected %d", index, actual, instanceCount)
			}
		}
	}
	for _, instance := range left.transports {
		for _, relay := range right.relays {
			instance.Connect(network.Now(), rightHost.Endpoint, relay)
		}
	}
	expectFullMesh()

	right = startSharedSocket(network, rightHost, instanceCount)
	for _, instance := range left.transports {
		for peer := range instance.Peers() {
			instance.Send(network.Now(), peer, makeFrame(0, 10))
		}
	}
	expectFullMesh()

	for _, instance := range left.transports {
		for peer := range instance.Peers() {
			if instance.FindByEndpoint(rightHost.Endpoint) == link.NoPeer {
				t.Fatal("FindByEndpoint finds none of the remaining links")
			}
			instance.Close(network.Now(), peer, 0)
		}
		if peer := instance.FindByEndpoint(rightHost.Endpoint); peer != link.NoPeer {
			t.Fatalf("FindByEndpoint = %d after every link was closed", peer)
		}
	}
}
