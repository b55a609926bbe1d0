package api_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func TestConnectionsBeyondTheLimitAreRefused(t *testing.T) {
	server := apitest.StartServer(t, api.Config{Settings: api.Settings{MaxConnections: 1}})
	var idleConnections []net.Conn
	openIdleConnections := func(count int) {
		for range count {
			connection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
			apitest.RequireNoError(t, err)
			idleConnections = append(idleConnections, connection)
		}
	}
	openIdleConnections(1)
	err := server.Client.CheckHealth(t.Context())
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != client.CodeOverloaded || refusal.RetryAfterMillis == 0 {
		t.Errorf("error is %v, expected code overloaded with a retry delay", err)
	}
	openIdleConnections(100)
	if err := server.Client.CheckHealth(t.Context()); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected a closed connection", err)
	}
	for _, connection := range idleConnections {
		connection.Close()
	}
	apitest.WaitUntil(t, "connections are admitted again", func() bool { return server.Client.CheckHealth(t.Context()) == nil })
}
