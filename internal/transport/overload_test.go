package transport_test

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

func TestCongestionIsDetectedAndEnds(t *testing.T) {
	const latency = 40 * time.Millisecond
	for name, test := range map[string]struct {
		conditions  simnet.Conditions
		isCongested bool
	}{
		"delay beyond every timeout": {simnet.Conditions{Latency: 2 * time.Second}, true},
		"heavy loss":                 {simnet.Conditions{Latency: latency, LossRate: 0.2}, true},
		"light loss":                 {simnet.Conditions{Latency: latency, LossRate: 0.01}, false},
	} {
		network, a, b := newLinkedPair(t, 1, 2*latency)
		var observed []bool
		for _, network.Conditions = range []simnet.Conditions{test.conditions, {Latency: latency}} {
			for range 64 {
				a.sendTo(b, makeFrame(0, 100))
				network.RunFor(time.Second / 2)
			}
			observed = append(observed, a.Transport.GetCongestion(network.Now()).IsPresent())
		}
		if expected := []bool{test.isCongested, false}; !slices.Equal(observed, expected) {
			t.Errorf("%s: congestion during and after it = %v, expected %v", name, observed, expected)
		}
	}
}

func TestCongestionEndsWithoutTraffic(t *testing.T) {
	const latency = 40 * time.Millisecond
	for name, conditions := range map[string]simnet.Conditions{"delay": {Latency: 2 * time.Second}, "loss": {Latency: latency, LossRate: 0.2}} {
		network, a, b := newLinkedPair(t, 1, 2*latency)
		network.Conditions = conditions
		for range 64 {
			a.sendTo(b, makeFrame(0, 100))
			network.RunFor(time.Second / 2)
		}
		during := a.Transport.GetCongestion(network.Now())
		network.Conditions = simnet.Conditions{Latency: latency}
		network.RunFor(20 * time.Second)
		if after := a.Transport.GetCongestion(network.Now()); !during.IsPresent() || after.IsPresent() {
			t.Errorf("%s: congestion = %v, and %v after 20 s without a frame; expected at least 1, then under 1", name, during, after)
		}
	}
}

// The receiver's datagrams wait in a queue, so its peer probes although the frame and its acknowledgement are not lost.
func TestCongestedRelayCombinesAcknowledgementsOfDuplicates(t *testing.T) {
	const latency = time.Millisecond
	network, sender, receiver := newLinkedPair(t, 1, 2*latency)
	other := addRelay(network)
	other.ConnectTo(receiver.Relay)
	expectExchange(t, network, receiver, other)
	network.PathConditions = func(from, _ *simnet.Host) simnet.Conditions {
		if from == receiver.Host {
			return simnet.Conditions{Latency: time.Second}
		}
		return simnet.Conditions{Latency: latency}
	}
	for number := range 64 {
		receiver.sendTo(other, makeFrame(number, 100))
		network.RunFor(time.Second / 2)
	}
	ackCount := sender.getCount("datagrams_received")
	sender.sendTo(receiver, makeFrame(0, 100))
	network.RunFor(10 * time.Second)
	ackCount = sender.getCount("datagrams_received") - ackCount
	if probeCount := sender.getCount("probes_sent"); probeCount < 3 || ackCount > 2 {
		t.Errorf("%d acknowledgements answered a frame and %d probes, expected at most 2 and at least 3", ackCount, probeCount)
	}
	sender.expectCount(t, "silences", 1)
}

func TestSilentLinkThatServesOnlyRoutesGetsFewerProbesAndEndsLater(t *testing.T) {
	for holder, test := range map[link.Protocol]struct {
		lifetime      time.Duration
		maxProbeCount int
	}{link.ProtocolOverlay: {30 * time.Second, 12}, link.ProtocolReplica: {10 * time.Second, 10}} {
		network, sender, receiver := newLinkedPair(t, 1, 80*time.Millisecond)
		expectExchange(t, network, sender, receiver)
		network.RunFor(time.Second) // for the last acknowledgements
		peer := sender.FindPeer(receiver.Relay)
		sender.Transport.Hold(sender.Now(), peer, holder, 0)
		receiver.Pause()
		sender.sendTo(receiver, makeFrame(0, 100))
		other := addRelay(network) // or the sender would look for a gateway
		other.ConnectTo(sender.Relay)
		for range test.lifetime / time.Second {
			other.sendTo(sender, makeFrame(0, 100))
			network.RunFor(990 * time.Millisecond)
		}
		sender.expectCount(t, "closed.timeout", 0)
		if isDormant := sender.Transport.Info(peer).Dormant; isDormant != (holder == link.ProtocolOverlay) {
			t.Errorf("holder %d: Dormant = %t before the link's end", holder, isDormant)
		}
		network.RunFor(2 * time.Second)
		sender.expectCount(t, "closed.timeout", 1)
		if probeCount := sender.getCount("probes_sent"); probeCount > test.maxProbeCount || probeCount < test.maxProbeCount-2 {
			t.Errorf("holder %d: %d probes, expected %d to %d", holder, probeCount, test.maxProbeCount-2, test.maxProbeCount)
		}
	}
}

