package relaytest

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	connectionBufferSize = 4 << 20
	listenBacklog        = 4096
	// connectRetryInterval separates the attempts of a dial across a partition.
	connectRetryInterval = time.Second
)

// listener implements net.Listener.
type listener struct {
	process  *process
	endpoint netip.AddrPort
	lifetime context.Context
	cancel   context.CancelFunc
	backlog  chan *connection
}

// ListenTCP implements relay.Network.
func (p *process) ListenTCP(address string) (net.Listener, error) {
	endpoint, err := p.resolveEndpoint(address)
	if err != nil {
		return nil, err
	}
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if existing := n.listeners[endpoint]; existing != nil && existing.lifetime.Err() == nil {
		return nil, newSocketError("listen", syscall.EADDRINUSE)
	}
	l := &listener{process: p, endpoint: endpoint, backlog: make(chan *connection, listenBacklog)}
	l.lifetime, l.cancel = context.WithCancel(p.lifetime)
	n.listeners[endpoint] = l
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.backlog:
		return accepted, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	for {
		select {
		case unaccepted := <-l.backlog:
			unaccepted.Close()
		default:
			return nil
		}
	}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.endpoint) }

func (p *process) dialTCP(ctx context.Context, source, destination netip.AddrPort) (net.Conn, error) {
	for {
		if dialled, err := p.connectOnce(source, destination); dialled != nil {
			return dialled, nil
		} else if err != nil {
			return nil, err
		}
		if !clock.Sleep(ctx, connectRetryInterval) {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
}

// connectOnce returns neither a connection nor an error if the attempt gets no answer.
func (p *process) connectOnce(source, destination netip.AddrPort) (*connection, error) {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[destination]
	switch {
	case p.isKilled():
		return nil, net.ErrClosed
	case l != nil && (!n.isConnected(p.machine, l.process.machine) || len(l.backlog) == listenBacklog):
		return nil, nil
	case l == nil || l.lifetime.Err() != nil:
		return nil, newSocketError("dial", syscall.ECONNREFUSED)
	}
	hasChanged := sync.NewCond(&n.mutex)
	dialled, accepted := p.openConnection(source, hasChanged), l.process.openConnection(destination, hasChanged)
	dialled.peer, accepted.peer = accepted, dialled
	l.backlog <- accepted
	return dialled, nil
}

// connection is one end of a TCP connection, which has no latency. The network's mutex guards its state.
type connection struct {
	process    *process
	endpoint   netip.AddrPort
	peer       *connection
	hasChanged *sync.Cond // shared with peer
	forgetKill func() bool

	received                    bytes.Buffer
	writeCount                  int
	isClosed                    bool
	readDeadline, writeDeadline time.Time
}

// openConnection returns an end that a kill closes. The caller holds the network's mutex.
func (p *process) openConnection(endpoint netip.AddrPort, hasChanged *sync.Cond) *connection {
	c := &connection{process: p, endpoint: endpoint, hasChanged: hasChanged}
	c.forgetKill = context.AfterFunc(p.lifetime, func() { c.Close() })
	p.network.connections[c] = true
	return c
}

// closeConnections closes every end that the process has open.
func (p *process) closeConnections() {
	p.network.mutex.Lock()
	open := slices.Collect(maps.Keys(p.network.connections))
	p.network.mutex.Unlock()
	for _, c := range open {
		if c.process == p {
			c.Close()
		}
	}
}

// CountGroupWrites returns how often the relay has written to each of its open connections to another machine's group port.
func (r *Relay) CountGroupWrites(other *Relay) map[netip.AddrPort]int {
	address, counts := other.GetGroupAddress(), map[netip.AddrPort]int{}
	r.mesh.network.mutex.Lock()
	defer r.mesh.network.mutex.Unlock()
	for c := range r.mesh.network.connections {
		if c.process.machine == r.machine && c.peer.endpoint.String() == address {
			counts[c.endpoint] = c.writeCount
		}
	}
	return counts
}

// LimitGroupConnections limits the rate at which the relay's machine reads each connection to its group port. 0 removes the limit.
func (r *Relay) LimitGroupConnections(bytesPerSecond int64) {
	r.machine.groupBytesPerSecond.Store(bytesPerSecond)
}

// waitFor blocks until isReady returns true, or else returns the reason why it stopped waiting.
func (c *connection) waitFor(deadline *time.Time, isReady func() bool) error {
	for {
		switch {
		case c.isClosed || c.process.isKilled():
			return net.ErrClosed
		case !deadline.IsZero() && !time.Now().Before(*deadline):
			return &net.OpError{Op: "wait", Net: "tcp", Err: os.ErrDeadlineExceeded}
		case isReady():
			return nil
		case deadline.IsZero():
			c.hasChanged.Wait()
		default:
			expiry := time.AfterFunc(time.Until(*deadline), func() { c.updateState(func() {}) })
			c.hasChanged.Wait()
			expiry.Stop()
		}
	}
}

func (c *connection) updateState(update func()) {
	c.hasChanged.L.Lock()
	defer c.hasChanged.L.Unlock()
	update()
	c.hasChanged.Broadcast()
}

// isFlowing reports whether data, and the end of the connection, get through.
func (c *connection) isFlowing() bool {
	return c.process.network.isConnected(c.process.machine, c.peer.process.machine) && !c.process.isPaused() && !c.peer.process.isPaused()
}

func (c *connection) Read(buffer []byte) (size int, err error) {
	c.updateState(func() {
		err = c.waitFor(&c.readDeadline, func() bool { return (c.received.Len() > 0 || c.peer.isClosed) && c.isFlowing() })
		if err == nil && c.received.Len() == 0 {
			err = io.EOF
		} else if err == nil {
			size, err = c.received.Read(buffer)
		}
	})
	if rate := c.process.groupBytesPerSecond.Load(); rate > 0 && c.endpoint.Port() == groupPort {
		time.Sleep(time.Second * time.Duration(size) / time.Duration(rate))
	}
	return size, err
}

func (c *connection) Write(buffer []byte) (size int, err error) {
	c.updateState(func() {
		err = c.waitFor(&c.writeDeadline, func() bool { return c.peer.received.Len() < connectionBufferSize || c.peer.isClosed })
		if err == nil && c.peer.isClosed && c.isFlowing() {
			err = newSocketError("write", syscall.EPIPE)
		} else if err == nil {
			size, err = c.peer.received.Write(buffer)
			c.writeCount++
		}
	})
	return size, err
}

// IsClosedByPeer stands for poll(2) with POLLRDHUP.
func (c *connection) IsClosedByPeer() (isClosed bool) {
	c.updateState(func() { isClosed = c.peer.isClosed && c.isFlowing() })
	return isClosed
}

func (c *connection) Close() error {
	c.updateState(func() {
		c.isClosed = true
		c.forgetKill()
		delete(c.process.network.connections, c)
	})
	return nil
}

func (c *connection) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.endpoint) }

func (c *connection) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

func (c *connection) SetDeadline(deadline time.Time) error {
	c.updateState(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
	return nil
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.updateState(func() { c.readDeadline = deadline })
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.updateState(func() { c.writeDeadline = deadline })
	return nil
}
