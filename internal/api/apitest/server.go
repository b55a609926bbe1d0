package apitest

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
)

// AdminToken is the admin token of every Server.
const AdminToken = "admin-token"

const conditionTimeout = time.Minute

// Server is the API of a Backend on a loopback port.
type Server struct {
	*Backend
	URL    string
	Client *client.Client
	// Stop shuts the server down and waits for it. It is also called when the test ends.
	Stop func()

	listener *trackingListener
}

type trackingListener struct {
	net.Listener
	connections sync.Map
}

func (l *trackingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.connections.Store(connection, nil)
	}
	return connection, err
}

// StartServer serves config until the test ends. Without config.Backend, it serves a new Backend.
func StartServer(t testing.TB, config api.Config) *Server {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	RequireNoError(t, err)
	server := &Server{Backend: &Backend{MessageTimeout: time.Hour}, URL: "http://" + listener.Addr().String(), listener: &trackingListener{Listener: listener}}
	config.AdminToken = AdminToken
	if config.Backend == nil {
		config.Backend = server.Backend
	}
	server.Client, err = client.New(server.URL, client.Options{})
	RequireNoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := api.Serve(ctx, server.listener, config); err != nil {
			t.Errorf("Serve returned %v", err)
		}
	})
	server.Stop = func() {
		server.Client.Close()
		cancel()
		serving.Wait()
	}
	t.Cleanup(server.Stop)
	return server
}

// OpenAccount returns the client of the account with that handle.
func (s *Server) OpenAccount(handle string) *client.Account {
	return s.Client.Account(handle, DeriveToken(handle))
}

// CloseConnections closes every open connection, as a crash or a network failure would.
func (s *Server) CloseConnections() {
	for connection := range s.listener.connections.Range {
		connection.(net.Conn).Close()
		s.listener.connections.Delete(connection)
	}
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// WaitUntil polls condition, and ends the test if it stays false for a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
