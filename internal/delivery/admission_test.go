package delivery_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// sendUntilRefused sends one message every interval, and expects a 429 within maxCount messages.
func (u *user) sendUntilRefused(recipient *user, interval time.Duration, maxCount int) {
	u.world.t.Helper()
	var err error
	for number := 0; number < maxCount && err == nil; number++ {
		err = u.send(recipient, recipient.handle+"-"+strconv.Itoa(number)).err
		u.world.runFor(interval)
	}
	expectCode(u.world.t, err, message.CodeOverloaded)
}

func TestStandingQueueOfOneRecipientRefusesNoOtherConversation(t *testing.T) {
	w, sender, hot := newPair(t, nil)
	hot.home.log.isReplicaStalled = true
	sender.sendUntilRefused(hot, time.Millisecond, 2000)
	bodies := sender.sendNumbered(w.users[2], "burst", 1000)
	w.runFor(100 * time.Millisecond)
	w.users[2].expectBodies(bodies...)
}

func TestStandingQueuesOfSeveralRecipientsRefuseNoOtherConversation(t *testing.T) {
	w := newWorld(t, 1, 3, 9, nil)
	sender := w.users[0]
	w.relays[1].log.isReplicaStalled, sender.home.congestion = true, 3
	for index := 1; index < len(w.users); index += 3 {
		sender.sendUntilRefused(w.users[index], 0, 1000)
	}
	bodies := sender.sendNumbered(w.users[2], "other", 20)
	w.runFor(100 * time.Millisecond)
	w.users[2].expectBodies(bodies...)
}

func TestStandingQueuesWithoutCongestionRefuseOnlyTheirOwnPairs(t *testing.T) {
	w := newWorld(t, 1, 3, 9, nil)
	sender := w.users[0]
	w.relays[1].log.isReplicaStalled = true
	for index := 1; index < len(w.users); index += 3 {
		sender.sendNumbered(w.users[index], strconv.Itoa(index)+"-", 300)
	}
	w.runFor(1100 * time.Millisecond)
	for index := 1; index < len(w.users); index += 3 {
		expectCode(t, sender.send(w.users[index], "excess").err, message.CodeOverloaded)
	}
	expectEqual(t, "refusals", sender.home.getCount("sends_refused.slow_destination"), 3)
	bodies := sender.sendNumbered(w.users[2], "other", 20)
	w.runFor(100 * time.Millisecond)
	w.users[2].expectBodies(bodies...)
}

// sendToNewRecipients sends one message to each of count accounts of relay 1, whose receipts do not come.
func (u *user) sendToNewRecipients(count int) {
	w := u.world
	w.relays[1].log.isReplicaStalled = true
	for number := range count {
		w.check(u.send(w.users[2*number+1], strconv.Itoa(number)).err)
	}
}

func TestStandingQueueRefusesBusySendersButNotABurst(t *testing.T) {
	w := newWorld(t, 1, 2, 1200, nil)
	busy, idle, stranger := w.users[0], w.users[2], w.users[len(w.users)-1]
	busy.sendToNewRecipients(500)
	w.runFor(900 * time.Millisecond)
	w.check(busy.send(stranger, "in the burst").err)
	w.runFor(200 * time.Millisecond)
	expectCode(t, busy.send(stranger, "after the burst").err, message.CodeOverloaded)
	expectEqual(t, "refusals", busy.home.getCount("sends_refused.overload"), 1)
	w.check(idle.send(stranger, "first").err)

	w.relays[1].log.resumeReplica()
	w.runFor(100 * time.Millisecond)
	w.check(busy.send(stranger, "after the queue").err)
}

