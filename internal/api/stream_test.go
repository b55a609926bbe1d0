package api_test

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/message"
)

func openEventStream(t *testing.T, server *apitest.Server, handles []string, types ...client.EventType) *client.EventStream {
	t.Helper()
	stream, err := server.OpenAccount("alice").OpenEventStream(t.Context(), types...)
	apitest.RequireNoError(t, err)
	cursors := make([]client.AccountCursor, len(handles))
	for index, handle := range handles {
		cursors[index] = client.AccountCursor{Account: handle, Token: apitest.DeriveToken(handle)}
	}
	apitest.RequireNoError(t, stream.Subscribe(cursors...))
	apitest.WaitUntil(t, "the accounts are subscribed", func() bool { return server.GetMailbox(handles[len(handles)-1]).WatcherCount == 1 })
	return stream
}

func receiveEvent(t *testing.T, stream *client.EventStream) (event client.Event) {
	t.Helper()
	apitest.RequireNoError(t, stream.Receive(&event))
	return event
}

func requireCode(t *testing.T, err error, expected client.Code) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal == nil || refusal.Code != expected {
		t.Fatalf("error is %v, expected code %s", err, expected)
	}
}

func TestTemporaryRefusalSuspendsOnlyItsPair(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	server.Update(func() {
		server.CheckSubmission = func(submission *message.Submission) error {
			if code, found := strings.CutPrefix(string(submission.Body), "refuse "); found {
				return message.Refuse(message.Code(code), "refused by the test")
			}
			return nil
		}
	})
	lines := []struct {
		text         string
		expectedCode client.Code
	}{
		{`{"to":"bob","body":"refuse too_large"}`, client.CodeTooLarge},
		{`{"token":"secret","to":}`, client.CodeInvalid},
		{`{"to":"bob","body":"1"}`, ""},
		{`{"to":"bob","body":"refuse overloaded"}`, client.CodeOverloaded},
		{`{"to":"bob","body":"3"}`, client.CodePredecessorRefused},
		{`{"to":"carol","body":"other recipient"}`, ""},
		{`{"from":"carol","token":"token-carol","to":"bob","body":"other sender"}`, ""},
		{`{"from":"carol","to":"bob","body":"token of the opener"}`, client.CodeUnauthorized},
		{`{"from":"alice","to":"bob","body":"4"}`, client.CodePredecessorRefused},
		{`{"to":"bob","body":"2","resume":true}`, ""},
		{`{"to":"bob","body":"3"}`, ""},
		{`{"to":["carol","dave"],"body":"refuse overloaded"}`, client.CodeOverloaded},
		{`{"to":["erin","dave"],"body":"list"}`, client.CodePredecessorRefused},
		{`{"to":"erin","body":"behind the list"}`, client.CodePredecessorRefused},
		{`{"to":["carol","dave"],"body":"resent","resume":true}`, ""},
		{`{"to":"dave","body":"resumed by the list"}`, ""},
		{`{"to":[],"body":""}`, client.CodeInvalid},
		{`{"to":["bob",7],"body":""}`, client.CodeInvalid},
		{`{"to":["bob",null],"body":""}`, client.CodeInvalid},
		{`{"to":["bob"],"to_id":"secret","body":""}`, client.CodeInvalid},
		{`{"to":["bob","carol"],"to_id":[""],"body":""}`, client.CodeInvalid},
		{`{"to":"bob","to_id":[""],"body":""}`, client.CodeInvalid},
		{`{"to":["bob"],"body":"","unknown":1}`, client.CodeInvalid},
		{`{"to":[` + strings.Repeat(`"bob",`, message.MaxRecipients) + `"bob"],"body":""}`, client.CodeTooLarge},
		{strings.Repeat("x", 128<<10-2), client.CodeInvalid}, // exactly the limit, with its CR and LF
		{strings.Repeat("x", 128<<10) + "\n", client.CodeTooLarge},
	}
	var request strings.Builder
	for _, line := range lines {
		request.WriteString("\r\n\n" + line.text)
	}
	_, _, body := sendRequest(t, server, "POST /v1/streams/messages?account=alice", request.String(), nil)
	decoder := json.NewDecoder(body)
	for index, line := range lines {
		result := client.SendResult{Error: &client.Error{}}
		apitest.RequireNoError(t, decoder.Decode(&result))
		if result.Index != uint64(index) || result.Error.Code != line.expectedCode || strings.Contains(result.Error.Message, "secret") {
			t.Errorf("result %d has index %d and error %v, expected code %q", index, result.Index, result.Error, line.expectedCode)
		}
	}
	if bodies, expected := server.GetMailbox("bob").Bodies, []string{"1", "other sender", "2", "3"}; !slices.Equal(bodies, expected) {
		t.Errorf("bob received %q, expected %q", bodies, expected)
	}
}

