package resources

import (
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// minTimerDelay keeps timers from starving the goroutines that wait for sockets.
const minTimerDelay = 5 * time.Millisecond

// peer is a relay inside this process: a node.Node in real time, with a loopback socket and
// in-memory disks. An account's token is its handle.
type peer struct {
	topology *topology
	socket   *net.UDPConn
	origin   time.Time // of clock.Instant

	mutex  sync.Mutex
	node   *node.Node // nil once stopped
	links  *channel.Switch
	timer  *time.Timer
	buffer [udp.MaxDatagramSize]byte
}

// getPeerLimits returns limits under which peers have few links to each other.
func getPeerLimits() node.Limits {
	limits := node.DefaultLimits()
	limits.Overlay.RingOffsets, limits.Overlay.MinRingEntries = []int{1}, 0
	limits.Overlay.FollowEntries, limits.Overlay.AdvertisedEntries = 0, limits.Overlay.ReducedAdvertisedEntries
	return limits
}

func startPeer(t *topology, accounts []graph.Index, network epoch.Network, bootstrap netip.AddrPort, port int) (*peer, error) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return nil, err
	}
	p := &peer{topology: t, socket: socket, origin: time.Now().Add(-time.Hour)} // the state machines treat instant 0 as long past
	keys, err := p.createKeysDirectory()
	if err != nil {
		socket.Close()
		return nil, err
	}
	key := identity.GeneratePrivateKey()
	random, counters := rand.NewChaCha8(key.Seed()), &counter.Set{}
	offload := func(work func(), done func(clock.Instant)) { go func() { work(); p.runInput(done) }() }
	p.links = node.NewSwitch(getPeerLimits(), channel.Config{
		Transport: transport.Config{Key: key, NetworkID: network.ID(), Output: p, Offload: offload, Random: random, Counters: counters},
	})
	config := node.Config{
		Key: key, Network: network, Bootstrap: []netip.AddrPort{bootstrap}, Limits: getPeerLimits(), Loader: p,
		Links: p.links.Attach(p.readClock(), channel.Attachment{Key: key, Counters: counters}),
		Keys:  keys, Data: disk.NewMemory(rand.Uint64(), p.scheduleInput),
		Wall:    func(instant clock.Instant) time.Time { return p.origin.Add(time.Duration(instant)) },
		Offload: offload, Random: random, Counters: counters, Logger: slog.New(slog.DiscardHandler),
	}
	for _, account := range accounts {
		id := t.snapshot.ID(account)
		config.Accounts = append(config.Accounts, node.Account{
			Account: identity.Account{ID: id, Key: identity.NewPrivateKey(identity.DeriveTestSeed(id))},
			Tokens:  []message.TokenHash{message.HashToken(t.snapshot.Handle(account))},
		})
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.node, err = node.New(p.readClock(), config); err != nil {
		socket.Close()
		return nil, err
	}
	p.timer = time.AfterFunc(0, func() { p.runInput(func(clock.Instant) {}) })
	go p.receiveDatagrams()
	return p, nil
}

// createKeysDirectory runs the directory's first completions itself, because runInput needs a node.
func (p *peer) createKeysDirectory() (keys *disk.Memory, err error) {
	var completions []func(clock.Instant)
	schedule := func(_ time.Duration, completion func(clock.Instant)) { completions = append(completions, completion) }
	keys = disk.NewMemory(rand.Uint64(), func(delay time.Duration, completion func(clock.Instant)) { schedule(delay, completion) })
	replica.InitializeKeys(keys, func(_ clock.Instant, result error) { err = result })
	for ; len(completions) > 0; completions = completions[1:] {
		completions[0](p.readClock())
	}
	schedule = p.scheduleInput
	return keys, err
}

func (p *peer) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.node = nil
	p.timer.Stop()
	p.socket.Close()
}

func (p *peer) readClock() clock.Instant { return clock.Instant(time.Since(p.origin)) }

// runInput calls input and advances the node, unless the peer has stopped.
func (p *peer) runInput(input func(clock.Instant)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := p.readClock(); p.node != nil {
		input(now)
		p.node.Links.ReadAllInput(now)
		p.node.Advance(now)
		p.links.Advance(now)
		p.node.Links.ReadAllInput(now)
		p.timer.Reset(max(min(p.node.Deadline(), p.links.Deadline()).Sub(p.readClock()), minTimerDelay))
	}
}

func (p *peer) scheduleInput(delay time.Duration, input func(clock.Instant)) {
	time.AfterFunc(delay, func() { p.runInput(input) })
}

func (p *peer) receiveDatagrams() {
	for buffer := make([]byte, udp.MaxDatagramSize); ; {
		size, source, err := p.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		p.runInput(func(now clock.Instant) { p.links.HandleDatagram(now, source, buffer[:size]) })
	}
}

// isJoined does not wait for the next epoch's ring, which is built slowly.
func (p *peer) isJoined() (isJoined bool) {
	p.runInput(func(clock.Instant) {
		confirmed := slices.DeleteFunc(p.node.Overlay.Status().Epochs, func(held overlay.EpochStatus) bool { return !held.Confirmed })
		isJoined = p.node.Overlay.IsJoined() && len(confirmed) >= 2
	})
	return isJoined
}

// submitMessage sends a message from one of the peer's accounts, and calls fail if it is not saved.
func (p *peer) submitMessage(from, to string, fail func(error)) {
	p.runInput(func(now clock.Instant) {
		session, err := p.node.Delivery.Authenticate(from, message.HashToken(from))
		if err != nil {
			fail(err)
			return
		}
		submission := &message.Submission{To: to, Content: message.Content{Body: []byte(bodyPadding)}}
		p.node.Delivery.Submit(now, session, submission, func(_ message.Saved, err error) {
			if err != nil {
				fail(err)
			}
		})
	})
}

// Reserve implements transport.Output.
func (p *peer) Reserve() []byte { return p.buffer[:] }

// Commit implements transport.Output.
func (p *peer) Commit(destination netip.AddrPort, size int) {
	_, _ = p.socket.WriteToUDPAddrPort(p.buffer[:size], destination) // the transport retransmits
}

// FetchSnapshot implements epoch.Loader. Every epoch has the topology's snapshot.
func (p *peer) FetchSnapshot(_ epoch.FetchRequest, done func(clock.Instant, error)) {
	p.scheduleInput(0, func(now clock.Instant) { done(now, nil) })
}

// LoadEpoch implements epoch.Loader.
func (p *peer) LoadEpoch(manifest *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	p.scheduleInput(0, func(now clock.Instant) { done(now, manifest.NewEpoch(p.topology.snapshot, p.topology.addresses), nil) })
}

// ReleaseEpoch implements epoch.Loader.
func (p *peer) ReleaseEpoch(*epoch.Epoch) {}
