package endtoend

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestRevocationEndsEverythingThatTheTokenOpened(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	home, owner := c.FindHome("alice"), c.OpenAccount("alice")
	device, err := owner.CreateDevice(ctx, client.NewDevice{Name: "phone"})
	apitest.RequireNoError(t, err)
	phone := home.Client.Account("alice", device.Token)
	requestEvents := func(method, subpath, token string) *http.Response {
		request, err := http.NewRequestWithContext(ctx, method, home.APIURL+"/v1/accounts/alice/events"+subpath, nil)
		apitest.RequireNoError(t, err)
		request.Header = http.Header{"Accept": {"text/event-stream"}, "Authorization": {"Bearer " + token}}
		response, err := http.DefaultClient.Do(request)
		apitest.RequireNoError(t, err)
		return response
	}
	var ticket client.Ticket
	ticketResponse := requestEvents(http.MethodPost, "/tickets", device.Token)
	defer ticketResponse.Body.Close()
	apitest.RequireNoError(t, json.NewDecoder(ticketResponse.Body).Decode(&ticket))
	ticketStream := requestEvents(http.MethodGet, "?ticket="+ticket.Ticket, "")
	defer ticketStream.Body.Close()
	readTicketStream := ticketStream.Body.Read
	socket, err := phone.OpenSocket(ctx, client.SocketOptions{})
	apitest.RequireNoError(t, err)
	sendOnlySocket, err := phone.OpenSocket(ctx, client.SocketOptions{SendOnly: true})
	apitest.RequireNoError(t, err)
	sendStream, err := phone.OpenSendStream(ctx)
	apitest.RequireNoError(t, err)
	eventStream, err := phone.OpenEventStream(ctx)
	apitest.RequireNoError(t, err)

	apitest.RequireNoError(t, owner.RevokeDevice(ctx, device.ID))
	for name, receive := range map[string]func() error{
		"stream of a ticket":  func() error { _, err := readTicketStream(make([]byte, 1024)); return err },
		"WebSocket":           func() error { return socket.Receive(new(client.SocketEvent)) },
		"send-only WebSocket": func() error { return sendOnlySocket.Receive(new(client.SocketEvent)) },
		"send stream":         func() error { return sendStream.Receive(new(client.SendResult)) },
		"event stream":        func() error { return eventStream.Receive(new(client.Event)) },
	} {
		for receive() == nil && ctx.Err() == nil {
			continue
		}
		if ctx.Err() != nil {
			t.Fatalf("the %s is open after the revocation", name)
		}
	}
	refused := requestEvents(http.MethodGet, "?ticket="+ticket.Ticket, "")
	defer refused.Body.Close()
	if ticketStream.StatusCode != http.StatusOK || refused.StatusCode != http.StatusUnauthorized {
		body, _ := io.ReadAll(refused.Body)
		t.Errorf("the ticket got status %d and then %d (%s), expected 200 and 401", ticketStream.StatusCode, refused.StatusCode, body)
	}
}
