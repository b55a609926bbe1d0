package webpush

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"mosaiccommons.example/hypermesh/internal/dial"
)

const (
	maxConnections = maxWorkers + maxWorkers/4
	// MaxDescriptors bounds the sockets of a Pusher. A dial queries and tries two address families at once.
	MaxDescriptors = 2 * maxConnections
)

// dialer opens a bounded number of connections, and only to addresses that the settings allow.
// http.Transport alone keeps an idle HTTP/2 connection to every host that it has seen.
type dialer struct {
	connect   dial.Func
	slots     *semaphore.Weighted
	closeIdle func()
}

func newDialer(ctx context.Context, settings Settings, closeIdle func()) *dialer {
	// The check runs on the address that is dialled, so no DNS answer can evade it.
	checkAddress := func(_, address string, _ syscall.RawConn) error {
		endpoint, err := netip.ParseAddrPort(address)
		return errors.Join(err, settings.checkAddress(endpoint.Addr()))
	}
	return &dialer{dial.Select(ctx, &net.Dialer{Control: checkAddress}), semaphore.NewWeighted(maxConnections), closeIdle}
}

func (d *dialer) openConnection(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if !d.slots.TryAcquire(1) {
		d.closeIdle()
		if err := d.slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
	}
	releaseSlot := sync.OnceFunc(func() { d.slots.Release(1) })
	connection, err := d.connect(ctx, network, address)
	if err != nil {
		releaseSlot()
		return nil, err
	}
	return &countedConnection{connection, releaseSlot}, nil
}

type countedConnection struct {
	net.Conn
	releaseSlot func()
}

func (c *countedConnection) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}
