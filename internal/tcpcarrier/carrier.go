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
	"time"

	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// MaxConnections bounds the connections in both directions. It exceeds a gateway's default number of tunnels.
	MaxConnections = 24
	queueLength    = 256 // datagrams for each connection
	prefixSize     = 2
)

// Carrier implements transport.StreamOutput. It is safe for concurrent use.
type Carrier struct {
	ctx    context.Context
	dial   func(context.Context, netip.AddrPort) (net.Conn, error)
	handle func(from netip.AddrPort, datagram []byte)
	slots  slotTable
}

// New returns a Carrier whose connections end with ctx. It calls handle on their goroutines, with a
// datagram that is valid only during the call.
func New(ctx context.Context, dial func(context.Context, netip.AddrPort) (net.Conn, error), handle func(from netip.AddrPort, datagram []byte)) *Carrier {
	return &Carrier{ctx: ctx, dial: dial, handle: handle}
}

// SendDatagram implements transport.StreamOutput.
func (c *Carrier) SendDatagram(endpoint netip.AddrPort, datagram []byte, mayDial bool) {
	s := c.slots.findSlot(endpoint)
	if s == nil && mayDial {
		if s = c.slots.addSlot(c.ctx, endpoint, false); s != nil {
			go c.dialAndServe(s)
		}
	}
	if s == nil {
		return
	}
	if transport.IsLinkDatagram(datagram) {
		s.hasLink.Store(true)
	}
	select {
	case s.queue <- append(binary.LittleEndian.AppendUint16(nil, uint16(len(datagram))), datagram...):
	default:
	}
}

// IsAccepted implements transport.StreamOutput.
func (c *Carrier) IsAccepted(endpoint netip.AddrPort) bool {
	s := c.slots.findSlot(endpoint)
	return s != nil && s.isInbound
}

// Serve carries datagrams on an accepted connection until it ends.
func (c *Carrier) Serve(connection net.Conn) {
	defer connection.Close()
	remote, err := netip.ParseAddrPort(connection.RemoteAddr().String())
	if err != nil {
		return
	}
	if s := c.slots.addSlot(c.ctx, wire.UnmapEndpoint(remote), true); s != nil {
		defer c.slots.removeSlot(s)
		c.exchangeDatagrams(connection, s)
	}
}

func (c *Carrier) dialAndServe(s *slot) {
	defer c.slots.removeSlot(s)
	if connection, err := c.dial(s.ctx, s.endpoint); err == nil {
		defer connection.Close()
		c.exchangeDatagrams(connection, s)
	}
}

// exchangeDatagrams returns when reading fails. A failure to write closes the connection, which causes that.
func (c *Carrier) exchangeDatagrams(connection net.Conn, s *slot) {
	context.AfterFunc(s.ctx, func() { _ = connection.Close() }) // also ends a blocked write
	go func() {
		defer connection.Close()
		writeDatagrams(s.ctx, connection, s.queue)
	}()
	reader, buffer := bufio.NewReader(connection), make([]byte, transport.MaxDatagramSize)
	for connection.SetDeadline(time.Now().Add(transport.StreamIdleTimeout)) == nil {
		datagram, err := readDatagram(reader, buffer)
		if err != nil {
			return
		}
		c.handle(s.endpoint, datagram)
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
