package api_test

import (
	"strings"
	"testing"

	"github.com/coder/websocket"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func openSocket(t *testing.T, server *apitest.Server, handle string, options client.SocketOptions) *client.Socket {
	t.Helper()
	socket, err := server.OpenAccount(handle).OpenSocket(t.Context(), options)
	apitest.RequireNoError(t, err)
	return socket
}

func receiveSocketEvent(t *testing.T, socket *client.Socket) (event client.SocketEvent) {
	t.Helper()
	apitest.RequireNoError(t, socket.Receive(&event))
	return event
}

func TestSocketCarriesSendsEventsAndAcknowledgements(t *testing.T) {
	const messageCount = 40 // their lines need several WebSocket messages
	server := apitest.StartServer(t, api.Config{})
	server.AddMessages("bob", 1, "before the cursor")
	alice := openSocket(t, server, "alice", client.SocketOptions{SendOnly: true})
	bob := openSocket(t, server, "bob", client.SocketOptions{After: "1", Types: []client.EventType{client.EventMessage}})
	body := strings.Repeat("\x00", client.MaxBodySize)
	for range messageCount {
		apitest.RequireNoError(t, alice.Send(client.SendRequest{Message: client.Message{To: "bob", Body: body}}))
	}
	for index := range uint64(messageCount) {
		result, event := receiveSocketEvent(t, alice), receiveSocketEvent(t, bob)
		if result.Type != client.EventResult || result.Index != index || result.Deadline.IsZero() || event.ID != result.ID || event.Body != body {
			t.Fatalf("result %d is %+v, and bob received %s with ID %s", index, result, event.Type, event.ID)
		}
		apitest.RequireNoError(t, bob.Acknowledge(event.Cursor))
	}
	apitest.WaitUntil(t, "the events are acknowledged", func() bool { return server.GetMailbox("bob").AcknowledgedCount == messageCount+1 })
	bob.Close()
	apitest.WaitUntil(t, "the watch is cancelled", func() bool { return server.GetMailbox("bob").WatcherCount == 0 })
}

func TestSocketEndsWithItsCause(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	_, err := server.Client.Account("alice", "wrong").OpenSocket(t.Context(), client.SocketOptions{})
	requireCode(t, err, client.CodeUnauthorized)
	_, err = server.OpenAccount("alice").OpenSocket(t.Context(), client.SocketOptions{After: "99"})
	requireCode(t, err, client.CodeCursorExpired)

	socket := openSocket(t, server, "alice", client.SocketOptions{})
	apitest.RequireNoError(t, socket.Acknowledge("99"))
	requireCode(t, socket.Receive(&client.SocketEvent{}), client.CodeCursorExpired)

	socket = openSocket(t, server, "alice", client.SocketOptions{})
	server.RevokeToken("alice")
	requireCode(t, socket.Receive(&client.SocketEvent{}), client.CodeUnauthorized)
}

func TestShutdownAnswersTheSendsOfASocket(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	server.Update(func() { server.HoldsCommits = true })
	socket := openSocket(t, server, "alice", client.SocketOptions{Types: []client.EventType{client.EventFailed}})
	apitest.RequireNoError(t, socket.Send(client.SendRequest{Message: client.Message{To: "bob"}}))
	apitest.WaitUntil(t, "the line is submitted", func() bool { return len(server.GetMailbox("bob").Bodies) == 1 })
	go server.Stop()
	apitest.WaitUntil(t, "the socket is closing", func() bool { return server.GetMailbox("alice").WatcherCount == 0 })
	server.Update(func() { server.HoldsCommits = false })
	if result := receiveSocketEvent(t, socket); result.ID == "" {
		t.Errorf("result is %+v, expected a saved message", result)
	}
	requireCode(t, socket.Receive(&client.SocketEvent{}), client.CodeNotReady)
}

func TestSocketAcceptsABrowsersTokenAndAnswersEachBadLine(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	connection, _, err := websocket.Dial(t.Context(), server.URL+"/v1/accounts/alice/socket?send_only=true", &websocket.DialOptions{ //nolint:bodyclose // the connection owns it
		Subprotocols: []string{client.SocketSubprotocol, "bearer." + apitest.DeriveToken("alice")},
	})
	apitest.RequireNoError(t, err)
	defer func() { _ = connection.CloseNow() }()
	for _, testCase := range []struct{ line, expectedText string }{
		{`{"to":"bob","body":"a"}`, `field \"op\"`},
		{strings.Repeat("[", 100000), "nested"},
		{`{"op":"send","to":"bob"}`, "exactly one"},
		{"\r\n" + `{"op":"send","to":"bob","body":"a"}`, `{"index":3,"id"`},
	} {
		apitest.RequireNoError(t, connection.Write(t.Context(), websocket.MessageText, []byte(testCase.line)))
		if _, result, err := connection.Read(t.Context()); err != nil || !strings.Contains(string(result), testCase.expectedText) {
			t.Errorf("line %.40q gave %s and error %v, expected %q", testCase.line, result, err, testCase.expectedText)
		}
	}
	_ = connection.Write(t.Context(), websocket.MessageText, make([]byte, 128<<10+1))
	if _, _, err := connection.Read(t.Context()); err == nil || connection.Subprotocol() != client.SocketSubprotocol {
		t.Errorf("error is %v with subprotocol %q, expected an oversized message to end the socket", err, connection.Subprotocol())
	}
}