// newOverloadedSender returns a sender that has a cached key for the returned recipient, and has just been
// refused. Its queue has then shrunk from three seconds of work to two and a quarter.
func newOverloadedSender(t *testing.T, overload func(*testRelay)) (w *world, sender, known *user) {
	w = newWorld(t, 1, 3, 1200, nil)
	sender, known = w.users[0], w.users[1]
	sender.send(known, "agreement")
	w.runFor(time.Second)
	w.relays[1].log.isReplicaStalled, w.relays[2].log.isReplicaStalled = true, true
	overload(sender.home)
	var err error
	for number := 1; number < 400 && err == nil; number++ {
		recipient := w.users[3*number+1]
		if number%4 == 0 {
			recipient = w.users[3*number+2]
		}
		err = sender.send(recipient, strconv.Itoa(number)).err
		w.runFor(time.Millisecond)
	}
	expectCode(t, err, message.CodeOverloaded)
	w.relays[2].log.resumeReplica()
	sender.home.log.resumeReplica() // only committed messages are transmitted
	w.runFor(100 * time.Millisecond)
	overload(sender.home)
	return w, sender, known
}

func TestOverloadRefusesNewPairsOfBusySendersFirst(t *testing.T) {
	w, sender, known := newOverloadedSender(t, func(home *testRelay) { home.log.isReplicaStalled = true })
	w.check(sender.send(known, "uncommitted").err)
	w.runFor(200 * time.Millisecond) // a commit that takes this long ends a burst
	sender.sendNumbered(known, "known", 20)
	sender.sendNumbered(w.users[3], "local", 20)
	idle, stranger := w.users[6], w.users[len(w.users)-1]
	w.check(idle.send(stranger, "first").err)
	expectCode(t, sender.send(stranger, "new").err, message.CodeOverloaded)
}

func TestLastingOverloadRefusesOnlyNewPairsWhileLinksAreCongested(t *testing.T) {
	w, sender, known := newOverloadedSender(t, func(home *testRelay) { home.congestion = 3 })
	stranger := w.users[len(w.users)-1]
	expectCode(t, sender.send(stranger, "a").err, message.CodeOverloaded)
	w.check(sender.send(known, "known").err)
	sender.home.congestion = 0
	w.runFor(1100 * time.Millisecond)
	w.check(sender.send(stranger, "a").err)
}

func TestQueueLimitGrowsWithTheHostedAccounts(t *testing.T) {
	w := newWorld(t, 1, 2, 2000, nil)
	w.relays[0].congestion = 3
	for index := 1; index < 700; index += 2 {
		w.check(w.users[0].send(w.users[index], strconv.Itoa(index)).err)
	}
}

func TestQueueLimitAfterABurstGrowsWithTheHostedAccounts(t *testing.T) {
	w := newWorld(t, 1, 2, 2400, nil)
	w.users[0].sendToNewRecipients(500)
	w.runFor(1100 * time.Millisecond)
	w.check(w.users[0].send(w.users[len(w.users)-1], "after the burst").err)
}

func TestFullShareOfOneRecipientRefusesNoOtherConversation(t *testing.T) {
	w, sender, hot := newPair(t, func(limits *delivery.Limits) { limits.ActiveMessages = 40 })
	sender.sendUntilRefused(hot, 0, 21)
	sender.sendNumbered(w.users[2], "other", 10)
}

func TestWaitingMessagesAreNoStandingQueueEvenDuringCongestion(t *testing.T) {
	w, sender, offline := newPair(t, nil)
	offline.home.isCutOff = true
	sender.sendNumbered(offline, "a", 1000)
	w.runFor(3 * time.Second)
	sender.home.congestion = 5
	for second := range 3 {
		sender.sendNumbered(offline, strconv.Itoa(second)+"-", 1000)
		sender.sendNumbered(w.users[2], strconv.Itoa(second)+"-live", 100)
		w.runFor(time.Second)
	}
}

// Only memory limits the messages for a stalled recipient.
func TestStalledQueueOfOneRecipientRefusesNoOtherConversation(t *testing.T) {
	w := newWorld(t, 1, 4, 4, func(limits *delivery.Limits) { limits.PendingMessages = 2000 })
	sender, hot, stalled, live := w.users[0], w.users[1], w.users[2], w.users[3]
	for _, recipient := range []*user{hot, stalled} {
		recipient.home.isCutOff = true
		sender.send(recipient, recipient.handle)
	}
	w.runFor(3 * time.Second)
	sender.home.congestion = 5
	sender.sendUntilRefused(hot, 0, 1000)
	expectEqual(t, "refusals", sender.home.getCount("sends_refused.waiting_messages"), 1)
	sender.sendNumbered(stalled, "stalled", 100)
	bodies := sender.sendNumbered(live, "live", 100)
	w.runFor(time.Second)
	live.expectBodies(bodies...)
}

