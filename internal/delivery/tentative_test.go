package delivery_test

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// With these delays a tentative message is logged at loggedAt, and shown at shownAt.
const (
	hopDelay, commitDelay = 40 * time.Millisecond, 80 * time.Millisecond
	loggedAt              = hopDelay + time.Millisecond
	shownAt               = loggedAt + commitDelay + time.Millisecond
)

// enableTentativeMessages restarts all relays, and gives each that is no group a delivery.LocalLog.
func (w *world) enableTentativeMessages() {
	w.hasLocalLogs = true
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
	w.enableTentativeMessages()
	w.runFor(2 * time.Second)
	return w, w.users[0], w.users[1], w.users[2]
}

func dropConfirmations(request forward.Request) bool { return protocol.IsConfirmation(request.Payload) }

// expectBodiesAfter requires that u receives nothing for delay, and then exactly the expected bodies.
func (u *user) expectBodiesAfter(delay time.Duration, expected ...string) {
	u.world.t.Helper()
	u.world.runFor(delay - time.Microsecond)
	u.expectBodies()
	u.world.runFor(time.Microsecond)
	u.expectBodies(expected...)
}

func TestCommitsOfSenderAndRecipientOverlap(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	recipient.expectBodiesAfter(shownAt, sender.sendNumbered(recipient, "m", 5)...)
	w.runFor(2 * time.Second)
	expectEqual(t, "logged messages", recipient.home.getCount("tentative_messages.logged"), 5)
	expectEqual(t, "messages that the first attempt delivered", sender.home.getCount("first_attempts_delivered"), 5)
}

func TestOneConfirmationCoversAllMessagesToOneHome(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	sender.home.homeLink.peer = 1
	bodies := append(sender.sendNumbered(recipient, "a", 3), w.users[3].sendNumbered(recipient, "b", 1)...)
	w.runFor(shownAt)
	expectEqual(t, "number of received messages", len(recipient.readNewEvents()), len(bodies))
	expectEqual(t, "confirmations", sender.home.getCount("confirmations_sent"), 1)
}

func TestMessageWithinOneLogTakesOneCommit(t *testing.T) {
	w, sender, _, _ := newDistantRelays(t)
	sender.send(w.users[3], "local")
	w.users[3].expectBodiesAfter(time.Millisecond+commitDelay, "local")
	expectEqual(t, "requests", w.requestCount, 0)
}

func TestGroupHoldsATentativeMessageInMemoryAndSendsNone(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t, func(w *world) { w.relays[1].isGroup = true })
	sender.send(recipient, "held")
	recipient.expectBodiesAfter(shownAt+commitDelay, "held")
	expectEqual(t, "held messages", recipient.home.getCount("tentative_messages.held"), 1)
	w.runFor(2 * time.Second)
	recipient.send(sender, "ordinary")
	w.runFor(time.Second)
	sender.expectBodies("ordinary")
	expectEqual(t, "confirmations", recipient.home.getCount("confirmations_sent"), 0)
}

func TestSenderThatNeverConfirmsDelaysAMailboxOnce(t *testing.T) {
	w, sender, recipient, other := newDistantRelays(t)
	sender.home.log.isReplicaStalled = true
	unsaved := sender.send(recipient, "first")
	other.send(recipient, "behind")
	recipient.expectBodiesAfter(shownAt+protocol.ConfirmationTimeout, "behind")

	w.runFor(time.Minute)
	sender.home.restart() // which forgets that its commits are late
	expectCode(t, unsaved.err, message.CodeUnavailable)
	w.runFor(time.Second)
	sender.home.log.isReplicaStalled = true
	sender.send(recipient, "second")
	other.send(recipient, "not delayed")
	recipient.expectBodiesAfter(shownAt, "not delayed")
	expectEqual(t, "held messages", recipient.home.getCount("tentative_messages.held"), 1)
	w.runFor(time.Second)
	expectEqual(t, "events in the mailbox", recipient.home.engine.Status().MailboxEvents, 2)
}

