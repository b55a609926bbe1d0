package transport_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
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
		var expected [2][2][][]byte // by receiver and stream
		for number := range 200 {
			receiver := random.IntN(2)
			frame := makeFrame(number, 1+random.IntN(link.MaxFrameSize>>random.IntN(12)))
			links, stream := relays[1-receiver].Transport, len(frame)%2
			if send := [...]func(clock.Instant, link.Peer, []byte) bool{links.Send, links.SendBulk}[stream]; !send(network.Now(), 1, frame) {
				t.Fatalf("seed %d: frame %d was refused", seed, number)
			}
			expected[receiver][stream] = append(expected[receiver][stream], frame)
			network.RunFor(time.Duration(random.IntN(3)*random.IntN(30)) * time.Millisecond)
		}
		network.RunFor(50 * time.Second)
		for i, relay := range relays {
			for stream, sent := range expected[i] {
				received := slices.DeleteFunc(slices.Clone(relay.frames), func(frame []byte) bool { return len(frame)%2 != stream })
				if !slices.EqualFunc(received, sent, bytes.Equal) {
					t.Fatalf("seed %d: the %d received frames of stream %d differ from the %d sent", seed, len(received), stream, len(sent))
				}
			}
			if backlog := relay.Transport.Backlog(1) + relay.Transport.BulkBacklog(1); backlog != 0 {
				t.Fatalf("seed %d: backlog = %d, expected 0", seed, backlog)
			}
		}
	}
}

func TestLargeFrameCrossesAnIdleLinkInOneFlight(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, 80*time.Millisecond)
	a.sendTo(b, makeFrame(0, 17<<10))
	network.RunFor(40 * time.Millisecond)
	b.expectCount(t, "frames_received", 1)
}

func TestFlushFillsEveryDatagramButTheLast(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, time.Millisecond)
	var sizes []int
	network.Filter = func(_ *simnet.Host, _ netip.AddrPort, datagram []byte) bool {
		sizes = append(sizes, len(datagram))
		return true
	}
	for number := range 20 {
		a.sendTo(b, makeFrame(number, 400))
		a.Transport.SendUnreliable(a.Now(), 1, makeFrame(number, 170))
	}
	network.RunFor(0)
	if len(sizes) != 10 || slices.Min(sizes[:9]) != transport.FullDatagramSize {
		t.Fatalf("datagram sizes = %v, expected 9 full datagrams and one more", sizes)
	}
	network.RunFor(time.Second)
	b.expectCount(t, "frames_received", 40)
}

func TestAcknowledgementSharesTheDatagramOfAPromptReply(t *testing.T) {
	for _, test := range []struct {
		roundTrip, replyDelay time.Duration
		expectedDatagrams     int
	}{
		{time.Millisecond, 15 * time.Millisecond, 10},
		{80 * time.Millisecond, 15 * time.Millisecond, 12}, // two exchanges train the predictor
		{80 * time.Millisecond, 200 * time.Millisecond, 20},
	} {
		network, a, b := newLinkedPair(t, 1, test.roundTrip)
		b.onFrame = func(peer link.Peer, _ []byte) {
			b.After(test.replyDelay, func() { b.Transport.SendUnreliable(b.Now(), peer, makeFrame(0, 50)) })
		}
		initialCount := b.getCount("datagrams_sent")
		for number := range 10 {
			a.sendTo(b, makeFrame(number, 400))
			network.RunFor(time.Second)
		}
		b.expectCount(t, "datagrams_sent", initialCount+test.expectedDatagrams)
		a.expectCount(t, "probes_sent", 0)
		if wait := a.Transport.Deadline().Sub(a.Now()); wait < 50*time.Second {
			t.Fatalf("an idle link has a timer in %v", wait)
		}
	}
}

func TestGoodputInVirtualTime(t *testing.T) {
	for _, test := range []struct {
		roundTrip         time.Duration
		lossRate          float64
		minBytesPerSecond int
	}{
		{80 * time.Millisecond, 0, 15e6},
		{80 * time.Millisecond, 0.0001, 5e6},
		{80 * time.Millisecond, 0.01, 5e6},
		{80 * time.Millisecond, 0.04, 5e6},
		{250 * time.Millisecond, 0.01, 50e3},
	} {
		network, a, b := newLinkedPair(t, 1, test.roundTrip)
		network.Conditions.LossRate = test.lossRate
		goodput := measureGoodput(network, a, b)
		t.Logf("round trip %v, loss %v: %d bytes/s", test.roundTrip, test.lossRate, goodput)
		if goodput < test.minBytesPerSecond {
			t.Errorf("expected at least %d bytes/s", test.minBytesPerSecond)
		}
	}
}

