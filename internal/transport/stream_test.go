package transport_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

func TestFramesArriveOnceAndInOrderOnFaultyPaths(t *testing.T) {
	for seed := range uint64(100) {
		network, a, b := newLinkedPair(t, seed, time.Duration(1+seed)*time.Millisecond)
		random := network.Random
		network.Conditions = simnet.Conditions{
			Latency: network.Conditions.Latency, Jitter: 5 * time.Millisecond,
			LossRate: random.Float64() * 0.15, DuplicationRate: random.Float64() * 0.1, ReorderRate: random.Float64() * 0.3,
		}
		relays := [2]*testRelay{a, b}
		var expected [2][][]byte
		for number := range 200 {
			receiver := random.IntN(2)
			frame := makeFrame(number, 1+random.IntN(link.MaxFrameSize>>random.IntN(12)))
			if !relays[1-receiver].sendTo(relays[receiver], frame) {
				t.Fatalf("seed %d: frame %d was refused", seed, number)
			}
			expected[receiver] = append(expected[receiver], frame)
			network.RunFor(time.Duration(random.IntN(3)*random.IntN(30)) * time.Millisecond)
		}
		network.RunFor(50 * time.Second)
		for i, relay := range relays {
			if !slices.EqualFunc(relay.frames, expected[i], bytes.Equal) {
				t.Fatalf("seed %d: the %d received frames differ from the %d sent", seed, len(relay.frames), len(expected[i]))
			}
			if backlog := relay.Transport.Backlog(1); backlog != 0 {
				t.Fatalf("seed %d: backlog = %d, expected 0", seed, backlog)
			}
		}
	}
}
