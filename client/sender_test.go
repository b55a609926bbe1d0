package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/message"
)

var errOverloaded = &message.Refusal{Code: message.CodeOverloaded, RetryAfter: time.Millisecond}

type sendFunc func(*client.Account, context.Context, client.Message) (client.Saved, error)

// runWithEachSendMethod runs test once for Account.Send and once for a Sender, which make the same promises.
func runWithEachSendMethod(t *testing.T, test func(*testing.T, *apitest.Server, sendFunc)) {
	for name, send := range map[string]sendFunc{
		"Send": (*client.Account).Send,
		"Sender": func(account *client.Account, ctx context.Context, outgoing client.Message) (client.Saved, error) {
			sender := account.NewSender()
			defer sender.Close()
			pending, err := sender.Enqueue(ctx, client.SendRequest{Message: outgoing})
			if err != nil {
				return client.Saved{}, err
			}
			return pending.Wait(ctx)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, apitest.StartServer(t, api.Config{}), send)
		})
	}
}

func requireSendError(t *testing.T, err error, expectedDelivery client.Delivery, expectedCode client.Code) {
	t.Helper()
	failure, isSendError := errors.AsType[*client.SendError](err)
	refusal, isRefusal := errors.AsType[*client.Error](err)
	if !isSendError || failure.Delivery != expectedDelivery || expectedCode != "" && (!isRefusal || refusal.Code != expectedCode) {
		t.Errorf("error is %v, expected delivery %q and code %q", err, expectedDelivery, expectedCode)
	}
}

// loseFirstResponse sends a message whose first attempt is saved but not answered.
func loseFirstResponse(t *testing.T, server *apitest.Server, send sendFunc, beforeRetry func()) error {
	server.Update(func() { server.HoldsCommits = true })
	result := make(chan error)
	go func() {
		_, err := send(server.OpenAccount("alice"), t.Context(), client.Message{To: "bob", Body: "text"})
		result <- err
	}()
	apitest.WaitUntil(t, "the first attempt arrives", func() bool { return len(server.GetMailbox("bob").Bodies) == 1 })
	beforeRetry()
	server.CloseConnections()
	server.Update(func() { server.HoldsCommits = false })
	return <-result
}

func TestRetryAfterLostResponseSendsOnce(t *testing.T) {
	runWithEachSendMethod(t, func(t *testing.T, server *apitest.Server, send sendFunc) {
		apitest.RequireNoError(t, loseFirstResponse(t, server, send, func() {}))
		if bodies := server.GetMailbox("bob").Bodies; len(bodies) != 1 {
			t.Errorf("bob received %q, expected one message", bodies)
		}
	})
}

func TestRefusalAfterLostResponseHasUnknownDelivery(t *testing.T) {
	runWithEachSendMethod(t, func(t *testing.T, server *apitest.Server, send sendFunc) {
		err := loseFirstResponse(t, server, send, func() { server.RevokeToken("alice") })
		requireSendError(t, err, client.DeliveryUnknown, client.CodeUnauthorized)
		_, err = send(server.OpenAccount("alice"), t.Context(), client.Message{To: "bob"})
		requireSendError(t, err, client.DeliveryNo, client.CodeUnauthorized)
	})
}

func TestOwnKeyGetsDeliveryNoOnlyIfTheRelayLacksIt(t *testing.T) {
	runWithEachSendMethod(t, func(t *testing.T, server *apitest.Server, send sendFunc) {
		account, saved := server.OpenAccount("alice"), client.Message{To: "bob", IdempotencyKey: "saved"}
		_, err := send(account, t.Context(), saved)
		apitest.RequireNoError(t, err)
		server.Update(func() {
			server.CheckSubmission = func(*message.Submission) error { return &message.Refusal{Code: message.CodeUnknownRecipient} }
		})
		_, err = send(account, t.Context(), client.Message{To: "nobody", IdempotencyKey: "unsaved"})
		requireSendError(t, err, client.DeliveryNo, client.CodeUnknownRecipient)
		_, err = send(account, t.Context(), client.Message{To: "nobody", IdempotencyKey: "generated_key"})
		requireSendError(t, err, client.DeliveryUnknown, client.CodeUnknownRecipient)
		server.RevokeToken("alice")
		_, err = send(account, t.Context(), saved)
		requireSendError(t, err, client.DeliveryUnknown, client.CodeUnauthorized)
	})
}