func TestRetryFollowsALostConfirmation(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	w.dropRequest = dropConfirmations
	bodies := sender.sendNumbered(recipient, "m", 3)
	recipient.expectBodiesAfter(shownAt+protocol.ConfirmationTimeout+2*hopDelay, bodies...)
	expectEqual(t, "discarded messages", recipient.home.getCount("tentative_discards"), 3)
	expectEqual(t, "duplicates", recipient.home.getCount("packets_rejected.duplicate"), 0)
}

func TestLateConfirmationSavesTheRetry(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	w.captureRequests, w.dropRequest = true, func(forward.Request) bool { return len(w.requests) > 2 }
	bodies := sender.sendNumbered(recipient, "m", 2)
	w.runFor(loggedAt + protocol.ConfirmationTimeout)
	expectEqual(t, "discarded messages", recipient.home.getCount("tentative_discards"), 2)
	for _, confirmation := range w.requests[2:] {
		w.deliverRequest(confirmation)
	}
	w.runFor(time.Millisecond + commitDelay)
	recipient.expectBodies(bodies...)
}

func TestConfirmationThatOvertakesAKeyAgreementSavesTheRetry(t *testing.T) {
	const pairCount = 50 // more than get their keys inline
	w := newWorld(t, 1, 2, 2*pairCount, nil)
	w.latency, w.replicaDelay = hopDelay, commitDelay
	w.enableTentativeMessages()
	w.runFor(2 * time.Second)
	w.relays[1].offloadDelay = 2 * commitDelay
	for index := 0; index < len(w.users); index += 2 {
		w.users[index].send(w.users[index+1], "a")
	}
	w.runFor(2 * time.Second)
	expectEqual(t, "messages that the first attempt delivered", w.relays[0].getCount("first_attempts_delivered"), pairCount)
	expectEqual(t, "discarded messages", w.relays[1].getCount("tentative_discards"), 0)
}

func TestMessageIsHiddenUntilItsConfirmationIsSynced(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	sender.send(recipient, "m")
	w.runFor(loggedAt + commitDelay/2)
	recipient.home.log.isDiskStalled = true
	w.runFor(protocol.ConfirmationTimeout)
	recipient.expectBodies()
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), 0)
	recipient.home.log.isDiskStalled = false
	recipient.home.log.ScheduleSync()
	recipient.expectBodiesAfter(time.Millisecond, "m")
}

func TestReceiptWaitsWhileATentativeMessageHidesItsMessage(t *testing.T) {
	w, sender, recipient, other := newDistantRelays(t, func(w *world) { w.relays[2].isGroup = true })
	other.send(recipient, "ordinary")
	w.runFor(commitDelay - 10*time.Millisecond)
	sender.home.log.isReplicaStalled = true
	sender.send(recipient, "unconfirmed")
	recipient.expectBodiesAfter(shownAt+protocol.ConfirmationTimeout, "ordinary")
	expectEqual(t, "delivered messages", other.home.getCount("messages_delivered"), 0)
	w.runFor(hopDelay)
	expectEqual(t, "delivered messages", other.home.getCount("messages_delivered"), 1)
}

func TestRetryThatOvertakesTheConfirmationAddsNoCopy(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	w.captureRequests, w.dropRequest = true, dropConfirmations
	sender.send(recipient, "m")
	w.runFor(time.Millisecond + commitDelay)
	confirmation := w.requests[1]
	sender.home.restart()
	w.runFor(2 * hopDelay)
	expectEqual(t, "discarded messages", recipient.home.getCount("tentative_discards"), 1)
	w.deliverRequest(confirmation)
	w.runFor(time.Second)
	recipient.expectBodies("m")
}

func TestCongestionAndLateCommitsStopTentativeMessages(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	sender.home.congestion = 2
	sender.home.log.isReplicaStalled = true
	sender.send(recipient, "congested")
	w.runFor(protocol.ConfirmationTimeout)
	sender.home.congestion = 0
	sender.send(recipient, "behind a late commit")
	w.runFor(protocol.ConfirmationTimeout)
	expectEqual(t, "requests before the commit", w.requestCount, 0)
	sender.home.log.resumeReplica()
	w.runFor(time.Second)
	recipient.expectBodies("congested", "behind a late commit")
}

