package timing

// Invariant: an unknown outcome is settled once the recipient's relay is reachable, and each outcome names its send.

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func expectSettlement(outcomes relaytest.Outcomes) {
	if outcomes.GetLast().Type != client.EventSettled {
		relaytest.Failf("the outcomes are %v, expected a settled event last", outcomes)
	}
}

func TestRelayThatReturnsLateInTheRetentionSettlesEveryMessage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const retention, recipientCount = 120 * time.Second, 200
		relays, users := mesh.Start(4, "delivery.message_timeout=5s", fmt.Sprint("delivery.retention=", retention))
		sender := users[0]
		var messages []client.Message
		for index := range recipientCount {
			messages = append(messages, client.Message{To: relays[2].CreateAccount(fmt.Sprint("recipient", index)).Handle, Body: "hello"})
		}
		mesh.PublishEpoch()
		sender.Deliver(users[2], "probe")
		relays[2].Stop()
		time.Sleep(3 * time.Second)
		for _, message := range messages {
			sender.SendMessage(message)
		}
		time.Sleep(5 * time.Second)
		unknownCount := relays[0].GetStatus().UnsettledMessages
		time.Sleep(retention * 70 / 100)
		relays[2].Restart()
		time.Sleep(retention)
		settled := slices.DeleteFunc(sender.ListEvents(client.EventSettled), func(event client.Event) bool { return event.Delivery != client.DeliveryNo })
		if unknownCount == 0 || len(settled) != unknownCount {
			t.Errorf("%d of %d unknown outcomes are settled as no, expected all and at least 1", len(settled), unknownCount)
		}
	})
}

func TestUnknownOutcomeIsSettledAfterAnEpochChange(t *testing.T) {
	type variant struct {
		unlistedIndex         int // of a user; 0 unlists none
		followsAutomaticRetry bool
	}
	relaytest.RunTable(t, map[string]variant{
		"recipient that has never received":             {},
		"unlisted recipient":                            {unlistedIndex: 2},
		"unlisted recipient, behind an automatic retry": {unlistedIndex: 2, followsAutomaticRetry: true},
		"unlisted sender, behind an automatic retry":    {unlistedIndex: 1, followsAutomaticRetry: true},
	}, func(_ *testing.T, mesh *relaytest.Mesh, current variant) {
		_, users := mesh.Start(5, "delivery.message_timeout=8s", "delivery.retention=30s")
		sender, recipient := users[1], users[2]
		if current.unlistedIndex != 0 {
			sender.Deliver(recipient, "probe")
		}
		recipient.Home.Stop()
		if current.followsAutomaticRetry {
			sender.Save(client.Message{To: recipient.Handle, Body: "first", IdempotencyKey: "first", AutoRetry: true})
		}
		id := sender.Save(client.Message{To: recipient.Handle, Body: "second", IdempotencyKey: "second"}).ID
		relaytest.ExpectLastOutcome(sender.WaitForOutcome(id), client.EventFailed, client.DeliveryUnknown)
		if current.unlistedIndex != 0 {
			users[current.unlistedIndex].Unlist()
		}
		mesh.PublishNewcomer()
		recipient.Home.Restart()
		if outcomes := sender.WaitForFinalOutcome(id); current.followsAutomaticRetry {
			expectSettlement(outcomes)
		} else {
			relaytest.ExpectLastOutcome(outcomes, client.EventSettled, client.DeliveryNo)
		}
	})
}

