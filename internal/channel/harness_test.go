package channel_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

const roundTrip = 80 * time.Millisecond

// testProcess drives a Switch and its Ports on one simulated host.
type testProcess struct {
	*simnet.Host
	t        testing.TB
	links    *channel.Switch
	counters *counter.Set
	shards   []*testShard
}

// testShard checks the contract of package link for everything that its Port reports.
type testShard struct {
	*channel.Port
	process *testProcess
	id      identity.RelayID
	peers   map[link.Peer]*testPeer
	events  []string
	// With frameCost, it handles one frame in that time.
	frameCost time.Duration
	busyUntil clock.Instant
	onDown    func(link.Peer)
}

type testPeer struct {
	id                       identity.RelayID
	sentCount, receivedCount uint64
	session, remoteSession   uint64 // tell the frames of consecutive channels apart
}

func makeKey(processIndex, shardIndex int) *identity.PrivateKey {
	var seed identity.Seed
	binary.LittleEndian.PutUint64(seed[:], uint64(processIndex)<<32|uint64(shardIndex))
	return identity.NewPrivateKey(seed)
}

func newNetwork(seed uint64) *simnet.Network {
	network := simnet.New(seed)
	network.Conditions.Latency = roundTrip / 2
	return network
}

func addProcess(t testing.TB, network *simnet.Network, shardCount int) *testProcess {
	p := &testProcess{Host: network.AddHost(), t: t}
	p.restart(shardCount)
	return p
}

func (p *testProcess) restart(shardCount int) {
	p.Kill()
	p.counters, p.shards = new(counter.Set), nil
	p.links = channel.NewSwitch(channel.Config{Transport: transport.Config{
		Key: makeKey(p.Index, 0), Limits: transport.DefaultLimits(), Random: p.NewRandom(), Counters: p.counters, Output: p.Host,
		LocalEndpoints: p.ListLocalEndpoints(),
	}})
	for index := range shardCount {
		p.attachShard(makeKey(p.Index, index), 0)
	}
	p.Start(p)
}

func (p *testProcess) attachShard(key *identity.PrivateKey, term uint64, peers ...identity.RelayID) *testShard {
	s := &testShard{process: p, id: identity.RelayID(key.Public()), peers: map[link.Peer]*testPeer{}}
	s.Port = p.links.Attach(p.Now(), channel.Attachment{Key: key, Term: term, Peers: peers, Counters: new(counter.Set)})
	s.Register(link.ProtocolForward, s)
	p.shards = append(p.shards, s)
	return s
}

func (p *testProcess) detachShard(s *testShard) {
	p.links.Detach(p.Now(), s.Port)
	p.shards = slices.DeleteFunc(p.shards, func(other *testShard) bool { return other == s })
}

func (p *testProcess) HandleDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	p.links.HandleDatagram(now, from, datagram)
}

func (p *testProcess) Advance(now clock.Instant) {
	for _, s := range p.shards {
		if now >= s.busyUntil && s.HasInput() {
			s.busyUntil = now.Add(s.frameCost)
			s.ReadInput(now, func(link.Peer) bool { return s.frameCost == 0 })
		}
	}
	p.links.Advance(now)
}

func (p *testProcess) Deadline() clock.Instant {
	deadline := p.links.Deadline()
	for _, s := range p.shards {
		if s.HasInput() {
			deadline = min(deadline, s.busyUntil)
		}
	}
	return deadline
}

func (p *testProcess) expectCount(key string, expected int) {
	p.t.Helper()
	if actual := int(p.counters.Values()[key]); actual != expected {
		p.t.Errorf("process %d: %s = %d, expected %d", p.Index, key, actual, expected)
	}
}

func (s *testShard) HandlePeerUp(_ clock.Instant, peer link.Peer) {
	id := s.Info(peer).Relay
	for _, other := range s.peers {
		if other.id == id || s.peers[peer] != nil {
			s.process.t.Fatalf("process %d has a second channel to one shard, or with handle %d", s.process.Index, peer)
		}
	}
	s.peers[peer] = &testPeer{id: id, session: s.process.NewRandom().Uint64()}
	s.recordEvent(peer, "up")
}

