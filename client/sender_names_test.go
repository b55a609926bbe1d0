package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
)

func TestOneLookupCompletesAPartlyKnownPair(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"account":"user%s"}`, path.Base(r.URL.Path)[:1])
	}))
	defer server.Close()
	relay, err := New(server.URL, Options{})
	if err != nil {
		t.Fatal(err)
	}
	senderID, recipientID := strings.Repeat("1", accountIDLength), strings.Repeat("2", accountIDLength)
	loop := &sendLoop{Sender: &Sender{opener: relay.Account("user1", "")}, queueIndex: newQueueIndex(), queues: map[*pairQueue]bool{}}
	loop.unassigned.PushBack(&PendingMessage{keys: []pair{{senderID, recipientID}}})
	queue, pending := loop.assignFirstMessage(func(pair) *pairQueue { return nil }), &PendingMessage{keys: []pair{{"user1", "user2"}}}
	loop.unassigned.PushBack(pending)
	loop.handleLookup(t.Context(), lookupResult{handles: map[string]string{senderID: "user1"}}) // began before the message
	loop.handleLookup(t.Context(), <-loop.lookups)
	if pending.queue != queue {
		t.Error("the message is not in its pair's queue after one lookup")
	}
}
