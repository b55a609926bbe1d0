// Package udp is a relay's datagram socket. It sends and receives in batches, with one system
// call for each batch where the platform allows it.
package udp

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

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
	endpoint   netip.AddrPort
	sources    sourceTable
	pause      time.Duration // see Pause
	polling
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
	socket := &Socket{connection: connection, endpoint: wire.UnmapEndpoint(connection.LocalAddr().(*net.UDPAddr).AddrPort())}
	socket.raw, err = socket.openRaw()
	if err == nil {
		err = socket.enableControl()
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("configure UDP socket %s: %w", address, err)
	}
	return socket, nil
}

// LocalEndpoint returns the address that the socket is bound to.
func (s *Socket) LocalEndpoint() netip.AddrPort { return s.endpoint }

// Pause may be called by the handler of Receive, and delays its next call by duration. The datagrams that arrive
// meanwhile stay in the kernel, and on Linux wake no thread.
func (s *Socket) Pause(duration time.Duration) { s.pause = duration }
