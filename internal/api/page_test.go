package api_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

// pipeListener accepts in-memory connections, which work in virtual time.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
	closed      context.Context
	close       context.CancelFunc
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error {
	l.close()
	return nil
}

type slowConnection struct {
	net.Conn
	bitsPerSecond int
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(size) * 8 * time.Second / time.Duration(c.bitsPerSecond))
	return size, err
}

// startVirtualListener returns a function that connects to the API. Call it in a synctest bubble.
func startVirtualListener(t *testing.T, backend api.Backend) (dial func() net.Conn) {
	listener := pipeListener{connections: make(chan net.Conn)}
	listener.closed, listener.close = context.WithCancel(t.Context())
	go func() { _ = api.Serve(t.Context(), listener, api.Config{Backend: backend}) }()
	t.Cleanup(func() { time.Sleep(time.Minute) }) // lets the goroutines end
	return func() net.Conn {
		local, remote := net.Pipe()
		listener.connections <- remote
		return local
	}
}

// startVirtualServer returns alice's client, which downloads at bitsPerSecond.
func startVirtualServer(t *testing.T, backend api.Backend, bitsPerSecond int) *client.Account {
	dial := startVirtualListener(t, backend)
	relay, err := client.New("http://localhost", client.Options{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return slowConnection{dial(), bitsPerSecond}, nil
	}}})
	apitest.RequireNoError(t, err)
	return relay.Account("alice", apitest.DeriveToken("alice"))
}

func TestSlowClientReadsEveryEventInDefaultPages(t *testing.T) {
	const eventCount = 400
	for _, bitsPerSecond := range []int{800_000, 30_000} {
		synctest.Test(t, func(t *testing.T) {
			backend := &apitest.Backend{}
			backend.AddMessages("alice", eventCount, strings.Repeat("x", client.MaxBodySize))
			alice := startVirtualServer(t, backend, bitsPerSecond)
			var query client.EventQuery
			for receivedCount := 0; receivedCount < eventCount; {
				page, err := alice.ReadEvents(t.Context(), query)
				if err != nil || len(page.Events) == 0 || page.Events[len(page.Events)-1].Cursor != page.Cursor {
					t.Fatalf("at %d bit/s after %d events: %d events, cursor %q and error %v", bitsPerSecond, receivedCount, len(page.Events), page.Cursor, err)
				}
				receivedCount, query.After = receivedCount+len(page.Events), page.Cursor
			}
		})
	}
}

func TestKeepalivesHoldIdleStreamsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &apitest.Backend{}
		alice := startVirtualServer(t, backend, 1_000_000)
		socket, err := alice.OpenSocket(t.Context(), client.SocketOptions{})
		apitest.RequireNoError(t, err)
		follower := alice.Follow(client.FollowOptions{OnRetry: func(err error) { t.Errorf("the follower reconnects after %v", err) }})
		defer follower.Close()
		time.AfterFunc(10*time.Minute, func() { backend.AddMessages("alice", 1, "text") })
		receiveSocketEvent(t, socket)
		_, err = follower.Next(t.Context())
		apitest.RequireNoError(t, err)
	})
}
