package timing

// Invariant: an epoch whose retention is over blocks neither a later epoch nor a later message.

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestExpiredEpochsDoNotBlockTheNextAfterARestart(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4, "epoch.max_epochs=3", "epoch.retention=70s", "epoch.message_lifetime=60s", "delivery.message_timeout=40s")
		mesh.PublishNewcomer()
		mesh.PublishNewcomer()
		time.Sleep(2 * time.Second)
		relays[3].Stop()
		time.Sleep(72 * time.Second)
		relays[3].Restart()
		number := mesh.PublishNewcomer(relays[:3]...)
		users[1].Deliver(users[3], "in the new epoch")
		relays[3].WaitForEpoch(number)
	})
}

func TestMessageOfADroppedEpochDoesNotBlockItsPair(t *testing.T) {
	type variant struct{ autoRetry, rotatesKey bool }
	relaytest.RunTable(t, map[string]variant{
		"plain": {}, "automatic retry": {autoRetry: true}, "rotated key": {rotatesKey: true}, "automatic retry and rotated key": {true, true},
	}, func(_ *testing.T, mesh *relaytest.Mesh, current variant) {
		relays, users := mesh.Start(6, "delivery.message_timeout=60s", "epoch.retention=60s", "epoch.message_lifetime=60s")
		sender, recipient, majority := users[5], users[1], relays[:4]
		sender.Deliver(recipient, "probe")
		if current.rotatesKey {
			recipient.RotateKey()
		}
		time.Sleep(8 * time.Second)
		mesh.Partition(majority...)
		number := mesh.PublishNewcomer(majority...)
		for _, relay := range majority {
			relaytest.WaitUntil("the first epoch is dropped", func() bool { return len(relay.GetStatus().HeldEpochs) == 1 })
		}
		sender.Save(client.Message{To: recipient.Handle, Body: "first", AutoRetry: current.autoRetry})
		mesh.Heal()
		for _, relay := range relays {
			relay.WaitForEpoch(number)
		}
		sender.Save(client.Message{To: recipient.Handle, Body: "second"})
		relaytest.WaitWithin(30*time.Second, "the second message arrives", func() bool { return slices.Contains(recipient.ListBodies(), "second") })
	})
}

func TestOnePeersClockMakesNoRelayDropTheEpochOfAWaitingMessage(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"intact disk": false, "empty disk": true}, func(_ *testing.T, mesh *relaytest.Mesh, losesData bool) {
		relays, users := mesh.Start(5)
		sender, recipient := users[1], users[3]
		recipient.Home.Stop()
		sender.Save(client.Message{To: recipient.Handle, Body: "first"})
		mesh.PublishNewcomer()
		time.Sleep(5 * time.Second)
		for _, relay := range mesh.ListRunningRelays() {
			relay.Stop()
		}
		if losesData {
			sender.Home.Data.Wipe()
		}
		relays[0].StepClock(time.Hour)
		for _, relay := range relays {
			relay.Start()
			time.Sleep(time.Second)
			if relay == sender.Home { // its only peer answers meanwhile
				time.Sleep(11 * time.Second)
			}
		}
		sender.Save(client.Message{To: recipient.Handle, Body: "second"})
		time.Sleep(45 * time.Second)
		recipient.ExpectBodies("first", "second")
	})
}

func TestOwnFastClockDropsNoEpochOfAWaitingMessage(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(5)
		sender, recipient := users[1], users[3]
		recipient.Home.Stop()
		sender.Save(client.Message{To: recipient.Handle, Body: "first"})
		mesh.PublishNewcomer()
		time.Sleep(5 * time.Second)
		relaytest.RestartWithClockStep(time.Hour, sender.Home)
		recipient.Home.Restart()
		sender.Save(client.Message{To: recipient.Handle, Body: "second"})
		recipient.WaitForBodiesWithin(45*time.Second, "first", "second")
	})
}
