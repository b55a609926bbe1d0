package endtoend

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// receiveEvent skips the events for which isExpected is false.
func receiveEvent(t *testing.T, follower *client.Follower, isExpected func(client.Event) bool) client.Event {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		event, err := follower.Next(ctx)
		apitest.RequireNoError(t, err)
		if follower.Acknowledge(event); isExpected(event) {
			return event
		}
	}
}

func TestSenderKeepsTheOrderOfAPairUnderAllItsNames(t *testing.T) {
	for _, proxy := range []string{"none", "nginx"} {
		t.Run(proxy, func(t *testing.T) {
			const messageCount = 600
			c := clustertest.StartCluster(t, 3)
			home := c.FindHome("alice")
			relay := home.Client
			if proxy != "none" {
				_, relay = startProxy(t, proxy, home.APIURL)
			}
			names := map[string][]string{}
			for _, handle := range []string{"alice", "bob", "carol"} {
				id := c.GetAccountID(handle)
				names[handle] = []string{handle, id, strings.ToUpper(id)}
			}
			sender, random := relay.Account("alice", home.Accounts["alice"]).NewSender(), rand.New(rand.NewPCG(1, 2))
			defer sender.Close()
			expected := map[string][]string{}
			for index := range messageCount {
				switch index {
				case messageCount / 3:
					c.KillRelay(home.Index)
				case 2 * messageCount / 3:
					c.RestartRelay(home.Index)
				}
				recipient, body := []string{"bob", "carol"}[random.IntN(2)], strconv.Itoa(index)
				expected[recipient] = append(expected[recipient], body)
				request := client.SendRequest{From: names["alice"][random.IntN(3)], Message: client.Message{To: names[recipient][random.IntN(3)], Body: body}}
				pending, err := sender.Enqueue(t.Context(), request)
				if index == 0 && err == nil {
					_, err = pending.Wait(t.Context())
				}
				apitest.RequireNoError(t, err)
			}
			c.ExpectBodies("bob", expected["bob"]...)
			c.ExpectBodies("carol", expected["carol"]...)
		})
	}
}

func TestFollowerOutlivesARenameAndItsOpenersRevocation(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.Processes[1]
	created := clustertest.RunJSON[client.Enrolment](c, "account create --relay 1 sam --id 1")
	publishHandle := func(epochNumber uint64, handle string) {
		c.WriteFile("follows.csv", "follower,followee\nalice,bob\n"+handle+",alice\n")
		c.WriteFile("accounts.csv", "account,stake,id\nalice,1,alice\nbob,1,bob\n"+handle+",1,1\n")
		c.WriteFile("enrolments.csv", "account,enrolment\n"+handle+","+created.Record+"\n")
		c.ImportAndPublish(epochNumber, "--accounts", "accounts.csv")
	}
	publishHandle(2, "sam")
	device, err := c.OpenAccount("bob").CreateDevice(t.Context(), client.NewDevice{Name: "server"})
	apitest.RequireNoError(t, err)
	follower := home.Client.Account("bob", device.Token).Follow(client.FollowOptions{Accounts: []client.AccountCursor{{Account: "sam", Token: created.Token}}})
	defer follower.Close()
	expectAcknowledged := func(body string) {
		t.Helper()
		clustertest.SendMessage(t, c.OpenAccount("alice"), client.Message{To: created.ID, Body: body})
		if event := receiveEvent(t, follower, func(client.Event) bool { return true }); event.Account != "sam" || event.Body != body {
			t.Fatalf("the event is %+v, expected %q for sam", event, body)
		}
		apitest.WaitUntil(t, "the event is acknowledged", func() bool {
			page, err := home.Client.Account(created.ID, created.Token).ReadEvents(t.Context(), client.EventQuery{})
			return err == nil && len(page.Events) == 0
		})
	}
	expectAcknowledged("before the rename")
	publishHandle(3, "samuel")
	c.RestartRelay(home.Index)
	expectAcknowledged("after a reconnection")
	apitest.RequireNoError(t, c.OpenAccount("bob").RevokeDevice(t.Context(), device.ID))
	expectAcknowledged("after the revocation")
}

// delayedStreamTransport opens no event stream until isOpen is closed.
type delayedStreamTransport struct{ isOpen chan struct{} }

func (d delayedStreamTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/streams/events" {
		select {
		case <-d.isOpen:
		case <-request.Context().Done():
		}
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestFollowerAwaitsARetryDespiteTheFailureOfTheEarlierSend(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	home, transport := c.FindHome("alice"), delayedStreamTransport{make(chan struct{})}
	c.SetLimit(home.Index, "delivery", "message_timeout", "20s")
	c.KillRelay(c.FindHome("bob").Index)
	relay, err := client.New(home.APIURL, client.Options{Transport: transport})
	apitest.RequireNoError(t, err)
	follower := relay.Account("alice", home.Accounts["alice"]).Follow(client.FollowOptions{})
	defer follower.Close()
	alice := relay.Account(c.GetAccountID("alice"), home.Accounts["alice"])
	saved, err := alice.Send(t.Context(), client.Message{To: "bob"})
	apitest.RequireNoError(t, err)
	_, err = alice.CancelMessage(t.Context(), saved.ID)
	apitest.RequireNoError(t, err)
	retried, err := alice.RetryMessage(t.Context(), saved.ID)
	apitest.RequireNoError(t, err)
	close(transport.isOpen)
	isFailure := func(event client.Event) bool { return event.Type == client.EventFailed }
	if event := receiveEvent(t, follower, isFailure); !event.Deadline.Equal(saved.Deadline) {
		t.Fatalf("the event is %+v, expected the deadline of %+v", event, saved)
	}
	c.KillRelay(home.Index)
	if event := receiveEvent(t, follower, isFailure); event.Reason != client.ReasonRelayUnreachable || event.Account != "alice" || !event.Deadline.Equal(retried.Deadline) {
		t.Errorf("the event is %+v, expected relay_unreachable for %+v", event, retried)
	}
}

func TestReadyRelayRefusesASendToAFullQueue(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.SetLimit(0, "delivery", "pending_per_destination", 8)
	c.KillRelay(c.FindHome("bob").Index)
	apitest.WaitUntil(t, "a ready relay refuses a send", func() bool {
		_, err := c.OpenAccount("alice").SendOnce(t.Context(), client.Message{To: "bob"})
		refusal, isRefusal := errors.AsType[*client.Error](err)
		return isRefusal && refusal.Code == client.CodeOverloaded && c.FindHome("alice").Client.CheckReady(t.Context()) == nil
	})
}

func TestIdempotencyKeyIsKeptBeyondTheHistoryInMemory(t *testing.T) {
	const messageCount = 100
	c := clustertest.StartCluster(t, 3)
	c.SetLimit(0, "delivery", "history_messages", 8)
	var expected []string
	for index := range 2 * messageCount {
		key := strconv.Itoa(index % messageCount)
		clustertest.SendMessage(t, c.OpenAccount("alice"), client.Message{To: "bob", Body: key, IdempotencyKey: key})
		if index < messageCount {
			expected = append(expected, key)
		}
		if index == messageCount-1 {
			clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventDelivered, messageCount)
		}
	}
	c.RunCommand("send --wait --from alice --to bob last")
	c.ExpectBodies("bob", append(expected, "last")...)
}
