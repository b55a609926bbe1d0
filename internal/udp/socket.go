// Package udp is a relay's datagram socket. It sends and receives in batches, with one system
// call for each batch where the platform allows it.
package udp

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// MaxDatagramSize is the capacity of the buffer that Reserve returns.
	MaxDatagramSize = 1232
	// BufferSize is requested for each direction. The kernel caps it, and allocates only what is queued.
	BufferSize = 4 << 20
)

// Datagram is a payload and the endpoint that it came from or goes to.
type Datagram struct {
	Endpoint netip.AddrPort
	Payload  []byte
}

// Socket is a UDP socket. Receive runs on one goroutine, and each sender has a Sender.
type Socket struct {
	connection *net.UDPConn
	raw        syscall.RawConn
	sources    sourceTable
}

// Listen opens a socket on address, a host and port.
func Listen(address string) (*Socket, error) {
	packetConnection, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	connection := packetConnection.(*net.UDPConn)
	// Smaller buffers cost retransmissions, not correctness.
	_, _ = connection.SetReadBuffer(BufferSize), connection.SetWriteBuffer(BufferSize)
	socket := &Socket{connection: connection}
	socket.raw, err = connection.SyscallConn()
	if err == nil {
		err = socket.enableControl()
	}
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("configure UDP socket %s: %w", address, err)
	}
	return socket, nil
}

// LocalEndpoint returns the address that the socket is bound to.
func (s *Socket) LocalEndpoint() netip.AddrPort {
	return wire.UnmapEndpoint(s.connection.LocalAddr().(*net.UDPAddr).AddrPort())
}

// Close closes the socket, which makes Receive return net.ErrClosed.
func (s *Socket) Close() error { return s.connection.Close() }
