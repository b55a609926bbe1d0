//go:build !linux

package udp

import (
	"net"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/wire"
)

// sourceTable is empty, because only on Linux does a relay choose the source address of a datagram.
type sourceTable struct{}

type polling struct{}

func (s *Socket) openRaw() (syscall.RawConn, error) { return s.connection.SyscallConn() }

// Close closes the socket, which makes Receive return net.ErrClosed.
func (s *Socket) Close() error { return s.connection.Close() }

func (s *Socket) enableControl() error { return nil }

type batchSender struct{ connection *net.UDPConn }

func newBatchSender(socket *Socket) (*batchSender, error) {
	return &batchSender{socket.connection}, nil
}

// SendBatch returns the number of datagrams that were refused.
func (s *batchSender) SendBatch(datagrams []Datagram) (refusedCount int) {
	for _, datagram := range datagrams {
		if _, err := s.connection.WriteToUDPAddrPort(datagram.Payload, datagram.Endpoint); err != nil {
			refusedCount++
		}
	}
	return refusedCount
}

// Receive passes batches of datagrams to handle until the socket is closed.
// A batch is valid only during the call. hasMore is always false.
func (s *Socket) Receive(handle func(batch []Datagram, hasMore bool)) error {
	buffer, batch := make([]byte, MaxDatagramSize), make([]Datagram, 1)
	for {
		size, source, err := s.connection.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return err
		}
		batch[0] = Datagram{wire.UnmapEndpoint(source), buffer[:size]}
		s.pause = 0
		handle(batch, false)
		time.Sleep(s.pause)
	}
}

// HasCappedBufferOverflowed returns false, because only Linux counts a socket's dropped datagrams.
func (s *Socket) HasCappedBufferOverflowed() bool { return false }
