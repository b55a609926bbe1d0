package relaytest

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/relay"
	"mosaiccommons.example/hypermesh/internal/udp"
)

const (
	// datagramLatency is the one-way delay between any two machines. Relay.SetConditions adds to it.
	datagramLatency    = time.Millisecond
	maxQueuedDatagrams = udp.BufferSize / udp.MaxDatagramSize
	maxReceiveBatch    = 64
)

// socket implements relay.Socket.
type socket struct {
	process  *process
	endpoint netip.AddrPort
	lifetime context.Context
	cancel   context.CancelFunc
	arrived  chan struct{}    // with a capacity of 1
	queue    []queuedDatagram // in order of arrival; guarded by the network's mutex
}

type queuedDatagram struct {
	udp.Datagram
	arrivesAt time.Time
}

// ListenUDP implements relay.Network.
func (p *process) ListenUDP(address string) (relay.Socket, error) {
	endpoint, err := p.resolveEndpoint(address)
	if err != nil {
		return nil, err
	}
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if existing := n.sockets[endpoint]; existing != nil && existing.lifetime.Err() == nil {
		return nil, newSocketError("listen", syscall.EADDRINUSE)
	}
	s := &socket{process: p, endpoint: endpoint, arrived: make(chan struct{}, 1)}
	s.lifetime, s.cancel = context.WithCancel(p.lifetime)
	n.sockets[endpoint] = s
	return s, nil
}

// sendDatagram drops the datagram unless the process runs and the destination takes it.
func (p *process) sendDatagram(source, destination netip.AddrPort, payload []byte) {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	receiver := n.sockets[destination]
	if receiver == nil || receiver.lifetime.Err() != nil || len(receiver.queue) == maxQueuedDatagrams ||
		p.isKilled() || p.isPaused() || n.blocked[route{p.machine, receiver.process.machine}] {
		return
	}
	receiver.queue = append(receiver.queue, queuedDatagram{udp.Datagram{Endpoint: source, Payload: bytes.Clone(payload)}, time.Now().Add(datagramLatency)})
	sendSignal(receiver.arrived)
}

func (s *socket) NewSender(counters *counter.Set) (*udp.Sender, error) {
	return udp.NewSender(s, counters), nil
}

// SendBatch implements udp.BatchSender.
func (s *socket) SendBatch(datagrams []udp.Datagram) (refusedCount int) {
	for _, datagram := range datagrams {
		s.process.sendDatagram(s.endpoint, datagram.Endpoint, datagram.Payload)
	}
	return 0
}

func (s *socket) Receive(handle func(batch []udp.Datagram, hasMore bool)) error {
	for s.process.waitUntilResumed() && s.lifetime.Err() == nil {
		batch, nextArrival := s.takeArrived()
		switch {
		case len(batch) > 0:
			handle(batch, !nextArrival.IsZero() && !nextArrival.After(time.Now()))
		case !nextArrival.IsZero():
			clock.Sleep(s.lifetime, time.Until(nextArrival))
		default:
			select {
			case <-s.arrived:
			case <-s.lifetime.Done():
			}
		}
	}
	return net.ErrClosed
}

func (*socket) Pause(duration time.Duration) { time.Sleep(duration) }

// takeArrived returns a zero nextArrival if it has emptied the queue.
func (s *socket) takeArrived() (batch []udp.Datagram, nextArrival time.Time) {
	s.process.network.mutex.Lock()
	defer s.process.network.mutex.Unlock()
	for now := time.Now(); len(s.queue) > 0; s.queue = s.queue[1:] {
		if first := s.queue[0]; first.arrivesAt.After(now) || len(batch) == maxReceiveBatch {
			return batch, first.arrivesAt
		}
		batch = append(batch, s.queue[0].Datagram)
	}
	return batch, time.Time{}
}

func (s *socket) LocalEndpoint() netip.AddrPort { return s.endpoint }

func (*socket) HasCappedBufferOverflowed() bool { return false }

func (s *socket) Close() error {
	s.cancel()
	return nil
}

// datagramConnection is a dialled UDP socket. It implements only Write and Close, which a dial-back uses.
type datagramConnection struct {
	net.Conn
	process             *process
	source, destination netip.AddrPort
}

func (c *datagramConnection) Write(payload []byte) (int, error) {
	c.process.sendDatagram(c.source, c.destination, payload)
	return len(payload), nil
}

func (*datagramConnection) Close() error { return nil }
