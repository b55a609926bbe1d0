package api

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	defaultMaxConnections = 4096
	readAheadSize         = 64 << 10
	// Up to maxExcessConnections beyond the limit stay open for at most excessTimeout, so that their
	// clients learn the reason for the refusal. Further ones are closed at once.
	maxExcessConnections = 64
	excessTimeout        = 5 * time.Second
)

var errTooManyConnections = message.Refuse(message.CodeOverloaded, "the relay has reached max_connections")

// clientConnection is an accepted connection.
type clientConnection struct {
	net.Conn
	isExcess   bool        // its request is refused
	wasDrained atomic.Bool // a read has emptied the socket's receive buffer
	release    func()      // idempotent
	// readAhead is set for a send stream, which net/http would read with a system call for every 4 KiB.
	readAhead atomic.Pointer[bufio.Reader]
}

func (c *clientConnection) Read(buffer []byte) (int, error) {
	if reader := c.readAhead.Load(); reader != nil {
		return reader.Read(buffer)
	}
	return (*socketReader)(c).Read(buffer)
}

func (c *clientConnection) enableReadAhead() {
	c.readAhead.CompareAndSwap(nil, bufio.NewReaderSize((*socketReader)(c), readAheadSize))
}

type socketReader clientConnection

func (r *socketReader) Read(buffer []byte) (int, error) {
	count, err := r.Conn.Read(buffer)
	if count < len(buffer) {
		r.wasDrained.Store(true)
	}
	return count, err
}

func (c *clientConnection) Close() error {
	c.release()
	return c.Conn.Close()
}

// clientListener enforces Settings.MaxConnections without leaving clients in the listen queue.
type clientListener struct {
	net.Listener
	admitted, excess *semaphore.Weighted
	refusalCount     *atomic.Uint64
}

func newClientListener(listener net.Listener, handler *Handler) clientListener {
	limit := int64(cmp.Or(handler.config.MaxConnections, defaultMaxConnections))
	return clientListener{listener, semaphore.NewWeighted(limit), semaphore.NewWeighted(maxExcessConnections), handler.refusals[message.CodeOverloaded]}
}

func (l clientListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		switch {
		case err != nil:
			return nil, err
		case l.admitted.TryAcquire(1):
			return &clientConnection{Conn: accepted, release: sync.OnceFunc(func() { l.admitted.Release(1) })}, nil
		case l.excess.TryAcquire(1):
			timer := time.AfterFunc(excessTimeout, func() { accepted.Close() })
			return &clientConnection{Conn: accepted, isExcess: true, release: sync.OnceFunc(func() {
				timer.Stop()
				l.excess.Release(1)
			})}, nil
		}
		l.refusalCount.Add(1)
		accepted.Close()
	}
}

type connectionKey struct{}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, ok := connection.(*tls.Conn); ok {
		connection = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// findConnection returns nil for a request that did not come through Serve.
func findConnection(r *http.Request) *clientConnection {
	connection, _ := r.Context().Value(connectionKey{}).(*clientConnection)
	return connection
}

func checkConnection(r *http.Request) error {
	if connection := findConnection(r); connection != nil && connection.isExcess {
		return errTooManyConnections
	}
	return nil
}
