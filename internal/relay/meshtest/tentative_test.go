package meshtest

// Invariant: a message that its recipient logs during its sender's commit is shown only if that sender saves it, and then for good.

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const distantRoundTrip = 80 * time.Millisecond

// startDistantPair returns two accounts whose relays are distantRoundTrip from each other and from their replicas.
func startDistantPair(mesh *relaytest.Mesh) (sender, recipient *relaytest.Account) {
	relays, users := mesh.Start(7)
	for _, relay := range relays {
		relay.SetRoundTrip(distantRoundTrip)
	}
	first, second := mesh.FindIndependentPair()
	sender, recipient = users[first.Index], users[second.Index]
	sender.Home.Restart() // it forgets the shorter round trips
	recipient.Home.Restart()
	sender.Deliver(recipient, "probe")
	time.Sleep(2 * time.Second)
	return sender, recipient
}

func countLogged(relay *relaytest.Relay) uint64 {
	return relay.GetStatus().Counters["delivery_tentative_messages.logged"]
}

var recipientFaults = map[string]func(*relaytest.Relay){
	"kill":       (*relaytest.Relay).Kill,
	"power loss": (*relaytest.Relay).LosePower,
}

func TestLoggedMessageOfAnUnsavedSendIsNeverShown(t *testing.T) {
	relaytest.RunTable(t, recipientFaults, func(t *testing.T, mesh *relaytest.Mesh, stopRecipient func(*relaytest.Relay)) {
		sender, recipient := startDistantPair(mesh)
		for _, peer := range mesh.ListRunningRelays(sender.Home, recipient.Home) {
			mesh.Block(sender.Home, peer)
		}
		loggedCount := countLogged(recipient.Home)
		go func() {
			_, _ = sender.API().SendOnce(t.Context(), client.Message{To: recipient.Handle, Body: "unsaved"})
		}() // the kill ends it
		time.Sleep(2 * distantRoundTrip)
		if count := countLogged(recipient.Home); count != loggedCount+1 {
			t.Fatalf("the recipient's relay has logged %d tentative messages, expected %d", count, loggedCount+1)
		}
		stopRecipient(recipient.Home)
		sender.Home.Kill()
		sender.Home.Data.Wipe()
		mesh.Heal()
		sender.Home.Start()
		recipient.Home.Restart()
		sender.Deliver(recipient, "later")
		recipient.ExpectBodies("probe", "later")
	})
}

func TestShownMessageOutlastsTheLossOfItsConfirmation(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"empty disk": false, "older image": true}, func(_ *testing.T, mesh *relaytest.Mesh, hasImage bool) {
		sender, recipient := startDistantPair(mesh)
		keys, data := recipient.Home.Keys.BackUp(), recipient.Home.Data.BackUp()
		sender.Send(recipient, "shown")
		time.Sleep(distantRoundTrip + 20*time.Millisecond) // the sender has its receipt, and the replica lacks the confirmation
		recipient.Home.LosePower()
		if hasImage {
			keys.RestoreImage()
			data.RestoreImage()
		} else {
			recipient.Home.Data.Wipe()
		}
		recipient.Home.Restart()
		recipient.ExpectBodies("probe", "shown")
		sender.Deliver(recipient, "later")
		recipient.ExpectBodies("probe", "shown", "later")
	})
}

// The recipient cannot tell this restore from one that has lost a confirmation, so docs/promises.md lets the unsaved send arrive.
func TestUnsavedSendThatALaterRestoreConfirmsIsSeenOnce(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"repeated before the restore": true, "repeated after it": false}, func(t *testing.T, mesh *relaytest.Mesh, repeatsEarly bool) {
		sender, recipient := startDistantPair(mesh)
		for _, peer := range mesh.ListRunningRelays(sender.Home, recipient.Home) {
			mesh.Block(sender.Home, peer)
		}
		payment := client.Message{To: recipient.Handle, Body: "payment", IdempotencyKey: "key"}
		go func() { _, _ = sender.API().SendOnce(t.Context(), payment) }() // the kill ends it
		time.Sleep(2 * distantRoundTrip)
		recipient.Home.Kill()
		sender.Home.Kill()
		sender.Home.Data.Wipe()
		mesh.Heal()
		sender.Home.Restart()
		if repeatsEarly {
			sender.Save(payment)
		}
		time.Sleep(3 * time.Minute)
		recipient.Home.Data.Wipe()
		recipient.Home.Restart()
		sender.WaitForState(sender.Save(payment).ID, client.StateDelivered)
		sender.Deliver(recipient, "later")
		recipient.ExpectBodies("probe", "payment", "later")
	})
}

func TestLateTailAddsItsTentativeMessageOnce(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		sender, recipient := startDistantPair(mesh)
		loss := prepareLogLoss(mesh, recipient.Home)
		replicas := recipient.Home.ListReplicas()
		sender.Send(recipient, "shown")
		time.Sleep(distantRoundTrip + 20*time.Millisecond) // the sender has its receipt, and the replicas lack the confirmation
		loss.restoreWithout(replicas...)
		recipient.ReissueToken()
		recipient.ExpectBodies("probe")
		loss.returnTail(replicas)
		recipient.ExpectBodies("probe", "shown")
	})
}
