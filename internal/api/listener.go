package api

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	readAheadSize = 64 << 10
	// maxUnsentBytes bounds what the kernel queues for a client that reads slowly or not at all.
	maxUnsentBytes = 128 << 10
)

// clientConnection is an accepted connection.
type clientConnection struct {
	net.Conn
	// readAhead is set for a send stream, which net/http would read with a system call for every 4 KiB.
	readAhead atomic.Pointer[bufio.Reader]
	// heldHandshakeSlot is the queue of the slot that the connection's TLS handshake holds, or nil.
	heldHandshakeSlot atomic.Pointer[handshakeQueue]

	isFromMachine bool // another machine of the group forwards requests on it

	table *connectionTable
	state connectionState
}

// trackStream counts an HTTP/2 request until the returned function has been called and the stream has ended.
// net/http writes a short response after the handler has returned, and the client decides how long that takes.
func trackStream(w http.ResponseWriter, r *http.Request) (handleReturn func()) {
	connection := findConnection(r)
	connection.openStream()
	if r.Method == http.MethodGet {
		r.Body.Close() // discards what the client sends, for which net/http would buffer 1 MiB a connection
	}
	return func() {
		r.Body.Close()
		ended := w.(http.CloseNotifier).CloseNotify() //nolint:staticcheck // the request's context ends before the stream does
		go func() {
			<-ended
			connection.updateState(removeStream)
		}()
	}
}

func (c *clientConnection) Read(buffer []byte) (int, error) {
	if reader := c.readAhead.Load(); reader != nil {
		return reader.Read(buffer)
	}
	return c.Conn.Read(buffer)
}

func (c *clientConnection) Write(buffer []byte) (int, error) {
	c.releaseHandshakeSlot()
	return c.Conn.Write(buffer)
}

func (c *clientConnection) enableReadAhead() {
	if c != nil && c.readAhead.Load() == nil {
		c.readAhead.CompareAndSwap(nil, bufio.NewReaderSize(c.Conn, readAheadSize))
	}
}

func (c *clientConnection) Close() error {
	c.releaseHandshakeSlot()
	c.updateState(markClosed)
	return c.Conn.Close()
}

// clientListener accepts every connection at once, so that no client waits in the listen queue.
type clientListener struct {
	net.Listener
	table         *connectionTable
	isForMachines bool
}

func (l clientListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	setSocketOptions(accepted)
	connection := &clientConnection{Conn: accepted, table: l.table, isFromMachine: l.isForMachines}
	l.table.addConnection(connection)
	return connection, nil
}

// setSocketOptions ignores errors: without an option, the kernel's larger default applies.
func setSocketOptions(connection net.Conn) {
	controlSocket(connection, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		// A stream's keepalive line to a vanished client blocks no write and suspends TCP keepalive, so
		// by default the connection would count against the limit for 16 minutes.
		_ = setRetransmissionTimeout(int(descriptor), stallTimeout)
	})
}

// isClosedByPeer reports whether the end of the connection has arrived, even behind unread data. c may be nil.
func (c *clientConnection) isClosedByPeer() (isClosed bool) {
	if c == nil {
		return false
	} else if emulated, isEmulated := removeTLS(c.Conn).(interface{ IsClosedByPeer() bool }); isEmulated {
		return emulated.IsClosedByPeer()
	}
	controlSocket(c.Conn, func(descriptor uintptr) {
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			var readyCount int
			readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: peerCloseEvent}}, 0)
			isClosed = readyCount > 0
		}
	})
	return isClosed
}

// controlSocket calls control unless connection is closed, or has no socket.
func controlSocket(connection net.Conn, control func(descriptor uintptr)) {
	if socket, isSocket := removeTLS(connection).(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(control)
		}
	}
}

func removeTLS(connection net.Conn) net.Conn {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		return encrypted.NetConn()
	}
	return connection
}

type connectionKey struct{}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, removeTLS(connection))
}

// findConnection returns nil for a request that did not come through Serve.
func findConnection(r *http.Request) *clientConnection { return findContextConnection(r.Context()) }

func findContextConnection(ctx context.Context) *clientConnection {
	connection, _ := ctx.Value(connectionKey{}).(*clientConnection)
	return connection
}