func TestSendTimeout(t *testing.T) {
	runWithEachSendMethod(t, func(t *testing.T, server *apitest.Server, send sendFunc) {
		relay, err := client.New(server.URL, client.Options{SendTimeout: 300 * time.Millisecond})
		apitest.RequireNoError(t, err)
		server.Update(func() { server.HoldsCommits = true })
		_, err = send(relay.Account("alice", apitest.DeriveToken("alice")), t.Context(), client.Message{To: "bob"})
		requireSendError(t, err, client.DeliveryUnknown, "")
		server.Update(func() { server.HoldsCommits = false })
	})
}

func TestInvalidUTF8IsRefusedAndNotReplaced(t *testing.T) {
	runWithEachSendMethod(t, func(t *testing.T, server *apitest.Server, send sendFunc) {
		if _, err := send(server.OpenAccount("alice"), t.Context(), client.Message{To: "bob", Body: "\xff"}); err == nil {
			t.Errorf("bob received %q, expected an error", server.GetMailbox("bob").Bodies)
		}
	})
}

func TestSenderKeepsOrderThroughRefusalsAndDisconnections(t *testing.T) {
	const recipientCount, messagesPerRecipient = 20, 400
	server := apitest.StartServer(t, api.Config{})
	random := rand.New(rand.NewPCG(1, 2))
	server.Update(func() {
		server.CheckSubmission = func(*message.Submission) error {
			switch sample := random.IntN(1000); {
			case sample < 10:
				return errOverloaded
			case sample == 10:
				server.CloseConnections()
			}
			return nil
		}
	})
	sender := server.OpenAccount("alice").NewSender()
	defer sender.Close()
	var expected []string
	var pendingMessages []*client.PendingMessage
	for index := range messagesPerRecipient {
		expected = append(expected, strconv.Itoa(index))
		for recipient := range recipientCount {
			pending, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: strconv.Itoa(recipient), Body: expected[index]}})
			apitest.RequireNoError(t, err)
			pendingMessages = append(pendingMessages, pending)
		}
	}
	for _, pending := range pendingMessages {
		_, err := pending.Wait(t.Context())
		apitest.RequireNoError(t, err)
	}
	for recipient := range recipientCount {
		if bodies := server.GetMailbox(strconv.Itoa(recipient)).Bodies; !slices.Equal(bodies, expected) {
			t.Fatalf("recipient %d received %v, expected 0 to %d in order", recipient, bodies, messagesPerRecipient-1)
		}
	}
}

func TestSenderKeepsEachPairsOrderAmongMessagesToSeveralRecipients(t *testing.T) {
	const recipientCount, messageCount = 40, 600
	server := apitest.StartServer(t, api.Config{})
	refusals, random := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(3, 4))
	server.Update(func() {
		server.CheckSubmission = func(*message.Submission) error {
			if refusals.IntN(100) == 0 {
				return errOverloaded
			}
			return nil
		}
	})
	sender := server.OpenAccount("alice").NewSender()
	defer sender.Close()
	expected := map[string][]string{}
	var pendingMessages []*client.PendingMessage
	for index := range messageCount {
		sent := client.Message{Body: strconv.Itoa(index)}
		for _, recipient := range random.Perm(recipientCount)[:1+random.IntN(10)/9*2] {
			name := strconv.Itoa(recipient)
			sent.Recipients, expected[name] = append(sent.Recipients, name), append(expected[name], sent.Body)
		}
		if len(sent.Recipients) == 1 {
			sent.To, sent.Recipients = sent.Recipients[0], nil
		}
		pending, err := sender.Enqueue(t.Context(), client.SendRequest{Message: sent})
		apitest.RequireNoError(t, err)
		pendingMessages = append(pendingMessages, pending)
	}
	for _, pending := range pendingMessages {
		_, err := pending.Wait(t.Context())
		apitest.RequireNoError(t, err)
	}
	for name, expectedBodies := range expected {
		if bodies := server.GetMailbox(name).Bodies; !slices.Equal(bodies, expectedBodies) {
			t.Fatalf("recipient %s received %v, expected %v", name, bodies, expectedBodies)
		}
	}
}