func TestSendStreamStopsReadingAtItsWindow(t *testing.T) {
	const lineCount, window, batchSize = 20000, 16384, 256
	server := apitest.StartServer(t, api.Config{})
	var submittedCount atomic.Int64
	server.Update(func() {
		server.HoldsCommits = true
		server.CheckSubmission = func(*message.Submission) error {
			if count := submittedCount.Add(1); server.HoldsCommits && count == window+1 {
				t.Errorf("%d lines are unanswered, expected at most %d", count, window)
			}
			return nil
		}
	})
	stream, err := server.OpenAccount("alice").OpenSendStream(t.Context())
	apitest.RequireNoError(t, err)
	apitest.RequireNoError(t, stream.Send(slices.Repeat([]client.SendRequest{{Message: client.Message{To: "bob"}}}, lineCount)...))
	stream.CloseSend()
	apitest.WaitUntil(t, "the window is full", func() bool { return submittedCount.Load() > window-batchSize })
	time.Sleep(50 * time.Millisecond) // lets a reader without a window proceed
	server.Update(func() { server.HoldsCommits = false })
	var result client.SendResult
	for index := range uint64(lineCount) {
		if err := stream.Receive(&result); err != nil || result.Index != index || result.ID == "" || result.Epoch != 1 || result.Deadline.IsZero() {
			t.Fatalf("result %d is %+v with error %v", index, result, err)
		}
	}
	if err := stream.Receive(&result); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ends with %v, expected io.EOF", err)
	}
}

func TestShutdownAnswersOutstandingSendsAndEndsStreams(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	server.Update(func() { server.HoldsCommits = true })
	events := openEventStream(t, server, []string{"carol"})
	sends, err := server.OpenAccount("alice").OpenSendStream(t.Context())
	apitest.RequireNoError(t, err)
	apitest.RequireNoError(t, sends.Send(client.SendRequest{Message: client.Message{To: "bob"}}))
	apitest.WaitUntil(t, "the line is submitted", func() bool { return len(server.GetMailbox("bob").Bodies) == 1 })
	go server.Stop()
	requireCode(t, events.Receive(&client.Event{}), client.CodeNotReady)
	server.Update(func() { server.HoldsCommits = false })
	var result client.SendResult
	if err := sends.Receive(&result); err != nil || result.ID == "" {
		t.Errorf("result is %+v with error %v, expected a saved message", result, err)
	}
	if err := sends.Receive(&result); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ends with %v, expected io.EOF", err)
	}
}

// The backlog is 1.5 GiB of JSON. A relay that buffered it, or served accounts in order, would put
// all of it before the other account's event.
func TestUnreadBacklogIsNotBufferedAndDoesNotStarveOtherAccounts(t *testing.T) {
	const backlogCount, maxBufferedCount = 100000, 4096
	server := apitest.StartServer(t, api.Config{})
	stream := openEventStream(t, server, []string{"hot", "idle"})
	server.AddMessages("hot", backlogCount, strings.Repeat("x", client.MaxBodySize))
	time.Sleep(300 * time.Millisecond) // the client does not read
	server.AddMessages("idle", 1, "text")
	for index := 1; index <= maxBufferedCount; index++ {
		if event := receiveEvent(t, stream); event.Account == "idle" {
			return
		} else if event.Cursor != strconv.Itoa(index) {
			t.Fatalf("event %d has cursor %s", index, event.Cursor)
		}
	}
	t.Errorf("more than %d events of the hot account preceded the idle account's", maxBufferedCount)
}

