package meshtest

// Invariant: a message is shown only if its sender has saved it, and then for good, even if disks fail during its commits.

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

func TestUnsavedSendNeverArrives(t *testing.T) {
	relaytest.RunTable(t, map[string]func(*relaytest.Relay){
		"kill":       (*relaytest.Relay).Kill,
		"power loss": (*relaytest.Relay).LosePower,
		"lost disk":  func(home *relaytest.Relay) { home.Kill(); home.Data.Wipe() },
	}, func(t *testing.T, mesh *relaytest.Mesh, stopRecipient func(*relaytest.Relay)) {
		sender, recipient := startDistantPair(mesh)
		sender.AcknowledgeEvents()
		time.Sleep(2 * time.Second)
		for _, peer := range mesh.ListRunningRelays(sender.Home, recipient.Home) {
			mesh.Block(sender.Home, peer)
		}
		payment, sendErrors := client.Message{To: recipient.Handle, Body: "payment", IdempotencyKey: "key"}, make(chan error, 1)
		go func() { sendErrors <- relaytest.GetError(sender.API().SendOnce(t.Context(), payment)) }()
		time.Sleep(2 * distantRoundTrip)
		stopRecipient(recipient.Home)
		sender.Home.Kill()
		sender.Home.Data.Wipe()
		mesh.Heal()
		sender.Home.Restart()
		recipient.Home.Restart()
		time.Sleep(time.Minute)
		if err, events := <-sendErrors, sender.ListEvents(); err == nil || len(events) > 0 {
			t.Fatalf("the send returned %v and has the events %+v, expected an error and no event", err, events)
		}
		recipient.ExpectBodies("probe")
		sender.WaitForState(sender.Save(payment).ID, client.StateDelivered)
		sender.Deliver(recipient, "later")
		recipient.ExpectBodies("probe", "payment", "later")
	})
}

// The snapshot is from the time of the 202, and no replica takes a record from a quarter of a round trip later.
func TestUnnoticedRollbackLosesNoDeliveredMessage(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		sender, recipient := startDistantPair(mesh)
		home := recipient.Home
		saved := sender.Send(recipient, "delivered")
		keys, data := home.Keys.BackUp(), home.Data.BackUp()
		time.Sleep(distantRoundTrip / 4)
		for _, peer := range mesh.ListRunningRelays(home, sender.Home) {
			mesh.Block(home, peer)
		}
		time.Sleep(distantRoundTrip)
		home.LosePower()
		mesh.Heal()
		keys.RestoreImage()
		data.RestoreImage()
		home.Restart()
		sender.WaitForState(saved.ID, client.StateDelivered)
		sender.Deliver(recipient, "later")
		recipient.ExpectBodies("probe", "delivered", "later")
	})
}

// showMessage returns as soon as sender has the receipt.
func showMessage(sender, recipient *relaytest.Account) {
	sender.Send(recipient, "shown")
	time.Sleep(2*distantRoundTrip + 20*time.Millisecond)
}

func TestMessageOutlastsADiskFailureJustAfterItsReceipt(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"empty disk": false, "older image": true}, func(_ *testing.T, mesh *relaytest.Mesh, hasImage bool) {
		sender, recipient := startDistantPair(mesh)
		keys, data := recipient.Home.Keys.BackUp(), recipient.Home.Data.BackUp()
		showMessage(sender, recipient)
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

func TestLateTailAddsAMessageFromJustBeforeTheLossOnce(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		sender, recipient := startDistantPair(mesh)
		loss := prepareLogLoss(mesh, recipient.Home)
		replicas := recipient.Home.ListReplicas()
		showMessage(sender, recipient)
		loss.restoreWithout(replicas...)
		recipient.ReissueToken()
		recipient.ExpectBodies("probe")
		loss.returnTail(replicas)
		recipient.ExpectBodies("probe", "shown")
	})
}
