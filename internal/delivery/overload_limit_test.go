package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// This is an expected failure: every sender may append one message, however far the log is behind.
func TestManySendersOverfillASlowLog(t *testing.T) {
	const senderCount, slowLinkBytes = 400, 3 << 20 // what 5 Mbit/s copies to two replicas within the commit timeout
	w := newWorld(t, 1, 2, 2*senderCount, nil)
	log := &w.relays[0].log
	log.isReplicaStalled = true
	w.users[0].sendLarge(w.users[1], 10)
	w.runFor(2 * time.Second)
	for index := 1; index < senderCount; index++ {
		w.users[2*index].sendLarge(w.users[1], 1)
	}
	expectBetween(t, "uncommitted bytes", int(log.end-log.committed), slowLinkBytes, 2*senderCount*message.MaxBodySize)
}

// This is an expected failure: a sender learns its recipient's rate only after it has admitted the burst.
func TestBurstOfFirstMessagesOutlastsItsDeadline(t *testing.T) {
	const senderCount, messagesPerSecond = 2000, 5
	w, sender, recipients := newLinkedHome(t, senderCount)
	nextAt := w.now
	recipients[0].home.congestion = 10
	w.dropRequest = func(request forward.Request) bool {
		nextAt = max(nextAt, w.now).Add(time.Second / messagesPerSecond)
		w.schedule(nextAt.Sub(w.now), func() { w.deliverRequest(capturedRequest{request, w.relays[0]}) })
		return true
	}
	for index := range senderCount {
		w.check(w.users[2*index].send(recipients[0], "burst "+w.users[2*index].handle).err)
		w.runFor(2 * time.Millisecond)
	}
	w.runFor(5 * time.Minute)
	expectBetween(t, "failed messages", sender.home.getCount("messages_failed"), 1, senderCount)
}
