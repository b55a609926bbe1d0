// Package udp is a relay's datagram socket. It sends and receives in batches, with one system
// call for each batch where the platform allows it.
package udp

import (
	"fmt"
	"net"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// MaxDatagramSize is the capacity of the buffer that Reserve returns.
	MaxDatagramSize = 1200
	// BufferSize is requested for each direction. The kernel caps it, and allocates only what is queued.
	BufferSize = 4 << 20

	sendBatchSize = 128
)

// Datagram is a payload and the endpoint that it came from or goes to.
type Datagram struct {
	Endpoint netip.AddrPort
	Payload  []byte
}

// Socket is a UDP socket. Receive runs on one goroutine; the caller serialises the sending methods.
type Socket struct {
	connection *net.UDPConn
	sender     *batchSender
	buffer     []byte     // payloads of queued, back to back
	queued     []Datagram // committed and not yet flushed
	sendErrors *counter.Counter
}

// Listen opens a socket on address, a host and port.
func Listen(address string, counters *counter.Set) (*Socket, error) {
	packetConnection, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	connection := packetConnection.(*net.UDPConn)
	// Smaller buffers cost retransmissions, not correctness.
	_, _ = connection.SetReadBuffer(BufferSize), connection.SetWriteBuffer(BufferSize)
	sender, err := newBatchSender(connection)
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("configure UDP socket %s: %w", address, err)
	}
	return &Socket{
		connection: connection, sender: sender,
		buffer:     make([]byte, 0, sendBatchSize*MaxDatagramSize),
		sendErrors: counters.Register("udp_send_errors"),
	}, nil
}

// LocalEndpoint returns the address that the socket is bound to.
func (s *Socket) LocalEndpoint() netip.AddrPort {
	return wire.UnmapEndpoint(s.connection.LocalAddr().(*net.UDPAddr).AddrPort())
}

// Close closes the socket, which makes Receive return net.ErrClosed.
func (s *Socket) Close() error { return s.connection.Close() }

// Reserve returns the buffer in which to build the next datagram.
func (s *Socket) Reserve() []byte {
	if len(s.queued) == sendBatchSize {
		s.Flush()
	}
	start := len(s.buffer)
	return s.buffer[start : start+MaxDatagramSize : start+MaxDatagramSize]
}

// Commit queues the first size bytes of the reserved buffer for destination.
func (s *Socket) Commit(destination netip.AddrPort, size int) {
	start := len(s.buffer)
	s.buffer = s.buffer[:start+size]
	s.queued = append(s.queued, Datagram{destination, s.buffer[start:]})
}

// Flush sends the queued datagrams. Those that the kernel refuses are counted and dropped,
// as the network might drop them.
func (s *Socket) Flush() {
	if len(s.queued) > 0 {
		s.sendErrors.Add(s.sender.send(s.queued))
		s.queued, s.buffer = s.queued[:0], s.buffer[:0]
	}
}
