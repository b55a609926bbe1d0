package timing

// Invariant: a send that the relay reads after its accept_by is refused and never arrives, and no other send is affected.

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func isSendExpired(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && refusal.Code == client.CodeSendExpired && refusal.Status == http.StatusGone
}

func TestSendsThatWaitedThroughAPauseExpire(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		home, account := relays[0], users[0].API()
		stream := relaytest.Must(account.OpenSendStream(t.Context()))
		defer stream.Close()
		sender := account.NewSender()
		defer sender.Close()
		makeRequest := func(body string, timeout time.Duration) client.SendRequest {
			return client.SendRequest{Message: client.Message{To: "user1", Body: body, AcceptBy: new(home.Client.EstimateRelayTime().Add(timeout))}}
		}
		relaytest.Must(relaytest.Must(sender.Enqueue(t.Context(), makeRequest("before", time.Second))).Wait(t.Context()))

		home.Pause()
		relaytest.Check(stream.Send(makeRequest("stale line", time.Second), makeRequest("current line", time.Minute)))
		pending := relaytest.Must(sender.Enqueue(t.Context(), makeRequest("stale on a WebSocket", time.Second)))
		var singleError error
		var requests sync.WaitGroup
		requests.Go(func() { _, singleError = account.Send(t.Context(), makeRequest("stale request", time.Second).Message) })
		time.Sleep(3 * time.Second)
		home.Resume()
		requests.Wait()

		var stale, current client.SendResult
		relaytest.Check(errors.Join(stream.Receive(&stale), stream.Receive(&current)))
		if stale.Error == nil || current.Error != nil {
			t.Fatalf("the lines got the errors %v and %v, expected only the first to have one", stale.Error, current.Error)
		}
		for name, err := range map[string]error{"line": stale.Error, "WebSocket": relaytest.GetError(pending.Wait(t.Context())), "request": singleError} {
			if !isSendExpired(err) {
				t.Errorf("the stale %s ended with %v, expected 410 send_expired", name, err)
			}
		}
		users[0].Deliver(users[1], "after")
		users[1].ExpectBodies("before", "current line", "after")
	})
}

func TestSendStopsRetryingAtItsAcceptBy(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		relays[0].Stop()
		sender, startedAt := users[0].API().NewSender(), time.Now()
		defer sender.Close()
		message := client.Message{To: "user1", Body: "late", AcceptBy: new(relays[0].Client.EstimateRelayTime().Add(time.Second))}
		pending := relaytest.Must(sender.Enqueue(t.Context(), client.SendRequest{Message: message}))
		for _, err := range []error{relaytest.GetError(users[0].API().Send(t.Context(), message)), relaytest.GetError(pending.Wait(t.Context()))} {
			if failure, isFailure := errors.AsType[*client.SendError](err); !isFailure || failure.Delivery != client.DeliveryNo {
				t.Errorf("the send ended with %v, expected that it was not sent", err)
			}
		}
		if duration := time.Since(startedAt); duration > 5*time.Second {
			t.Errorf("the sends ended after %v, expected at most 5s", duration)
		}
	})
}

func TestAcceptWithinRefersToTheRelaysClock(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		relays[0].StepClock(time.Minute)
		runSend := func(timeout, body string) error {
			return relaytest.GetError(relays[0].RunCommand("send", "--token", users[0].Token, "--from", "user0", "--to", "user1", "--accept-within", timeout, body))
		}
		if err := runSend("-1s", "expired"); err == nil || !strings.Contains(err.Error(), "send_expired") {
			t.Errorf("a send in the past ended with %v, expected send_expired", err)
		}
		relaytest.Check(runSend("2s", "in time"))
		users[1].WaitForBodies("in time")
	})
}

func TestMalformedAcceptByIsRefused(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(2)
		for _, value := range []string{`"2100-01-02T15:04:05"`, `"soon"`, `5`} {
			response := relays[0].SendRequest(t.Context(), http.MethodPost, "/v1/accounts/user0/messages",
				http.Header{"Authorization": {"Bearer " + users[0].Token}}, `{"to":"user1","body":"x","accept_by":`+value+`}`)
			body := string(relaytest.Must(io.ReadAll(response.Body)))
			response.Body.Close()
			if response.StatusCode != http.StatusBadRequest || !strings.Contains(body, "RFC 3339") {
				t.Errorf("accept_by %s got %d %s, expected 400 with the format", value, response.StatusCode, body)
			}
		}
	})
}
