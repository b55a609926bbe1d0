// Package simnet runs state machines on a virtual clock and a virtual datagram network. A run is
// a pure function of its seed and of the calls made to it.
package simnet

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// StartInstant is the virtual time of a new Network.
const StartInstant = clock.Instant(time.Second)

// Conditions describes the path from one host to another. Rates are probabilities per datagram.
type Conditions struct {
	Latency         time.Duration // one way
	Jitter          time.Duration // upper bound of a uniform extra delay, drawn once per burst
	LossRate        float64
	DuplicationRate float64
	ReorderRate     float64 // of an extra delay of up to Latency + 10 ms
}

// Network is a set of hosts, the paths between them and the event queue.
type Network struct {
	// RetriesStreamDials lets a TCP dial to an unreachable host succeed later. It requires a network that is not parallel.
	RetriesStreamDials bool

	// Conditions applies to every path, unless PathConditions is set. The default is a latency of
	// 1 ms without faults. All exported fields may be changed at any time.
	Conditions     Conditions
	PathConditions func(from, to *Host) Conditions
	// Filter, if set, sees every datagram that is sent and drops it by returning false.
	Filter func(from *Host, to netip.AddrPort, datagram []byte) bool
	// KeyAgreement, if set, replaces X25519 in every Relay that starts.
	KeyAgreement noise.DHFunc
	// Random is the seeded source for the test's own choices and for the seeds of hosts.
	Random *rand.Rand

	timeline
	lookahead   time.Duration // positive in a network from NewParallel
	workerCount int
	hosts       []*Host
	byEndpoint  map[netip.AddrPort]*Host
	cuts        map[[2]*Host]bool
	sideCount   int
}

// New returns a network without hosts.
func New(seed uint64) *Network {
	return &Network{
		Conditions: Conditions{Latency: time.Millisecond},
		Random:     rand.New(rand.NewPCG(seed, 0)),
		timeline:   timeline{now: StartInstant},
		byEndpoint: map[netip.AddrPort]*Host{},
		cuts:       map[[2]*Host]bool{},
	}
}

// Now returns the virtual time, which all hosts share.
func (n *Network) Now() clock.Instant { return n.now }

// Hosts returns every host, in order of Host.Index.
func (n *Network) Hosts() []*Host { return n.hosts }

// FindHost returns the host at endpoint, or nil.
func (n *Network) FindHost(endpoint netip.AddrPort) *Host { return n.byEndpoint[endpoint] }

// NewRandom returns an independent random source derived from the network's seed.
func (n *Network) NewRandom() *rand.ChaCha8 { return rand.NewChaCha8(drawSeed(n.Random)) }

func drawSeed(random *rand.Rand) (seed [32]byte) {
	for i := 0; i < len(seed); i += 8 {
		binary.LittleEndian.PutUint64(seed[i:], random.Uint64())
	}
	return seed
}

// After schedules action, which may call into any host. Host.After is cheaper for one host.
func (n *Network) After(delay time.Duration, action func()) {
	n.events.push(n.now.Add(delay), func() {
		action()
		n.pollHosts()
	})
}

// RunFor advances virtual time by duration. Between runs a test may call state machines directly,
// passing Now; the next run picks up their new deadlines.
func (n *Network) RunFor(duration time.Duration) {
	n.RunUntil(duration, func() bool { return false })
}

// RunUntil runs until condition, which is evaluated after every event, is true. It returns false
// if timeout passes first.
func (n *Network) RunUntil(timeout time.Duration, condition func() bool) bool {
	end := n.now.Add(timeout)
	n.pollHosts()
	for !condition() {
		if n.lookahead > 0 && n.runWindow(min(end, n.events.getEarliest())) {
			continue
		}
		if n.events.getEarliest() > end {
			n.now = end
			return false
		}
		n.runNextEvent()
	}
	return true
}

func (n *Network) pollHosts() {
	for _, host := range n.hosts {
		host.Poll()
	}
}

// Cut drops the datagrams that from sends to to, but not those in the other direction.
func (n *Network) Cut(from, to *Host) { n.cuts[[2]*Host{from, to}] = true }

// Partition separates hosts, as one group, from all other hosts.
func (n *Network) Partition(hosts ...*Host) {
	n.addSide(hosts, false)
}

// PartitionOneWay is like Partition, but hosts still receive what the others send.
func (n *Network) PartitionOneWay(hosts ...*Host) {
	n.addSide(hosts, true)
}

func (n *Network) addSide(hosts []*Host, receivesFromAll bool) {
	n.sideCount++
	for _, host := range hosts {
		host.side, host.receivesFromAll = n.sideCount, receivesFromAll
	}
}

// Heal removes all cuts and partitions.
func (n *Network) Heal() {
	clear(n.cuts)
	for _, host := range n.hosts {
		host.side, host.receivesFromAll = 0, false
	}
}

// IsReachable reports whether no cut or partition blocks the path from one host to another.
func (n *Network) IsReachable(from, to *Host) bool {
	return (from.side == to.side || to.receivesFromAll) && !n.cuts[[2]*Host{from, to}]
}

func (n *Network) getConditions(from, to *Host) Conditions {
	if n.PathConditions != nil {
		return n.PathConditions(from, to)
	}
	return n.Conditions
}