// A busy relay reads its socket once a batch interval. That delay is no queue that a smaller window would drain.
func TestBatchingPeersKeepTheirGoodputUnderRandomLoss(t *testing.T) {
	const latency = 10 * time.Millisecond
	for _, batchInterval := range []time.Duration{7 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
		network, a, b := newLinkedPair(t, 1, 2*latency)
		expectExchange(t, network, a, b)
		network.RunFor(time.Second)
		network.Conditions.LossRate = 0.01
		readTimes := map[*simnet.Host]clock.Instant{a.Host: network.Now(), b.Host: network.Now()}
		network.Filter = func(from *simnet.Host, _ netip.AddrPort, _ []byte) bool {
			for readTimes[from] < network.Now().Add(latency) {
				readTimes[from] = readTimes[from].Add(batchInterval + time.Duration(network.Random.Int64N(int64(batchInterval/2))))
			}
			network.Conditions.Latency = readTimes[from].Sub(network.Now())
			return true
		}
		goodput := measureGoodput(network, a, b)
		t.Logf("batch interval %v: %d bytes/s", batchInterval, goodput)
		if goodput < 3e6 {
			t.Error("expected at least 3 MB/s")
		}
	}
}

// measureGoodput saturates the link from a to b for 10 s and returns the bytes delivered a second.
func measureGoodput(network *simnet.Network, a, b *testRelay) int {
	receivedBytes, frame := 0, makeFrame(0, 4000)
	b.onFrame = func(_ link.Peer, frame []byte) { receivedBytes += len(frame) }
	for range 1000 {
		a.fillSendBuffer(b, frame)
		network.RunFor(10 * time.Millisecond)
	}
	return receivedBytes / 10
}

func TestSenderAdaptsToABottleneck(t *testing.T) {
	const latency, timePerByte = 40 * time.Millisecond, time.Microsecond
	for _, maxQueueDelay := range []time.Duration{15 * time.Millisecond, 200 * time.Millisecond} {
		network, a, b := newLinkedPair(t, 1, 2*latency)
		drainedAt, droppedCount := network.Now(), 0
		network.Filter = func(from *simnet.Host, _ netip.AddrPort, datagram []byte) bool {
			if network.Conditions.Latency = latency; from != a.Host {
				return true
			}
			if drainedAt.Sub(network.Now()) > maxQueueDelay {
				droppedCount++
				return false
			}
			drainedAt = max(drainedAt, network.Now()).Add(time.Duration(len(datagram)) * timePerByte)
			network.Conditions.Latency += drainedAt.Sub(network.Now())
			return true
		}
		goodput := measureGoodput(network, a, b)
		lossRate := float64(droppedCount) / float64(a.getCount("datagrams_sent"))
		t.Logf("queue of %v at 1 MB/s: %d bytes/s, loss %.3f", maxQueueDelay, goodput, lossRate)
		if goodput < 700e3 || lossRate > 0.06 {
			t.Error("expected at least 700 kB/s and a loss of at most 0.06")
		}
	}
}

func TestSendRefusesInvalidAndExcessFrames(t *testing.T) {
	network, a, b := newPair(1, time.Millisecond)
	c := addRelay(network)
	a.Limits.TotalSendBytes = 1 << 20
	a.Restart()
	a.ConnectTo(b.Relay)
	a.ConnectTo(c.Relay)
	frame := makeFrame(0, 1000)
	if a.sendTo(b, nil) || a.sendTo(b, makeFrame(0, link.MaxFrameSize+1)) || a.Transport.Send(a.Now(), 99, frame) {
		t.Fatal("Send accepted an empty frame, an oversized frame or an unknown peer")
	}
	acceptedCount := a.fillSendBuffer(b, frame)
	if acceptedCount*len(frame) > a.Limits.TotalSendBytes || !a.sendTo(c, frame) {
		t.Fatalf("%d frames on one link exhausted the buffers of all links", acceptedCount)
	}
	network.RunFor(time.Second)
	b.expectCount(t, "frames_received", acceptedCount)
	if actual := a.fillSendBuffer(b, frame); actual != acceptedCount {
		t.Fatalf("the drained buffer accepted %d frames, expected %d", actual, acceptedCount)
	}
}

func TestIncompleteFramesCannotExhaustReceiveBuffers(t *testing.T) {
	network, a, b := newPair(1, time.Millisecond)
	b.Limits.TotalReceiveBytes = 4 * link.MaxFrameSize
	b.Restart()
	frame := makeFrame(0, 60<<10)
	for range 10 {
		stalled := addRelay(network)
		stalled.ConnectTo(b.Relay)
		stalled.sendTo(b, frame)
		network.RunFor(0)
		stalled.Kill()
	}
	a.ConnectTo(b.Relay)
	a.sendTo(b, frame)
	network.RunFor(time.Second)
	b.expectCount(t, "frames_received", 1)
	b.expectCount(t, "closed.stalled", 4)
}

