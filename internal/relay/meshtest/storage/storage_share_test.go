package storage

// Invariant: a dead recipient causes no refusal in other conversations of its senders, or for other accounts of their relay.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const smallLog = "replica.max_log_bytes=200000000"

// sendUntilRefused repeats batch until the relay has refused three in a row, and calls afterBatch after each.
func sendUntilRefused(sender *relaytest.Account, batch []client.Message, afterBatch func()) {
	const maxBatchCount = 200
	for batchCount, refusedCount := 0, 0; refusedCount < 3; batchCount++ {
		if batchCount == maxBatchCount {
			relaytest.Failf("%s has sent %d batches, expected its share to be full", sender, batchCount)
		}
		if refusedCount++; slices.ContainsFunc(sender.TrySendAll(batch...), func(result client.SendResult) bool { return result.Error == nil }) {
			refusedCount = 0
		}
		afterBatch()
	}
}

// deliverAtOnce fails at the first refusal, unlike Account.Deliver.
func deliverAtOnce(sender, recipient *relaytest.Account, body string) {
	id := sender.Send(recipient, body).ID
	relaytest.WaitWithin(8*time.Second, fmt.Sprint("a message from ", sender, " is delivered"), func() bool { return sender.GetMessageStatus(id).State == client.StateDelivered })
}

func waitUntilAllHaveFailed(relay *relaytest.Relay) {
	relaytest.WaitUntil("no message is pending", func() bool { return relay.GetStatus().PendingMessages == 0 })
}

func TestDeadRecipientLeavesItsSendersTheirOtherConversations(t *testing.T) {
	type variant struct {
		accountCount, senderCount int
		probeBody                 string
	}
	relaytest.RunTable(t, map[string]variant{"one sender": {1, 1, relaytest.LargeBody}, "nine senders of 40": {40, 9, "probe"}}, func(_ *testing.T, mesh *relaytest.Mesh, current variant) {
		home := mesh.AddRelay(smallLog, relaytest.ShortMessageTimeout)
		relays, users := mesh.Start(4)
		senders := append(relaytest.AddResidents(mesh, home, current.accountCount-1), users[0])[:current.senderCount]
		relays[2].Stop()
		for _, sender := range senders {
			sendUntilRefused(sender, slices.Repeat([]client.Message{{To: "user2", Body: relaytest.LargeBody}}, 60), sender.AcknowledgeEvents)
		}
		for range 2 { // while the messages wait, and after they have failed
			for _, sender := range senders {
				sender.AcknowledgeEvents()
				deliverAtOnce(sender, users[1], current.probeBody)
			}
			waitUntilAllHaveFailed(home)
		}
	})
}

func TestOutcomeEventsOfFullSharesLeaveOtherAccountsTheirStorage(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		home := mesh.AddRelay("replica.max_log_bytes=50000000", relaytest.MediumMessageTimeout)
		relays, users := mesh.Start(4)
		var batch []client.Message
		for index := range 20 {
			batch = append(batch, client.Message{To: relays[2].CreateAccount(fmt.Sprint("absent", index)).Handle, Body: "hi"})
		}
		senders := relaytest.AddResidents(mesh, home, 9)[:3]
		relays[2].Stop()
		time.Sleep(3 * time.Second)
		for _, sender := range senders {
			sendUntilRefused(sender, slices.Repeat(batch, 100), func() {})
		}
		deliverAtOnce(users[0], users[1], "outbound before the failures")
		deliverAtOnce(users[1], users[0], "inbound before the failures")
		waitUntilAllHaveFailed(home)
		relays[2].Start()
		time.Sleep(20 * time.Second) // for the settlements
		deliverAtOnce(users[0], users[1], "outbound")
		deliverAtOnce(users[1], users[0], "inbound")
	})
}

func TestOneLargeMessageOfEachSmallAccountLeavesOthersTheirStorage(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		home := mesh.AddRelay("replica.max_log_bytes=3000000")
		relays, users := mesh.Start(3)
		senders := relaytest.AddResidents(mesh, home, 200)
		relays[2].Stop()
		time.Sleep(10 * time.Second) // for a failover
		for _, sender := range senders {
			_ = sender.TrySend("user2", relaytest.LargeBody) // it may be refused
		}
		users[0].DeliverAtOnce(users[1], "outbound")
		users[1].DeliverAtOnce(users[0], "inbound")
	})
}