func TestLinkEndsTenSecondsAfterThePeersLastPacket(t *testing.T) {
	network, sender, receiver := newLinkedPair(t, 1, 80*time.Millisecond)
	expectExchange(t, network, sender, receiver)
	network.RunFor(time.Second) // for the last acknowledgements
	network.Cut(sender.Host, receiver.Host)
	sender.sendTo(receiver, makeFrame(0, 100))
	network.RunFor(8 * time.Second)
	receiver.Transport.SendUnreliable(receiver.Now(), receiver.FindPeer(sender.Relay), makeFrame(0, 100))
	network.RunFor(9 * time.Second)
	sender.expectCount(t, "closed.timeout", 0)
	network.RunFor(3 * time.Second)
	sender.expectCount(t, "closed.timeout", 1)
}

func TestLinkBehindALongQueueSendsOneDatagramARoundTrip(t *testing.T) {
	const frameCount, spacing = 40, 100 * time.Millisecond
	for latency, expected := range map[time.Duration][2]int{40 * time.Millisecond: {frameCount, frameCount}, 500 * time.Millisecond: {4, 6}} {
		network, sender, receiver := newLinkedPair(t, 1, 80*time.Millisecond)
		expectExchange(t, network, sender, receiver)
		network.Conditions.Latency = latency
		sender.sendTo(receiver, makeFrame(0, 20))
		network.RunFor(3 * latency)
		receiver.frames = nil
		initialCount := sender.getCount("datagrams_sent")
		for number := range frameCount {
			if number%2 == 0 {
				sender.sendTo(receiver, makeFrame(number, 20))
			} else {
				sender.Transport.SendUnreliable(sender.Now(), sender.FindPeer(receiver.Relay), makeFrame(number, 20))
			}
			network.RunFor(spacing)
		}
		network.RunFor(4 * latency)
		if count := sender.getCount("datagrams_sent") - initialCount; count < expected[0] || count > expected[1] || len(receiver.frames) != frameCount {
			t.Errorf("latency %v: %d datagrams carried %d frames, expected %d to %d and %d", latency, count, len(receiver.frames), expected[0], expected[1], frameCount)
		}
	}
}

func TestResumedRelayAnswersOnlyCurrentInitiations(t *testing.T) {
	network, paused, peer := newLinkedPair(t, 1, 80*time.Millisecond)
	paused.Transport.Hold(paused.Now(), paused.FindPeer(peer.Relay), link.ProtocolForward, time.Second)
	paused.Pause()
	abandoned, current := addRelay(network), addRelay(network)
	abandoned.ConnectTo(paused.Relay)
	paused.Resume()
	if current.ConnectTo(paused.Relay) == link.NoPeer {
		t.Error("the handshake after the pause failed")
	}
	paused.expectCount(t, "cookies_sent", 1)
}

func TestOvertakenPacketDoesNotWaitForAnInflatedTimeout(t *testing.T) {
	network, sender, receiver := newLinkedPair(t, 1, 80*time.Millisecond)
	expectExchange(t, network, sender, receiver)
	usualLatency := network.Conditions.Latency
	network.Conditions.Latency = time.Second
	for range 2 {
		sender.sendTo(receiver, makeFrame(0, 100))
		network.RunFor(5 * time.Second)
	}
	network.Conditions.Latency, receiver.frames = usualLatency, nil
	network.Cut(sender.Host, receiver.Host)
	sender.sendTo(receiver, makeFrame(1, 100))
	network.RunFor(2 * time.Second)
	network.Heal()
	sender.sendTo(receiver, makeFrame(2, 100))
	network.RunFor(200 * time.Millisecond)
	if len(receiver.frames) != 2 {
		t.Errorf("%d frames arrived within 200 ms of the second, expected 2", len(receiver.frames))
	}
}

