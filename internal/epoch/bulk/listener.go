package bulk

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

// limitedListener bounds the open connections. At the limit, one of an anonymous client makes space for that of a
// peer, or of a source with a smaller share. A peer otherwise waits, and another client is closed.
type limitedListener struct {
	net.Listener
	limit  int
	isPeer func(netip.Prefix) bool

	mutex       sync.Mutex
	hasChanged  sync.Cond
	connections []*limitedConnection // oldest first
	isClosed    bool
}

type limitedConnection struct {
	net.Conn
	owner  *limitedListener
	source netip.Prefix
}

func newLimitedListener(listener net.Listener, limit int, isPeer func(netip.Prefix) bool) *limitedListener {
	l := &limitedListener{Listener: listener, limit: limit, isPeer: isPeer}
	l.hasChanged.L = &l.mutex
	return l
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		added := &limitedConnection{accepted, l, parseSource(accepted.RemoteAddr().String())}
		if l.admitConnection(added) {
			return added, nil
		}
		accepted.Close()
	}
}

func (l *limitedListener) admitConnection(added *limitedConnection) bool {
	l.mutex.Lock()
	open := slices.Clone(l.connections)
	l.mutex.Unlock()
	if len(open) >= l.limit { // isPeer takes the relay's mutexes, under which a connection can be closed
		isPeer := l.isPeer(added.source)
		if evicted := l.selectEviction(open, added.source, isPeer); evicted != nil {
			evicted.Close()
		} else if !isPeer {
			return false
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.connections) >= l.limit && !l.isClosed {
		l.hasChanged.Wait()
	}
	if !l.isClosed {
		l.connections = append(l.connections, added)
	}
	return !l.isClosed
}

// selectEviction returns the newest connection of the anonymous source that has most, or nil if source may not replace it.
func (l *limitedListener) selectEviction(open []*limitedConnection, source netip.Prefix, isPeer bool) (evicted *limitedConnection) {
	counts, largestCount := map[netip.Prefix]int{}, 0
	for _, connection := range open {
		if counts[connection.source]++; counts[connection.source] >= largestCount && !l.isPeer(connection.source) {
			evicted, largestCount = connection, counts[connection.source]
		}
	}
	if !isPeer && largestCount <= counts[source]+1 {
		return nil
	}
	return evicted
}

func (l *limitedListener) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.hasChanged.Broadcast()
	l.mutex.Unlock()
	return l.Listener.Close()
}

func (c *limitedConnection) Close() error {
	err, l := c.Conn.Close(), c.owner
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = slices.DeleteFunc(l.connections, func(open *limitedConnection) bool { return open == c })
	l.hasChanged.Broadcast()
	return err
}
