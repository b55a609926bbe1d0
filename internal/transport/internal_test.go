package transport

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const testInstant = clock.Instant(time.Second)

// bufferedRelay is a Transport whose datagrams collect in a buffer, as in a real driver.
type bufferedRelay struct {
	*Transport
	endpoint netip.AddrPort
	slots    [64][MaxDatagramSize]byte
	sizes    []int
}

func (*bufferedRelay) HandlePeerUp(clock.Instant, link.Peer)           {}
func (*bufferedRelay) HandlePeerSilent(clock.Instant, link.Peer, bool) {}
func (*bufferedRelay) HandlePeerDown(clock.Instant, link.Peer)         {}
func (*bufferedRelay) HandleFrame(clock.Instant, link.Peer, []byte)    {}

func (r *bufferedRelay) Reserve() []byte                   { return r.slots[len(r.sizes)][:] }
func (r *bufferedRelay) Commit(_ netip.AddrPort, size int) { r.sizes = append(r.sizes, size) }

func newBufferedRelay(number uint16) *bufferedRelay {
	seed := [32]byte{byte(number), byte(number >> 8)}
	relay := &bufferedRelay{endpoint: netip.AddrPortFrom(netip.IPv6Loopback(), number)}
	relay.Transport = New(Config{
		Key: identity.NewPrivateKey(seed), Limits: DefaultLimits(), Random: rand.NewChaCha8(seed), Counters: new(counter.Set), Output: relay,
	})
	relay.Register(link.ProtocolForward, relay)
	return relay
}

func (r *bufferedRelay) transferTo(other *bufferedRelay) (datagramCount int) {
	r.Advance(testInstant)
	for i, size := range r.sizes {
		other.HandleDatagram(testInstant, r.endpoint, r.slots[i][:size])
	}
	datagramCount, r.sizes = len(r.sizes), r.sizes[:0]
	return datagramCount
}

func exchangeDatagrams(a, b *bufferedRelay) {
	for datagramCount := 1; datagramCount > 0; {
		datagramCount = a.transferTo(b) + b.transferTo(a)
	}
}

func (r *bufferedRelay) linkNewRelay(number uint16) *bufferedRelay {
	other := newBufferedRelay(number)
	r.dialer.rate = r.limits.newHandshakeBucket() // the clock of these tests does not advance
	r.Connect(testInstant, other.endpoint, other.self)
	exchangeDatagrams(r, other)
	return other
}

func (r *bufferedRelay) sendBatch(other *bufferedRelay, frame []byte, frameCount int) {
	frame[0] = byte(link.ProtocolForward)
	for range frameCount {
		r.Send(testInstant, r.FindByTag(other.self.Tag()), frame)
	}
	exchangeDatagrams(r, other)
}

func TestHotLinkDoesNotAllocate(t *testing.T) {
	a := newBufferedRelay(1)
	b, frame := a.linkNewRelay(2), make([]byte, 500)
	if count := testing.AllocsPerRun(100, func() { a.sendBatch(b, frame, 64) }); count != 0 {
		t.Errorf("%v allocations per batch, expected 0", count)
	}
	if actual := b.counters.framesReceived.Value; actual != 101*64 || a.sendBytes != 0 || b.receiveBytes != 0 {
		t.Errorf("%d frames arrived; sendBytes = %d, receiveBytes = %d", actual, a.sendBytes, b.receiveBytes)
	}
}

func TestKeyChangesAtThePhaseBoundary(t *testing.T) {
	a := newBufferedRelay(1)
	b := a.linkNewRelay(2)
	a.peers[1].sentNumber = 1<<keyPhaseBits - 10
	a.sendBatch(b, make([]byte, 1000), 30)
	if actual := b.counters.framesReceived.Value; actual != 30 {
		t.Fatalf("%d frames arrived, expected 30", actual)
	}
	key, nonce := &b.peers[1].keys.receive, make([]byte, 12)
	if _, err := key.expand(0).Open(nil, nonce, key.aead.Seal(nil, nonce, nil, nil), nil); err == nil {
		t.Fatal("the key of phase 0 is still in use")
	}
}

