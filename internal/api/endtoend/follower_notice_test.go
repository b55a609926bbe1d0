package endtoend

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// noFailureTransport fails status requests, and omits failed events from streams. A Follower
// therefore owes its own notice for each undelivered message, however slowly the test runs.
type noFailureTransport struct{}

func (noFailureTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/messages/") {
		return nil, errors.New("noFailureTransport refuses status requests")
	}
	if request.URL.Path == "/v1/streams/events" {
		request = request.Clone(request.Context())
		request.URL.RawQuery += "&types=delivered,message"
	}
	return http.DefaultTransport.RoundTrip(request)
}

func openWithTransport(c *clustertest.Cluster, handle string, transport http.RoundTripper) *client.Account {
	home := c.FindHome(handle)
	relay, err := client.New(home.APIURL, client.Options{Transport: transport})
	apitest.RequireNoError(c.T, err)
	return relay.Account(handle, home.Accounts[handle])
}

func isUnreachableNotice(event client.Event) bool {
	return event.Reason == client.ReasonRelayUnreachable
}

func TestFollowerRaisesANoticeForEveryKindOfSend(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "5s")
	c.RunCommand("account delete --yes --relay 1 bob")
	alice := openWithTransport(c, "alice", noFailureTransport{})
	follower, sender := alice.Follow(client.FollowOptions{}), alice.NewSender()
	defer follower.Close()
	defer sender.Close()
	stream, err := alice.OpenSendStream(t.Context())
	apitest.RequireNoError(t, err)
	socket, err := alice.OpenSocket(t.Context(), client.SocketOptions{SendOnly: true})
	apitest.RequireNoError(t, err)

	automatic := client.Message{To: "bob", AutoRetry: true}
	requests := []client.SendRequest{{Message: client.Message{To: "nobody"}}, {Message: automatic, Resume: true}}
	var result client.SendResult
	apitest.WaitUntil(t, "the stream's message is saved", func() bool {
		apitest.RequireNoError(t, errors.Join(stream.Send(requests...), stream.Receive(&result), stream.Receive(&result)))
		return result.Error == nil
	})
	var line client.SocketEvent
	apitest.WaitUntil(t, "the socket's message is saved", func() bool {
		apitest.RequireNoError(t, errors.Join(socket.Send(requests...), socket.Receive(&line), socket.Receive(&line)))
		return line.Error == nil
	})
	cancelled := clustertest.SendMessage(t, c.OpenAccount("alice"), automatic)
	c.RunCommand("cancel --from alice", cancelled.ID)
	apitest.WaitUntil(t, "the retry is saved", func() bool {
		_, err := alice.RetryMessage(t.Context(), cancelled.ID)
		return err == nil
	})
	for _, automatic.IdempotencyKey = range []string{"request", "line"} {
		clustertest.SendMessage(t, c.OpenAccount("alice"), automatic)
	}
	repeatedRequest := clustertest.SendMessage(t, alice, client.Message{To: "bob", IdempotencyKey: "request"})
	pending, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "bob", IdempotencyKey: "line"}})
	apitest.RequireNoError(t, err)
	repeatedLine, err := pending.Wait(t.Context())
	apitest.RequireNoError(t, err)

	kinds := map[string]string{result.ID: "stream", line.ID: "socket", cancelled.ID: "retry", repeatedRequest.ID: "repeated request", repeatedLine.ID: "repeated line"}
	for len(kinds) > 0 {
		t.Logf("waiting for the notices of %v", kinds)
		notice := receiveEvent(t, follower, isUnreachableNotice)
		if kinds[notice.ID] == "" || notice.To != "bob" || notice.RetryUntil.IsZero() {
			t.Errorf("the notice of kind %q is %+v, expected the recipient and the automatic retry", kinds[notice.ID], notice)
		}
		delete(kinds, notice.ID)
	}
}

func TestFollowerRaisesANoticeForAKeyThatIsReusedAfterItsExpiry(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "5s")
	c.SetLimit(c.FindHome("alice").Index, "delivery", "retention", "10s")
	alice, daily := openWithTransport(c, "alice", noFailureTransport{}), client.Message{To: "alice", Body: "daily", IdempotencyKey: "reminder"}
	first := clustertest.SendMessage(t, alice, daily)
	clustertest.WaitForKeyExpiry(t, c.OpenAccount("alice"), first.ID)
	follower := alice.Follow(client.FollowOptions{})
	defer follower.Close()
	receiveEvent(t, follower, func(event client.Event) bool { return event.Type == client.EventDelivered && event.ID == first.ID })
	apitest.RequireNoError(t, alice.SetBlocked(t.Context(), "alice", true))
	second := clustertest.SendMessage(t, alice, daily)
	if notice := receiveEvent(t, follower, isUnreachableNotice); notice.ID != first.ID || !notice.Deadline.Equal(second.Deadline) {
		t.Errorf("the notice is %+v, expected that of %+v", notice, second)
	}
}
