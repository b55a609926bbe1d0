package linkconn

import (
	"net"
	"sync"
)

// Listener is a net.Listener for the connections that peers open to any of a relay's Multiplexers.
type Listener struct {
	backlog chan net.Conn
	closed  chan struct{}
	close   func()
}

// NewListener returns an open Listener.
func NewListener() *Listener {
	closed := make(chan struct{})
	return &Listener{backlog: make(chan net.Conn, maxConnections), closed: closed, close: sync.OnceFunc(func() { close(closed) })}
}

func (l *Listener) offerConnection(offered net.Conn) {
	select {
	case l.backlog <- offered:
	default:
		_ = offered.Close() // a pipe's never fails
	}
}

// Accept implements net.Listener. A connection has no IP address.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.backlog:
		return accepted, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.close()
	return nil
}

// Addr implements net.Listener.
func (*Listener) Addr() net.Addr { return &net.TCPAddr{} }
