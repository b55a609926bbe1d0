package timing

// Invariant: no outcome says delivery "no" of a message that its recipient has read, and no retry adds a second copy.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// loseReceipt returns once recipient has read the message "payment". The sender's relay is then killed before the receipt arrives.
func loseReceipt(sender, recipient *relaytest.Account, autoRetry bool) (id string) {
	id = sendWithDelayedReceipt(sender, recipient, autoRetry)
	sender.Home.Kill()
	recipient.Home.SetRoundTrip(0)
	return id
}

// sendWithDelayedReceipt returns once recipient has read the message "payment", a second before its sender gets the receipt.
func sendWithDelayedReceipt(sender, recipient *relaytest.Account, autoRetry bool) (id string) {
	sender.Deliver(recipient, "probe")
	stream := recipient.OpenStream()
	recipient.Home.SetRoundTrip(2 * time.Second)
	id = sender.Save(client.Message{To: recipient.Handle, Body: "payment", AutoRetry: autoRetry}).ID
	stream.WaitForBody("payment")
	if status := sender.GetMessageStatus(id); status.State != client.StatePending {
		relaytest.Failf("the status is %+v, expected the receipt to be in flight", status)
	}
	return id
}

func waitForBody(recipient *relaytest.Account, body string) {
	relaytest.WaitUntil(fmt.Sprintf("%s has the message %q", recipient, body), func() bool {
		page, _ := recipient.ReadEvents("", client.EventMessage)
		return slices.ContainsFunc(page.Events, func(event client.Event) bool { return event.Body == body })
	})
}

func expectNoDenial(outcomes relaytest.Outcomes) {
	if outcomes.HasDenial() {
		relaytest.Failf("the outcomes are %v, expected no delivery %q for a message that was read", outcomes, client.DeliveryNo)
	}
}

func TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage(t *testing.T) {
	type variant struct{ autoRetry, isBlocked, isRetried, isRetryCancelled bool }
	relaytest.RunTable(t, map[string]variant{
		"automatic retry": {autoRetry: true},
		"blocked sender":  {autoRetry: true, isBlocked: true},
		"retry":           {isRetried: true},
		"cancelled retry": {isRetried: true, isRetryCancelled: true},
	}, func(t *testing.T, mesh *relaytest.Mesh, current variant) {
		relays, users := mesh.Start(6, relaytest.ShortMessageTimeout)
		sender := users[1]
		id := loseReceipt(sender, users[2], current.autoRetry)
		relays[2].Kill()
		recipient := relaytest.RecreateAccount(mesh, users[2], relays[3])
		if current.isBlocked {
			relaytest.Retry(func() error { return recipient.API().SetBlocked(t.Context(), sender.Handle, true) })
		}
		sender.Home.Restart()
		sender.WaitForFinalOutcome(id)
		if current.isRetryCancelled {
			recipient.Home.Stop()
			sender.RetryMessage(id)
			sender.CancelMessage(id)
			recipient.Home.Restart()
		} else if current.isRetried {
			sender.RetryMessage(id)
		}
		time.Sleep(time.Minute)
		expectNoDenial(sender.WaitForFinalOutcome(id))
		recipient.ExpectBodies()
	})
}

func TestRetryOfCancelledAutomaticRetryAddsNoCopyAtRecreatedRecipient(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		sender := users[1]
		id := sendWithDelayedReceipt(sender, users[2], true)
		relays[2].Kill() // with the receipt
		if status := sender.CancelMessage(id); status.Reason != "cancelled" {
			t.Fatalf("the status is %+v, expected the reason cancelled", status)
		}
		recipient := relaytest.RecreateAccount(mesh, users[2], relays[3])
		sender.WaitForFinalOutcome(id)
		sender.RetryMessage(id)
		sender.WaitForState(id, client.StateFailed)
		recipient.ExpectBodies()
	})
}

func TestFormerHomeDoesNotAnswerWithAKeyOfAnEarlierLineage(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{"before the deadline": 0, "after the deadline": 30 * time.Second}, func(_ *testing.T, mesh *relaytest.Mesh, delay time.Duration) {
		relays, users := mesh.Start(5, "delivery.message_timeout=30s")
		sender, former := users[1], users[3]
		former.Import(relays[2], former.Export(relays[2])) // relay 3 keeps the key
		id := loseReceipt(sender, former, false)
		relays[2].Kill()
		recipient := relaytest.RecreateAccount(mesh, former, relays[4])
		recipient.Move(relays[3])
		time.Sleep(delay)
		sender.Home.Restart()
		expectNoDenial(sender.WaitForFinalOutcome(id))
		recipient.ExpectBodies()
	})
}

