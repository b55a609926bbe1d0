package resources

import (
	"log/slog"
	"math/rand/v2"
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
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// maxQueuedDatagrams stands for a socket's receive buffer.
const maxQueuedDatagrams = 4096

// peer is a relay inside this process: a node.Node with in-memory disks. An account's token is its handle.
type peer struct {
	network *peerNetwork
	index   int // in network

	queueMutex sync.Mutex
	queue      []udp.Datagram

	mutex   sync.Mutex
	node    *node.Node
	links   *channel.Switch
	timerAt clock.Instant // of the earliest pending timer
	buffer  [transport.MaxDatagramSize]byte
}

// getSparseLimits returns limits under which peers have few links to each other.
func getSparseLimits() node.Limits {
	limits := node.DefaultLimits()
	limits.Overlay.RingOffsets, limits.Overlay.MinRingEntries = []int{1}, 0
	limits.Overlay.FollowEntries, limits.Overlay.AdvertisedEntries = 0, limits.Overlay.ReducedAdvertisedEntries
	return limits
}

func startPeer(network *peerNetwork, index int, snapshot *graph.Snapshot, accounts []graph.Index) (*peer, error) {
	p := &peer{network: network, index: index, timerAt: clock.Never}
	keys, err := p.createKeysDirectory()
	if err != nil {
		return nil, err
	}
	key, endpoint := identity.GeneratePrivateKey(), network.getEndpoint(index)
	random, counters := rand.NewChaCha8(key.Seed()), &counter.Set{}
	offload := func(work func(), done func(clock.Instant)) { go func() { work(); p.runInput(done) }() }
	attachment := channel.Attachment{Key: key, Counters: counters}
	if index >= network.logCount {
		attachment.WithheldFeatures = link.FeatureReplication
	}
	p.links = node.NewSwitch(network.limits, channel.Config{
		Transport: transport.Config{
			Key: key, NetworkID: network.network.ID(), Advertise: endpoint, WithheldFeatures: attachment.WithheldFeatures,
			Output: p, Offload: offload, Random: random, Counters: counters,
		},
	})
	config := node.Config{
		Key: key, Network: network.network, Advertise: endpoint, Bootstrap: network.bootstrap, Limits: network.limits, Loader: p,
		Links: p.links.Attach(p.readClock(), attachment),
		Keys:  keys, Data: disk.NewMemory(rand.Uint64(), p.scheduleInput),
		Wall:    network.clock.readWallClock,
		Offload: offload, Random: random, Counters: counters, Logger: slog.New(slog.DiscardHandler),
	}
	for _, account := range accounts {
		id := snapshot.ID(account)
		config.Accounts = append(config.Accounts, node.Account{
			Account: identity.Account{ID: id, Key: identity.NewPrivateKey(identity.DeriveTestSeed(id))},
			Tokens:  []message.TokenHash{message.HashToken(snapshot.Handle(account))},
		})
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.node, err = node.New(p.readClock(), config); err != nil {
		return nil, err
	}
	p.setTimer(0)
	network.peers[index].Store(p)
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

func (p *peer) readClock() clock.Instant { return p.network.clock.readClock() }

// runInput calls input and advances the node, unless the network is closed.
func (p *peer) runInput(input func(clock.Instant)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := p.readClock(); !p.network.isClosed.Load() {
		input(now)
		p.node.Links.ReadAllInput(now)
		p.node.Advance(now)
		p.links.Advance(now)
		p.node.Links.ReadAllInput(now)
		p.setTimer(min(p.node.Deadline(), p.links.Deadline()))
	}
}

// setTimer leaves an earlier timer running, which then causes a needless step.
func (p *peer) setTimer(deadline clock.Instant) {
	if deadline < p.timerAt {
		p.timerAt = deadline
		p.network.clock.addTimer(deadline, func() {
			p.runInput(func(clock.Instant) {
				if p.timerAt == deadline {
					p.timerAt = clock.Never
				}
			})
		})
	}
}

func (p *peer) scheduleInput(delay time.Duration, input func(clock.Instant)) {
	time.AfterFunc(delay, func() { p.runInput(input) })
}

// queueDatagram passes datagram to the node in one step with all others that arrive before that step.
func (p *peer) queueDatagram(datagram udp.Datagram) {
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	if len(p.queue) == 0 {
		go p.runInput(p.readDatagrams)
	}
	if len(p.queue) < maxQueuedDatagrams {
		p.queue = append(p.queue, datagram)
	}
}

func (p *peer) readDatagrams(now clock.Instant) {
	p.queueMutex.Lock()
	queue := p.queue
	p.queue = nil
	p.queueMutex.Unlock()
	for _, datagram := range queue {
		p.links.HandleDatagram(now, datagram.Endpoint, datagram.Payload)
	}
}

// isJoined also requires the confirmed rings of epochCount epochs.
func (p *peer) isJoined(epochCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	confirmed := slices.DeleteFunc(p.node.Overlay.Status().Epochs, func(held overlay.EpochStatus) bool { return !held.Confirmed })
	return p.node.Overlay.IsJoined() && len(confirmed) >= epochCount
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
	p.network.sendDatagram(p.index, destination, p.buffer[:size])
}

// FetchSnapshot implements epoch.Loader. The peerNetwork has every snapshot.
func (p *peer) FetchSnapshot(_ epoch.FetchRequest, done func(clock.Instant, error)) {
	p.scheduleInput(0, func(now clock.Instant) { done(now, nil) })
}

// LoadEpoch implements epoch.Loader.
func (p *peer) LoadEpoch(manifest *epoch.Manifest, done func(clock.Instant, *epoch.Epoch, error)) {
	loaded := p.network.epochs[manifest.Snapshot]
	p.scheduleInput(0, func(now clock.Instant) { done(now, manifest.NewEpoch(loaded.snapshot, loaded.addresses), nil) })
}

// ReleaseEpoch implements epoch.Loader.
func (p *peer) ReleaseEpoch(*epoch.Epoch) {}
