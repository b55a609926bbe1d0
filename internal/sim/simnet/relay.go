package simnet

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// Relay is a Host that runs a real Transport and the state machines under test.
type Relay struct {
	*Host
	Key *identity.PrivateKey
	ID  identity.RelayID
	// These configure the Transport from the next Restart on.
	Limits           transport.Limits
	NetworkID        [32]byte
	Advertise        netip.AddrPort
	WithheldFeatures link.Features

	// These are replaced on every Restart.
	Transport *transport.Transport
	Random    *rand.ChaCha8
	Counters  *counter.Set

	boot     func(*Relay)
	machines []Machine
}

// AddRelay adds and starts a relay. boot runs now and on every Restart: it builds the state
// machines, registers them with Relay.Transport and passes them to Relay.AddMachine.
func (n *Network) AddRelay(boot func(*Relay)) *Relay {
	key := identity.NewPrivateKey(drawSeed(n.Random))
	relay := &Relay{Host: n.AddHost(), Key: key, ID: identity.RelayID(key.Public()), Limits: transport.DefaultLimits(), boot: boot}
	relay.Restart()
	return relay
}

// Restart kills the relay if it is running, and starts it with the same key and endpoint.
func (r *Relay) Restart() {
	r.Kill()
	r.Random, r.Counters, r.machines = r.network.NewRandom(), new(counter.Set), nil
	r.Transport = transport.New(transport.Config{
		Key: r.Key, NetworkID: r.NetworkID, Advertise: r.Advertise, Limits: r.Limits, Random: r.Random, Counters: r.Counters, Output: r.Host, Offload: r.Offload,
		LocalEndpoints: r.ListLocalEndpoints(), Streams: r.Streams(), KeyAgreement: r.network.KeyAgreement, WithheldFeatures: r.WithheldFeatures,
	})
	r.boot(r)
	r.Start(relayProcess{r})
}

// AddMachine has machine advanced whenever it is due, before the Transport.
func (r *Relay) AddMachine(machine Machine) { r.machines = append(r.machines, machine) }

// FindPeer returns r's handle of its link to other, or link.NoPeer.
func (r *Relay) FindPeer(other *Relay) link.Peer { return r.Transport.FindByTag(other.ID.Tag()) }

// ConnectTo runs the network until both ends have a link, for at most 10 s, and returns FindPeer.
func (r *Relay) ConnectTo(other *Relay) link.Peer {
	r.Transport.Connect(r.Now(), other.Endpoint, other.ID)
	r.network.RunUntil(10*time.Second, func() bool {
		return r.FindPeer(other) != link.NoPeer && other.FindPeer(r) != link.NoPeer
	})
	return r.FindPeer(other)
}

// relayProcess drives a Relay's machines in the order that a real relay does.
type relayProcess struct{ *Relay }

func (p relayProcess) HandleDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	p.Transport.HandleDatagram(now, from, datagram)
}

func (p relayProcess) HandleStreamDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	p.Transport.HandleStreamDatagram(now, from, datagram)
}

func (p relayProcess) Advance(now clock.Instant) {
	wasAnyDue := false
	for _, machine := range p.machines {
		if machine.Deadline() <= now {
			machine.Advance(now)
			wasAnyDue = true
		}
	}
	if !wasAnyDue {
		p.Transport.Advance(now)
	}
}

func (p relayProcess) Deadline() clock.Instant {
	deadline := p.Transport.Deadline()
	for _, machine := range p.machines {
		deadline = min(deadline, machine.Deadline())
	}
	return deadline
}
