package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// This is an expected failure: each sender backs off for each destination by itself, so a stalled home gets more requests than
// a working one, which gets one a message. See journal/bugs/delivery/stalled-home-attracts-requests.md.
func TestStalledHomeGetsMoreRequestsThanMessages(t *testing.T) {
	const senderCount, fillerCount, contactCount, messageCount = 20, 80, 20, 20 * 60
	const relayCount = 1 + senderCount + fillerCount
	w := newWorld(t, 1, relayCount, relayCount*contactCount, nil)
	home, senders, fillers := w.relays[0], w.users[1:1+senderCount], w.users[1+senderCount:relayCount]
	countRequests := func(prefix string) (requestCount int) {
		w.requests, w.captureRequests = nil, true
		for number := range messageCount {
			w.check(senders[number%senderCount].send(w.users[relayCount*w.random.IntN(contactCount)], prefix+strconv.Itoa(number)).err)
			w.runFor(time.Second / senderCount)
		}
		for _, request := range w.requests {
			if request.origin.index <= senderCount {
				requestCount++
			}
		}
		return requestCount
	}
	expectEqual(t, "requests to the working home", countRequests("a"), messageCount)

	home.log.isReplicaStalled = true
	for _, filler := range fillers { // over 1 MiB, so that the home reports itself as busy
		w.check(filler.submit(&message.Submission{To: w.users[0].handle, Content: message.Content{Body: make([]byte, 16000)}}).err)
	}
	expectBetween(t, "requests to the stalled home", countRequests("b"), messageCount+1, 3*messageCount)

	home.log.resumeReplica()
	w.runFor(15 * time.Second)
	for _, sender := range senders {
		expectEqual(t, "pending messages", sender.home.engine.Status().PendingMessages, 0)
	}
}
