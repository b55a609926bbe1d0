package network

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/relay"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

// testPeer joins the cluster over loopback with the product's own transport, forwarder and overlay.
// It hosts the accounts that no relay hosts, which makes it a transit hop for much of the traffic.
// A misbehaviour changes the first group of fields before joinCluster. The peer ignores the replica and
// epoch protocols, so it is also a replica that never answers.
type testPeer struct {
	epoch    epoch.Epoch
	accounts []identity.Account
	// changeOutgoing edits a frame that is about to be sent.
	changeOutgoing func(destination link.Peer, frame []byte)
	// interceptIncoming sees each forwarding frame after the link has accepted it. The result says
	// whether the forwarder gets the frame.
	interceptIncoming func(source link.Peer, frame []byte) bool

	mesh      *faulttest.Mesh
	manifest  *epoch.SignedManifest // of the first epoch
	key       *identity.PrivateKey
	random    *rand.ChaCha8
	transport *transport.Transport
	now       clock.Instant
}

func readManifest(m *faulttest.Mesh, number int) *epoch.SignedManifest {
	text, err := os.ReadFile(m.Cluster.GetScratchPath(fmt.Sprintf("epoch-%d.manifest", number)))
	faulttest.RequireNoError(m.T, err)
	manifest, err := epoch.ParseManifest(text)
	faulttest.RequireNoError(m.T, err)
	return manifest
}

// newTestPeer returns an honest peer. It takes its accounts over from peers with a lower moveCounter.
func newTestPeer(m *faulttest.Mesh, moveCounter uint32) *testPeer {
	manifest, snapshot, key := readManifest(m, 1), m.BuildSnapshot(nil), identity.GeneratePrivateKey()
	addresses, err := embed.Compute(m.T.Context(), snapshot, embed.Options{})
	faulttest.RequireNoError(m.T, err)
	peer := &testPeer{
		mesh: m, manifest: manifest, epoch: *manifest.NewEpoch(snapshot, addresses), key: key, random: rand.NewChaCha8(key.Seed()),
		changeOutgoing: func(link.Peer, []byte) {}, interceptIncoming: func(link.Peer, []byte) bool { return true },
	}
	for account, home := range m.Load.Homes {
		if id := identity.DeriveAccountID(m.Load.Handles[account]); home == workload.NoRelay {
			peer.accounts = append(peer.accounts, identity.Account{ID: id, Key: identity.NewPrivateKey(identity.DeriveTestSeed(id)), MoveCounter: moveCounter})
		}
	}
	return peer
}

// tamperingLinks applies testPeer.changeOutgoing.
type tamperingLinks struct {
	link.Links
	peer *testPeer
}

func (l tamperingLinks) Send(now clock.Instant, destination link.Peer, frame []byte) bool {
	frame = bytes.Clone(frame)
	l.peer.changeOutgoing(destination, frame)
	return l.Links.Send(now, destination, frame)
}

// interceptingHandler applies testPeer.interceptIncoming.
type interceptingHandler struct {
	link.Handler
	peer *testPeer
}

func (h interceptingHandler) HandleFrame(now clock.Instant, source link.Peer, frame []byte) {
	if h.peer.interceptIncoming(source, frame) {
		h.Handler.HandleFrame(now, source, frame)
	}
}

// sendFrame bypasses changeOutgoing.
func (p *testPeer) sendFrame(destination link.Peer, frame []byte) {
	p.transport.Send(p.now, destination, frame)
}

// loopbackOutput is a transport.Output.
type loopbackOutput struct {
	*net.UDPConn
	buffer [udp.MaxDatagramSize]byte
}

func (o *loopbackOutput) Reserve() []byte { return o.buffer[:] }

func (o *loopbackOutput) Commit(destination netip.AddrPort, size int) {
	_, _ = o.WriteToUDPAddrPort(o.buffer[:size], destination) // the transport retransmits
}

type stateMachine interface {
	Advance(now clock.Instant)
	Deadline() clock.Instant
}

func (p *testPeer) buildMachines(output transport.Output) []stateMachine {
	settings, err := p.mesh.Cluster.Processes[0].KeysDirectory.ReadSettings()
	faulttest.RequireNoError(p.mesh.T, err)
	limits, err := relay.ParseLimits(settings.Limits)
	faulttest.RequireNoError(p.mesh.T, err)
	var bootstrap []netip.AddrPort
	for _, endpoint := range settings.Bootstrap {
		bootstrap = append(bootstrap, netip.MustParseAddrPort(endpoint))
	}
	self, counters := identity.RelayID(p.key.Public()), &counter.Set{}
	p.transport = transport.New(transport.Config{
		Key: p.key, NetworkID: p.manifest.Network, Output: output, Limits: limits.Transport, Random: p.random, Counters: counters,
	})
	links := tamperingLinks{p.transport, p}
	forwarder := forward.New(forward.Config{Self: self, Links: links, Limits: limits.Forward, Random: p.random, Counters: counters})
	topology := overlay.New(overlay.Config{
		Self: self, Accounts: p.accounts, Bootstrap: bootstrap, Links: links, Sender: forwarder,
		Limits: limits.Overlay, Random: p.random, Counters: counters, Logger: slog.New(slog.DiscardHandler),
	})
	forwarder.SetTopology(topology)
	forwarder.Register(forward.ServiceLookup, topology)
	p.transport.Register(link.ProtocolForward, interceptingHandler{forwarder, p})
	p.transport.Register(link.ProtocolOverlay, topology)
	for _, observer := range []epoch.Observer{forwarder, topology} {
		observer.AddEpoch(p.now, &p.epoch)
		observer.ActivateEpoch(p.now, &p.epoch)
	}
	return []stateMachine{topology, forwarder, p.transport}
}

// joinCluster runs the peer on its own goroutine until the result is called.
func (p *testPeer) joinCluster() (leaveCluster func()) {
	const timerResolution = 5 * time.Millisecond
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	faulttest.RequireNoError(p.mesh.T, err)
	origin := time.Now().Add(-time.Hour) // the state machines treat instant 0 as long past
	p.now = clock.Instant(time.Since(origin))
	machines := p.buildMachines(&loopbackOutput{UDPConn: socket})
	var driver sync.WaitGroup
	driver.Go(func() {
		for buffer := make([]byte, udp.MaxDatagramSize); socket.SetReadDeadline(time.Now().Add(timerResolution)) == nil; {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if p.now = clock.Instant(time.Since(origin)); err == nil {
				p.transport.HandleDatagram(p.now, source, buffer[:size])
			} else if !errors.Is(err, os.ErrDeadlineExceeded) {
				return
			}
			for _, machine := range machines {
				if machine.Deadline() <= p.now {
					machine.Advance(p.now)
				}
			}
		}
	})
	return func() {
		socket.Close()
		driver.Wait()
	}
}
