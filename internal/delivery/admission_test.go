package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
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

// newOverloadedSender returns a sender that has a cached key for the returned recipient, and has just
// been refused a message for a new one. The other users with odd indexes are on that recipient's relay.
func newOverloadedSender(t *testing.T, overload func(*testRelay)) (w *world, sender, known *user) {
	w = newWorld(t, 1, 2, 600, nil)
	sender, known = w.users[0], w.users[1]
	sender.send(known, "agreement")
	w.runFor(time.Second)
	known.home.log.isReplicaStalled = true
	overload(sender.home)
	var err error
	for index := 3; index < len(w.users) && err == nil; index += 2 {
		err = sender.send(w.users[index], strconv.Itoa(index)).err
		w.runFor(time.Millisecond)
	}
	expectCode(t, err, message.CodeOverloaded)
	return w, sender, known
}

func TestOverloadRefusesNewPairsOfBusySendersFirst(t *testing.T) {
	w, sender, known := newOverloadedSender(t, func(home *testRelay) { home.log.isReplicaStalled = true })
	sender.sendNumbered(known, "known", 20)
	sender.sendNumbered(w.users[2], "local", 20)
	idle, stranger := w.users[4], w.users[len(w.users)-1]
	w.check(idle.send(stranger, "first").err)
	expectCode(t, sender.send(stranger, "new").err, message.CodeOverloaded)
}

func TestLastingOverloadHalvesTheLimitsWhileLinksAreCongested(t *testing.T) {
	w, sender, known := newOverloadedSender(t, func(home *testRelay) { home.congestion = 3 })
	expectCode(t, sender.send(known, "a").err, message.CodeOverloaded)
	sender.home.congestion = 0
	w.check(sender.send(known, "a").err)
}

func TestQueueLimitGrowsWithTheHostedAccounts(t *testing.T) {
	w := newWorld(t, 1, 2, 2000, nil)
	w.relays[0].congestion = 3
	for index := 1; index < 700; index += 2 {
		w.check(w.users[0].send(w.users[index], strconv.Itoa(index)).err)
	}
}

func TestFullShareOfOneRecipientRefusesNoOtherConversation(t *testing.T) {
	w, sender, hot := newPair(t, func(limits *delivery.Limits) { limits.ActiveMessages = 40 })
	sender.sendUntilRefused(hot, 0, 21)
	sender.sendNumbered(w.users[2], "other", 10)
}

func TestStalledQueueOfOneRecipientRefusesNoOtherConversation(t *testing.T) {
	w, sender, hot := newPair(t, nil)
	for _, stalled := range []*user{hot, w.users[2]} {
		stalled.home.isCutOff = true
		sender.send(stalled, stalled.handle)
	}
	w.runFor(3 * time.Second)
	sender.home.congestion = 5
	sender.sendUntilRefused(hot, 0, 1000)
	sender.sendNumbered(w.users[2], "other", 100)
}

func TestSendsOfALongPauseCauseNoRefusalAtFirst(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.engine.HandleResume(w.now)
	sender.home.isCutOff, sender.home.congestion = true, 3
	for second := range 5 {
		sender.sendNumbered(recipient, strconv.Itoa(second)+"-", 500)
		w.runFor(time.Second)
	}
	sender.sendUntilRefused(recipient, 0, 500)
}
