package simnet

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Capacity describes a Bottleneck. The zero value is unlimited.
type Capacity struct {
	DatagramTime time.Duration // to send or receive one datagram
	MaxDelay     time.Duration // a datagram that would wait longer is dropped
}

// Bottleneck is one first-in, first-out queue for all datagrams that a group of hosts sends and
// receives, such as the CPUs of a shared machine.
type Bottleneck struct {
	Capacity Capacity // may be changed between runs, and in Network.After

	hosts  []*Host
	idleAt clock.Instant
}

// AddBottleneck puts hosts, which must have no scheduled event yet, behind one queue.
func (n *Network) AddBottleneck(hosts ...*Host) *Bottleneck {
	bottleneck := &Bottleneck{hosts: hosts}
	for _, host := range hosts {
		host.bottleneck, host.timeline = bottleneck, hosts[0].timeline
	}
	return bottleneck
}

// SetCapacity sets the Capacity of the host's Bottleneck.
func (h *Host) SetCapacity(capacity Capacity) { h.bottleneck.Capacity = capacity }

// GetDelay returns how long a datagram that arrives at now waits.
func (b *Bottleneck) GetDelay(now clock.Instant) time.Duration { return max(0, b.idleAt.Sub(now)) }

// Occupy puts other work of that duration in the queue.
func (b *Bottleneck) Occupy(now clock.Instant, duration time.Duration) {
	b.idleAt = max(b.idleAt, now).Add(duration)
}

// admitDatagram returns the time until a datagram leaves the queue, or false if it is dropped.
func (b *Bottleneck) admitDatagram(now clock.Instant) (delay time.Duration, isAdmitted bool) {
	if b.Capacity.DatagramTime == 0 {
		return 0, true
	}
	if b.GetDelay(now) > b.Capacity.MaxDelay {
		return 0, false
	}
	b.idleAt = max(b.idleAt, now).Add(b.Capacity.DatagramTime)
	return b.GetDelay(now), true
}
