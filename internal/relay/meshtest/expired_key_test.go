package meshtest

// Invariant: only a repetition counts as one. Once an idempotency key has expired, a send with it is a new message, which arrives or fails with a notice.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

var shortRetention = []string{"delivery.message_timeout=10s", "delivery.retention=20s"}

// expireKey sends other messages until the relay has forgotten the message id, because keys expire by whole chunks.
func expireKey(t *testing.T, sender *relaytest.Account, id string) {
	filler := slices.Repeat([]client.Message{{To: sender.Handle, Body: "filler"}}, 8)
	relaytest.WaitWithin(3*time.Minute, "the key has expired", func() bool {
		sender.TrySendAll(filler...)
		return relaytest.GetRefusal(relaytest.GetError(sender.API().GetMessageStatus(t.Context(), id))).Code == client.CodeNotFound
	})
}

func deliverWithKey(sender, recipient *relaytest.Account, key string) client.Saved {
	saved := sender.Save(client.Message{To: recipient.Handle, Body: key, IdempotencyKey: key})
	sender.WaitForState(saved.ID, client.StateDelivered)
	return saved
}

func TestExpiredKeyIsANewMessageAfterARestart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4, shortRetention...)
		sender, recipient := users[1], users[2]
		first := deliverWithKey(sender, recipient, "on")
		deliverWithKey(sender, recipient, "off")
		sender.Deliver(recipient, "other")
		expireKey(t, sender, first.ID)
		time.Sleep(time.Minute) // the recipient keeps an ID that much longer
		sender.Home.Restart()
		expireKey(t, sender, first.ID)
		deliverWithKey(sender, recipient, "on")
		sender.Deliver(recipient, "last")
		recipient.ExpectBodies("on", "off", "other", "on", "last")
	})
}

func TestPeriodicKeyArrivesEachTimeAfterARestart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4, shortRetention...)
		sender, recipient := users[1], users[2]
		id := deliverWithKey(sender, recipient, "heartbeat").ID
		sender.Home.Restart()
		for start, copyCount := time.Now(), 2; time.Since(start) < 200*time.Second; copyCount++ {
			expireKey(t, sender, id)
			deliverWithKey(sender, recipient, "heartbeat")
			expectCopyCount(recipient, "heartbeat", copyCount)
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
		expireKey(t, sender, id)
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