func TestRefusedPairDoesNotDelayOthers(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	server.Update(func() {
		server.CheckSubmission = func(submission *message.Submission) error {
			if submission.To == "overloaded" {
				return &message.Refusal{Code: message.CodeOverloaded, RetryAfter: time.Hour}
			}
			return nil
		}
	})
	sender := server.OpenAccount("alice").NewSender()
	refused, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "overloaded"}})
	apitest.RequireNoError(t, err)
	accepted, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "bob"}})
	apitest.RequireNoError(t, err)
	_, err = accepted.Wait(t.Context())
	apitest.RequireNoError(t, err)
	sender.Close()
	_, err = refused.Wait(t.Context())
	requireSendError(t, err, client.DeliveryNo, "")
	if _, err := sender.Enqueue(t.Context(), client.SendRequest{}); !errors.Is(err, client.ErrClosed) {
		t.Errorf("Enqueue after Close returned %v, expected ErrClosed", err)
	}
}

// Resume on a queue's first line alone leaves the other pairs suspended, and their refused lines then suspend the shared pair again.
func TestSenderRecoversFromARefusalOfOverlappingLists(t *testing.T) {
	const messageCount = 2000
	server := apitest.StartServer(t, api.Config{})
	server.Update(func() { server.CheckSubmission = func(*message.Submission) error { return errOverloaded } })
	relay, err := client.New(server.URL, client.Options{SendTimeout: 30 * time.Second}) // one line in each sweep would take 100 s
	apitest.RequireNoError(t, err)
	sender := relay.Account("alice", apitest.DeriveToken("alice")).NewSender()
	defer sender.Close()
	var expected []string
	var pendingMessages []*client.PendingMessage
	for index := range messageCount {
		expected = append(expected, strconv.Itoa(index))
		pending, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{Recipients: []string{"bob", strconv.Itoa(index % 2)}, Body: expected[index]}})
		apitest.RequireNoError(t, err)
		pendingMessages = append(pendingMessages, pending)
	}
	server.Update(func() { server.CheckSubmission = nil })
	for _, pending := range pendingMessages {
		_, err := pending.Wait(t.Context())
		apitest.RequireNoError(t, err)
	}
	if bodies := server.GetMailbox("bob").Bodies; !slices.Equal(bodies, expected) {
		t.Errorf("bob received %v, expected 0 to %d in order", bodies, messageCount-1)
	}
}

func TestRefusedPairDoesNotDelayOneThatASavedListConnectsToIt(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	refusalCounts := map[string]int{}
	server.Update(func() {
		server.HoldsCommits = true // so the list is pending when the others are enqueued
		server.CheckSubmission = func(submission *message.Submission) error {
			if submission.To == "dead" || submission.To == "bob" && refusalCounts["bob"] == 0 {
				refusalCounts[submission.To]++
				return errOverloaded
			}
			return nil
		}
	})
	relay, err := client.New(server.URL, client.Options{SendTimeout: 30 * time.Second})
	apitest.RequireNoError(t, err)
	sender := relay.Account("alice", apitest.DeriveToken("alice")).NewSender()
	defer sender.Close()
	var last *client.PendingMessage
	for _, sent := range []client.Message{{Recipients: []string{"dead", "bob"}}, {To: "dead"}, {To: "bob"}} {
		last, err = sender.Enqueue(t.Context(), client.SendRequest{Message: sent})
		apitest.RequireNoError(t, err)
	}
	server.Update(func() { server.HoldsCommits = false })
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = last.Wait(ctx)
	apitest.RequireNoError(t, err)
}
