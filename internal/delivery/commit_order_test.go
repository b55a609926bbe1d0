package delivery_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// With these delays a message is saved at savedAt, logged by its recipient at loggedAt, and shown at shownAt.
const (
	hopDelay, commitDelay = 40 * time.Millisecond, 80 * time.Millisecond
	savedAt               = time.Millisecond + commitDelay
	loggedAt              = savedAt + hopDelay
	shownAt               = loggedAt + savedAt
)

// restartRelays makes the relays use the world's present settings.
func (w *world) restartRelays() {
	for _, relay := range w.relays {
		relay.restart()
	}
}

// newDistantRelays returns three users on a relay each, and a fourth on the first relay.
func newDistantRelays(t *testing.T, options ...func(*world)) (w *world, sender, recipient, other *user) {
	w = newWorld(t, 1, 3, 4, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	w.latency, w.replicaDelay = hopDelay, commitDelay
	for _, applyOption := range options {
		applyOption(w)
	}
	w.restartRelays()
	w.runFor(2 * time.Second)
	return w, w.users[0], w.users[1], w.users[2]
}

// expectBodiesAfter requires that u receives nothing for delay, and then exactly the expected bodies.
func (u *user) expectBodiesAfter(delay time.Duration, expected ...string) {
	u.world.t.Helper()
	u.world.runFor(delay - time.Microsecond)
	u.expectBodies()
	u.world.runFor(time.Microsecond)
	u.expectBodies(expected...)
}

func TestMessageLeavesAfterItsCommit(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	bodies := sender.sendNumbered(recipient, "m", 5)
	w.runFor(savedAt - time.Microsecond)
	expectEqual(t, "requests before the commit", w.requestCount, 0)
	recipient.expectBodiesAfter(shownAt-savedAt+time.Microsecond, bodies...)
	w.runFor(2 * time.Second)
	expectEqual(t, "messages that the first attempt delivered", sender.home.getCount("first_attempts_delivered"), 5)
}

func TestMessageWithinOneLogTakesOneCommit(t *testing.T) {
	w, sender, _, _ := newDistantRelays(t)
	sender.send(w.users[3], "local")
	w.users[3].expectBodiesAfter(savedAt, "local")
	expectEqual(t, "requests", w.requestCount, 0)
}

// Whenever the recipient stops, a later read shows what an earlier one did, and the message once if its sender saves it.
func TestRecipientStopsAtEveryStepOfAMessage(t *testing.T) {
	for _, fault := range []string{"crash", "lost disk", "follower", "crash and unsaved send", "lost disk and unsaved send"} {
		for _, delay := range []time.Duration{hopDelay + time.Millisecond, savedAt, loggedAt, loggedAt + time.Millisecond, shownAt - time.Millisecond, shownAt, shownAt + hopDelay, time.Second} {
			t.Run(fault+","+delay.String(), func(t *testing.T) {
				w, sender, recipient, other := newDistantRelays(t, func(w *world) { w.hasFollowers = fault == "follower" })
				isSaved := fault != "crash and unsaved send" && fault != "lost disk and unsaved send"
				sender.home.log.isReplicaStalled = !isSaved
				sender.send(recipient, "m")
				other.send(recipient, "behind")
				w.runFor(delay)
				recipient.readNewEvents()
				if log := &recipient.home.log; fault == "crash" || fault == "crash and unsaved send" {
					log.committed = log.end
				}
				recipient.home.restart()
				sender.home.restart()
				recipient.readNewEvents()
				recipient.home.restart()
				w.runFor(5 * time.Second)
				recipient.readNewEvents()
				recipient.checkSecondRead()
				counts := map[string]int{}
				for _, event := range recipient.events {
					counts[string(event.Body)]++
				}
				expectEqual(t, "presence of the message", counts["m"] == 1, isSaved && delay >= savedAt)
				expectBetween(t, "copies", max(counts["m"], counts["behind"]), 0, 1)
			})
		}
	}
}

// makeTentative returns request, which is sender's attempt, as an earlier release sends it before its commit.
func (w *world) makeTentative(request capturedRequest, sender, recipient *user) capturedRequest {
	senderIndex, sealed, err := sealing.ParseRequest(request.Payload)
	w.check(err)
	key := sealing.Pair{Local: sender.account.Key, Remote: recipient.account.Key.Public()}.DeriveKey()
	sealer, binding := sealing.NewSealer(rand.NewChaCha8([32]byte{})), sealing.Binding{Epoch: request.Epoch.Tag, Sender: senderIndex, Recipient: request.Target}
	plaintext, err := sealer.OpenRequest(key, binding, sealed)
	w.check(err)
	var decoded protocol.Request
	w.check(decoded.Decode(plaintext, request.Epoch.Number, request.Epoch))
	decoded.Message.Nonce = 1
	request.Payload = sealer.SealRequest(key, binding, decoded.Message.Append(nil))
	return request
}

func TestTentativeAttemptOfAnEarlierReleaseIsOnlyAnswered(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	w.captureRequests, w.dropRequest = true, func(forward.Request) bool { return true }
	sender.send(recipient, "m")
	w.runFor(loggedAt)
	w.dropRequest = nil
	logEnd, confirmation := recipient.home.log.end, w.requests[0]
	w.deliverRequest(w.makeTentative(w.requests[0], sender, recipient))
	confirmation.Payload = []byte{0, 1, 0, 0, 0, 0, 0, 0, 0}
	w.deliverRequest(confirmation)
	w.runFor(hopDelay)
	expectEqual(t, "end of the recipient's log", recipient.home.log.end, logEnd)
	expectEqual(t, "discarded attempts", recipient.home.getCount("tentative_discards"), 1)
	expectEqual(t, "malformed requests", recipient.home.getCount("packets_rejected.malformed"), 0)
	recipient.expectBodiesAfter(shownAt-savedAt, "m")
}

// logTentatively changes the uncommitted messages at the end of the log to those of an earlier release, and returns their stamps.
func (r *testRelay) logTentatively() (stamps []protocol.Sequence) {
	for index, logged := range r.log.records {
		var stored record.Record
		if r.world.check(stored.Decode(logged.data)); logged.position >= r.log.committed && stored.Kind == record.KindEvent && stored.Event.Type == record.TypeMessage {
			stored.Event.Roles, stored.Event.IsTentative = record.RoleMailbox, true
			r.log.records[index].data, stamps = stored.Append(nil), append(stamps, stored.Event.Stamp)
		}
	}
	r.log.committed = r.log.end
	return stamps
}

func TestRestoreConfirmsTheTentativeMessagesOfAnEarlierRelease(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	bodies := sender.sendNumbered(recipient, "m", 2)
	w.runFor(loggedAt + time.Millisecond)
	expectEqual(t, "tentative messages", len(recipient.home.logTentatively()), 2)
	recipient.home.log.restoreGeneration = recipient.home.log.generation + 1
	recipient.home.restart()
	recipient.expectBodies(bodies...)
	recipient.home.restart() // loses the confirmations
	w.runFor(time.Minute)
	recipient.expectBodies()
	recipient.checkSecondRead()
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), 2)
}

