// Package tcpcarrier carries a relay's datagrams over TCP, between a relay whose UDP is blocked and
// its gateway. Each datagram follows its size, in 2 little-endian bytes. Like the network, a Carrier
// drops what it cannot send at once, so the links above it need no other rule for it.
package tcpcarrier

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// MaxConnections bounds the connections in both directions. It exceeds a gateway's default number of tunnels.
	MaxConnections = 24
	// idleTimeout ends a connection on which nothing arrives. A tunnel has a keepalive every second.
	idleTimeout = 15 * time.Second
	queueLength = 256 // datagrams for each connection
	prefixSize  = 2
)

// Carrier implements transport.StreamOutput. It is safe for concurrent use.
type Carrier struct {
	ctx    context.Context
	dial   func(context.Context, netip.AddrPort) (net.Conn, error)
	handle func(from netip.AddrPort, datagram []byte)

	mutex  sync.Mutex
	queues map[netip.AddrPort]chan []byte // of encoded datagrams, for each connection
}

// New returns a Carrier whose connections end with ctx. It calls handle on their goroutines, with a
// datagram that is valid only during the call.
func New(ctx context.Context, dial func(context.Context, netip.AddrPort) (net.Conn, error), handle func(from netip.AddrPort, datagram []byte)) *Carrier {
	return &Carrier{ctx: ctx, dial: dial, handle: handle, queues: map[netip.AddrPort]chan []byte{}}
}

// SendDatagram implements transport.StreamOutput.
func (c *Carrier) SendDatagram(endpoint netip.AddrPort, datagram []byte, mayDial bool) {
	queue := c.findQueue(endpoint)
	if queue == nil && mayDial {
		queue = c.addQueue(endpoint)
		if queue != nil {
			go c.dialAndServe(endpoint, queue)
		}
	}
	select {
	case queue <- append(binary.LittleEndian.AppendUint16(nil, uint16(len(datagram))), datagram...):
	default: // also for a nil queue
	}
}

// Serve carries datagrams on an accepted connection until it ends.
func (c *Carrier) Serve(connection net.Conn) {
	defer connection.Close()
	remote, err := netip.ParseAddrPort(connection.RemoteAddr().String())
	if err != nil {
		return
	}
	endpoint := wire.UnmapEndpoint(remote)
	if queue := c.addQueue(endpoint); queue != nil {
		defer c.removeQueue(endpoint)
		c.exchangeDatagrams(connection, endpoint, queue)
	}
}

func (c *Carrier) dialAndServe(endpoint netip.AddrPort, queue chan []byte) {
	defer c.removeQueue(endpoint)
	if connection, err := c.dial(c.ctx, endpoint); err == nil {
		defer connection.Close()
		c.exchangeDatagrams(connection, endpoint, queue)
	}
}

func (c *Carrier) findQueue(endpoint netip.AddrPort) chan []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queues[endpoint]
}

// addQueue returns nil if endpoint has a connection, or there are too many.
func (c *Carrier) addQueue(endpoint netip.AddrPort) chan []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queues[endpoint] != nil || len(c.queues) == MaxConnections {
		return nil
	}
	c.queues[endpoint] = make(chan []byte, queueLength)
	return c.queues[endpoint]
}

func (c *Carrier) removeQueue(endpoint netip.AddrPort) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.queues, endpoint)
}

// exchangeDatagrams returns when reading fails. A failure to write closes the connection, which causes that.
func (c *Carrier) exchangeDatagrams(connection net.Conn, endpoint netip.AddrPort, queue chan []byte) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() {
		defer connection.Close()
		writeDatagrams(ctx, connection, queue)
	}()
	reader, buffer := bufio.NewReader(connection), make([]byte, transport.MaxDatagramSize)
	for connection.SetDeadline(time.Now().Add(idleTimeout)) == nil {
		datagram, err := readDatagram(reader, buffer)
		if err != nil {
			return
		}
		c.handle(endpoint, datagram)
	}
}

func readDatagram(reader io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(reader, buffer[:prefixSize]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint16(buffer))
	if size > len(buffer) {
		return nil, wire.ErrMalformed
	}
	_, err := io.ReadFull(reader, buffer[:size])
	return buffer[:size], err
}

func writeDatagrams(ctx context.Context, connection net.Conn, queue chan []byte) {
	writer := bufio.NewWriter(connection)
	for err := error(nil); err == nil; {
		select {
		case <-ctx.Done():
			return
		case encoded := <-queue:
			_, err = writer.Write(encoded)
		}
		if err == nil && len(queue) == 0 {
			err = writer.Flush()
		}
	}
}
