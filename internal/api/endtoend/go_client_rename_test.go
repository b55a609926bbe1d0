package endtoend

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// sendOutageTransport fails every request that can carry a message while isDown is set.
type sendOutageTransport struct{ isDown, hasLookedUp atomic.Bool }

func (s *sendOutageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasPrefix(request.URL.Path, "/v1/addresses/") {
		defer s.hasLookedUp.Store(true)
	} else if s.isDown.Load() {
		return nil, errors.New("sendOutageTransport.isDown is set")
	}
	return http.DefaultTransport.RoundTrip(request)
}

func openSenderDuringOutage(c *clustertest.Cluster, relayURL, handle, token string) (*client.Sender, *sendOutageTransport) {
	transport := &sendOutageTransport{}
	transport.isDown.Store(true)
	relay, err := client.New(relayURL, client.Options{Transport: transport})
	apitest.RequireNoError(c.T, err)
	sender := relay.Account(handle, token).NewSender()
	c.T.Cleanup(sender.Close)
	return sender, transport
}

func TestSenderKeepsOrderAcrossTheRenameOfARecipient(t *testing.T) {
	for name, handles := range map[string][2]string{"new handle": {"samuel", "tom"}, "reassigned handle": {"tom", "thomas"}} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.StartRenameCluster(t)
			home := c.FindHome("alice")
			sender, transport := openSenderDuringOutage(c.Cluster, home.APIURL, "alice", home.Accounts["alice"])
			clustertest.EnqueueMessage(t, sender, c.Sam.ID, "0")
			clustertest.EnqueueMessage(t, sender, c.Tom.ID, "for tom")
			clustertest.EnqueueMessage(t, sender, "bob", "for bob")
			apitest.WaitUntil(t, "the Sender looks up an ID", transport.hasLookedUp.Load)
			c.PublishHandles(handles[0], handles[1])
			clustertest.EnqueueMessage(t, sender, handles[0], "1")
			clustertest.EnqueueMessage(t, sender, c.Sam.ID, "2")
			clustertest.EnqueueMessage(t, sender, handles[0], "3")
			transport.isDown.Store(false)
			var order string
			for _, event := range clustertest.WaitForEvents(t, c.Processes[1].Client.Account(c.Sam.ID, c.Sam.Token), client.EventMessage, 4) {
				order += event.Body
			}
			if order != "0123" {
				t.Errorf("the order of the bodies is %s, expected 0123", order)
			}
		})
	}
}

func TestSenderReportsMessagesUnderAReassignedHandleAsNotSent(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	home := c.Processes[1]
	connected := home.Client.Account("sam", c.Sam.Token).NewSender()
	defer connected.Close()
	_, err := clustertest.EnqueueMessage(t, connected, "alice", "before").Wait(t.Context())
	apitest.RequireNoError(t, err)
	disconnected, transport := openSenderDuringOutage(c.Cluster, home.APIURL, "sam", c.Sam.Token)
	queued := clustertest.EnqueueMessage(t, disconnected, "alice", "queued")
	c.PublishHandles("samuel", "sam")
	transport.isDown.Store(false)
	for _, pending := range []*client.PendingMessage{queued, clustertest.EnqueueMessage(t, connected, "alice", "after")} {
		_, err := pending.Wait(t.Context())
		failure, isSendError := errors.AsType[*client.SendError](err)
		refusal, isRefusal := errors.AsType[*client.Error](err)
		if !isSendError || failure.Delivery != client.DeliveryNo || !isRefusal || refusal.Code != client.CodeForbidden {
			t.Errorf("the error is %v, expected delivery no and code forbidden", err)
		}
	}
	for _, account := range []client.Enrolment{c.Sam, c.Tom} {
		clustertest.SendMessage(t, home.Client.Account(account.ID, account.Token), client.Message{To: "alice", Body: "last"})
		clustertest.WaitForEvents(t, home.Client.Account(account.ID, account.Token), client.EventDelivered, 1)
	}
	c.ExpectBodies("alice", "before", "last", "last")
}

func TestSenderOfARenamedOpenerServesOtherAccounts(t *testing.T) {
	for _, proxy := range []string{"none", "nginx"} {
		t.Run(proxy, func(t *testing.T) {
			c := clustertest.StartRenameCluster(t)
			relayURL := c.Processes[1].APIURL
			if proxy != "none" {
				relayURL, _ = startProxy(t, proxy, relayURL)
			}
			sender, transport := openSenderDuringOutage(c.Cluster, relayURL, "sam", c.Sam.Token)
			pending, err := sender.Enqueue(t.Context(), client.SendRequest{From: "tom", Token: c.Tom.Token, Message: client.Message{To: "alice", Body: "text"}})
			apitest.RequireNoError(t, err)
			c.PublishHandles("samuel", "tom")
			transport.isDown.Store(false)
			_, err = pending.Wait(t.Context())
			apitest.RequireNoError(t, err)
			c.ExpectBodies("alice", "text")
		})
	}
}

func TestFollowerKeepsTheNewerOfTwoAcknowledgements(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	bob := c.OpenAccount("bob")
	follower := bob.Follow(client.FollowOptions{})
	var events [2]client.Event
	for index := range events {
		var err error
		clustertest.SendMessage(t, c.OpenAccount("alice"), client.Message{To: "bob"})
		events[index], err = follower.Next(t.Context())
		apitest.RequireNoError(t, err)
	}
	follower.Acknowledge(events[1])
	follower.Acknowledge(events[0])
	apitest.RequireNoError(t, follower.Close())
	if events := clustertest.WaitForEvents(t, bob, client.EventMessage, 0); len(events) > 0 {
		t.Errorf("%d events are unacknowledged, expected 0", len(events))
	}
}