func TestInitiatorCannotClaimAnotherRelayID(t *testing.T) {
	a := newBufferedRelay(1)
	a.self = newBufferedRelay(3).self
	if b := a.linkNewRelay(2); len(b.sessions) != 0 || b.counters.rejectedAuthentication.Value != 1 {
		t.Fatal("the responder accepted a relay ID that does not match the static key")
	}
}

func TestReplayWindowMatchesASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var window replayWindow
	seen, highest := map[uint64]bool{}, uint64(0)
	for range 200_000 {
		number := max(highest, 300) - 300 + random.Uint64N(305+random.Uint64N(100)/99*900)
		expected := !seen[number] && number+replayWindowSize >= highest
		if actual := window.accept(number); actual != expected {
			t.Fatalf("accept(%d) = %v with highest %d", number, actual, highest)
		}
		seen[number], highest = true, max(highest, number)
	}
}

func FuzzHandleDatagram(f *testing.F) {
	for kind, size := range map[byte]int{
		kindHello: helloSize, kindCookie: helloSize, kindInitiation: initiationSize, kindResponse: responseSize, kindData: minDataSize, kindUnknown: prefixSize,
		kindTransit: transitHeaderSize + helloSize, kindToGateway: maxTunnelHeaderSize + helloSize, kindFromGateway: maxTunnelHeaderSize + minDataSize,
	} {
		f.Add(append([]byte{kind}, make([]byte, size-1)...), kind)
	}
	f.Fuzz(func(t *testing.T, input []byte, sessionChoice uint8) {
		a := newBufferedRelay(1)
		b, c := a.linkNewRelay(2), newBufferedRelay(3)
		a.Connect(testInstant, c.endpoint, c.self)
		a.Connect(testInstant, c.endpoint, identity.RelayID{})
		a.Advance(testInstant)
		datagram := append([]byte(nil), input...)
		if len(datagram) >= prefixSize { // a fuzzer cannot guess a session index
			indexes := append(slices.Sorted(maps.Keys(a.sessions)), a.peers[1].remoteIndex, 0)
			copy(datagram, a.beginDatagram(datagram[0], indexes[int(sessionChoice)%len(indexes)]))
		}
		a.peers[1].role = tunnelRole(sessionChoice / 8 % 3)
		a.HandleDatagram(testInstant, b.endpoint, datagram)
		a.sizes = nil
		a.sendBatch(b, make([]byte, 10), 1)
		if a.counters.opened.Value != 1 || b.counters.framesReceived.Value != 1 {
			t.Fatal("an unauthenticated datagram affected the link")
		}
	})
}

// FuzzHandlePacket feeds a link, which has frames in flight, a sequence of authenticated packets.
func FuzzHandlePacket(f *testing.F) {
	f.Add([]byte{7, 0, recordStream, 2, 2, 0, 7, 7, 7, 0, recordStream, 0, 2, 0, 3, 1})
	f.Add([]byte{5, 0, recordUnreliable, 2, byte(protocolLink), frameTunnelRequest})
	f.Add([]byte{4, byte(flagPing | flagIdle), recordUnreliable, 1, 1})
	ack := acknowledgement{packetNumber: 6, received: [streamCount]byteSet{{10, []byteRange{{2000, 5000}}}, {offset: 1000}}}
	f.Add(wire.AppendBytes(nil, ack.appendTo([]byte{byte(ack.getFlags())})))
	f.Fuzz(func(t *testing.T, input []byte) {
		a := newBufferedRelay(1)
		a.linkNewRelay(2)
		a.Send(testInstant, 1, make([]byte, 9000))
		a.SendBulk(testInstant, 1, make([]byte, 9000))
		a.Advance(testInstant)
		s, packets, stamp := a.peers[1], wire.NewReader(input), packetStamp{10, testInstant}
		for packets.Len() > 0 && s.state == stateOpen {
			packet := packets.Bytes()
			reader := wire.NewReader(packet[:min(len(packet), maxPacketSize)])
			stamp, a.sizes = packetStamp{stamp.number + 1, stamp.at.Add(60 * time.Millisecond)}, nil
			a.handlePacket(stamp, s, packetFlags(reader.Uint8()), &reader)
			if a.Advance(stamp.at); a.Deadline() <= stamp.at {
				t.Fatal("Deadline is still due after Advance")
			}
		}
		if a.CloseAll(stamp.at); a.sendBytes != 0 || a.receiveBytes != 0 || len(a.sessions) != 0 {
			t.Fatalf("after CloseAll: sendBytes = %d, receiveBytes = %d, %d sessions", a.sendBytes, a.receiveBytes, len(a.sessions))
		}
	})
}

