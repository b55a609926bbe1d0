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
