package api

import (
	"bufio"
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	readAheadSize = 64 << 10
	// maxUnsentBytes bounds what the kernel queues for a client that reads slowly or not at all.
	maxUnsentBytes = 128 << 10
)

// connectionTable decides which connections stay open.
//
// A connection is pinned while it carries an authenticated request. Accounts can pin at most
// capacity.pinned connections, which leaves capacity.spare for health checks, the operator and
// refusals. When all are open, a new connection replaces the one that has been unpinned longest,
// so connections without a token cannot keep anyone out.
type connectionTable struct {
	getCapacity func() connectionCapacity

	mutex                      sync.Mutex
	unpinned                   list.List     // of *clientConnection, oldest first
	pinnedCount                *atomic.Int32 // written under the mutex
	evictedCount, refusedCount uint64
}

// clientConnection is an accepted connection. Its pin methods accept a nil receiver.
type clientConnection struct {
	net.Conn
	// readAhead is set for a send stream, which net/http would read with a system call for every 4 KiB.
	readAhead atomic.Pointer[bufio.Reader]

	table *connectionTable
	// Guarded by the table's mutex.
	element  *list.Element // in table.unpinned, unless the connection is pinned or closed
	pinCount int
	isClosed bool
}

// addConnection returns the connection that must be closed to make room, which can be added, or nil.
func (t *connectionTable) addConnection(added *clientConnection) (evicted *clientConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added.element = t.unpinned.PushBack(added)
	if capacity := t.getCapacity(); int(t.pinnedCount.Load())+t.unpinned.Len() <= capacity.pinned+capacity.spare {
		return nil
	}
	t.evictedCount++
	evicted = t.unpinned.Front().Value.(*clientConnection)
	evicted.removeLocked()
	return evicted
}

func (c *clientConnection) removeLocked() {
	switch {
	case c.isClosed:
	case c.pinCount > 0:
		c.table.pinnedCount.Add(-1)
	default:
		c.table.unpinned.Remove(c.element)
	}
	c.isClosed = true
}

// pinForAccount refuses an account that already has more requests than there are free connections,
// so one account gets at most half of what the others leave.
func (c *clientConnection) pinForAccount(openRequestCount int) error {
	if c == nil {
		return nil
	}
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	limit := c.table.getCapacity().pinned
	switch freeCount := limit - int(c.table.pinnedCount.Load()); {
	case c.pinCount > 0:
	case freeCount <= 0:
		c.table.refusedCount++
		return message.Refuse(message.CodeOverloaded, "the relay has reached its limit of %d connections", limit)
	case openRequestCount > freeCount:
		c.table.refusedCount++
		return message.Refuse(message.CodeOverloaded, "the account has %d open requests, and the relay only %d free connections", openRequestCount, freeCount)
	}
	c.pinLocked()
	return nil
}

func (c *clientConnection) pinForOperator() {
	if c != nil {
		c.table.mutex.Lock()
		defer c.table.mutex.Unlock()
		c.pinLocked()
	}
}

func (c *clientConnection) pinLocked() {
	c.pinCount++
	if c.pinCount == 1 && !c.isClosed {
		c.table.unpinned.Remove(c.element)
		c.table.pinnedCount.Add(1)
	}
}

func (c *clientConnection) unpin() {
	if c == nil {
		return
	}
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.pinCount--
	if c.pinCount == 0 && !c.isClosed {
		c.element = c.table.unpinned.PushBack(c)
		c.table.pinnedCount.Add(-1)
	}
}

// describeUsage adds the table's counters to counters. It returns a problem if nine tenths are in use.
func (t *connectionTable) describeUsage(counters map[string]uint64) (problems []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counters["api_connections_evicted"], counters["api_connections_refused"] = t.evictedCount, t.refusedCount
	capacity, pinnedCount := t.getCapacity(), int(t.pinnedCount.Load())
	if pinnedCount < capacity.pinned-capacity.pinned/10 {
		return nil
	}
	return []string{fmt.Sprintf("Clients use %d of %d connections. To serve more, raise %s.", pinnedCount, capacity.pinned, capacity.source)}
}

func (c *clientConnection) Read(buffer []byte) (int, error) {
	if reader := c.readAhead.Load(); reader != nil {
		return reader.Read(buffer)
	}
	return c.Conn.Read(buffer)
}

func (c *clientConnection) enableReadAhead() {
	if c != nil && c.readAhead.Load() == nil {
		c.readAhead.CompareAndSwap(nil, bufio.NewReaderSize(c.Conn, readAheadSize))
	}
}

func (c *clientConnection) Close() error {
	c.table.mutex.Lock()
	c.removeLocked()
	c.table.mutex.Unlock()
	return c.Conn.Close()
}

// clientListener accepts every connection at once, so that no client waits in the listen queue.
type clientListener struct {
	net.Listener
	table *connectionTable
}

func (l clientListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsentBytes(accepted)
	connection := &clientConnection{Conn: accepted, table: l.table}
	if evicted := l.table.addConnection(connection); evicted != nil {
		evicted.Conn.Close()
	}
	return connection, nil
}

// limitUnsentBytes ignores errors: without the option, the kernel's larger default applies.
func limitUnsentBytes(connection net.Conn) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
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