// BenchmarkHotLink measures both ends of one link, per batch of 64,000 bytes.
func BenchmarkHotLink(b *testing.B) {
	for _, size := range []int{500, 16000} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			sender := newBufferedRelay(1)
			receiver, frame := sender.linkNewRelay(2), make([]byte, size)
			b.SetBytes(64000)
			b.ReportAllocs()
			for b.Loop() {
				sender.peers[1].congestion.ChargePacer(-70000) // the clock of these tests does not advance
				sender.sendBatch(receiver, frame, 64000/size)
			}
			if actual := int(receiver.counters.framesReceived.Value); actual != b.N*(64000/size) {
				b.Fatalf("%d frames arrived in %d batches", actual, b.N)
			}
		})
	}
}

// BenchmarkIdleLinks measures a frame and its reply on one of 2,300 links, and the heap per link.
func BenchmarkIdleLinks(b *testing.B) {
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	hub, peers, frame := newBufferedRelay(1), make([]*bufferedRelay, 2300), make([]byte, 500)
	initialHeap := measureHeap()
	for i := range peers {
		peers[i] = hub.linkNewRelay(uint16(i + 2))
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		peer := peers[i%len(peers)]
		hub.sendBatch(peer, frame, 1)
		peer.SendUnreliable(testInstant, 1, frame[:80])
		exchangeDatagrams(hub, peer)
	}
	clear(peers)
	b.ReportMetric((measureHeap()-initialHeap)/float64(hub.PeerCount()), "bytes/link")
}

func BenchmarkHandshake(b *testing.B) {
	initiator := newBufferedRelay(1)
	responder := initiator.linkNewRelay(2)
	for b.Loop() {
		initiator.dialer.rate, responder.listener.rate = initiator.limits.newHandshakeBucket(), responder.limits.newHandshakeBucket()
		initiator.Close(testInstant, 1, 0)
		initiator.Connect(testInstant, responder.endpoint, responder.self)
		exchangeDatagrams(initiator, responder)
	}
	if actual := int(responder.counters.opened.Value); actual != b.N+1 {
		b.Fatalf("%d links opened, expected %d", actual, b.N+1)
	}
}

func TestManyHandshakesRunOnWorkers(t *testing.T) {
	const peerCount = 50
	hub, peers := newBufferedRelay(1), []*bufferedRelay{}
	var jobs []func()
	hub.agreements.offload = func(work func(), done func(clock.Instant)) {
		jobs = append(jobs, func() { work(); done(testInstant) })
	}
	for number := range uint16(peerCount) {
		peers = append(peers, newBufferedRelay(2+number))
		peers[number].Connect(testInstant, hub.endpoint, hub.self)
		peers[number].transferTo(hub)
	}
	hub.Advance(testInstant)
	if len(hub.sizes) != 0 || len(jobs) != workersPerDialFactor || hub.Deadline() <= testInstant {
		t.Fatalf("Advance sent %d datagrams and started %d jobs, expected 0 and %d", len(hub.sizes), len(jobs), workersPerDialFactor)
	}
	for ; len(jobs) > 0; jobs = jobs[1:] {
		jobs[0]()
		hub.Advance(testInstant)
	}
	if len(hub.sizes) != peerCount {
		t.Fatalf("%d responses, expected %d", len(hub.sizes), peerCount)
	}
}
