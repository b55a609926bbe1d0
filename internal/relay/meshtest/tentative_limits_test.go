package meshtest

// Known issues: a start cannot always tell whether a tentative message at the end of its log was confirmed.

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// This is an expected failure: the snapshot looks like a disk that crashed before the confirmation, and no replica has a later record.
func TestUnnoticedRollbackLosesADeliveredMessage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		sender, recipient := startDistantPair(mesh)
		home := recipient.Home
		saved := sender.Send(recipient, "delivered")
		keys, data := home.Keys.BackUp(), home.Data.BackUp() // they have the tentative record, and the confirmation is in transit
		time.Sleep(distantRoundTrip / 4)                     // the replicas have that record too
		for _, peer := range mesh.ListRunningRelays(home, sender.Home) {
			mesh.Block(home, peer) // only the receipt leaves before the power loss
		}
		time.Sleep(distantRoundTrip)
		home.LosePower()
		mesh.Heal()
		sender.WaitForState(saved.ID, client.StateDelivered)
		keys.RestoreImage()
		data.RestoreImage()
		home.Restart()
		sender.Deliver(recipient, "later")
		if bodies := recipient.ListBodies(); !slices.Equal(bodies, []string{"probe", "later"}) {
			t.Errorf("the recipient has %q, expected the loss of the delivered message; remove the known issue", bodies)
		}
	})
}

// This is an expected failure: a restore confirms the tentative record, because the lost disk may have had its confirmation.
func TestRestoreDeliversAnUnsavedSend(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		sender, recipient := startDistantPair(mesh)
		sender.AcknowledgeEvents()
		time.Sleep(2 * time.Second)
		for _, peer := range mesh.ListRunningRelays(sender.Home, recipient.Home) {
			mesh.Block(sender.Home, peer)
		}
		sendErrors := make(chan error, 1)
		go func() {
			sendErrors <- relaytest.GetError(sender.API().SendOnce(t.Context(), client.Message{To: recipient.Handle, Body: "unsaved"}))
		}()
		time.Sleep(2 * distantRoundTrip)
		for _, home := range []*relaytest.Relay{recipient.Home, sender.Home} {
			home.Kill()
			home.Data.Wipe()
		}
		mesh.Heal()
		sender.Home.Restart()
		recipient.Home.Restart()
		time.Sleep(time.Minute)
		if err, events := <-sendErrors, sender.ListEvents(); err == nil || len(events) > 0 {
			t.Fatalf("the send returned %v and has the events %+v, expected an error and no event", err, events)
		}
		if bodies := recipient.ListBodies(); !slices.Equal(bodies, []string{"probe", "unsaved"}) {
			t.Errorf("the recipient has %q, expected the unsaved send; remove the known issue", bodies)
		}
	})
}