// The backlog neither causes refusals, nor hides the standing queue of a recipient that is up but slow.
func TestBacklogForOfflineRecipientCausesNoRefusalInBriefCongestion(t *testing.T) {
	w := newWorld(t, 1, 4, 4, nil)
	sender, offline, stalled, slow := w.users[0], w.users[1], w.users[2], w.users[3]
	offline.home.isCutOff = true
	sender.sendNumbered(offline, "a", 1000)
	w.runFor(time.Minute)
	stalled.home.isCutOff = true
	sender.sendNumbered(stalled, "b", 1)
	w.runFor(3 * time.Second)
	sender.home.congestion = 5
	sender.sendNumbered(stalled, "c", 200)

	slow.home.log.isReplicaStalled = true
	sender.sendNumbered(slow, "d", 100)
	sender.sendUntilRefused(slow, 0, 200)
	expectEqual(t, "refusals", sender.home.getCount("sends_refused.slow_destination"), 1)
}

func TestBurstAfterALongPauseMayLastFiveSeconds(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.engine.HandleResume(w.now, false)
	recipient.home.log.isReplicaStalled = true
	w.runFor(3 * time.Second)
	sender.sendNumbered(recipient, "a", 500)
	w.runFor(1900 * time.Millisecond)
	sender.sendNumbered(recipient, "b", 500)
	w.runFor(200 * time.Millisecond)
	expectCode(t, sender.send(recipient, "c").err, message.CodeOverloaded)
}

func TestSendsOfALongPauseCauseNoRefusalAtFirst(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.engine.HandleResume(w.now, false)
	recipient.home.log.isReplicaStalled, sender.home.congestion = true, 3
	for second := range 5 {
		sender.sendNumbered(recipient, strconv.Itoa(second)+"-", 500)
		w.runFor(time.Second)
	}
	sender.sendUntilRefused(recipient, 0, 500)
}

func TestPausesOfAStarvedRelayDoNotSuspendAdmission(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.engine.HandleResume(w.now, true)
	recipient.home.log.isReplicaStalled, sender.home.congestion = true, 3
	sender.sendUntilRefused(recipient, 0, 500)
}

// Overload passes within seconds, so the client repeats a list that it refuses. Only a standing limit fails a delivery at once.
func TestOverloadedHomeRefusesAListAndFailsNoDelivery(t *testing.T) {
	const busyCount = 100
	w := newWorld(t, 1, 3, 3*busyCount+3, nil)
	sender, stalled, other, flooder := w.users[0], w.users[1], w.users[2], w.users[3]
	getBusy := func(number int) *user { return w.users[4+3*(number%busyCount)] } // on the home of stalled
	w.enableShortcuts()
	for number := range busyCount {
		flooder.deliverEach(getBusy(number), "so that its home is known")
	}
	sender.deliverEach(stalled, "likewise")
	sender.deliverEach(other, "likewise")
	stalledIndex, _ := w.epochs[0].Snapshot.FindID(stalled.account.ID)
	w.dropRequest = func(request forward.Request) bool { return request.Target == stalledIndex }
	sender.send(stalled, "waits")
	w.runFor(30 * time.Second)
	w.latency, stalled.home.congestion = 2*time.Second, 100 // which the home reports as its queue
	var lists []*result
	for number := range 1200 {
		flooder.submit(&message.Submission{To: getBusy(number).handle, Content: message.Content{Body: make([]byte, 4000)}})
		lists = append(lists, sender.sendToAll(strconv.Itoa(number), stalled, other))
		w.runFor(100 * time.Millisecond)
	}
	expectEqual(t, "failed deliveries", sender.home.engine.Status().FailedMessages, 0)
	expectBetween(t, "saved lists", len(slices.DeleteFunc(lists, func(saved *result) bool { return saved.err != nil })), 1, 1199)
}
