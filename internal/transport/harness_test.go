package transport_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// testRelay records the events of one transport since its last restart.
type testRelay struct {
	*simnet.Relay
	events  []string
	frames  [][]byte
	onFrame func(peer link.Peer, frame []byte) // replaces the recording of frames
	onDown  func(peer link.Peer)
}

func (r *testRelay) HandlePeerUp(clock.Instant, link.Peer) { r.events = append(r.events, "up") }

func (r *testRelay) HandlePeerDown(_ clock.Instant, peer link.Peer) {
	r.events = append(r.events, "down")
	if r.onDown != nil {
		r.onDown(peer)
	}
}

func (r *testRelay) HandlePeerSilent(_ clock.Instant, _ link.Peer, silent bool) {
	r.events = append(r.events, map[bool]string{true: "silent", false: "resumed"}[silent])
}

func (r *testRelay) HandleFrame(_ clock.Instant, peer link.Peer, frame []byte) {
	if r.onFrame != nil {
		r.onFrame(peer, frame)
		return
	}
	r.frames = append(r.frames, bytes.Clone(frame))
}

func addRelay(network *simnet.Network) *testRelay {
	relay := new(testRelay)
	relay.Relay = network.AddRelay(func(booted *simnet.Relay) {
		relay.events, relay.frames = nil, nil
		booted.Transport.Register(link.ProtocolForward, relay)
	})
	return relay
}

func newPair(seed uint64, roundTrip time.Duration) (network *simnet.Network, a, b *testRelay) {
	network = simnet.New(seed)
	network.Conditions.Latency = roundTrip / 2
	return network, addRelay(network), addRelay(network)
}

// newLinkedPair returns two relays with a quiet link that a initiated.
func newLinkedPair(t testing.TB, seed uint64, roundTrip time.Duration) (network *simnet.Network, a, b *testRelay) {
	t.Helper()
	network, a, b = newPair(seed, roundTrip)
	if a.ConnectTo(b.Relay) == link.NoPeer {
		t.Fatal("handshake failed")
	}
	network.RunFor(time.Second)
	return network, a, b
}

func (r *testRelay) sendTo(other *testRelay, frame []byte) bool {
	return r.Transport.Send(r.Now(), r.FindPeer(other.Relay), frame)
}

func (r *testRelay) getCount(key string) int { return int(r.Counters.Values()["link_"+key]) }

func (r *testRelay) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(r.events, expected) {
		t.Fatalf("relay %d: events = %v, expected %v", r.Index, r.events, expected)
	}
}

func (r *testRelay) expectCount(t *testing.T, key string, expected int) {
	t.Helper()
	if actual := r.getCount(key); actual != expected {
		t.Fatalf("relay %d: %s = %d, expected %d", r.Index, key, actual, expected)
	}
}

// makeFrame returns a frame whose every byte depends on number and on its offset.
func makeFrame(number, size int) []byte {
	frame := append(make([]byte, 0, size+8), byte(link.ProtocolForward))
	for len(frame) < size {
		frame = binary.BigEndian.AppendUint64(frame, (uint64(number)<<20+uint64(len(frame)))*0x9e3779b97f4a7c15)
	}
	return frame[:size]
}

// fillSendBuffer sends frame until it is refused, and returns how often it was accepted.
func (r *testRelay) fillSendBuffer(other *testRelay, frame []byte) (acceptedCount int) {
	for r.sendTo(other, frame) {
		acceptedCount++
	}
	return acceptedCount
}

// expectExchange checks that a frame crosses the link in each direction.
func expectExchange(t *testing.T, network *simnet.Network, a, b *testRelay) {
	t.Helper()
	a.frames, b.frames = nil, nil
	a.sendTo(b, makeFrame(1, 100))
	b.sendTo(a, makeFrame(2, 100))
	if !network.RunUntil(5*time.Second, func() bool { return len(a.frames) == 1 && len(b.frames) == 1 }) {
		t.Fatalf("the link does not carry frames; events: %v and %v", a.events, b.events)
	}
}
