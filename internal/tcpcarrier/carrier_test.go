package tcpcarrier

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/transport"
)

func dialTCP(ctx context.Context, endpoint netip.AddrPort) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", endpoint.String())
}

// startEchoServer returns the endpoint of a Carrier that sends every datagram back.
func startEchoServer(t *testing.T) netip.AddrPort {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	var server *Carrier
	server = New(t.Context(), nil, func(from netip.AddrPort, datagram []byte) { server.SendDatagram(from, datagram, false) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go server.Serve(connection)
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func TestDatagramsKeepTheirBoundariesAndOrder(t *testing.T) {
	endpoint, received := startEchoServer(t), make(chan []byte, queueLength)
	client := New(t.Context(), dialTCP, func(_ netip.AddrPort, datagram []byte) { received <- bytes.Clone(datagram) })
	client.SendDatagram(endpoint, []byte("dropped, because there is no connection"), false)
	sizes := []int{1, transport.MaxDatagramSize, 500, transport.MaxDatagramSize, 30}
	for index, size := range sizes {
		client.SendDatagram(endpoint, bytes.Repeat([]byte{byte(index)}, size), true)
	}
	for index, size := range sizes {
		select {
		case datagram := <-received:
			if !bytes.Equal(datagram, bytes.Repeat([]byte{byte(index)}, size)) {
				t.Fatalf("datagram %d has %d bytes, expected %d", index, len(datagram), size)
			}
		case <-time.After(time.Minute):
			t.Fatalf("datagram %d did not return", index)
		}
	}
}

func TestOversizedDatagramEndsTheConnection(t *testing.T) {
	connection, err := dialTCP(t.Context(), startEchoServer(t))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_, _ = connection.Write([]byte{0xff, 0xff})
	if echoed, err := io.ReadAll(connection); len(echoed) != 0 || err != nil {
		t.Fatalf("read %d bytes and the error %v, expected the end of the stream", len(echoed), err)
	}
}
