package delivery_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/forward"
)

// removeQueueDelay returns the reply to a captured request of origin as release dc4c931b writes and reads it.
func (w *world) removeQueueDelay(origin *testRelay, requestID uint64, payload []byte) []byte {
	_, sealed, err := sealing.ParseReply(payload)
	if err != nil {
		return payload
	}
	request := w.requests[slices.IndexFunc(w.requests, func(r capturedRequest) bool { return r.origin == origin && r.RequestID == requestID })]
	senderIndex, _, err := sealing.ParseRequest(request.Payload)
	w.check(err)
	snapshot := request.Epoch.Snapshot
	sender := w.users[slices.IndexFunc(w.users, func(u *user) bool { return u.account.ID == snapshot.ID(senderIndex) })]
	key := sealing.Pair{Local: sender.account.Key, Remote: snapshot.PublicKey(request.Target)}.DeriveKey()
	binding, sealer := sealing.Binding{Epoch: request.Epoch.Tag, Sender: senderIndex, Recipient: request.Target}, sealing.NewSealer(rand.NewChaCha8([32]byte{}))
	plaintext, err := sealer.OpenReply(key, binding, sealed)
	w.check(err)
	var reply protocol.Reply
	w.check(reply.Decode(plaintext))
	plaintext = reply.Watermark.Append(reply.Home.Append(nil))
	for _, answer := range reply.Answers {
		answer.QueueDelay = 0
		plaintext = answer.Append(plaintext)
	}
	return sealer.SealReply(key, binding, plaintext)
}

// countDuringSlowCommits releases a backlog to a home whose commits take 300 ms, as TestCongestedRecipientSlowsBacklogsAndTakesNewMessages
// does, and returns how many messages that receives in 2 s. prepare replaces one end with a released one.
func countDuringSlowCommits(t *testing.T, prepare func(w *world, senderHome *testRelay)) (home *testRelay, receivedCount int) {
	const recipientCount, messageCount = 100, 20
	w, sender, recipients := newBacklog(t, recipientCount, messageCount)
	home, other := recipients[0].home, w.users[2]
	w.dropRequest = func(forward.Request) bool { return true } // or a probe would release the backlog before the congestion
	w.check(recipients[1].send(recipients[0], "fast commit").err)
	w.runFor(time.Second)
	w.dropRequest, w.replicaDelay, w.captureRequests = nil, 300*time.Millisecond, true
	prepare(w, sender.home)
	w.reportRouteChanges(recipients)
	w.runFor(500 * time.Millisecond)

	earlierCount := home.getCount("messages_received")
	for number := range 20 { // they also keep the recipient's log busy
		w.check(other.send(recipients[0], strconv.Itoa(number)).err)
		w.runFor(100 * time.Millisecond)
	}
	receivedCount = home.getCount("messages_received") - earlierCount
	expectEqual(t, "retransmissions of new messages", other.home.getCount("attempts.retransmission"), 0)
	w.replicaDelay = 5 * time.Millisecond
	w.runFor(5 * time.Second)
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), recipientCount*messageCount)
	return home, receivedCount
}

// A sender of dc4c931b follows no credit. It marks its backlog as deferrable, and slows down when that is refused.
func TestCongestedHomeDefersTheBacklogOfAReleasedSender(t *testing.T) {
	home, receivedCount := countDuringSlowCommits(t, func(w *world, senderHome *testRelay) {
		w.dropRequest = func(request forward.Request) bool {
			if w.requests[len(w.requests)-1].origin == senderHome {
				sealing.MarkDeferrable(request.Payload)
			}
			return false
		}
		w.rewriteReply = func(origin *testRelay, requestID uint64, payload []byte) []byte {
			if origin != senderHome {
				return payload
			} else if sealing.IsDeferralReply(payload) {
				return sealing.NewBusyReply()
			}
			return w.removeQueueDelay(origin, requestID, payload)
		}
	})
	expectBetween(t, "deferred requests", home.getCount("packets_rejected.deferred"), 1, 1000)
	expectBetween(t, "messages in 2 s of congestion", receivedCount, 20, 160)
}

// This is an expected failure: such a home reports no queue and is sent nothing that it may defer, and a delay that precedes
// the first answer looks like the path's. With both ends of one release, the count is at most 160.
func TestBacklogIgnoresTheStandingQueueOfAReleasedHome(t *testing.T) {
	_, receivedCount := countDuringSlowCommits(t, func(w *world, _ *testRelay) { w.rewriteReply = w.removeQueueDelay })
	expectBetween(t, "messages in 2 s of congestion", receivedCount, 161, 2020)
}

// The home opens 200 requests a second in their order, so the whole backlog would be a queue of 10 s.
func TestBacklogYieldsToTheQueueThatItCausesAtAReleasedHome(t *testing.T) {
	const recipientCount, messageCount, serviceTime = 100, 20, 5 * time.Millisecond
	w, sender, recipients := newBacklog(t, recipientCount, messageCount)
	other, idleAt, maxWait := w.users[2], w.now, time.Duration(0)
	w.captureRequests, w.rewriteReply = true, w.removeQueueDelay
	w.dropRequest = func(forward.Request) bool {
		queued := w.requests[len(w.requests)-1]
		idleAt = max(idleAt, w.now).Add(serviceTime)
		maxWait = max(maxWait, idleAt.Sub(w.now))
		w.schedule(idleAt.Sub(w.now)+w.latency, func() { w.deliverRequest(queued) })
		return true
	}
	w.reportRouteChanges(recipients)
	for number := range 120 {
		w.check(other.send(recipients[0], strconv.Itoa(number)).err)
		w.runFor(100 * time.Millisecond)
	}
	expectBetween(t, "longest wait at the home", maxWait, 0, 1200*time.Millisecond) // the most that credit allows at a later release
	w.runFor(3 * time.Second)
	expectEqual(t, "delivered messages", sender.home.getCount("messages_delivered"), recipientCount*messageCount)
}