func TestUnknownOutcomeBehindAFullMailboxIsSettled(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4, "delivery.message_timeout=10s", "delivery.retention=30s")
		recipient, senders := users[1], []*relaytest.Account{relays[1].CreateAccount("z-neighbour"), users[3]}
		mesh.PublishEpoch()
		for _, relay := range relays {
			relay.SetRoundTrip(80 * time.Millisecond)
		}
		recipient.SetStrangerQuota(1)
		var ids []string
		for _, sender := range senders {
			sender.Deliver(recipient, "probe")
			ids = append(ids, sender.SendAll(
				client.Message{To: recipient.Handle, Body: "first", AutoRetry: true},
				client.Message{To: recipient.Handle, Body: "second", IdempotencyKey: "second"},
			)[1].ID)
		}
		time.Sleep(70 * time.Second)
		for index, sender := range senders {
			if outcomes := sender.ListOutcomes(ids[index]); outcomes.GetLast().Delivery != client.DeliveryNo {
				t.Fatalf("the second message of %s has the outcomes %v, expected a denial", sender, outcomes)
			}
		}

		// The denial outlasts a crash: only the first messages arrive.
		recipient.Home.Kill()
		recipient.Home.Restart()
		for _, sender := range senders {
			sender.Save(client.Message{To: recipient.Handle, Body: "last", AutoRetry: true, IdempotencyKey: "last"})
		}
		var bodies []string
		expected := []string{"first", "first", "last", "last", "probe", "probe"}
		relaytest.Poll(relaytest.DefaultTimeout, func() bool {
			bodies = append(bodies, takeBodies(t, recipient)...)
			return len(bodies) >= len(expected)
		})
		if slices.Sort(bodies); !slices.Equal(bodies, expected) {
			t.Errorf("the recipient has read %q, expected %q", bodies, expected)
		}
	})
}

// takeBodies reads and acknowledges the account's messages.
func takeBodies(t *testing.T, account *relaytest.Account) (bodies []string) {
	page := relaytest.RetryValue(func() (client.EventPage, error) { return account.ReadEvents("", client.EventMessage) })
	for _, event := range page.Events {
		bodies = append(bodies, event.Body)
	}
	relaytest.Retry(func() error { return account.API().Acknowledge(t.Context(), page.Cursor) })
	return bodies
}

func TestCancelledMessageHasNoRetryUntilWhileItIsSettled(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		sender, recipient := users[0], users[2]
		for _, relay := range relays {
			relay.SetRoundTrip(80 * time.Millisecond)
		}
		recipient.SetStrangerQuota(1)
		sender.Deliver(recipient, "fills the quota")
		for range 10 {
			id := sender.Save(client.Message{To: recipient.Handle, Body: "waits", AutoRetry: true}).ID
			time.Sleep(300 * time.Millisecond)
			status := sender.CancelMessage(id)
			for range 40 {
				if status.Reason != "cancelled" || !status.RetryUntil.IsZero() {
					t.Fatalf("the status is %+v, expected the reason cancelled without retry_until", status)
				}
				time.Sleep(10 * time.Millisecond)
				status = sender.GetMessageStatus(id)
			}
		}
	})
}

func TestSettlementBeforeARetryNamesTheEarlierSend(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(6)
		sender := users[1]
		recipient := users[mesh.FindNonReplica(sender.Home).Index]
		sender.Deliver(recipient, "probe")
		recipient.Home.Kill()
		first := sender.Save(client.Message{To: recipient.Handle, Body: "payment", IdempotencyKey: "key"})
		time.Sleep(500 * time.Millisecond)
		sender.CancelMessage(first.ID)
		recipient.Home.Restart()
		outcomes := sender.WaitForFinalOutcome(first.ID)
		relaytest.ExpectLastOutcome(outcomes, client.EventSettled, client.DeliveryNo)
		retry := sender.RetryMessage(first.ID)
		recipient.WaitForBodies("probe", "payment")
		if deadline := outcomes.GetLast().Deadline; !deadline.Equal(first.Deadline) || !retry.Deadline.After(deadline) {
			t.Errorf("the denial has the deadline %v, expected that of the first send, %v, and not the retry's, %v", deadline, first.Deadline, retry.Deadline)
		}
	})
}

