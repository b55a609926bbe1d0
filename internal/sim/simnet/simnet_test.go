package simnet

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// receiver is a Process without timers.
type receiver func(datagram []byte)

func (receiver) Advance(clock.Instant)   {}
func (receiver) Deadline() clock.Instant { return clock.Never }

func (r receiver) HandleDatagram(_ clock.Instant, _ netip.AddrPort, datagram []byte) { r(datagram) }

// traceRandomWalks passes datagrams between random hosts and returns every arrival.
func traceRandomWalks(network *Network) (trace []string) {
	network.Conditions = Conditions{Latency: 10 * time.Millisecond, LossRate: 0.02, DuplicationRate: 0.02, ReorderRate: 0.1}
	for index := range 50 {
		host := network.AddHost()
		process := receiver(func(datagram []byte) {
			arrival := fmt.Sprint(host.Now(), index, datagram[0])
			host.RunShared(func() { trace = append(trace, arrival) })
			host.SendDatagram(network.hosts[host.random.IntN(50)].Endpoint, datagram)
		})
		host.Start(process)
		host.After(0, func() { process([]byte{byte(index)}) })
	}
	network.After(500*time.Millisecond, network.hosts[0].Kill)
	network.RunFor(time.Second)
	return trace
}

func TestRunDependsOnlyOnTheSeed(t *testing.T) {
	serial := traceRandomWalks(New(1))
	if len(serial) < 1000 || !slices.Equal(serial, traceRandomWalks(New(1))) || slices.Equal(serial, traceRandomWalks(New(2))) {
		t.Errorf("the trace of %d arrivals is not a function of the seed", len(serial))
	}
	single := traceRandomWalks(NewParallel(1, 10*time.Millisecond, 1))
	if len(single) < 1000 || !slices.Equal(single, traceRandomWalks(NewParallel(1, 10*time.Millisecond, 4))) {
		t.Errorf("the trace of %d arrivals depends on the worker count", len(single))
	}
}

func TestFaultsDropOrDeferDatagramsAndActions(t *testing.T) {
	for _, test := range []struct {
		name     string
		inject   func(network *Network, from, to *Host)
		expected string
	}{
		{"none", func(*Network, *Host, *Host) {}, "[1ms 5ms]"},
		{"cut", func(n *Network, from, to *Host) { n.Cut(from, to) }, "[5ms]"},
		{"reverse cut", func(n *Network, from, to *Host) { n.Cut(to, from) }, "[1ms 5ms]"},
		{"partition", func(n *Network, from, _ *Host) { n.Partition(from) }, "[5ms]"},
		{"healed", func(n *Network, from, _ *Host) { n.Partition(from); n.Heal() }, "[1ms 5ms]"},
		{"loss", func(n *Network, _, _ *Host) { n.Conditions.LossRate = 1 }, "[5ms]"},
		{"kill", func(_ *Network, _, to *Host) { to.Kill() }, "[]"},
		{"pause", func(n *Network, _, to *Host) { to.Pause(); n.After(time.Second, to.Resume) }, "[1s 1s]"},
	} {
		for _, network := range []*Network{New(1), NewParallel(1, time.Millisecond, 2)} {
			from, to := network.AddHost(), network.AddHost()
			var times []time.Duration
			recordTime := func() { times = append(times, to.Now().Sub(StartInstant)) }
			to.Start(receiver(func([]byte) { recordTime() }))
			to.After(5*time.Millisecond, recordTime)
			test.inject(network, from, to)
			from.SendDatagram(to.Endpoint, nil)
			network.RunFor(2 * time.Second)
			if actual := fmt.Sprint(times); actual != test.expected {
				t.Errorf("%s: event times = %s, expected %s", test.name, actual, test.expected)
			}
		}
	}
}
