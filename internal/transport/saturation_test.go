package transport_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// saturatedRelay takes its datagrams and the results of its workers only once in each stepDuration.
type saturatedRelay struct {
	*transport.Transport
	stepDuration time.Duration
	nextStepAt   clock.Instant
	inputs       []func(now clock.Instant)
}

func (r *saturatedRelay) HandleDatagram(_ clock.Instant, from netip.AddrPort, datagram []byte) {
	copied := slices.Clone(datagram)
	r.inputs = append(r.inputs, func(now clock.Instant) { r.Transport.HandleDatagram(now, from, copied) })
}

func (r *saturatedRelay) offload(work func(), done func(clock.Instant)) {
	work()
	r.inputs = append(r.inputs, done)
}

func (r *saturatedRelay) Deadline() clock.Instant { return r.nextStepAt }

func (r *saturatedRelay) Advance(now clock.Instant) {
	inputs := r.inputs
	r.inputs, r.nextStepAt = nil, now.Add(r.stepDuration)
	for _, input := range inputs {
		input(now)
	}
	r.Transport.Advance(now)
}

// Peers dial again whenever they have no link, as the overlay does after a pause, and the relay dials half of them.
func TestSaturatedRelayLinksToAllReturningPeers(t *testing.T) {
	const peerCount = 1000
	for stepDuration, timeout := range map[time.Duration]time.Duration{300 * time.Millisecond: 8 * time.Second, 2500 * time.Millisecond: time.Minute} {
		network := simnet.New(1)
		network.Conditions.Latency = 40 * time.Millisecond
		host, key, counters := network.AddHost(), identity.NewPrivateKey(identity.Seed{1}), new(counter.Set)
		hub, limits := &saturatedRelay{stepDuration: stepDuration}, transport.DefaultLimits()
		limits.MaxHandshakes, limits.HandshakesPerSecond = 2048, 4000 // as for a large relay
		hub.Transport = transport.New(transport.Config{
			Key: key, Limits: limits, Random: network.NewRandom(), Counters: counters, Output: host, Offload: hub.offload,
		})
		host.Start(hub)
		var peers []*testRelay
		for range peerCount {
			peers = append(peers, addRelay(network))
		}
		start := network.Now()
		for hub.PeerCount() < peerCount && network.Now().Sub(start) < timeout {
			for index, peer := range peers {
				peer.Transport.Connect(network.Now(), host.Endpoint, identity.RelayID(key.Public()))
				if index%2 == 0 {
					hub.Connect(network.Now(), peer.Endpoint, peer.ID)
				}
			}
			network.RunFor(time.Second)
		}
		counts := counters.Values()
		t.Logf("steps of %v: %d links after %v, %d dials, %d abandoned", stepDuration, hub.PeerCount(), network.Now().Sub(start),
			counts["link_handshakes_started"], counts["link_handshakes_abandoned"])
		if hub.PeerCount() < peerCount {
			t.Errorf("expected %d links within %v", peerCount, timeout)
		}
	}
}