// interruptibleTransport passes the response body of each event stream to streams, so that a test can close it.
type interruptibleTransport struct{ streams chan io.Closer }

func (i interruptibleTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && request.URL.Path == "/v1/streams/events" {
		select {
		case i.streams <- response.Body:
		default:
		}
	}
	return response, err
}

func TestFollowerReconnectsARenamedAccountWithoutACursor(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	home, transport := c.Processes[1], interruptibleTransport{make(chan io.Closer, 1)}
	relay, err := client.New(home.APIURL, client.Options{Transport: transport})
	apitest.RequireNoError(t, err)
	follower := relay.Account("bob", home.Accounts["bob"]).Follow(client.FollowOptions{
		Accounts: []client.AccountCursor{{Account: "sam", Token: c.Sam.Token}, {Account: "bob"}, {Account: "tom"}},
	})
	defer follower.Close()
	acceptEvent := func(client.Event) bool { return true }
	if event := receiveEvent(t, follower, acceptEvent); event.Account != "tom" || event.Error == nil {
		t.Fatalf("the event is %+v, expected an error for tom, which has bob's token", event)
	}
	c.PublishHandles("samuel", "sam")
	apitest.RequireNoError(t, (<-transport.streams).Close())
	apitest.WaitUntil(t, "the Follower reconnects", func() bool { return len(transport.streams) > 0 })
	clustertest.SendMessage(t, c.OpenAccount("alice"), client.Message{To: c.Sam.ID, Body: "text"})
	if event := receiveEvent(t, follower, acceptEvent); event.Account != "sam" || event.Body != "text" {
		t.Errorf("the event is %+v with error %v, expected the message for sam", event, event.Error)
	}
}

func TestAccountOutlivesARenameOnlyWithItsOwnToken(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	sam, mismatched := c.Processes[1].Client.Account("sam", c.Sam.Token), c.Processes[1].Client.Account("tom", c.Sam.Token)
	clustertest.SendMessage(t, sam, client.Message{To: "alice", Body: "before"})
	c.PublishHandles("samuel", "sam")
	_, err := mismatched.Send(t.Context(), client.Message{To: "alice", Body: "mismatched"})
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != client.CodeForbidden {
		t.Errorf("the error for another account's token is %v, expected code forbidden", err)
	}
	clustertest.SendMessage(t, sam, client.Message{To: "alice", Body: "after"})
	if event := clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventMessage, 2)[1]; event.FromID != c.Sam.ID || event.Body != "after" {
		t.Errorf("the second message is %+v, expected the body \"after\" from %s", event, c.Sam.ID)
	}
	event := clustertest.WaitForEvents(t, sam, client.EventSent, 2)[1]
	if err := sam.Acknowledge(t.Context(), event.Cursor); err != nil || event.Account != "sam" {
		t.Errorf("the acknowledgement of %+v returned %v, expected account sam and no error", event, err)
	}
}

func TestFollowerOfAnAlreadyRenamedAccount(t *testing.T) {
	for name, tomHandle := range map[string]string{"unused handle": "tom", "reassigned handle": "sam"} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.StartRenameCluster(t)
			sam := c.Processes[1].Client.Account("sam", c.Sam.Token)
			clustertest.SendMessage(t, sam, client.Message{To: "alice"})
			c.PublishHandles("samuel", tomHandle)
			follower := sam.Follow(client.FollowOptions{Types: []client.EventType{client.EventMessage}})
			clustertest.SendMessage(t, c.OpenAccount("alice"), client.Message{To: c.Sam.ID, Body: "text"})
			event := receiveEvent(t, follower, func(event client.Event) bool { return event.Type != client.EventCheckpoint })
			if event.Account != "sam" || event.Body != "text" {
				t.Errorf("the event is %+v with error %v, expected the message for sam", event, event.Error)
			}
			follower.Acknowledge(event)
			apitest.RequireNoError(t, follower.Close())
		})
	}
}

func TestFollowerReportsTheMoveOfAnAccountWhoseHandleWasReassigned(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	home := c.Processes[1]
	sam := home.Client.Account("sam", c.Sam.Token)
	clustertest.SendMessage(t, sam, client.Message{To: "alice"})
	cursor := clustertest.WaitForEvents(t, sam, client.EventDelivered, 1)[0].Cursor
	c.PublishHandles("samuel", "sam")
	const destination = "3712f9aef5c7bee5"
	c.RunCommand("account export samuel --relay 1 --out sam.export --to", destination)
	for opener, follower := range map[string]*client.Follower{
		"sam": sam.Follow(client.FollowOptions{}),
		"bob": home.Client.Account("bob", home.Accounts["bob"]).Follow(client.FollowOptions{Accounts: []client.AccountCursor{{Account: "sam", Token: c.Sam.Token, Cursor: cursor}}}),
	} {
		_, err := follower.Next(t.Context())
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.MovedTo != destination {
			t.Errorf("with the opener %s the error is %v, expected a move to %s", opener, err, destination)
		}
		apitest.RequireNoError(t, follower.Close())
	}
}
