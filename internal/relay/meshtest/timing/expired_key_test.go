package timing

// Invariant: only a repetition counts as one. Once an idempotency key has expired, a send with it is a new message, which arrives or fails with a notice.

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

var shortRetention = []string{"delivery.message_timeout=10s", "delivery.retention=20s"}

func TestExpiredKeyIsANewMessageAfterARestart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4, shortRetention...)
		sender, recipient := users[1], users[2]
		first := relaytest.DeliverWithKey(sender, recipient, "on")
		relaytest.DeliverWithKey(sender, recipient, "off")
		sender.Deliver(recipient, "other")
		relaytest.ExpireKey(t, sender, first.ID)
		time.Sleep(time.Minute) // the recipient keeps an ID that much longer
		sender.Home.Restart()
		relaytest.ExpireKey(t, sender, first.ID)
		relaytest.DeliverWithKey(sender, recipient, "on")
		sender.Deliver(recipient, "last")
		recipient.ExpectBodies("on", "off", "other", "on", "last")
	})
}

func TestPeriodicKeyArrivesEachTimeAfterARestart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4, shortRetention...)
		sender, recipient := users[1], users[2]
		id := relaytest.DeliverWithKey(sender, recipient, "heartbeat").ID
		sender.Home.Restart()
		for start, copyCount := time.Now(), 2; time.Since(start) < 200*time.Second; copyCount++ {
			relaytest.ExpireKey(t, sender, id)
			relaytest.DeliverWithKey(sender, recipient, "heartbeat")
			relaytest.ExpectCopyCount(recipient, "heartbeat", copyCount)
		}
	})
}

func TestRestartDoesNotReviveAnExpiredFailure(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4, shortRetention...)
		sender, recipient := users[1], users[2]
		invoice := client.Message{To: recipient.Handle, Body: "invoice", IdempotencyKey: "invoice"}
		recipient.Home.Stop()
		id := sender.Save(invoice).ID
		sender.WaitForOutcome(id)
		recipient.Home.Restart()
		expectSettlement(sender.WaitForFinalOutcome(id))
		relaytest.ExpireKey(t, sender, id)
		sender.Home.Restart()
		sender.Save(invoice)
		recipient.WaitForBodies("invoice")
	})
}

func TestKeyWithOtherContentOfEqualChecksumIsRefused(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		sendFrame := func(payload string) error { // all frames that end with their CRC-32 have one CRC-32
			frame := binary.LittleEndian.AppendUint32([]byte(payload), crc32.ChecksumIEEE([]byte(payload)))
			sender := mesh.AddDevice().NewClient(users[0]) // a client that has pinned the recipient gets a conflict anyway
			return relaytest.GetError(sender.SendOnce(t.Context(), client.Message{To: "user1", BinaryBody: frame, IdempotencyKey: "key"}))
		}
		relaytest.Check(sendFrame("transfer 100 to alice"))
		relaytest.ExpectRefusal(sendFrame("transfer 990 to carol"), client.CodeConflict)
	})
}