func TestEventStreamServes200000AccountsAndReleasesThem(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	handles := make([]string, 200000)
	for index := range handles {
		handles[index] = strconv.Itoa(index)
	}
	stream := openEventStream(t, server, handles)
	for _, handle := range []string{"199999", "0", "100000"} {
		server.AddMessages(handle, 1, handle)
		if event := receiveEvent(t, stream); event.Account != handle || event.Body != handle {
			t.Fatalf("event is %+v, expected the message of account %s", event, handle)
		}
	}
	stream.Close()
	apitest.WaitUntil(t, "every watch is cancelled", func() bool {
		return !slices.ContainsFunc(handles, func(handle string) bool { return server.GetMailbox(handle).WatcherCount > 0 })
	})
}

func TestFailedSubscriptionsDoNotEndTheStream(t *testing.T) {
	const failureCount = 40000 // more than the relay queues before it stops reading commands
	server := apitest.StartServer(t, api.Config{})
	stream := openEventStream(t, server, []string{"bob", "carol", "dave"})
	apitest.RequireNoError(t, stream.Unsubscribe("dave"))
	go func() {
		_ = stream.Subscribe(slices.Repeat([]client.AccountCursor{{Account: "erin", Token: "wrong"}}, failureCount)...)
	}()
	for range failureCount {
		requireCode(t, receiveEvent(t, stream).Error, client.CodeUnauthorized)
	}
	server.RevokeToken("carol")
	requireCode(t, receiveEvent(t, stream).Error, client.CodeUnauthorized)
	for _, handle := range []string{"erin", "dave", "carol", "bob"} {
		server.AddMessages(handle, 1, "text")
	}
	if event := receiveEvent(t, stream); event.Account != "bob" || event.Type != client.EventMessage {
		t.Errorf("event is %+v, expected the message of the only remaining subscription", event)
	}
}

func TestCheckpointLetsFilteredEventsBeAcknowledged(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	stream := openEventStream(t, server, []string{"bob"}, client.EventFailed)
	server.AddMessages("bob", 64, "omitted")
	event := receiveEvent(t, stream)
	if event.Type != client.EventCheckpoint {
		t.Fatalf("event is %+v, expected a checkpoint", event)
	}
	apitest.RequireNoError(t, stream.Acknowledge(client.AccountCursor{Account: "bob", Cursor: event.Cursor}))
	apitest.WaitUntil(t, "the events are acknowledged", func() bool { return server.GetMailbox("bob").AcknowledgedCount == 64 })
	apitest.RequireNoError(t, stream.Acknowledge(client.AccountCursor{Account: "bob", Cursor: "99"}))
	requireCode(t, receiveEvent(t, stream).Error, client.CodeCursorExpired)
}

func TestOpeningAStreamNeedsATokenAndIsLimitedPerAccount(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	_, err := server.Client.Account("alice", "wrong").OpenSendStream(t.Context())
	requireCode(t, err, client.CodeUnauthorized)
	for range 256 {
		_, err = server.OpenAccount("alice").OpenEventStream(t.Context())
		apitest.RequireNoError(t, err)
	}
	_, err = server.OpenAccount("alice").OpenSendStream(t.Context())
	requireCode(t, err, client.CodeOverloaded)
	_, err = server.OpenAccount("bob").OpenSendStream(t.Context())
	apitest.RequireNoError(t, err)
}

func TestEventsOnDiskAreLoadedOutsideTheMutexAndAllArrive(t *testing.T) {
	const messageCount = 50
	server, loadCount := apitest.StartServer(t, api.Config{}), 0
	server.Update(func() { server.LoadEvent = func() { server.Update(func() { loadCount++ }) } })
	stream := openEventStream(t, server, []string{"streamed"})
	server.AddMessages("streamed", messageCount, "text")
	server.AddMessages("paged", messageCount, "text")
	page, err := server.OpenAccount("paged").ReadEvents(t.Context(), client.EventQuery{})
	if err != nil || len(page.Events) != messageCount {
		t.Fatalf("the page has %d events and error %v, expected %d events", len(page.Events), err, messageCount)
	}
	for index := range messageCount {
		if event := receiveEvent(t, stream); event.Cursor != strconv.Itoa(index+1) || page.Events[index].Cursor != event.Cursor {
			t.Fatalf("event %d has cursor %s on the stream and %s in the page", index+1, event.Cursor, page.Events[index].Cursor)
		}
	}
	server.Update(func() {
		if loadCount != 2*messageCount {
			t.Errorf("%d loads ran, expected %d", loadCount, 2*messageCount)
		}
	})
}
