//go:build !linux

package udp

import (
	"net"

	"mosaiccommons.example/hypermesh/internal/wire"
)

// connection never leaves datagrams for Poll.
type connection struct{ socket *net.UDPConn }

func adoptConnection(original *net.UDPConn) (*connection, error) { return &connection{original}, nil }

func (c *connection) setPolled(bool) error { return nil }
func (c *connection) poll() error          { return nil }
func (c *connection) close() error         { return c.socket.Close() }

// send returns the number of datagrams that were refused.
func (c *connection) send(datagrams []Datagram) (refusedCount int) {
	for _, datagram := range datagrams {
		if _, err := c.socket.WriteToUDPAddrPort(datagram.Payload, datagram.Endpoint); err != nil {
			refusedCount++
		}
	}
	return refusedCount
}

func (c *connection) receive(handle func([]Datagram)) error {
	buffer, batch := make([]byte, MaxDatagramSize), make([]Datagram, 1)
	for {
		size, source, err := c.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return err
		}
		batch[0] = Datagram{wire.UnmapEndpoint(source), buffer[:size]}
		handle(batch)
	}
}