func TestDeadlineNamesItsSendThroughMovesRestartsAndClockSteps(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		sender := users[1]
		relaytest.Must(relays[2].RunCommand("account", "delete", "user2", "--yes"))
		relays[3].StepClock(10 * time.Second)
		payment := client.Message{To: "user2", Body: "payment", IdempotencyKey: "key"}
		saved := sender.Save(payment)
		for _, change := range []struct {
			name  string
			apply func()
		}{
			{"move", func() { sender.Import(relays[3], sender.Export(relays[3])) }},
			{"restart", func() { relays[3].Stop(); relays[3].StepClock(-30 * time.Second); relays[3].Restart() }},
			{"reboot", func() { relays[3].Reboot(); relays[3].StepClock(2 * time.Minute); relays[3].Restart() }},
			{"step", func() { relays[3].StepClock(-100 * time.Second) }},
		} {
			change.apply()
			for source, deadline := range map[string]time.Time{
				"repetition": sender.Save(payment).Deadline, "status": sender.CancelMessage(saved.ID).Deadline, "notice": sender.WaitForOutcome(saved.ID).GetLast().Deadline,
			} {
				if !deadline.Equal(saved.Deadline) {
					t.Errorf("after the %s, the %s has the deadline %v, expected %v", change.name, source, deadline, saved.Deadline)
				}
			}
			previous := saved.Deadline
			if saved = sender.RetryMessage(saved.ID); !saved.Deadline.After(previous) {
				t.Errorf("after the %s, the retry has the deadline %v, expected one after %v", change.name, saved.Deadline, previous)
			}
		}
	})
}

func TestMessageCancelledBeforeItsReceiptHasNoRetryUntil(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		sender := users[1]
		sender.Deliver(users[2], "probe")
		stream := users[2].OpenStream()
		sender.Home.SetRoundTrip(time.Second)
		users[2].Home.SetRoundTrip(400 * time.Millisecond)
		// The cancellation races with the receipt, and loses in about one mesh of 200. Every message is checked, and one must be cancelled.
		for receivedCount, isCancelled := uint64(1), false; !isCancelled; receivedCount++ {
			if receivedCount > 5 {
				t.Fatal("5 receipts arrived before their cancellations, expected one to arrive later")
			}
			body := fmt.Sprint("message ", receivedCount)
			id := sender.Save(client.Message{To: "user2", Body: body, AutoRetry: true}).ID
			relaytest.WaitUntil("the message has arrived", func() bool {
				return users[2].Home.GetStatus().Counters["delivery_messages_received"] > receivedCount
			})
			statuses := make([]client.MessageStatus, 21)
			statuses[0] = sender.CancelMessage(id)
			var reads sync.WaitGroup
			for index := 1; index < len(statuses); index++ {
				relaytest.Go(t, &reads, func() { statuses[index] = sender.GetMessageStatus(id) })
				time.Sleep(100 * time.Millisecond)
			}
			reads.Wait()
			stream.WaitForBody(body)
			if slices.ContainsFunc(statuses, func(status client.MessageStatus) bool { return !status.RetryUntil.IsZero() }) {
				t.Errorf("the statuses are %+v, expected no retry_until", statuses)
			}
			isCancelled = statuses[0].Reason == "cancelled"
		}
	})
}

func TestEvictedDenialKeepsItsIdempotencyKey(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const maxFailedCount = 16
		relays, users := mesh.Start(4, fmt.Sprint("delivery.failed_messages=", maxFailedCount))
		sender, recipient, neighbour := users[1], users[2], relaytest.AddResidents(mesh, relays[1], 1)[0]
		relaytest.Check(recipient.API().SetBlocked(t.Context(), neighbour.Handle, true))
		recipient.Home.Stop()
		payment := client.Message{To: recipient.Handle, Body: "payment", IdempotencyKey: "key"}
		saved := sender.Save(payment)
		sender.CancelMessage(saved.ID)
		recipient.Home.Restart()
		relaytest.ExpectLastOutcome(sender.WaitForFinalOutcome(saved.ID), client.EventSettled, client.DeliveryNo)
		for range maxFailedCount + 4 {
			neighbour.WaitForState(neighbour.Send(recipient, "blocked").ID, client.StateFailed)
		}
		if repeated := sender.Save(payment); !reflect.DeepEqual(repeated, saved) {
			t.Errorf("the repetition is saved as %+v, expected %+v", repeated, saved)
		}
		time.Sleep(3 * time.Second)
		recipient.ExpectBodies()
	})
}
