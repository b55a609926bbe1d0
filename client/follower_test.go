package client_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func receiveEvent(t *testing.T, follower *client.Follower) client.Event {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	event, err := follower.Next(ctx)
	apitest.RequireNoError(t, err)
	return event
}

func TestFollowerResumesWithoutGapOrDuplicate(t *testing.T) {
	const roundCount, eventsPerRound = 4, 3000
	server := apitest.StartServer(t, api.Config{})
	follower := server.OpenAccount("alice").Follow(client.FollowOptions{Accounts: []client.AccountCursor{
		{Account: "alice"}, {Account: "bob", Token: apitest.DeriveToken("bob")},
	}})
	eventCounts := map[string]int{}
	for range roundCount {
		server.AddMessages("alice", eventsPerRound, "text")
		server.AddMessages("bob", eventsPerRound, "text")
		for index := range 2 * eventsPerRound {
			event := receiveEvent(t, follower)
			if eventCounts[event.Account]++; event.Cursor != strconv.Itoa(eventCounts[event.Account]) {
				t.Fatalf("event is %+v, expected cursor %d", event, eventCounts[event.Account])
			}
			if follower.Acknowledge(event); index == 0 {
				server.CloseConnections()
			}
		}
	}
	apitest.RequireNoError(t, follower.Close())
	if count := server.GetMailbox("bob").AcknowledgedCount; count != roundCount*eventsPerRound {
		t.Errorf("%d events are acknowledged, expected %d", count, roundCount*eventsPerRound)
	}
}

func TestFollowerReportsPermanentErrors(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	follower := server.OpenAccount("alice").Follow(client.FollowOptions{Accounts: []client.AccountCursor{
		{Account: "alice"}, {Account: "bob", Token: apitest.DeriveToken("bob"), Cursor: "99"},
	}})
	defer follower.Close()
	if event := receiveEvent(t, follower); event.Account != "bob" || event.Error.Code != client.CodeCursorExpired {
		t.Fatalf("event is %+v, expected cursor_expired for bob", event)
	}
	server.RevokeToken("alice")
	_, err := follower.Next(t.Context())
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != client.CodeUnauthorized {
		t.Errorf("Next returned %v after the last subscription ended, expected unauthorized", err)
	}
}

func TestFollowerRaisesFailureWhileRelayIsDown(t *testing.T) {
	t.Parallel()
	server := apitest.StartServer(t, api.Config{})
	alice := server.OpenAccount("alice")
	follower := alice.Follow(client.FollowOptions{Types: []client.EventType{client.EventFailed}})
	defer follower.Close()
	server.Update(func() { server.MessageTimeout = time.Second })
	_, err := alice.Send(t.Context(), client.Message{To: "bob", Body: "delivered"})
	apitest.RequireNoError(t, err)
	if event := receiveEvent(t, follower); event.Type != client.EventCheckpoint {
		t.Fatalf("event is %+v, expected a checkpoint for the omitted delivered event", event)
	}
	server.Update(func() { server.HoldsDelivery, server.MessageTimeout = true, 3*time.Second })
	saved, err := alice.Send(t.Context(), client.Message{To: "bob", Body: "pending"})
	apitest.RequireNoError(t, err)
	server.Stop()
	event := receiveEvent(t, follower)
	if event.Type == client.EventCheckpoint { // for the omitted sent event
		event = receiveEvent(t, follower)
	}
	if event.Type != client.EventFailed || event.ID != saved.ID || event.To != "bob" || event.Delivery != client.DeliveryUnknown || time.Now().Before(saved.Deadline) {
		t.Errorf("event is %+v, expected the failure of %+v after its deadline", event, saved)
	}
}

// The subscriptions take 58 MB, and the open requests of one account may hold 48 MiB.
func TestFollowerServesMoreAccountsThanOpenRequestsCanHold(t *testing.T) {
	const accountCount, sampleInterval = 70000, 500
	server := apitest.StartServer(t, api.Config{})
	var options client.FollowOptions
	for index := range accountCount {
		handle := fmt.Sprintf("%0400d", index)
		options.Accounts = append(options.Accounts, client.AccountCursor{Account: handle, Token: apitest.DeriveToken(handle)})
		if index%sampleInterval == 0 {
			server.AddMessages(handle, 1, "text")
		}
	}
	follower := server.OpenAccount("alice").Follow(options)
	defer follower.Close()
	for range accountCount / sampleInterval {
		if event := receiveEvent(t, follower); event.Type != client.EventMessage {
			t.Fatalf("event is %+v, expected a message", event)
		}
	}
}
