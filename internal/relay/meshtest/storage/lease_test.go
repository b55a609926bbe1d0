package storage

// Invariant: a relay that has been paused and reaches no replica shows failure notices to every kind of read, and no other account's events.

import (
	"bufio"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// loseLease makes sender save a message that will fail, and then cuts its relay off and pauses it, as a laptop that wakes offline.
func loseLease(mesh *relaytest.Mesh, sender *relaytest.Account, users []*relaytest.Account) {
	recipient := users[mesh.FindNonReplica(sender.Home).Index]
	sender.Deliver(recipient, "probe")
	recipient.Home.Stop()
	sender.Save(client.Message{To: recipient.Handle, Body: "payment"})
	mesh.Partition(sender.Home)
	sender.Home.Pause()
	time.Sleep(5 * time.Second)
	sender.Home.Resume()
}

func TestStreamThatOpensWithoutALeaseShowsTheNoticeWithinFiveMinutes(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(5)
		loseLease(mesh, users[1], users)
		deadline := time.Now().Add(295 * time.Second)
		time.Sleep(time.Second)
		stream := users[1].OpenStream()
		stream.WaitForEvent(time.Until(deadline), "a notice", relaytest.IsFailure)
	})
}

func TestEveryKindOfReadShowsTheNoticeAndNothingElseWithoutALease(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const backlogCount = 4200 // of sends, so that the notice is on no first page
		_, users := mesh.Start(5, "delivery.message_timeout=60s")
		sender, bystander := users[1], relaytest.AddResidents(mesh, users[1].Home, 1)[0]
		users[0].Deliver(bystander, "old state")
		backlog := sender.SendAll(slices.Repeat([]client.Message{{To: "user0", Body: "backlog"}}, backlogCount)...)
		sender.WaitForState(backlog[backlogCount-1].ID, client.StateDelivered)
		loseLease(mesh, sender, users)
		stream := bystander.OpenStream(sender, users[2].WithToken("hm_unknown"))
		listStreamedAccounts := func() (handles []string) {
			for _, event := range stream.ListEvents() {
				handles = append(handles, event.Account)
			}
			slices.Sort(handles)
			return slices.Compact(handles)
		}
		expectUnavailable := func(account *relaytest.Account) {
			if err := relaytest.GetError(account.ReadEvents("")); relaytest.GetRefusal(err).Status != http.StatusServiceUnavailable {
				t.Fatalf("a read of %s ended with %v, expected 503", account, err)
			}
		}
		expectUnavailable(sender)
		if handles := listStreamedAccounts(); len(handles) > 0 {
			t.Fatalf("before the notice the stream has events of %q, expected none", handles)
		}

		stream.WaitForEvent(90*time.Second, "a notice", relaytest.IsFailure)
		ctx, cancel := context.WithTimeout(t.Context(), relaytest.DefaultTimeout)
		defer cancel()
		for page := (client.EventPage{}); !slices.ContainsFunc(page.Events, relaytest.IsFailure); {
			page = relaytest.Must(sender.API().ReadEvents(ctx, client.EventQuery{After: page.Cursor}))
		}
		socket := relaytest.Must(sender.API().OpenSocket(ctx, client.SocketOptions{}))
		defer socket.Close()
		for event := (client.SocketEvent{}); !relaytest.IsFailure(event.Event); {
			relaytest.Check(socket.Receive(&event))
		}
		expectNoticeOnTicketStream(ctx, sender)
		expectUnavailable(bystander)
		if handles := listStreamedAccounts(); !slices.Equal(handles, []string{sender.Handle}) {
			t.Fatalf("the stream has events of %q, expected only those of the sender", handles)
		}

		mesh.Heal()
		relaytest.WaitWithin(75*time.Second, "the stream answers all three subscriptions", func() bool { return len(listStreamedAccounts()) == 3 })
	})
}

func expectNoticeOnTicketStream(ctx context.Context, account *relaytest.Account) {
	path := "/v1/accounts/" + account.Handle + "/events"
	var issued struct{ Ticket string }
	response := account.Home.SendRequest(ctx, http.MethodPost, path+"/tickets", http.Header{"Authorization": {"Bearer " + account.Token}}, "")
	defer response.Body.Close()
	relaytest.Check(json.NewDecoder(response.Body).Decode(&issued))
	stream := account.Home.SendRequest(ctx, http.MethodGet, path+"?ticket="+issued.Ticket, http.Header{"Accept": {"text/event-stream"}}, "")
	defer stream.Body.Close()
	for lines := bufio.NewScanner(stream.Body); !strings.Contains(lines.Text(), `"failed"`); {
		if !lines.Scan() {
			relaytest.Failf("the ticket's stream has the status %d and ended with %v, expected a notice", stream.StatusCode, lines.Err())
		}
	}
}

// The relay cannot tell this partition from a restore with its memory, after which the sender may be blocked.
func TestCutOffRelayConfirmsNoWriteThatChangesNothing(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		users[0].Deliver(users[1], "first")
		relaytest.Check(users[1].API().SetAllowed(t.Context(), "user0", true)) // so that the unblocking changes nothing
		mesh.Partition(users[1].Home)
		relaytest.ExpectRefusal(users[1].API().SetBlocked(t.Context(), "user0", false), client.CodeUnavailable)
		mesh.Heal()
		relaytest.Retry(func() error { return users[1].API().SetBlocked(t.Context(), "user0", false) })
	})
}
