package clustertest

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
)

// SendMessage returns once the relay has saved message.
func SendMessage(t *testing.T, sender *client.Account, message client.Message) client.Saved {
	t.Helper()
	saved, err := sender.Send(t.Context(), message)
	apitest.RequireNoError(t, err)
	return saved
}

// EnqueueMessage queues a message in sender.
func EnqueueMessage(t *testing.T, sender *client.Sender, recipient, body string) *client.PendingMessage {
	t.Helper()
	pending, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: recipient, Body: body}})
	apitest.RequireNoError(t, err)
	return pending
}

// WaitForEvents returns an account's unacknowledged events of one type, once there are at least count.
func WaitForEvents(t *testing.T, account *client.Account, eventType client.EventType, count int) (events []client.Event) {
	t.Helper()
	apitest.WaitUntil(t, "the events arrive", func() bool {
		page, err := account.ReadEvents(t.Context(), client.EventQuery{Limit: 10000, Types: []client.EventType{eventType}})
		apitest.RequireNoError(t, err)
		events = slices.DeleteFunc(page.Events, func(event client.Event) bool { return event.Type != eventType }) // no filter omits data_loss
		return len(events) >= count
	})
	return events
}

// ExpectBodies waits for the account's unacknowledged messages, which must have the expected bodies.
func ExpectBodies(t *testing.T, account *client.Account, expected ...string) {
	t.Helper()
	var bodies []string
	for _, event := range WaitForEvents(t, account, client.EventMessage, len(expected)) {
		bodies = append(bodies, event.Body)
	}
	if !slices.Equal(bodies, expected) {
		t.Errorf("the unacknowledged messages are %q, expected %q", bodies, expected)
	}
}

// CreateTicketURL returns eventsURL with a new ticket for token.
func CreateTicketURL(t *testing.T, eventsURL, token string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, eventsURL+"/tickets", nil)
	apitest.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	apitest.RequireNoError(t, err)
	defer response.Body.Close()
	var ticket client.Ticket
	apitest.RequireNoError(t, json.NewDecoder(response.Body).Decode(&ticket))
	return eventsURL + "?ticket=" + ticket.Ticket
}

// ExpectFinalStatus checks the first status of a read of ticketURL that is not 503.
func ExpectFinalStatus(t *testing.T, ticketURL string, expected int) {
	var status int
	apitest.WaitUntil(t, "the read has a final answer", func() bool {
		response, err := http.Get(ticketURL)
		apitest.RequireNoError(t, err)
		response.Body.Close()
		status = response.StatusCode
		return status != http.StatusServiceUnavailable
	})
	if status != expected {
		t.Errorf("the status is %d, expected %d", status, expected)
	}
}

// ExpectBodies is the function of that name for the account with handle.
func (c *Cluster) ExpectBodies(handle string, expected ...string) {
	c.T.Helper()
	ExpectBodies(c.T, c.OpenAccount(handle), expected...)
}

// WaitForKeyExpiry sends to bob until the relay has forgotten the message with id.
func WaitForKeyExpiry(t *testing.T, account *client.Account, id string) {
	// Keys expire by whole chunks, and only on a relay with traffic.
	sender := account.NewSender()
	defer sender.Close()
	for range history.ChunkSize {
		EnqueueMessage(t, sender, "bob", "filler")
	}
	apitest.WaitUntil(t, "the key has expired", func() bool {
		_, err := EnqueueMessage(t, sender, "bob", "filler").Wait(t.Context())
		apitest.RequireNoError(t, err)
		_, err = account.GetMessageStatus(t.Context(), id)
		refusal, isRefusal := errors.AsType[*client.Error](err)
		return isRefusal && refusal.Code == client.CodeNotFound
	})
}
