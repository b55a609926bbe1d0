package webpush

import (
	"net"
	"testing"
)

func TestDialAtTheConnectionLimitClosesIdleConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var idle []net.Conn
	closeIdle := func() {
		for _, connection := range idle {
			connection.Close()
		}
		idle = nil
	}
	defer closeIdle()
	limited := newDialer(t.Context(), Settings{AllowPrivateAddresses: true}, closeIdle)
	for range maxConnections + 3 {
		connection, err := limited.openConnection(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		idle = append(idle, connection)
	}
	if len(idle) != 3 {
		t.Errorf("%d connections are open, expected the 3 that followed the limit", len(idle))
	}
}
