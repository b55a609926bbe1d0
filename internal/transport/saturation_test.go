package transport_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// saturatedRelay takes its datagrams and the results of its workers only once in each stepDuration.
type saturatedRelay struct {
	*transport.Transport
	host          *simnet.Host
	id            identity.RelayID
	counters      *counter.Set
	stepDuration  time.Duration
	random        *rand.Rand // if set, a step takes from a fifth to twice stepDuration
	beforeAdvance func(now clock.Instant)
	nextStepAt    clock.Instant
	inputs        []func(now clock.Instant)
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
	if r.random != nil {
		r.nextStepAt = now.Add(r.stepDuration/5 + time.Duration(r.random.Float64()*1.8*float64(r.stepDuration)))
	}
	for _, input := range inputs {
		input(now)
	}
	if r.beforeAdvance != nil {
		r.beforeAdvance(now)
	}
	r.Transport.Advance(now)
}

func startSaturatedRelay(network *simnet.Network, stepDuration time.Duration) *saturatedRelay {
	relay, limits := &saturatedRelay{host: network.AddHost(), counters: new(counter.Set), stepDuration: stepDuration}, transport.DefaultLimits()
	key := identity.NewPrivateKey(identity.Seed{byte(relay.host.Index)})
	limits.MaxLinks, limits.MaxInboundLinks, limits.MaxHandshakes, limits.HandshakesPerSecond = 65536, 49152, 2048, 4000 // as for a large relay
	relay.id, relay.Transport = identity.RelayID(key.Public()), transport.New(transport.Config{
		Key: key, Limits: limits, Random: network.NewRandom(), Counters: relay.counters, Output: relay.host, Offload: relay.offload,
	})
	relay.host.Start(relay)
	return relay
}

// Commits wait for the bulk stream, so it must not stop when either relay is short of CPU time, its
// socket drops datagrams, and messages fill the control stream.
func TestBulkStreamKeepsFlowingBetweenSaturatedRelays(t *testing.T) {
	const duration = 60 * time.Second
	for _, steps := range [][2]time.Duration{{1000, 7}, {7, 1000}, {1500, 1500}, {100, 100}} {
		for _, lossRate := range []float64{0, 0.03} {
			for _, controlBytesPerSecond := range []int{0, 2e6} {
				network := simnet.New(1)
				network.Conditions.Latency = 40 * time.Millisecond
				sender, receiver := startSaturatedRelay(network, steps[0]*time.Millisecond), startSaturatedRelay(network, steps[1]*time.Millisecond)
				sender.random, receiver.random = network.Random, network.Random
				bulkFrame, controlFrame, bulkBytes := makeFrame(0, 16000), makeFrame(0, 500), 0
				receiver.Register(link.ProtocolForward, &testRelay{onFrame: func(_ link.Peer, frame []byte) {
					if len(frame) == len(bulkFrame) {
						bulkBytes += len(frame)
					}
				}})
				sender.Connect(network.Now(), receiver.host.Endpoint, receiver.id)
				network.RunFor(10 * time.Second)
				network.Conditions.LossRate = lossRate
				lastStepAt := network.Now()
				sender.beforeAdvance = func(now clock.Instant) {
					for hasSpace := true; hasSpace; {
						hasSpace = sender.SendBulk(now, 1, bulkFrame)
					}
					for range int(now.Sub(lastStepAt).Seconds() * float64(controlBytesPerSecond/len(controlFrame))) {
						sender.Send(now, 1, controlFrame)
					}
					lastStepAt = now
				}
				network.RunFor(duration)
				goodput := bulkBytes / int(duration.Seconds())
				t.Logf("steps of %d and %d ms, loss %v, control %d bytes/s: bulk %d kB/s after %d reductions", steps[0], steps[1], lossRate,
					controlBytesPerSecond, goodput/1000, sender.counters.Values()["link_congestion_events"])
				if goodput < 100e3 {
					t.Error("expected at least 100 kB/s")
				}
			}
		}
	}
}

