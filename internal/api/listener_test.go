package api_test

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func openIdleConnections(t *testing.T, server *apitest.Server, count int) {
	for range count {
		connection, err := net.Dial("tcp", strings.TrimPrefix(server.URL, "http://"))
		apitest.RequireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
	}
}

func TestOnlyAccountsAreRefusedAtTheConnectionLimit(t *testing.T) {
	server := apitest.StartServer(t, api.Config{Settings: api.Settings{MaxConnections: 1}})
	socket := openSocket(t, server, "alice", client.SocketOptions{})
	openIdleConnections(t, server, 200)
	status, header, _ := sendRequest(t, server, "POST /v1/accounts/alice/messages", `{"to":"bob","body":"a"}`, nil)
	if status != http.StatusTooManyRequests || header.Get("Retry-After") == "" {
		t.Errorf("response is %d %v, expected 429 with a retry delay", status, header)
	}
	for _, path := range []string{"/healthz", "/readyz", "/metrics", "/v1/status"} {
		if status, _, _ := sendRequest(t, server, "GET "+path, "", headers{"Authorization": "Bearer " + apitest.AdminToken}); status != http.StatusOK {
			t.Errorf("%s has status %d, expected 200", path, status)
		}
	}
	relayStatus, err := server.Client.Admin(apitest.AdminToken).GetStatus(t.Context())
	if err != nil || !strings.Contains(strings.Join(relayStatus.Problems, ""), "max_connections") || relayStatus.Counters["api_connections_evicted"] < 200-64 {
		t.Errorf("status is %+v with error %v, expected the limit as a problem, and evictions", relayStatus, err)
	}
	server.AddMessages("alice", 1, "the socket was not evicted")
	receiveSocketEvent(t, socket)
	socket.Close()
	apitest.WaitUntil(t, "accounts are admitted again", func() bool {
		_, err := server.OpenAccount("bob").SendOnce(t.Context(), client.Message{To: "alice"})
		return err == nil
	})
}

func TestNeitherIdleConnectionsNorOneAccountKeepOthersOut(t *testing.T) {
	const limit = 20
	server := apitest.StartServer(t, api.Config{Settings: api.Settings{MaxConnections: limit}})
	openIdleConnections(t, server, 200)
	openCount := 0
	for range limit {
		if _, err := server.OpenAccount("alice").OpenSocket(t.Context(), client.SocketOptions{}); err == nil {
			openCount++
		}
	}
	if openCount != limit/2+1 {
		t.Errorf("one account opened %d of %d connections, expected %d", openCount, limit, limit/2+1)
	}
	openSocket(t, server, "bob", client.SocketOptions{})
}