// The sender's log must name the key under which an overdue automatic retry left, not the one at its send.
func TestAutomaticRetryUnderAnInterimKeyIsNotRepeatedAtTheFirstHome(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"pending": false, "cancelled": true}, func(_ *testing.T, mesh *relaytest.Mesh, isCancelled bool) {
		relays, users := mesh.Start(5, "delivery.message_timeout=15s")
		sender, original := users[1], users[2]
		original.Home.Stop()
		sender.WaitForOutcome(sender.Save(client.Message{To: "user2", Body: "probe", AutoRetry: true}).ID)
		id := sender.Save(client.Message{To: "user2", Body: "payment", AutoRetry: true}).ID
		sender.WaitForOutcome(id)
		interim := relays[3].CreateAccount("user2")
		interim.Home.SetRoundTrip(2 * time.Second)
		mesh.PublishEpoch(sender.Home)
		interim.OpenStream().WaitForBody("payment")
		sender.Home.Kill() // before the receipt
		interim.Home.SetRoundTrip(0)
		original.Home.Restart()
		original.RotateKey()
		mesh.PublishEpoch()
		if isCancelled {
			original.Home.Stop()
		}
		interim.Home.Stop()
		sender.Home.Restart()
		if isCancelled {
			sender.CancelMessage(id)
			original.Home.Restart()
		}
		expectNoDenial(sender.WaitForFinalOutcome(id))
		relaytest.ExpectCopyCount(original, "payment", 0)
	})
}

func TestRecreatedSenderIsNotDeniedARepeatedKey(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5, relaytest.ShortMessageTimeout)
		recipient := users[3]
		sendPayments := func(sender *relaytest.Account) (ids []string) {
			for _, key := range []string{"a", "b", "c", "d", "e"} {
				ids = append(ids, sender.Save(client.Message{To: recipient.Handle, Body: key, IdempotencyKey: key}).ID)
				time.Sleep(2 * time.Second)
			}
			return ids
		}
		ids := sendPayments(users[1])
		recipient.WaitForBodies("a", "b", "c", "d", "e")
		relays[1].Kill()
		sender := relaytest.RecreateAccount(mesh, users[1], relays[2])
		recipient.Home.Stop()
		if repeated := sendPayments(sender); !slices.Equal(repeated, ids) {
			t.Fatalf("the repetitions have the IDs %q, expected %q", repeated, ids)
		}
		sender.WaitForOutcome(ids[len(ids)-1])
		recipient.Home.Restart()
		for _, id := range ids {
			expectNoDenial(sender.WaitForFinalOutcome(id))
		}
	})
}

func TestSendDoesNotArriveBeforeItsCommit(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"on no disk": true, "on its own disk": false}, func(t *testing.T, mesh *relaytest.Mesh, stallsWrites bool) {
		_, users := mesh.Start(7, "delivery.message_timeout=10s", "delivery.retention=20s", "epoch.retention=20s", "epoch.message_lifetime=10s")
		sender := users[1]
		recipient := users[mesh.FindNonReplica(sender.Home).Index]
		sender.Deliver(recipient, "probe")
		payment := client.Message{To: recipient.Handle, Body: "payment", IdempotencyKey: "key"}
		for _, peer := range mesh.ListRunningRelays(sender.Home, recipient.Home) {
			mesh.Block(sender.Home, peer)
		}
		mesh.Block(recipient.Home, sender.Home) // so that it becomes no replica
		if stallsWrites {
			sender.Home.Data.StallWrites()
		}
		go func() { _, _ = sender.API().SendOnce(t.Context(), payment) }() // the kill ends it
		time.Sleep(400 * time.Millisecond)
		sender.Home.Kill()
		recipient.ExpectBodies("probe")
		mesh.Heal()
		sender.Home.Data.Resume()
		sender.Home.Data.Wipe()
		sender.Home.Restart()
		mesh.PublishNewcomer()
		saved := sender.Save(payment)
		sender.WaitForState(saved.ID, client.StateDelivered)
		if events := recipient.ListEvents(client.EventMessage); len(events) != 2 || events[1].Epoch != saved.Epoch {
			t.Errorf("the recipient has %+v, expected the probe and one payment of epoch %d", events, saved.Epoch)
		}
	})
}