func TestSenderWithADistantReplicaForwardsLater(t *testing.T) {
	const distantDelay = 2 * protocol.ConfirmationTimeout
	_, sender, recipient, _ := newDistantRelays(t, func(w *world) { w.replicaDelay = distantDelay })
	sender.send(recipient, "m")
	recipient.expectBodiesAfter(shownAt+2*(distantDelay-commitDelay)+commitDelay-protocol.ConfirmationTimeout/2, "m")
	expectEqual(t, "discarded messages", recipient.home.getCount("tentative_discards"), 0)
}

// Whenever the recipient stops, a later read shows what an earlier one did, and the message once if its sender saves it.
func TestRecipientStopsAtEveryStepOfATentativeMessage(t *testing.T) {
	for _, fault := range []string{"crash", "lost disk", "follower", "crash and unsaved send"} {
		for _, delay := range []time.Duration{loggedAt, loggedAt + time.Millisecond, shownAt - time.Millisecond, shownAt, shownAt + hopDelay, shownAt + protocol.ConfirmationTimeout} {
			t.Run(fault+","+delay.String(), func(t *testing.T) {
				w, sender, recipient, other := newDistantRelays(t, func(w *world) { w.hasFollowers = fault == "follower" })
				isSaved := fault != "crash and unsaved send"
				sender.home.log.isReplicaStalled = !isSaved
				sender.send(recipient, "m")
				other.send(recipient, "behind")
				w.runFor(delay)
				recipient.readNewEvents()
				if log := &recipient.home.log; fault != "lost disk" && fault != "follower" {
					log.committed = log.synced
				}
				recipient.home.restart()
				sender.home.restart()
				recipient.readNewEvents()
				recipient.home.restart() // loses the resolutions
				w.runFor(5 * time.Second)
				recipient.readNewEvents()
				recipient.checkSecondRead()
				counts := map[string]int{}
				for _, event := range recipient.events {
					counts[string(event.Body)]++
				}
				expectEqual(t, "presence of the message", counts["m"] == 1, isSaved && delay >= commitDelay)
				expectBetween(t, "copies", max(counts["m"], counts["behind"]), 0, 1)
			})
		}
	}
}

func TestExportOmitsATentativeMessage(t *testing.T) {
	w, sender, recipient, other := newDistantRelays(t)
	sender.home.log.isReplicaStalled = true
	sender.send(recipient, "unsaved")
	w.runFor(loggedAt)
	recipient.moveTo(other.home)
	w.runFor(time.Second)
	recipient.expectBodies()
	sender.home.log.resumeReplica()
	w.runFor(2 * time.Second)
	recipient.expectBodies("unsaved")
}

func TestLateTailOmitsADiscardedMessage(t *testing.T) {
	w, sender, recipient, other := newDistantRelays(t)
	lossStart := recipient.home.log.end
	sender.home.log.isReplicaStalled = true
	sender.send(recipient, "unsaved")
	other.send(recipient, "saved")
	w.runFor(2 * time.Second)
	sender.home.restart()
	tail := recipient.home.loseTail(lossStart)
	recipient.home.receiveLateTail(tail)
	w.runFor(2 * time.Second)
	recipient.reissueToken()
	recipient.expectBodies("saved")
}

func TestRetryOfALoggedMessageIsNoSecondCopy(t *testing.T) {
	w, sender, recipient, _ := newDistantRelays(t)
	w.captureRequests, w.dropRequest = true, dropConfirmations
	first := sender.send(recipient, "first")
	sender.send(recipient, "second")
	w.runFor(commitDelay + 2*time.Millisecond)
	confirmations := slices.Clone(w.requests[2:])
	w.dropRequest = nil
	sender.home.engine.Cancel(w.now, sender.session, first.ID, w.check)
	w.runFor(commitDelay / 2)
	sender.retry(first.ID) // it leaves with the cancellation's commit, before its own
	w.runFor(commitDelay/2 + hopDelay + 5*time.Millisecond)
	expectEqual(t, "tentative messages", recipient.home.getCount("tentative_messages.logged")+recipient.home.getCount("tentative_messages.held"), 3)
	for _, confirmation := range confirmations {
		w.deliverRequest(confirmation)
	}
	w.runFor(5 * time.Second)
	recipient.expectBodies("first", "second")
}