// The sender has lost the message and its idempotency key, so only the recipient can recognize the repetition.
func TestUnsavedSendThatARestoreConfirmsIsSeenOnce(t *testing.T) {
	for name, repeatsEarly := range map[string]bool{"repeated before the restore": true, "repeated after it": false} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient, _ := newDistantRelays(t)
			submitPayment := func() {
				w.check(sender.submit(&message.Submission{To: recipient.handle, IdempotencyKey: "key", Content: message.Content{Body: []byte("payment")}}).err)
			}
			lossStart := sender.home.log.end
			submitPayment()
			w.runFor(loggedAt + time.Millisecond)
			expectEqual(t, "tentative messages", len(recipient.home.logTentatively()), 1)
			recipient.home.crash()
			sender.home.log.committed = lossStart
			if sender.home.restart(); repeatsEarly {
				submitPayment()
			}
			w.runFor(3 * time.Minute)
			recipient.home.log.restoreGeneration = recipient.home.log.generation + 1
			recipient.home.restart()
			submitPayment()
			sender.send(recipient, "later")
			w.runFor(time.Minute)
			recipient.expectBodies("payment", "later")
			expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), 2)
		})
	}
}

func TestIntactStartDiscardsTheTentativeMessagesOfAnEarlierRelease(t *testing.T) {
	w, sender, recipient, other := newDistantRelays(t)
	sender.send(recipient, "unsaved")
	sender.send(recipient, "behind")
	w.runFor(loggedAt + time.Millisecond)
	sender.home.crash()
	expectEqual(t, "tentative messages", len(recipient.home.logTentatively()), 2)
	var stored record.Record // becomes a committed message of other, with the last body
	w.check(stored.Decode(recipient.home.log.records[len(recipient.home.log.records)-1].data))
	stored.Event.Peer, stored.Event.Roles, stored.Event.IsTentative = other.account.ID, record.RoleMailbox|record.RoleState, false
	stored.Event.Stamp.Counter++
	recipient.home.log.AppendSimilar(w.now, stored.Append(nil), true, 0)
	recipient.home.log.committed = recipient.home.log.end
	recipient.home.restart()
	recipient.expectBodiesAfter(savedAt, "behind")
	recipient.checkSecondRead()
}

func TestLateTailOfAnEarlierReleaseAddsItsTentativeMessageUnlessDiscarded(t *testing.T) {
	w, sender, recipient, other := newDistantRelays(t)
	lossStart := recipient.home.log.end
	sender.send(recipient, "discarded")
	w.runFor(time.Millisecond)
	other.send(recipient, "unresolved")
	w.runFor(loggedAt + time.Millisecond)
	sender.home.crash()
	other.home.crash()
	discard := record.Record{Kind: record.KindDiscard, Account: recipient.account.ID, Stamp: recipient.home.logTentatively()[0]}
	recipient.home.log.AppendSimilar(w.now, discard.Append(nil), true, 0)
	recipient.home.log.committed = recipient.home.log.end
	recipient.home.receiveLateTail(recipient.home.loseTail(lossStart))
	w.runFor(2 * time.Second)
	recipient.reissueToken()
	recipient.expectBodies("unresolved")
}