// The new home delivers a message of the account and is lost. The old home then cancels the move by force.
func TestOldHomeDoesNotDenyWhatItsSuccessorSent(t *testing.T) {
	relaytest.RunTable(t, map[string][]string{
		"cancelled": nil, "expired": {relaytest.ShortMessageTimeout, "delivery.auto_retry_period=30s"},
	}, func(t *testing.T, mesh *relaytest.Mesh, expiryLimits []string) {
		relays, users := mesh.Start(6, expiryLimits...)
		sender, recipient := users[1], users[2]
		sender.Deliver(recipient, "probe")
		recipient.Home.Stop()
		id := sender.Save(client.Message{To: recipient.Handle, Body: "payment", AutoRetry: true}).ID
		time.Sleep(time.Second)
		sender.Import(relays[3], sender.Export(relays[3]))
		recipient.Home.Restart()
		waitForBody(recipient, "payment")
		relays[3].Kill()
		recipient.Home.Stop()
		sender.ForceRedirect(relays[1], relays[1])
		if expiryLimits == nil {
			sender.CancelMessage(id)
		}
		time.Sleep(90 * time.Second)
		outcomes := sender.WaitForOutcome(id)
		if expiryLimits != nil && len(outcomes) < 2 {
			t.Errorf("the outcomes are %v, expected a second one at the end of auto_retry_period", outcomes)
		}
		expectNoDenial(outcomes)
	})
}

func TestOldHomeDoesNotSettleAsNoWhatItsSuccessorRetried(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		sender, recipient := users[1], users[2]
		sender.Deliver(recipient, "probe")
		recipient.Home.Stop()
		id := sender.Save(client.Message{To: recipient.Handle, Body: "payment", IdempotencyKey: "payment"}).ID
		sender.CancelMessage(id)
		sender.Import(relays[3], sender.Export(relays[3]))
		sender.RetryMessage(id)
		recipient.Home.Restart()
		waitForBody(recipient, "payment")
		relays[3].Kill()
		sender.ForceRedirect(relays[1], relays[1])
		expectNoDenial(sender.WaitForFinalOutcome(id))
	})
}

func TestOldHomeWithdrawsADenialThatItsSuccessorMayHaveRetried(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		sender, recipient := users[1], users[2]
		sender.Deliver(recipient, "probe")
		recipient.Home.Stop()
		id := sender.Save(client.Message{To: recipient.Handle, Body: "payment", AutoRetry: true}).ID
		readDelivery := func() client.Delivery {
			return relaytest.RetryValue(func() (client.MessageStatus, error) { return sender.API().GetMessageStatus(t.Context(), id) }).Delivery
		}
		sender.CancelMessage(id)
		relaytest.WaitUntil("the first send is denied", func() bool { return readDelivery() == client.DeliveryNo })
		recipient.Home.Restart()
		sender.Import(relays[3], sender.Export(relays[3]))
		sender.RetryMessage(id)
		waitForBody(recipient, "payment")
		relays[3].Kill()
		recipient.Home.Stop()
		sender.ForceRedirect(relays[1], relays[1])
		afterCancellation := readDelivery()
		sender.RetryMessage(id)
		sender.CancelMessage(id)
		if deliveries := []client.Delivery{afterCancellation, readDelivery()}; slices.Contains(deliveries, client.DeliveryNo) {
			t.Errorf("before and after another retry the delivery is %q, expected no denial", deliveries)
		}
		sender.RetryMessage(id)
		recipient.Home.Restart()
		sender.Deliver(recipient, "last")
		relaytest.ExpectCopyCount(recipient, "payment", 1)
	})
}

func TestForcedRedirectOfRecipientDeniesNothingThatTheFirstDestinationReceived(t *testing.T) {
	relaytest.RunTable(t, map[string]int{"cancellation": 2, "third relay": 4}, func(_ *testing.T, mesh *relaytest.Mesh, destinationIndex int) {
		relays, users := mesh.Start(6, relaytest.ShortMessageTimeout)
		sender, recipient := users[1], users[2]
		recipient.Import(relays[3], recipient.Export(relays[3]))
		id := loseReceipt(sender, recipient, false)
		relays[3].Kill()
		recipient.ForceRedirect(relays[2], relays[destinationIndex])
		time.Sleep(20 * time.Second)
		sender.Home.Restart()
		expectNoDenial(sender.WaitForFinalOutcome(id))
	})
}

// startWithTwoHomes moves user2 to relay 3, stops that, and has relay 2 cancel the move by force. Both can then serve it under one key.
func startWithTwoHomes(mesh *relaytest.Mesh) (users []*relaytest.Account, atOldHome, atNewHome *relaytest.Account) {
	relays, users := mesh.Start(8, relaytest.ShortMessageTimeout)
	users[2].Import(relays[3], users[2].Export(relays[3]))
	users[1].Deliver(users[2], "first probe")
	relays[3].Stop()
	atNewHome = users[2].At(relays[3])
	users[2].ForceRedirect(relays[2], relays[2])
	return users, users[2], atNewHome
}

