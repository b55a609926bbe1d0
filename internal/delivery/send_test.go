package delivery_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// newPair returns a world whose first two users are on different relays.
func newPair(t *testing.T, adjust func(*delivery.Limits)) (w *world, sender, recipient *user) {
	w = newWorld(t, 1, 3, 6, adjust)
	return w, w.users[0], w.users[1]
}

func TestMessageArrivesWithEveryField(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.captureRequests = true
	content := message.Content{Body: bytes.Repeat([]byte{0xff}, message.MaxBodySize), Binary: true, ContentType: "image/png", ReplyTo: message.ID{1}}
	sentAt := sender.home.readClock(w.now).UTC()
	saved := sender.submit(&message.Submission{To: recipient.handle, Content: content})
	w.runFor(2 * time.Second)
	expectEqual(t, "confirmation", *saved, result{Saved: message.Saved{ID: saved.ID, RecipientID: recipient.account.ID, Epoch: 1, Deadline: sentAt.Add(270 * time.Second)}, isDone: true})
	actual := recipient.readNewEvents()
	expected := []message.Event{{
		Cursor: recipient.cursor, Type: message.EventMessage, ID: saved.ID, Peer: sender.handle, PeerID: sender.account.ID, SentAt: sentAt, Epoch: 1, Hops: 3, IsStranger: true, Content: content,
	}}
	expectEqual(t, "equality of the events", reflect.DeepEqual(actual, expected), true)
	saved.RecipientID = identity.AccountID{} // a status has none
	expectEqual(t, "status", sender.getStatus(saved.ID), message.Status{State: message.StateDelivered, Attempts: 1, Saved: saved.Saved})
	expectEqual(t, "visibility of the body in transit", bytes.Contains(w.requests[0].Payload, content.Body[:16]), false)
}

func TestLocalMessagesUseNoNetwork(t *testing.T) {
	w, sender, _ := newPair(t, nil)
	sender.send(w.users[3], "neighbour")
	sender.send(sender, "self")
	w.runFor(2 * time.Second)
	w.users[3].expectBodies("neighbour")
	sender.expectEvents("sent neighbour", "sent self", "message self", "delivered", "delivered")
	expectEqual(t, "requests and key agreements", w.requestCount+sender.home.getCount("key_agreements"), 0)
}

func TestInvalidSubmissionsAreRefusedDuringTheCall(t *testing.T) {
	w, sender, _ := newPair(t, nil)
	unenrolled, _ := w.epochs[0].Snapshot.FindHandle("u2")
	rekeyed, _ := w.epochs[0].Snapshot.FindHandle("u4")
	w.changeEpoch(epochtest.Change{Unenrol: []graph.Index{unenrolled}, Rekey: []graph.Index{rekeyed}})
	initialEnd := sender.home.log.End()
	for code, submission := range map[message.Code]*message.Submission{
		message.CodeUnknownRecipient: {To: "absent"},
		message.CodeNotEnrolled:      {To: "u2"},
		message.CodeTooLarge:         {To: "u1", Content: message.Content{Body: make([]byte, message.MaxBodySize+1)}},
		message.CodeInvalid:          {To: "u1", Content: message.Content{Body: []byte{0xff}}},
	} {
		expectCode(t, sender.submit(submission).err, code)
	}
	expectCode(t, w.users[4].send(sender, "a").err, message.CodeForbidden)
	sender.home.refusal = message.Refuse(message.CodeNotReady, "no peer")
	expectCode(t, sender.send(sender, "a").err, message.CodeNotReady)
	sender.home.refusal, sender.home.log.isFull = nil, true
	expectCode(t, sender.send(sender, "a").err, message.CodeOverloaded)
	expectEqual(t, "log size", sender.home.log.End(), initialEnd)
}

func TestPauseDoesNotTimeOutACommit(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.log.isReplicaStalled = true
	saved := sender.send(recipient, "a")
	w.runFor(9 * time.Second)
	sender.home.engine.HandleResume(w.now, false)
	w.runFor(9 * time.Second)
	sender.home.log.resumeReplica()
	w.runFor(time.Second)
	expectEqual(t, "success", saved.isDone && saved.err == nil, true)
}

func TestNothingIsVisibleBeforeItIsCommitted(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.log.isReplicaStalled, recipient.home.log.isReplicaStalled = true, true
	first := sender.send(recipient, "a")
	w.runFor(11 * time.Second)
	expectCode(t, first.err, message.CodeUnavailable)
	repeated := sender.send(recipient, "a")
	w.runFor(time.Second)
	expectEqual(t, "completion of the repeated submission", repeated.isDone, false)
	sender.expectEvents()
	recipient.expectEvents()
	expectEqual(t, "receipts", sender.home.getCount("messages_delivered"), 0)

	sender.home.log.resumeReplica()
	recipient.home.log.resumeReplica()
	w.runFor(2 * time.Second)
	expectEqual(t, "state", sender.getStatus(repeated.ID).State, message.StateDelivered)
	recipient.expectBodies("a")
}

