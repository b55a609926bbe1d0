package delivery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

func (u *user) sendWithAutoRetry(to *user, body string) *result {
	return u.submit(&message.Submission{To: to.handle, IdempotencyKey: body[:min(len(body), 32)], AutoRetry: true, Content: message.Content{Body: []byte(body)}})
}

// sendWithLostReceipts sends bodies with auto-retry, and sets dropReplies between the answer to the ping and the receipts.
func (u *user) sendWithLostReceipts(to *user, bodies ...string) (last *result) {
	w := u.world
	attemptCount := u.home.getCount("attempts.first")
	for _, body := range bodies {
		last = u.sendWithAutoRetry(to, body)
	}
	for end := w.now.Add(time.Second); w.now < end && u.home.getCount("attempts.first") == attemptCount; {
		w.runFor(time.Millisecond)
	}
	w.dropReplies = true
	return last
}

// runWithEpochs runs the world with a new epoch every 10 minutes, of which relays hold two.
func (w *world) runWithEpochs(duration time.Duration) {
	for range duration / (10 * time.Minute) {
		next := *w.epochs[len(w.epochs)-1]
		next.Number, next.Tag = next.Number+1, next.Tag+1
		w.activateEpoch(&next)
		if len(w.epochs) > 2 {
			w.removeOldestEpoch()
		}
		w.runFor(10 * time.Minute)
	}
}

func TestAutoRetryDeliversOnceAndInOrderAfterANight(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	first := sender.sendWithLostReceipts(recipient, "arrived")
	w.runFor(time.Second)
	recipient.home.crash()
	w.dropReplies = false
	sender.send(recipient, "plain")
	sender.sendWithAutoRetry(recipient, "second")
	w.runFor(270 * time.Second)
	events := sender.readNewEvents()
	expectEqual(t, "end of the retries in the notice", events[3].RetryUntil, first.Deadline.Add(7*24*time.Hour))
	expectEqual(t, "state and outcome", fmt.Sprint(sender.getStatus(first.ID).State, sender.getStatus(first.ID).Outcome), "failedunknown")
	status := sender.home.engine.Status()
	expectEqual(t, "pending and overdue messages", [2]int{status.PendingMessages, status.OverdueMessages}, [2]int{0, 2})

	sender.acknowledge()
	w.runWithEpochs(4 * time.Hour)
	sender.home.restart()
	sender.moveTo(w.relays[2])
	w.runWithEpochs(4 * time.Hour)
	sender.send(recipient, "in the morning")
	recipient.home.start()
	w.runFor(2 * time.Minute)
	recipient.expectBodies("arrived", "second", "in the morning")
	expectEqual(t, "state", sender.getStatus(first.ID).State, message.StateDelivered)
	expectEqual(t, "overdue messages", sender.home.engine.Status().OverdueMessages, 0)
}

func TestOnlyThePresentHomeCountsAnOverdueMessage(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	formerHome := sender.home
	recipient.home.crash()
	sender.sendWithAutoRetry(recipient, "overdue")
	w.runFor(5 * time.Minute)
	expectEqual(t, "overdue messages before the move", formerHome.engine.Status().OverdueMessages, 1)
	sender.moveTo(w.relays[2])
	for range 2 {
		expectEqual(t, "overdue messages of the former and the present home", [2]int{formerHome.engine.Status().OverdueMessages, sender.home.engine.Status().OverdueMessages}, [2]int{0, 1})
		formerHome.restart()
	}
	formerHome.discardExport(sender.account.ID)
	expectEqual(t, "overdue messages after the discard", formerHome.engine.Status().OverdueMessages, 0)
}

func TestLaterMessageCannotBarAnOverdueOne(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.crash()
	sender.sendWithAutoRetry(recipient, "a")
	sender.sendNumbered(recipient, "plain", 3)
	w.runFor(10 * time.Minute)
	sender.readNewEvents()
	recipient.home.start()
	w.runFor(10 * time.Minute)
	recipient.expectBodies("a")
	sender.expectEvents("settled yes", "settled no", "settled no", "settled no")
}

func TestRecipientRemembersAnAutoRetryWhileItsSenderIsOffline(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	other := w.users[3]
	sender.sendWithLostReceipts(recipient, "arrived")
	w.runFor(time.Second)
	recipient.home.isCutOff, w.dropReplies = true, false
	other.sendWithAutoRetry(recipient, "waited")
	w.runFor(time.Second)
	sender.home.crash()
	recipient.home.isCutOff = false
	recipient.expectBodies("arrived")
	for hour, trigger := range []*user{w.users[2], w.users[5], w.users[4], recipient} { // each new pair drops the idle ones
		w.runWithEpochs(2 * time.Hour)
		trigger.deliverEach(recipient, fmt.Sprint(hour))
		recipient.expectBodies(fmt.Sprint(hour))
		recipient.acknowledge()
	}
	sender.home.start()
	w.runFor(time.Minute)
	recipient.expectBodies("waited")
	sender.expectEvents("sent arrived", "failed no_answer unknown", "settled yes")
}

