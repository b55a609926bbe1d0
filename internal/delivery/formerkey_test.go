package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestMessagesForADeletedKeyDoNotBlockThePair(t *testing.T) {
	for newHome := range 3 { // the sender's relay, the former home, another
		t.Run(fmt.Sprint(newHome), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			recipient.deleteAccount()
			sender.send(recipient, "plain")
			w.runFor(30 * time.Second) // from then on, only the oldest message is transmitted
			sender.sendWithAutoRetry(recipient, "retried")
			w.runFor(time.Minute)
			recipient.createAgain(w.relays[newHome])
			sender.send(recipient, "new")
			w.runFor(10 * time.Second)
			recipient.expectBodies("retried", "new")
			for _, event := range sender.readNewEvents() {
				if event.Type == message.EventFailed {
					expectEqual(t, "reason", event.Reason, "key_unusable")
				}
			}
			expectEqual(t, "failure notices", sender.home.getCount("messages_failed"), 2)
		})
	}
}

// The key is deleted between its answer to the ping and the transmission, so its sender cannot rule out a lost receipt.
func TestTransmittedRetryForADeletedKeyDoesNotBlockThePair(t *testing.T) {
	for newHome := range 3 { // the sender's relay, the former home, another
		t.Run(fmt.Sprint(newHome), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			retried := sender.sendWithLostReceipts(recipient, "retried")
			recipient.deleteAccount()
			w.dropReplies = false
			sender.send(recipient, "plain")
			w.runFor(time.Minute)
			recipient.createAgain(w.relays[newHome])
			sender.send(recipient, "new")
			w.runFor(10 * time.Second)
			recipient.expectBodies("new")
			sender.expectEvents("sent retried", "sent plain", "sent new",
				"failed key_unusable unknown", "failed key_unusable unknown", "failed forgotten unknown", "settled forgotten unknown", "delivered")
			status := sender.getStatus(retried.ID)
			expectEqual(t, "reason", status.Reason, "forgotten")
			expectEqual(t, "retry_until", status.RetryUntil, time.Time{})
		})
	}
}

func TestAutomaticRetryAddsNoCopyToARecipientThatWasCreatedAgain(t *testing.T) {
	for _, newHome := range []int{0, 2} { // the former home would still know the pair
		t.Run(fmt.Sprint(newHome), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			received := sender.sendWithLostReceipts(recipient, "received")
			w.runFor(30 * time.Second)
			recipient.expectBodies("received")
			recipient.deleteAccount()
			w.dropReplies = false
			sender.sendWithAutoRetry(recipient, "not transmitted")
			w.runFor(10 * time.Minute)
			recipient.createAgain(w.relays[newHome])
			w.runFor(time.Minute)
			recipient.expectBodies("not transmitted")
			status := sender.getStatus(received.ID)
			expectEqual(t, "reason", status.Reason, "forgotten")
			expectEqual(t, "outcome", status.Outcome, message.OutcomeUnknown)
			expectEqual(t, "retry_until", status.RetryUntil, time.Time{})
		})
	}
}

func TestRestartOfTheSenderAddsNoCopyToARecipientThatWasCreatedAgain(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.sendWithLostReceipts(recipient, "first", "second")
	w.runFor(30 * time.Second)
	recipient.expectBodies("first", "second")
	recipient.deleteAccount()
	w.dropReplies = false
	sender.home.crash()
	w.runFor(10 * time.Minute)
	recipient.createAgain(w.relays[2])
	sender.home.start()
	sender.send(recipient, "new")
	w.runFor(time.Minute)
	recipient.expectBodies("new")
}

func TestOverdueBacklogDrainsAfterAKeyRotation(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	var bodies []string
	for number := range 200 {
		bodies = append(bodies, fmt.Sprint(number))
		sender.sendWithAutoRetry(recipient, bodies[number])
		w.runFor(time.Second)
	}
	w.runFor(10 * time.Minute)
	recipient.rotateKey()
	recipient.home.isCutOff = false
	w.runFor(30 * time.Second)
	recipient.expectBodies(bodies...)
}

func TestMessageForARotatedKeyWaitsUntilItsDeadline(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropReplies = true
	sender.send(recipient, "old")
	recipient.rotateKey()
	sender.send(recipient, "new")
	w.runFor(4 * time.Minute)
	w.dropReplies = false
	w.runFor(10 * time.Second)
	recipient.expectBodies("old", "new")
	sender.expectEvents("sent old", "sent new", "delivered", "delivered")
}

// sendFromFormerHome makes a relay that has kept the account's key send under the highest move counter.
func (u *user) sendFromFormerHome(former *testRelay, to *user) {
	forger := *u
	forger.home, forger.account.MoveCounter = former, protocol.MaxMoveCounter
	former.engine.Accounts.AddAccount(u.world.now, forger.account, []message.TokenHash{forger.session.Token})
	forger.deliverEach(to, "forged", "forged again")
	to.expectBodies("forged", "forged again")
}

func TestRotatedKeyUndoesAForgedWatermark(t *testing.T) {
	for _, compactionSlack := range []int64{256, 1 << 20} {
		t.Run(fmt.Sprint(compactionSlack), func(t *testing.T) {
			w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = compactionSlack })
			w.captureRequests = true
			sender.deliverEach(recipient, "before")
			recipient.expectBodies("before")
			sender.sendFromFormerHome(w.relays[2], recipient)
			sender.deliverEach(recipient, "with the shared key")
			sender.expectEvents("sent before", "delivered", "sent with the shared key", "failed forgotten unknown")

			sender.rotateKey()
			w.removeOldestEpoch()
			for round := range 3 {
				bodies := sender.sendNumbered(recipient, fmt.Sprint(round), 3)
				w.runFor(2 * time.Second)
				recipient.home.restart()
				for _, replayed := range w.requests {
					w.deliverRequest(replayed)
				}
				w.runFor(time.Second)
				recipient.expectBodies(bodies...)
				recipient.acknowledge()
			}
			expectEqual(t, "failure notices", sender.home.getCount("messages_failed"), 1)
		})
	}
}