func TestIdempotencyKeysSurviveCompactionAndRestart(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 1024 })
	first := sender.send(recipient, "a")
	sender.sendNumbered(recipient, "filler", 100)
	w.runFor(2 * time.Second)
	sender.readNewEvents()
	sender.acknowledge()
	w.runFor(time.Second)
	expectBetween(t, "log start", sender.home.log.Start(), 1, sender.home.log.End())
	sender.home.restart()
	expectEqual(t, "repeated confirmation", *sender.send(recipient, "a"), *first)
	expectCode(t, sender.send(w.users[2], "a").err, message.CodeConflict)
	expectCode(t, sender.submit(&message.Submission{To: recipient.handle, IdempotencyKey: "a"}).err, message.CodeConflict)
	_, err := sender.home.engine.GetStatus(w.users[3].session, first.ID)
	expectCode(t, err, message.CodeNotFound)
}

func TestMessageThatTheSenderForgotIsReceivedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		isCommitted bool // and then lost with the replica's copy, so that only the recipient knows its ID
		expected    []string
	}{
		"uncommitted": {false, []string{"raises the floor", "forgotten", "successor"}},
		"committed":   {true, []string{"forgotten", "raises the floor", "successor"}},
	} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			survivingEnd := sender.home.log.committed
			sender.home.log.isReplicaStalled = !c.isCommitted
			sender.send(recipient, "forgotten")
			w.runFor(time.Second)
			sender.home.log.committed = survivingEnd
			sender.home.restart()
			sender.send(recipient, "raises the floor")
			w.runFor(2 * time.Second)
			sender.send(recipient, "forgotten")
			sender.send(recipient, "successor")
			w.runFor(2 * time.Second)
			recipient.expectBodies(c.expected...)
			expectEqual(t, "deliveries", sender.home.getCount("messages_delivered"), 3)
		})
	}
}

func TestLossInAPipelineIsRepairedWithinThreeRoundTrips(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.latency, w.replicaDelay = 120*time.Millisecond, 80*time.Millisecond
	w.dropRequest = func(forward.Request) bool { return w.requestCount == 4000 }
	var bodies []string
	for step := range 200 { // 5,000 messages a second
		bodies = append(bodies, sender.sendNumbered(recipient, fmt.Sprint(step, "-"), 25)...)
		w.runFor(5 * time.Millisecond)
	}
	w.runFor(w.replicaDelay + 450*time.Millisecond) // the first attempt follows the commit
	recipient.expectBodies(bodies...)
	w.runFor(time.Second)
	expectEqual(t, "requests", w.requestCount, len(bodies)+1)
}

// Every request before the first timeout is lost, however many the windows admit.
func TestLostWindowIsResentAfterOneTimeout(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	lossEndsAt := w.now.Add(590 * time.Millisecond)
	w.dropRequest = func(forward.Request) bool { return w.now < lossEndsAt }
	bodies := sender.sendNumbered(recipient, "m", 2000)
	w.runFor(700 * time.Millisecond)
	recipient.expectBodies(bodies...)
}

func TestOneLongPauseDoesNotInflateTheRetryTimeout(t *testing.T) {
	w := newWorld(t, 1, 2, 40, nil)
	for _, latency := range []time.Duration{10 * time.Millisecond, 6 * time.Second} {
		w.latency = latency
		for index := 1; index < len(w.users); index += 2 {
			w.users[0].send(w.users[index], fmt.Sprint(latency, index))
		}
		w.runFor(20 * time.Second)
	}
	expectBetween(t, "retry timeout", w.relays[0].engine.Status().RetryTimeout.Duration, 0, 500*time.Millisecond)
}

func TestRetryAvoidsADroppingPath(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropRequest = func(request forward.Request) bool { return !request.Scatter }
	sender.send(recipient, "a")
	w.runFor(700 * time.Millisecond)
	recipient.expectBodies("a")
}

// The dropping relay is on the shortest path and on half of the varied ones. A random first hop
// sometimes avoids it.
func TestBusyConversationAvoidsADroppingPath(t *testing.T) {
	for parity := range uint16(2) {
		w, sender, recipient := newPair(t, nil)
		w.dropRequest = func(request forward.Request) bool {
			return !request.VaryPath || request.Variation%2 == parity && (!request.Scatter || w.random.IntN(4) > 0)
		}
		const messageCount = 3000
		for number := range messageCount {
			w.check(sender.send(recipient, strconv.Itoa(number)).err)
			w.runFor(20 * time.Millisecond)
		}
		w.runFor(6 * time.Second)
		expectEqual(t, "pending messages", sender.home.engine.Status().PendingMessages, 0)
		expectBetween(t, "requests", w.requestCount, messageCount, messageCount*3/2)
	}
}

