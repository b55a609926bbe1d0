package transport_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

const cutPeerCount = 64

// newCutStar returns a relay that has sent one frame to each of cutPeerCount peers beyond a partition, and to a peer that answers.
func newCutStar(t *testing.T) (network *simnet.Network, center *testRelay, cutPeers []*testRelay) {
	t.Helper()
	network, center, reachable := newLinkedPair(t, 1, 80*time.Millisecond)
	var hosts []*simnet.Host
	for range cutPeerCount {
		peer := addRelay(network)
		center.Transport.Hold(center.Now(), center.ConnectTo(peer.Relay), link.ProtocolOverlay, 0)
		cutPeers, hosts = append(cutPeers, peer), append(hosts, peer.Host)
	}
	network.RunFor(time.Second)
	network.Partition(hosts...)
	for _, peer := range cutPeers {
		center.sendTo(peer, makeFrame(0, 100))
	}
	center.sendTo(reachable, makeFrame(0, 100))
	center.Transport.Hold(center.Now(), center.FindPeer(reachable.Relay), link.ProtocolOverlay, time.Second)
	return network, center, cutPeers
}

func countSilentLinks(center *testRelay, peers []*testRelay) (count int) {
	for _, peer := range peers {
		if center.Transport.Info(center.FindPeer(peer.Relay)).Silent {
			count++
		}
	}
	return count
}

func TestOnlyASampleOfManySilentLinksIsProbed(t *testing.T) {
	network, center, cutPeers := newCutStar(t)
	network.RunFor(25 * time.Second)
	if probeCount, silentCount := center.getCount("probes_sent"), countSilentLinks(center, cutPeers); probeCount > 4*cutPeerCount || silentCount != cutPeerCount {
		t.Errorf("%d probes were sent and %d links are silent, expected at most %d and %d", probeCount, silentCount, 4*cutPeerCount, cutPeerCount)
	}
}

// The peers send nothing by themselves, so only a probe can end a silence.
func TestFirstAnswerAfterAPartitionEndsEverySilence(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, 6 * time.Second, 20 * time.Second} {
		network, center, cutPeers := newCutStar(t)
		network.RunFor(duration)
		network.Heal()
		if !network.RunUntil(4500*time.Millisecond, func() bool { return countSilentLinks(center, cutPeers) < cutPeerCount }) {
			t.Fatalf("partition of %v: no peer has answered within the longest probe interval", duration)
		}
		network.RunFor(100 * time.Millisecond)
		if count := countSilentLinks(center, cutPeers); count > 0 {
			t.Errorf("partition of %v: %d links are silent a round trip after the first answer, expected 0", duration, count)
		}
		network.RunFor(100 * time.Millisecond)
		for _, peer := range cutPeers {
			peer.expectCount(t, "frames_received", 1)
		}
	}
}

func TestPacketOfOneSilentPeerEndsItsSilence(t *testing.T) {
	network, center, cutPeers := newCutStar(t)
	network.RunFor(15 * time.Second)
	network.Heal()
	for _, peer := range cutPeers[1:] {
		peer.Pause()
	}
	cutPeers[0].sendTo(center, makeFrame(1, 100))
	network.RunFor(200 * time.Millisecond)
	if count := countSilentLinks(center, cutPeers[:1]); count > 0 {
		t.Error("the link is silent two round trips after the peer's frame")
	}
}