func TestAutoRetryEndsWhenCancelledOrAfterItsPeriod(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.AutoRetryPeriod.Duration = time.Hour })
	sender.home.setBootID(1)
	recipient.home.crash()
	sender.sendWithAutoRetry(recipient, "expired")
	w.runFor(30 * time.Minute)
	sender.sendWithAutoRetry(recipient, "kept")
	cancelled := sender.sendWithAutoRetry(recipient, "cancelled")
	w.runFor(10 * time.Minute)
	sender.readNewEvents()
	for range 2 {
		w.check(w.await(func(done func(error)) { sender.home.engine.Cancel(w.now, sender.session, cancelled.ID, done) }))
	}
	sender.home.restart()
	w.runFor(25 * time.Minute)
	sender.expectEvents("failed cancelled no", "failed no_route unknown")
	recipient.home.start()
	w.runFor(10 * time.Minute)
	recipient.expectBodies("kept")
	sender.expectEvents("settled no", "settled yes")
}

// Until its commit, a restart would undo the cancellation and resume the automatic retries.
func TestCancelledMessageHasRetryUntilOnlyWhileItsCancellationIsUncommitted(t *testing.T) {
	for _, hasAutoRetry := range []bool{false, true} {
		w, sender, recipient := newPair(t, nil)
		home, send := sender.home, sender.send
		if hasAutoRetry {
			send = sender.sendWithAutoRetry
		}
		saved := send(recipient, "cancelled")
		for home.getCount("attempts.first") == 0 { // with auto_retry, a ping precedes it
			w.runFor(time.Millisecond)
		}
		recipient.home.isCutOff = true
		expectStatus := func(phase string, outcome message.Outcome, hasRetryUntil bool) {
			t.Helper()
			status := sender.getStatus(saved.ID)
			expectEqual(t, "outcome "+phase, status.Outcome, outcome)
			expectEqual(t, "presence of retry_until "+phase, !status.RetryUntil.IsZero(), hasRetryUntil)
		}
		w.runFor(time.Second)
		home.log.isReplicaStalled = true
		home.engine.Cancel(w.now, sender.session, saved.ID, func(error) {})
		w.runFor(time.Second)
		expectStatus("before the cancellation's commit", message.OutcomeUnknown, hasAutoRetry)
		home.log.resumeReplica()
		w.runFor(time.Second)
		expectStatus("after the cancellation's commit", message.OutcomeUnknown, false)
		home.log.isReplicaStalled, recipient.home.isCutOff = true, false
		w.runFor(time.Minute)
		expectStatus("before the settlement's commit", message.OutcomeUnknown, false)
		home.log.resumeReplica()
		w.runFor(time.Second)
		expectStatus("after the settlement's commit", message.OutcomeNo, false)
	}
}

func TestOverdueMessagesLeaveSpaceForOthers(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.TotalMailboxBytes, limits.PendingMessages = 8<<20, 400 })
	recipient.home.crash()
	savedCount := 0
	for round := range 40 {
		for index := range 100 {
			if sender.sendWithAutoRetry(recipient, fmt.Sprint(round, index, strings.Repeat("x", 400))).err == nil {
				savedCount++
			}
		}
		w.runFor(5 * time.Minute)
		sender.readNewEvents()
		sender.acknowledge()
	}
	// A third of the shared 6 MiB. Each message is also charged for the two events that may still follow.
	expectBetween(t, "saved messages", savedCount, 700, 950)
	expectBetween(t, "stored bytes", sender.home.engine.GetStoredBytes(sender.account.ID), 1_700_000, 2_300_000)
	sender.deliverEach(w.users[2], "plain")
	w.users[2].expectBodies("plain")
}

func TestOldRecordsAreLoadedBeforeTheyAreRead(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 4 << 10 })
	log := &sender.home.log
	log.loaded = map[store.Position]bool{}
	recipient.home.crash()
	bodies := sender.sendNumbered(recipient, "waits", 200)
	for round := 0; log.start < 100<<10; round++ { // compaction copies the messages and their sent events
		w.users[3].sendNumbered(w.users[2], fmt.Sprint(round, "."), 5)
		w.runFor(time.Second)              // so that the outage ends well before the messages' deadline
		coldReadCount := log.coldReadCount // an API stream would load these itself
		w.users[3].readNewEvents()
		w.users[3].acknowledge()
		log.coldReadCount = coldReadCount
	}
	recipient.home.start()
	w.runFor(time.Minute)
	recipient.expectBodies(bodies...)
	sender.exportPieces()
	expectEqual(t, "reads that waited for the disk", log.coldReadCount, 0)
}

func TestAutoRetriesAreSpacedButDelayNoNewMessage(t *testing.T) {
	const count, perSecond = 30_000, 12_500
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.StrangerMessages = count })
	recipient.home.crash()
	for number := range count {
		w.check(sender.sendWithAutoRetry(recipient, fmt.Sprint(number)).err)
		if number%100 == 0 {
			w.runFor(100 * time.Millisecond)
		}
	}
	w.runFor(5 * time.Minute)
	for recipient.home.start(); sender.home.getCount("overdue_messages_delivered") < count/10; {
		w.runFor(10 * time.Millisecond)
	}
	before, saved := sender.home.getCount("overdue_messages_delivered"), sender.send(w.users[2], "new")
	w.runFor(100 * time.Millisecond)
	expectEqual(t, "state of the new message", sender.getStatus(saved.ID).State, message.StateDelivered)
	w.runFor(900 * time.Millisecond)
	expectBetween(t, "retries delivered in a second", sender.home.getCount("overdue_messages_delivered")-before, perSecond*9/10, perSecond*11/10)
}
