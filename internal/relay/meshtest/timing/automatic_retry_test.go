package timing

// Invariant: a message with auto_retry waits for its recipient. If the recipient loses its key, only messages in flight are given up.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func countForgotten(sender *relaytest.Account) int {
	return len(slices.DeleteFunc(sender.ListEvents(client.EventFailed, client.EventSettled), func(event client.Event) bool { return event.Reason != relaytest.ReasonForgotten }))
}

func waitUntilNothingIsPending(relay *relaytest.Relay) {
	relaytest.WaitUntil(fmt.Sprint(relay, " has no pending, overdue or unsettled message"), func() bool {
		status := relay.GetStatus()
		return status.Ready && status.PendingMessages+status.OverdueMessages+status.UnsettledMessages == 0
	})
}

func TestUntransmittedMessagesReachARecreatedRecipientAfterRestartsAndAMove(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		sender, bodies := users[1], []string{"a", "b", "c", "d"}
		relaytest.Must(relays[2].RunCommand("account", "delete", "user2", "--yes"))
		for _, body := range bodies {
			time.Sleep(3 * time.Second)
			sender.Save(client.Message{To: "user2", Body: body, AutoRetry: true})
		}
		time.Sleep(3 * time.Second)
		sender.Home.Restart()
		sender.Home.Kill()
		sender.Home.Restart()
		sender.Import(relays[0], sender.Export(relays[0]))
		relaytest.RecreateAccount(mesh, users[2], relays[3]).WaitForBodiesWithin(time.Minute, bodies...)
	})
}

func TestMessagesBehindAFullMailboxReachARecreatedRecipient(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const quota, waitingCount = 500, 1000
		relays, users := mesh.Start(5)
		sender, recipient := users[1], users[4]
		for _, relay := range relays {
			relay.SetRoundTrip(60 * time.Millisecond)
		}
		recipient.SetStrangerQuota(quota)
		sender.SendAll(slices.Repeat([]client.Message{{To: recipient.Handle, Body: "waits", AutoRetry: true}}, quota+waitingCount)...)
		time.Sleep(45 * time.Second)
		relaytest.ExpectCopyCount(recipient, "waits", quota)
		recipient.Home.Kill()
		relaytest.RecreateAccount(mesh, recipient, relays[3])
		waitUntilNothingIsPending(sender.Home)
		if forgottenCount := countForgotten(sender); forgottenCount > 1 {
			t.Errorf("%d of %d waiting messages are forgotten, expected at most the oldest", forgottenCount, waitingCount)
		}
	})
}

func TestShutdownUnbindsTheBacklogFromTheRecipientsKey(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const backlogCount, maxInFlightCount = 600, 127
		relays, users := mesh.Start(5, "delivery.message_timeout=10s")
		sender, recipient := users[1], users[2]
		sender.Deliver(recipient, "probe")
		recipient.Home.Stop()
		sender.SendAll(slices.Repeat([]client.Message{{To: recipient.Handle, Body: strings.Repeat("x", 8000), AutoRetry: true}}, backlogCount)...)
		recipient.Home.SetRoundTrip(300 * time.Millisecond)
		recipient.Home.Restart()
		relaytest.WaitUntil("the backlog drains", func() bool { // ListBodies reads until a page is empty, and so can follow the whole backlog
			var page client.EventPage
			relaytest.FinishWithin(time.Second, func() {
				page = relaytest.Must(recipient.API().ReadEvents(t.Context(), client.EventQuery{Types: []client.EventType{client.EventMessage}}))
			})
			return len(page.Events) > 2
		})
		sender.Home.Stop()
		relaytest.Must(recipient.Home.RunCommand("account", "delete", recipient.Handle, "--yes"))
		sender.Home.Restart()
		time.Sleep(15 * time.Second)
		recipient = relaytest.RecreateAccount(mesh, recipient, relays[3])
		waitUntilNothingIsPending(sender.Home)
		if forgottenCount, arrivedCount := countForgotten(sender), len(recipient.ListBodies()); forgottenCount > maxInFlightCount || arrivedCount == 0 {
			t.Errorf("%d messages are forgotten and %d have arrived, expected at most %d and at least 1", forgottenCount, arrivedCount, maxInFlightCount)
		}
	})
}

func TestBacklogResumesSoonAlthoughTheWatchesOfItsRecipientAreLost(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(12)
		var absent []*relaytest.Account
		for index := range 69 {
			absent = append(absent, relays[4].CreateAccount(fmt.Sprint("absent", index)))
		}
		mesh.PublishEpoch()
		sender, recipient := users[1], users[8]
		time.Sleep(10 * time.Second)
		relays[4].Stop()
		relays[8].Stop()
		time.Sleep(5 * time.Second)
		for _, account := range absent { // which lengthen the interval of each probe
			sender.Save(client.Message{To: account.Handle, Body: "stays absent"})
		}
		time.Sleep(10 * time.Second)
		id := sender.Save(client.Message{To: recipient.Handle, Body: "returns"}).ID
		time.Sleep(30 * time.Second)
		watchers := mesh.ListRunningRelays(relays[0], relays[1])
		for _, step := range []func(*relaytest.Relay){(*relaytest.Relay).Stop, (*relaytest.Relay).Start, (*relaytest.Relay).WaitUntilReady} {
			for _, watcher := range watchers {
				step(watcher)
			}
		}
		recipient.Home.Restart()
		relaytest.WaitWithin(30*time.Second, "the message is delivered", func() bool { return sender.GetMessageStatus(id).State == client.StateDelivered })
	})
}
