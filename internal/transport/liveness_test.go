package transport_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

func TestOneWayCutIsSilenceAndThenDown(t *testing.T) {
	for direction := range 2 {
		network, a, b := newLinkedPair(t, 1, 80*time.Millisecond)
		network.Cut(network.Hosts()[direction], network.Hosts()[1-direction])
		a.sendTo(b, makeFrame(0, 100))
		b.sendTo(a, makeFrame(0, 100))
		network.RunFor(200 * time.Millisecond)
		a.expectEvents(t, "up")
		network.RunFor(30 * time.Millisecond)
		a.expectEvents(t, "up", "silent")
		network.RunFor(9700 * time.Millisecond)
		a.expectEvents(t, "up", "silent")
		network.RunFor(2 * time.Second)
		a.expectEvents(t, "up", "silent", "down")
		if probeCount := a.getCount("probes_sent"); probeCount > 12 {
			t.Fatalf("probes_sent = %d, expected at most 12", probeCount)
		}
	}
}

func TestOneLostDatagramIsNotSilence(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, 250*time.Millisecond)
	network.Cut(a.Host, b.Host)
	a.sendTo(b, makeFrame(0, 100))
	network.After(time.Millisecond, network.Heal)
	network.RunFor(time.Second)
	a.expectEvents(t, "up")
	b.expectCount(t, "frames_received", 1)
}

func TestPausedPeerIsSilentAndResumes(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	b.Pause()
	a.sendTo(b, makeFrame(0, 100))
	network.After(5*time.Second, b.Resume)
	network.RunFor(6 * time.Second)
	a.expectEvents(t, "up", "silent", "resumed")
	b.expectCount(t, "frames_received", 1)
}

func TestOwnPauseIsNotThePeersSilence(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	network.Cut(a.Host, b.Host)
	a.sendTo(b, makeFrame(0, 100))
	network.RunFor(0)
	a.Pause()
	network.Heal()
	network.After(30*time.Second, a.Resume)
	network.RunFor(31 * time.Second)
	a.expectEvents(t, "up")
	b.expectCount(t, "frames_received", 1)
}

func TestKeepalivesOfBothEndsDoNotDouble(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, 80*time.Millisecond)
	a.Transport.Hold(a.Now(), 1, link.ProtocolOverlay, 9*time.Second)
	b.Transport.Hold(b.Now(), 1, link.ProtocolReplica, 9*time.Second)
	network.RunFor(100 * time.Second)
	a.expectCount(t, "keepalives_sent", 10)
	b.expectCount(t, "keepalives_sent", 0)
	a.Kill()
	network.RunFor(24 * time.Second)
	b.expectEvents(t, "up", "silent", "down")
}

func TestLinkClosesWhenIdleAndHeldByNeitherEnd(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	a.Transport.Hold(a.Now(), 1, link.ProtocolOverlay, 0)
	initialCount := b.getCount("datagrams_sent")
	network.RunFor(time.Hour)
	b.expectEvents(t, "up")
	b.expectCount(t, "datagrams_sent", initialCount+2)
	a.Transport.Release(a.Now(), 1, link.ProtocolOverlay)
	network.RunFor(62 * time.Second)
	for _, relay := range []*testRelay{a, b} {
		relay.expectEvents(t, "up", "down")
		if relay.Transport.Deadline() != clock.Never {
			t.Fatal("a transport without links has a timer")
		}
	}
}

func TestLinkFollowsAChangedAddress(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	former := a.Endpoint
	a.ChangeEndpoint()
	expectExchange(t, network, a, b)
	b.expectEvents(t, "up")
	if b.Transport.FindByEndpoint(a.Endpoint) != 1 || b.Transport.FindByEndpoint(former) != link.NoPeer {
		t.Fatalf("endpoint = %v, expected %v", b.Transport.Info(1).Endpoint, a.Endpoint)
	}
}

func TestCloseAllTellsPeersAndCallsNoHandler(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	a.Transport.CloseAll(a.Now())
	network.RunFor(time.Millisecond)
	a.expectEvents(t, "up")
	b.expectEvents(t, "up", "down")
}

// newDormantPair returns two relays whose link is dormant at a, because b has been paused for 30 s. The probes of a are lost.
func newDormantPair(t *testing.T) (network *simnet.Network, a, b *testRelay) {
	network, a, b = newLinkedPair(t, 1, 80*time.Millisecond)
	a.Transport.AllowDormancy(a.FindPeer(b.Relay))
	b.Transport.AllowDormancy(b.FindPeer(a.Relay))
	b.Transport.Hold(b.Now(), b.FindPeer(a.Relay), link.ProtocolOverlay, 20*time.Second)
	other := addRelay(network) // without it, a concludes that UDP has failed, and asks b for a tunnel
	other.ConnectTo(a.Relay)
	network.RunFor(time.Second)
	other.Transport.Hold(other.Now(), other.FindPeer(a.Relay), link.ProtocolOverlay, time.Second)
	a.events = a.events[:1]
	b.Pause()
	network.Cut(a.Host, b.Host)
	a.sendTo(b, makeFrame(0, 100))
	network.RunFor(30 * time.Second)
	if !a.Transport.Info(a.FindPeer(b.Relay)).Dormant {
		t.Fatal("the link is not dormant")
	}
	return network, a, b
}

func TestDormantLinkResumesWithoutAHandshakeOrASample(t *testing.T) {
	network, a, b := newDormantPair(t)
	network.Heal()
	b.Resume()
	network.RunFor(300 * time.Millisecond)
	a.expectEvents(t, "up", "silent", "resumed")
	b.expectEvents(t, "up")
	b.expectCount(t, "frames_received", 1)
	if info, delay := a.Transport.Info(a.FindPeer(b.Relay)), a.Transport.GetQueueDelay(a.Now()); info.Dormant || info.RoundTrip > 100*time.Millisecond || delay > 0 {
		t.Errorf("the link is %+v and the queueing delay %v, expected neither to show the pause", info, delay)
	}
}

func TestDormantLinkEnds(t *testing.T) {
	network, a, _ := newDormantPair(t)
	network.RunFor(89 * time.Second)
	a.expectEvents(t, "up", "silent")
	network.RunFor(6 * time.Second)
	a.expectEvents(t, "up", "silent", "down")
}

func TestLinkOfAReplicaIsNotDormant(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	a.Transport.AllowDormancy(a.FindPeer(b.Relay))
	a.Transport.Hold(a.Now(), a.FindPeer(b.Relay), link.ProtocolReplica, time.Second)
	b.Pause()
	network.RunFor(14 * time.Second)
	a.expectEvents(t, "up", "silent", "down")
}

func TestDormantPeerIsDialledAtANewEndpoint(t *testing.T) {
	network, a, b := newDormantPair(t)
	b.Kill()
	b.ChangeEndpoint()
	network.Heal()
	b.Restart()
	a.ConnectTo(b.Relay)
	network.RunFor(time.Second)
	a.expectEvents(t, "up", "silent", "down", "up")
}