func (s *testShard) HandlePeerSilent(_ clock.Instant, peer link.Peer, isSilent bool) {
	s.recordEvent(peer, fmt.Sprint("silent=", isSilent))
}

func (s *testShard) HandlePeerDown(_ clock.Instant, peer link.Peer) {
	if s.recordEvent(peer, "down"); s.onDown != nil {
		s.onDown(peer)
	}
	delete(s.peers, peer)
}

func (s *testShard) recordEvent(peer link.Peer, event string) {
	if s.Info(peer).Relay != s.peers[peer].id {
		s.process.t.Fatalf("process %d: Info names another shard at the event %s", s.process.Index, event)
	}
	if !s.Info(peer).Sibling {
		s.events = append(s.events, event)
	}
}

// HandleFrame requires the frames of exactly one channel at the other end, without a gap.
func (s *testShard) HandleFrame(_ clock.Instant, peer link.Peer, frame []byte) {
	state, field := s.peers[peer], func(index int) uint64 { return binary.LittleEndian.Uint64(frame[1+8*index:]) }
	if state.receivedCount == 0 {
		state.remoteSession = field(2)
	}
	expected := [...]uint64{uint64(state.id.Tag()), uint64(s.id.Tag()), state.remoteSession, state.receivedCount}
	if actual := [...]uint64{field(0), field(1), field(2), field(3)}; actual != expected {
		s.process.t.Fatalf("process %d: sender, receiver, session and number are %x, expected %x", s.process.Index, actual, expected)
	}
	state.receivedCount++
}

func (s *testShard) connectTo(other *testShard) {
	s.Connect(s.process.Now(), other.GetOwnEndpoint(), other.id)
	s.Connect(s.process.Now(), other.process.Endpoint, other.id)
}

func (s *testShard) findPeer(other *testShard) link.Peer { return s.FindByTag(other.id.Tag()) }

func (s *testShard) sendFrame(peer link.Peer, size int) bool {
	state, frame := s.peers[peer], []byte{byte(link.ProtocolForward)}
	if state == nil {
		return false
	}
	for _, field := range [...]uint64{uint64(s.id.Tag()), uint64(state.id.Tag()), state.session, state.sentCount} {
		frame = binary.LittleEndian.AppendUint64(frame, field)
	}
	isSent := s.Send(s.process.Now(), peer, append(frame, make([]byte, max(size-len(frame), 0))...))
	if isSent {
		state.sentCount++
	}
	return isSent
}

func (s *testShard) countReceived(sender *testShard) uint64 {
	if state := s.peers[s.findPeer(sender)]; state != nil {
		return state.receivedCount
	}
	return 0
}

func (s *testShard) expectEvents(expected ...string) {
	s.process.t.Helper()
	if !slices.Equal(s.events, expected) {
		s.process.t.Errorf("process %d: the events are %v, expected %v", s.process.Index, s.events, expected)
	}
	s.events = nil
}

// expectExchange checks that a frame crosses the channel in each direction.
func expectExchange(t *testing.T, network *simnet.Network, a, b *testShard) {
	t.Helper()
	atA, atB := a.countReceived(b), b.countReceived(a)
	a.sendFrame(a.findPeer(b), 100)
	b.sendFrame(b.findPeer(a), link.MaxFrameSize)
	if !network.RunUntil(5*time.Second, func() bool { return a.countReceived(b) > atA && b.countReceived(a) > atB }) {
		t.Fatalf("no channel carries frames between the processes %d and %d; events: %v and %v", a.process.Index, b.process.Index, a.events, b.events)
	}
}

func forEachPair(first, second *testProcess, visit func(a, b *testShard)) {
	for _, a := range first.shards {
		for _, b := range second.shards {
			if a != b {
				visit(a, b)
			}
		}
	}
}