// hideHome stops home, and restarts the other relays, which would pass its claim on.
func hideHome(mesh *relaytest.Mesh, home *relaytest.Relay) {
	home.Stop()
	for _, peer := range mesh.ListRunningRelays() {
		peer.Restart()
	}
}

func TestHomeDeniesNothingThatAHiddenHomeMayHaveReceived(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		users, atOldHome, atNewHome := startWithTwoHomes(mesh)
		sender, blocked := users[1], users[4]
		mesh.PublishNewcomer()
		mesh.PublishNewcomer()
		hideHome(mesh, atOldHome.Home)
		atNewHome.Home.Restart()
		id := loseReceipt(sender, atNewHome, false)
		atNewHome.Home.Kill()
		atOldHome.Home.Restart()
		time.Sleep(20 * time.Second)
		sender.Home.Restart()
		expectNoDenial(sender.WaitForFinalOutcome(id))

		// A first attempt has reached no other home.
		relaytest.Retry(func() error { return atOldHome.API().SetBlocked(t.Context(), blocked.Handle, true) })
		status := blocked.WaitForState(blocked.Save(client.Message{To: "user2", Body: "blocked"}).ID, client.StateFailed)
		if status.Attempts == 1 && status.Reason != "blocked" {
			t.Errorf("the status of a blocked message is %+v, expected the reason blocked", status)
		}

		// No other home has a later key.
		atOldHome.RotateKey()
		mesh.PublishEpoch()
		atOldHome.Home.Stop()
		id = sender.Save(client.Message{To: "user2", Body: "expired"}).ID
		sender.WaitForOutcome(id)
		atOldHome.Home.Restart()
		if outcomes := sender.WaitForFinalOutcome(id); !outcomes.HasDenial() {
			t.Errorf("under the new key an expired message has the outcomes %v, expected a denial", outcomes)
		}
	})
}

func TestReclaimingHomeDeniesNothingThatTheOtherHomeReceived(t *testing.T) {
	relaytest.RunTable(t, map[string]int{"same epoch": 0, "two epochs later": 2}, func(_ *testing.T, mesh *relaytest.Mesh, epochCount int) {
		users, atOldHome, atNewHome := startWithTwoHomes(mesh)
		sender := users[1]
		atNewHome.Home.Restart()
		relaytest.WaitForForeignClaim(atNewHome.Home)
		listed := mesh.Graph.Entries["user2"]
		atNewHome.RotateKey()
		rotated := mesh.Graph.Entries["user2"]
		mesh.Graph.SetEntry("user2", listed)
		for range epochCount {
			mesh.PublishNewcomer()
		}
		atNewHome.Home.Stop()
		id := loseReceipt(sender, atOldHome, false)
		atOldHome.Home.Kill()
		atNewHome.Home.Restart()
		mesh.Graph.SetEntry("user2", rotated)
		mesh.PublishEpoch()
		time.Sleep(20 * time.Second)
		sender.Home.Restart()
		expectNoDenial(sender.WaitForFinalOutcome(id))
	})
}

func TestRestartedSenderIsNotToldBlockedOfWhatAnotherHomeReceived(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		users, atOldHome, atNewHome := startWithTwoHomes(mesh)
		sender := users[1]
		mesh.PublishNewcomer()
		mesh.PublishNewcomer()
		relaytest.Retry(func() error { return atOldHome.API().SetBlocked(t.Context(), sender.Handle, true) })
		hideHome(mesh, atOldHome.Home)
		atNewHome.Home.Restart()
		id := loseReceipt(sender, atNewHome, false)
		atNewHome.Home.Kill()
		atOldHome.Home.StepClock(-time.Minute) // so that the message looks under 10 s old for longer
		atOldHome.Home.Restart()
		users[4].Deliver(atOldHome, "the old home answers")
		sender.Home.Restart()
		expectNoDenial(sender.WaitForOutcome(id))
	})
}

func TestRecreatedSendersRepeatedKeyAddsNoCopy(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		relaytest.DeliverWithKey(users[1], users[0], "payment")
		users[1].Delete()
		sender := relaytest.RecreateAccount(mesh, users[1], relays[2])
		sender.WaitForOutcome(sender.Save(client.Message{To: "user0", Body: "payment", IdempotencyKey: "payment"}).ID)
		users[0].ExpectBodies("payment")
	})
}
