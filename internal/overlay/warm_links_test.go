package overlay

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

func TestWarmLinksFollowTheirListWithoutTraffic(t *testing.T) {
	const peerCount = 2 * warmDialsPerStep
	network := simnet.New(1)
	network.KeyAgreement = simnet.NewConstantAgreement()
	var warm *WarmLinks
	allowedCount := 0
	follower := network.AddRelay(func(r *simnet.Relay) {
		warm = NewWarmLinks(r.Transport, func(peerCount int) { allowedCount = max(allowedCount, peerCount) })
		r.Transport.Register(link.ProtocolChannel, warm)
		r.AddMachine(warm)
	})
	var list PeerList
	var late *simnet.Relay
	for range peerCount {
		late = network.AddRelay(func(*simnet.Relay) {})
		list = append(list, ListedPeer{relayAddress: relayAddress{late.ID, late.Endpoint}})
	}
	expectLinksAfter := func(duration time.Duration, expected int) {
		t.Helper()
		if network.RunFor(duration); follower.Transport.PeerCount() != expected {
			t.Fatalf("%d links, expected %d", follower.Transport.PeerCount(), expected)
		}
	}
	late.Kill()
	if warm.SetList(follower.Now(), list); allowedCount != peerCount {
		t.Fatalf("the limits were raised for %d peers, expected %d", allowedCount, peerCount)
	}
	expectLinksAfter(10*time.Second, peerCount-1)
	late.Restart()
	expectLinksAfter(time.Minute, peerCount)
	sentCount := follower.Counters.Values()["link_datagrams_sent"]
	expectLinksAfter(20*time.Minute, peerCount)
	if actual := follower.Counters.Values()["link_datagrams_sent"] - sentCount; actual > 0 {
		t.Errorf("the links have cost %d datagrams, expected none", actual)
	}
	warm.SetList(follower.Now(), list[:10])
	expectLinksAfter(2*time.Minute, 10)
}