func TestUnreachableDestinationIsProbedAndFlushedInThePinnedEpoch(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	bodies := sender.sendNumbered(recipient, "m", 3000)
	w.runFor(20 * time.Second)
	w.changeEpoch(epochtest.Change{Add: []string{"new"}})
	w.captureRequests = true
	w.runFor(time.Minute)
	expectBetween(t, "probes in a minute", len(w.requests), 15, 21)
	recipient.home.isCutOff = false
	w.runFor(5 * time.Second)
	recipient.expectBodies(bodies...)
	for _, request := range w.requests {
		expectEqual(t, "epoch of an attempt", request.Epoch.Number, 1)
	}
}

func TestManyDeadDestinationsAreProbedSlowlyAndFlushedQuickly(t *testing.T) {
	const destinationCount = 200
	w := newWorld(t, 1, 2, 2*destinationCount, nil)
	w.latency, w.relays[1].isCutOff = 120*time.Millisecond, true
	for index := 1; index < len(w.users); index += 2 {
		w.users[0].send(w.users[index], strconv.Itoa(index))
	}
	w.runFor(100 * time.Second)
	w.requestCount = 0
	w.runFor(100 * time.Second)
	expectBetween(t, "probes in 100 s", w.requestCount, 3*destinationCount, 5*destinationCount)
	w.relays[1].isCutOff = false
	w.runFor(8 * time.Second)
	expectEqual(t, "deliveries", w.relays[0].getCount("messages_delivered"), destinationCount)
}

func TestDeadRecipientDoesNotRefuseOtherConversations(t *testing.T) {
	w, sender, dead := newPair(t, func(limits *delivery.Limits) { limits.ActiveMessages, limits.PendingPerDestination = 40, 400 })
	dead.home.crash()
	sender.send(dead, "first")
	w.runFor(5 * time.Second)
	sender.sendNumbered(dead, "waiting", 199)
	expectCode(t, sender.send(dead, "excess").err, message.CodeOverloaded)
	bodies := sender.sendNumbered(w.users[2], "live", 20)
	expectCode(t, sender.send(w.users[2], "excess").err, message.CodeOverloaded)
	w.check(w.users[3].send(w.users[5], "other sender").err)
	w.runFor(50 * time.Millisecond)
	w.users[2].expectBodies(bodies...)
}

func TestSendsBeyondTheNetworkCapacityAreRefused(t *testing.T) {
	checkOverload(t, time.Millisecond, 30*time.Second)
}

func TestRetriesDoNotExceedTheCapacityOfASlowNetwork(t *testing.T) {
	checkOverload(t, 10*time.Millisecond, time.Minute)
}

// checkOverload sends three times as fast as a network that takes serviceTime for each request.
func checkOverload(t *testing.T, serviceTime, duration time.Duration) {
	w := newWorld(t, 1, 2, 40, nil)
	var queueDelay time.Duration
	for number := range int(3 * duration / serviceTime) {
		requestCount := w.requestCount
		w.users[2*w.random.IntN(20)].send(w.users[1+2*w.random.IntN(20)], strconv.Itoa(number))
		w.runFor(serviceTime / 3)
		queueDelay = max(0, queueDelay+time.Duration(w.requestCount-requestCount)*serviceTime-serviceTime/3)
		w.latency = time.Millisecond + queueDelay/2
	}
	capacity := int(duration / serviceTime)
	t.Logf("%d deliveries of %d possible; queueing delay %v", w.relays[0].getCount("messages_delivered"), capacity, queueDelay)
	expectBetween(t, "deliveries", w.relays[0].getCount("messages_delivered"), capacity*3/4, capacity*5/4)
	expectBetween(t, "queueing delay in ms", int(queueDelay.Milliseconds()), 0, 5000)
}

func TestTimeoutAdaptsToALongRoundTrip(t *testing.T) {
	const messageCount = 6000
	w := newWorld(t, 1, 2, 400, nil)
	w.latency = 3 * time.Second // every receipt takes longer than the longest timeout
	for number := range messageCount {
		w.users[2*w.random.IntN(200)].send(w.users[1+2*w.random.IntN(200)], strconv.Itoa(number))
		w.runFor(20 * time.Millisecond)
	}
	savedCount := w.relays[0].getCount("messages_saved")
	t.Logf("%d requests for %d messages", w.requestCount, savedCount)
	expectBetween(t, "requests", w.requestCount, savedCount, savedCount*3/2)
}