func TestAwaitedReplyCarriesTheAcknowledgement(t *testing.T) {
	network, a, b := newLinkedPair(t, 1, 80*time.Millisecond)
	b.onFrame = func(peer link.Peer, _ []byte) {
		b.After(120*time.Millisecond, func() { b.Transport.SendUnreliable(b.Now(), peer, makeFrame(0, 50)) })
	}
	initialCount := b.getCount("datagrams_sent")
	a.Transport.SendAwaitingReply(a.Now(), 1, makeFrame(0, 400))
	network.RunFor(time.Second)
	b.expectCount(t, "datagrams_sent", initialCount+1)
	a.expectCount(t, "probes_sent", 0)

	network.Cut(a.Host, b.Host)
	network.After(time.Millisecond, network.Heal)
	a.Transport.SendAwaitingReply(a.Now(), 1, makeFrame(1, 400))
	network.RunFor(300 * time.Millisecond)
	b.expectCount(t, "frames_received", 2)
	a.expectEvents(t, "up")
}

// The peer closes the link during the pause. Its notice can be lost, as at a busy relay's full socket.
func TestBusyLinkKeepsItsWindowThroughAPause(t *testing.T) {
	for _, cause := range []string{"closed.replaced", "closed.by_peer"} {
		t.Run(cause, func(t *testing.T) { checkWindowAfterPause(t, cause) })
	}
}

func checkWindowAfterPause(t *testing.T, cause string) {
	network, a, b := newLinkedPair(t, 1, 200*time.Millisecond)
	b.Transport.Hold(b.Now(), b.FindPeer(a.Relay), link.ProtocolReplica, time.Second)
	receivedBytes, frame := 0, makeFrame(0, 4000)
	b.onFrame = func(_ link.Peer, frame []byte) { receivedBytes += len(frame) }
	sendFor := func(duration time.Duration) {
		for range duration / (10 * time.Millisecond) {
			a.fillSendBuffer(b, frame)
			network.RunFor(10 * time.Millisecond)
		}
	}
	if cause == "closed.by_peer" { // without another peer, b would conclude that UDP has failed, and change the path
		other := addRelay(network)
		other.ConnectTo(b.Relay)
		other.Transport.Hold(other.Now(), other.FindPeer(b.Relay), link.ProtocolOverlay, time.Second)
	}
	sendFor(5 * time.Second)
	a.Pause()
	network.RunFor(time.Second)
	if cause == "closed.replaced" {
		network.Cut(b.Host, a.Host)
	}
	network.RunFor(29 * time.Second)
	network.Heal()
	receivedBytes = 0
	a.Resume()
	if cause == "closed.by_peer" {
		network.RunFor(time.Millisecond)
		a.Transport.Connect(a.Now(), b.Endpoint, b.ID)
	}
	sendFor(1500 * time.Millisecond)
	a.expectCount(t, cause, 1)
	if t.Logf("%d bytes", receivedBytes); receivedBytes < 4e6 {
		t.Errorf("%d bytes arrived within 1.5 s of the resume, expected at least 4 MB", receivedBytes)
	}
}

// The segments that an outage has lost are no sign of congestion, which would end slow start at the least window.
func TestLinkSlowStartsAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 8 * time.Second, 30 * time.Second} {
		network, a, b := newLinkedPair(t, 1, 80*time.Millisecond)
		for _, ends := range [][2]*testRelay{{a, b}, {b, a}} {
			own, peer := ends[0], ends[0].FindPeer(ends[1].Relay)
			own.Transport.Hold(own.Now(), peer, link.ProtocolOverlay, time.Second)
			own.Transport.AllowDormancy(peer)
			other := addRelay(network) // or the relay would conclude that UDP has failed
			other.ConnectTo(own.Relay)
			other.Transport.Hold(other.Now(), other.FindPeer(own.Relay), link.ProtocolOverlay, time.Second)
		}
		receivedBytes, frame := 0, makeFrame(0, 4000)
		b.onFrame = func(_ link.Peer, frame []byte) { receivedBytes += len(frame) }
		a.fillSendBuffer(b, frame)
		network.RunFor(300 * time.Millisecond)
		network.Cut(a.Host, b.Host)
		network.Cut(b.Host, a.Host)
		network.RunFor(outage)
		network.Heal()
		receivedBytes = 0
		network.RunUntil(10*time.Second, func() bool { return !a.Transport.Info(a.FindPeer(b.Relay)).Silent })
		network.RunFor(time.Second)
		if t.Logf("%v: %d bytes", outage, receivedBytes); receivedBytes < 1e6 {
			t.Errorf("after an outage of %v, %d bytes arrived within 1 s of the first acknowledgement, expected at least 1 MB", outage, receivedBytes)
		}
	}
}