// Peers dial again whenever they have no link, as the overlay does after a pause, and the relay dials half of them.
func TestSaturatedRelayLinksToAllReturningPeers(t *testing.T) {
	const peerCount = 1000
	for stepDuration, timeout := range map[time.Duration]time.Duration{300 * time.Millisecond: 8 * time.Second, 2500 * time.Millisecond: time.Minute} {
		network := simnet.New(1)
		network.Conditions.Latency = 40 * time.Millisecond
		hub := startSaturatedRelay(network, stepDuration)
		var peers []*testRelay
		for range peerCount {
			peers = append(peers, addRelay(network))
		}
		start := network.Now()
		for hub.PeerCount() < peerCount && network.Now().Sub(start) < timeout {
			for index, peer := range peers {
				peer.Transport.Connect(network.Now(), hub.host.Endpoint, hub.id)
				if index%2 == 0 {
					hub.Connect(network.Now(), peer.Endpoint, peer.ID)
				}
			}
			network.RunFor(time.Second)
		}
		counts := hub.counters.Values()
		t.Logf("steps of %v: %d links after %v, %d dials, %d abandoned", stepDuration, hub.PeerCount(), network.Now().Sub(start),
			counts["link_handshakes_started"], counts["link_handshakes_abandoned"])
		if hub.PeerCount() < peerCount {
			t.Errorf("expected %d links within %v", peerCount, timeout)
		}
	}
}

// BenchmarkHandshakeStorm has 36,000 peers dial one shard of a large relay at once, and again each second.
func BenchmarkHandshakeStorm(b *testing.B) {
	const peerCount = 36_000
	for b.Loop() {
		network := simnet.New(1)
		network.Conditions.Latency = 40 * time.Millisecond
		hub, peers := startSaturatedRelay(network, 20*time.Millisecond), make([]*testRelay, peerCount)
		for index := range peers {
			peers[index] = addRelay(network)
		}
		start := network.Now()
		for hub.PeerCount() < peerCount && network.Now().Sub(start) < 5*time.Minute {
			for _, peer := range peers {
				peer.Transport.Connect(network.Now(), hub.host.Endpoint, hub.id)
			}
			network.RunFor(time.Second)
		}
		b.ReportMetric(float64(hub.PeerCount()), "links")
		b.ReportMetric(network.Now().Sub(start).Seconds(), "simulated-s")
		b.ReportMetric(float64(hub.counters.Values()["link_datagrams_received"])/peerCount, "datagrams/peer")
	}
}

// measureDialling returns how long a large relay takes to link to peerCount peers, which it dials as fast as its queue allows.
func measureDialling(peerCount, handshakesPerSecond, dialFactor int) time.Duration {
	network := simnet.New(1)
	network.Conditions.Latency = 40 * time.Millisecond
	hub, peers, limits := startSaturatedRelay(network, 7*time.Millisecond), make([]*testRelay, peerCount), transport.DefaultLimits()
	limits.MaxLinks, limits.MaxHandshakes, limits.MaxQueuedConnects = 65536, 2048, peerCount
	limits.HandshakesPerSecond, limits.DialFactor = handshakesPerSecond, dialFactor
	hub.RaiseLimits(limits)
	for index := range peers {
		peers[index] = addRelay(network)
		hub.Connect(network.Now(), peers[index].Endpoint, peers[index].ID)
	}
	start := network.Now()
	network.RunUntil(time.Minute, func() bool { return hub.PeerCount() == peerCount })
	return network.Now().Sub(start)
}

func TestDialFactorMultipliesTheRateOfDials(t *testing.T) {
	if plain, fast := measureDialling(200, 50, 0), measureDialling(200, 50, 4); plain < 3500*time.Millisecond || fast > 1100*time.Millisecond {
		t.Errorf("200 dials at 50 a second took %v, and %v with a factor of 4; expected about 4s and 1s", plain, fast)
	}
}

// BenchmarkDialFormerPeers has a large relay dial 36,000 peers.
func BenchmarkDialFormerPeers(b *testing.B) {
	for b.Loop() {
		b.ReportMetric(measureDialling(36_000, 4000, 1).Seconds(), "simulated-s-without-factor")
		b.ReportMetric(measureDialling(36_000, 4000, 4).Seconds(), "simulated-s")
	}
}