func TestSlowNetworkCausesNoRetryStorm(t *testing.T) {
	w := newWorld(t, 1, 2, 40, nil)
	const messageCount = 10000
	for number := range messageCount {
		if number == 1000 {
			w.latency = time.Second
		}
		w.check(w.users[2*w.random.IntN(20)].send(w.users[1+2*w.random.IntN(20)], strconv.Itoa(number)).err)
		w.runFor(2 * time.Millisecond)
	}
	w.runFor(10 * time.Second)
	expectEqual(t, "deliveries", w.relays[0].getCount("messages_delivered"), messageCount)
	expectBetween(t, "requests", w.requestCount, messageCount, messageCount*115/100)
}

func TestHotRecipientDoesNotDelayAnotherAccountsAgreement(t *testing.T) {
	w := newWorld(t, 1, 2, 1200, func(limits *delivery.Limits) { limits.AgreementWorkers = 1 })
	hot, quiet := w.users[1], w.users[3]
	w.captureRequests, w.dropRequest = true, func(forward.Request) bool { return true }
	for index := 0; index < len(w.users); index += 2 {
		w.users[index].send(hot, "a")
	}
	w.runFor(100 * time.Millisecond)
	w.users[0].send(quiet, "b")
	w.runFor(10 * time.Millisecond)
	for _, request := range w.requests {
		w.deliverRequest(request)
	}
	w.runFor(9 * time.Millisecond)
	quiet.expectBodies("b")
	expectBetween(t, "messages of the hot recipient so far", len(hot.readNewEvents()), 1, 200)
	w.runFor(100 * time.Millisecond)
	hot.readNewEvents()
	expectEqual(t, "messages of the hot recipient", len(hot.events), 600)
}

func TestKeyAndHandleChangesTakeEffectPerEpoch(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	sender.send(recipient, "old key")
	senderIndex, _ := w.epochs[0].Snapshot.FindHandle(sender.handle)
	next := w.changeEpoch(epochtest.Change{Rekey: []graph.Index{senderIndex}, Rename: map[graph.Index]string{senderIndex: "renamed"}})
	expectCode(t, sender.send(recipient, "new key").err, message.CodeForbidden)
	sender.home.engine.Accounts.AddAccount(w.now, epochtest.Account(next, senderIndex), nil)
	sender.send(recipient, "new key")
	w.runFor(time.Second)
	recipient.home.isCutOff = false
	w.runFor(5 * time.Second)
	recipient.expectBodies("old key", "new key")
	expectEqual(t, "handle in the older event", recipient.events[0].Peer, "renamed")
}

func TestAlteredAndReplayedRequestsAreRejected(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.captureRequests = true
	sender.send(recipient, "a")
	w.runFor(2 * time.Second)
	original := w.requests[0]
	for index := range original.Payload {
		altered := original
		altered.Payload = slices.Clone(original.Payload)
		altered.Payload[index] ^= 1
		w.deliverRequest(altered)
	}
	otherEpoch := original
	otherEpoch.Epoch = w.changeEpoch(epochtest.Change{})
	w.deliverRequest(otherEpoch)
	w.deliverRequest(original)
	w.runFor(time.Second)
	recipient.expectBodies("a")
	home := recipient.home
	expectEqual(t, "rejections", home.getCount("packets_rejected.malformed")+home.getCount("packets_rejected.unauthentic"), len(original.Payload)+1)
	expectEqual(t, "duplicates", home.getCount("packets_rejected.duplicate"), 1)
}

func TestLateBusyReplyIsNotCountedAsMalformed(t *testing.T) {
	w, sender, _ := newPair(t, nil)
	sender.home.engine.HandleReply(w.now, 1, sealing.NewBusyReply())
	sender.home.engine.Advance(w.now)
	expectEqual(t, "malformed packets", sender.home.getCount("packets_rejected.malformed"), 0)
	expectEqual(t, "unexpected replies", sender.home.getCount("packets_rejected.unexpected_reply"), 1)
}

func TestRecoveringRelayDefersClientsAndArrivals(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.crash()
	recipient.home.startAsStandby()
	expectCode(t, recipient.send(sender, "a").err, message.CodeNotReady)
	saved := sender.send(recipient, "b")
	w.runFor(10 * time.Second)
	expectEqual(t, "reason", sender.getStatus(saved.ID).Reason, "recipient_busy")
	w.check(recipient.home.engine.Promote(w.now))
	w.runFor(5 * time.Second)
	recipient.expectBodies("b")
}