// newStar returns a relay with links to 64 others.
func newStar() (network *simnet.Network, hub *testRelay, peers []*testRelay) {
	network, hub, _ = newPair(1, 80*time.Millisecond)
	for range 64 {
		peers = append(peers, addRelay(network))
		hub.ConnectTo(peers[len(peers)-1].Relay)
	}
	network.RunFor(time.Second)
	return network, hub, peers
}

func (r *testRelay) sendToAll() {
	for peer := range r.Transport.Peers() {
		r.Transport.Send(r.Now(), peer, makeFrame(0, 100))
	}
}

func TestPartitionIsNotCongestionWhileOnePeerAnswers(t *testing.T) {
	network, hub, peers := newStar()
	network.Partition(hub.Host, peers[0].Host)
	hub.sendToAll()
	network.RunFor(time.Second / 2)
	if congestion := hub.Transport.GetCongestion(hub.Now()); congestion.IsPresent() {
		t.Errorf("congestion = %v, expected under 1", congestion)
	}
	hub.expectCount(t, "silences", 63)
}

// The peer's datagrams wait in a queue until the link has timed out, and then arrive over 6 s.
func TestHintsForASessionThatTimedOutBackOff(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	network.PathConditions = func(from, _ *simnet.Host) simnet.Conditions {
		if from == b.Host {
			return simnet.Conditions{Latency: 12 * time.Second}
		}
		return simnet.Conditions{Latency: time.Millisecond}
	}
	for number := range 60 {
		a.sendTo(b, makeFrame(number, 100))
		b.sendTo(a, makeFrame(number, 100))
		network.RunFor(100 * time.Millisecond)
	}
	network.RunFor(5500 * time.Millisecond)
	a.expectCount(t, "closed.timeout", 1)
	sentCount := a.getCount("datagrams_sent")
	network.RunFor(7 * time.Second)
	if hintCount, unknownCount := a.getCount("datagrams_sent")-sentCount, a.getCount("datagrams_rejected.unknown_session"); hintCount != 3 || unknownCount < 10 {
		t.Errorf("%d hints answered %d datagrams, expected 3 and at least 10", hintCount, unknownCount)
	}
}

func TestStalledRelaySendsFewProbesAndRecoversAtOnce(t *testing.T) {
	const stallDuration, maxProbeCount = 20 * time.Second, 100
	network, hub, _ := newStar()
	network.Partition(hub.Host)
	hub.sendToAll()
	network.RunFor(stallDuration)
	congestion, probeCount := hub.Transport.GetCongestion(hub.Now()), hub.Counters.Values()["link_probes_sent"]
	if !congestion.IsPresent() || congestion.IsSevere() || probeCount > maxProbeCount {
		t.Errorf("congestion = %v after %d probes, expected 1 to 20 and at most %d", congestion, probeCount, maxProbeCount)
	}
	network.Heal()
	network.RunFor(5 * time.Second)
	for peer := range hub.Transport.Peers() {
		if hub.Transport.Backlog(peer) > 0 {
			t.Fatalf("peer %d has not acknowledged its frame 5 s after the stall", peer)
		}
	}
	if congestion := hub.Transport.GetCongestion(hub.Now()); congestion.IsPresent() {
		t.Errorf("congestion = %v after the stall, expected under 1", congestion)
	}
}

func TestIdleLinkBecomesSilentWhenNoPeerIsHeard(t *testing.T) {
	network, sender, receiver := newLinkedPair(t, 1, 80*time.Millisecond)
	idle := addRelay(network)
	idle.ConnectTo(sender.Relay)
	expectExchange(t, network, sender, receiver)
	network.RunFor(time.Second)
	idlePeer := sender.FindPeer(idle.Relay)
	sender.Transport.Hold(sender.Now(), idlePeer, link.ProtocolOverlay, time.Minute)
	network.RunFor(time.Second)
	receiver.Pause()
	idle.Pause()
	sender.sendTo(receiver, makeFrame(0, 100))
	network.RunFor(9 * time.Second)
	if !sender.Transport.Info(idlePeer).Silent {
		t.Error("Silent = false for the idle link, 9 s after the last packet of any peer")
	}
}
