package delivery_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// limitRequestRate has the recipients of newLinkedHome report a queue, and take requestsPerSecond unless *isPaused.
func (w *world) limitRequestRate(requestsPerSecond time.Duration, isPaused *bool) {
	nextAt := w.now
	w.relays[1].congestion = 10
	w.dropRequest = func(request forward.Request) bool {
		if !*isPaused {
			nextAt = max(nextAt, w.now).Add(time.Second / requestsPerSecond)
			w.schedule(nextAt.Sub(w.now), func() { w.deliverRequest(capturedRequest{request, w.relays[0]}) })
		}
		return true
	}
}

func TestManySendersOfLargeMessagesShareASlowLog(t *testing.T) {
	const senderCount = 400
	for _, stall := range []time.Duration{0, 2 * time.Second} {
		w := newWorld(t, 1, 2, 2*senderCount, nil)
		log := &w.relays[0].log
		log.isReplicaStalled = true
		results := w.users[0].sendLarge(w.users[1], 10)
		w.runFor(stall)
		for index := 2; index < senderCount; index++ {
			results = append(results, w.users[2*index].sendLarge(w.users[1], 1)...)
		}
		expectBetween(t, "uncommitted bytes", log.end-log.committed, 1<<20, 5<<18)
		formerEnd := log.end
		results = append(results, w.users[2].send(w.users[1], "small"))
		expectEqual(t, "append of a small message", log.end > formerEnd, true)

		refusedCount := w.relays[0].getCount("sends_refused.log_queue")
		if stall == 0 {
			expectEqual(t, "refusals of a burst", refusedCount, 0)
		} else {
			expectBetween(t, "refusals behind a standing queue", refusedCount, senderCount-130, senderCount-120)
		}
		log.resumeReplica()
		w.runFor(time.Minute)
		expectEqual(t, "delivered messages", w.relays[0].getCount("messages_delivered"), len(results)-refusedCount)
	}
}

// This is an expected failure: all large messages share one part of a backlogged log, whoever their recipients are.
func TestBurstOfLargeMessagesRefusesAQuietSendersLargeMessage(t *testing.T) {
	const senderCount = 200
	w := newWorld(t, 1, 2, 2*senderCount, nil)
	w.relays[0].log.isReplicaStalled = true
	for index := 1; index < senderCount; index++ {
		w.users[2*index].sendLarge(w.users[1], 1)
	}
	w.runFor(2 * time.Second)
	expectCode(t, w.users[0].sendLarge(w.users[3], 1)[0].err, message.CodeOverloaded)
}

func TestBurstOfLargeRequestsStopsAtASlowLog(t *testing.T) {
	const senderCount = 300
	w, _, recipients := newLinkedHome(t, senderCount)
	home := recipients[0].home
	home.log.isReplicaStalled = true
	for index := 1; index < senderCount; index++ {
		w.users[2*index].sendLarge(recipients[0], 1)
		w.runFor(5 * time.Millisecond)
	}
	expectBetween(t, "uncommitted bytes", home.log.end-home.log.committed, 1<<20, 2<<20)
	w.runFor(100 * time.Millisecond)
	formerCount := home.getCount("messages_received")
	w.users[0].send(recipients[1], "small")
	w.runFor(100 * time.Millisecond)
	expectEqual(t, "received small messages", home.getCount("messages_received")-formerCount, 1)
	home.log.resumeReplica()
	w.runFor(time.Minute)
	expectEqual(t, "received messages in the end", home.getCount("messages_received"), 2*senderCount)
}

func TestSteadyLogWithSlowCommitsTakesLargeRequests(t *testing.T) {
	const relayCount = 400 // each sends once, so no credit limits them
	w := newWorld(t, 1, relayCount, relayCount, nil)
	popular, formerCount := w.users[0], 0
	w.replicaDelay = time.Second
	for index, sender := range w.users[1:] {
		if index == relayCount*3/4 {
			formerCount = popular.home.getCount("packets_rejected.log_stalled")
		}
		sender.sendLarge(popular, 1)
		w.runFor(12 * time.Millisecond)
	}
	w.runFor(time.Second)
	expectEqual(t, "later requests that were not opened", popular.home.getCount("packets_rejected.log_stalled")-formerCount, 0)
}

// sendThroughLongOutage sends 10 messages a second to a home that is down for over a lifetime, and then takes
// requestsPerSecond. It returns the results of each of the 100 seconds after the return.
func sendThroughLongOutage(t *testing.T, requestsPerSecond time.Duration) (sender *user, results [][]*result) {
	const sendsPerSecond, outageSeconds = 10, 300
	w, sender, recipients := newLinkedHome(t, 1)
	isPaused := true
	w.limitRequestRate(requestsPerSecond, &isPaused)
	results = make([][]*result, outageSeconds+100)
	for number := range sendsPerSecond * len(results) {
		second := number / sendsPerSecond
		isPaused = second < outageSeconds
		results[second] = append(results[second], sender.send(recipients[0], strconv.Itoa(number)))
		w.runFor(time.Second / sendsPerSecond)
	}
	w.runFor(5 * time.Minute)
	return sender, results[outageSeconds:]
}

func TestOverloadedHomeRefusesSendsAfterAnOutageOfALifetime(t *testing.T) {
	_, results := sendThroughLongOutage(t, 4)
	for _, refused := range slices.Concat(results[30:]...) {
		expectCode(t, refused.err, message.CodeOverloaded)
	}
}

func TestFastHomeTakesAllSendsAfterAnOutageOfALifetime(t *testing.T) {
	sender, results := sendThroughLongOutage(t, 100)
	for _, saved := range slices.Concat(results...) {
		sender.world.check(saved.err)
		expectEqual(t, "state", sender.getStatus(saved.ID).State, message.StateDelivered)
	}
}

// This is an expected failure: at first, the backlog of a home that will catch up expires like that of one that will not.
func TestFirstSendsAfterALongOutageOfAnOverloadedHomeFail(t *testing.T) {
	sender, results := sendThroughLongOutage(t, 4)
	saved := results[10][0]
	sender.world.check(saved.err)
	expectEqual(t, "state", sender.getStatus(saved.ID).State, message.StateFailed)
}

func TestExpiryForAnAbsentAccountOfAWorkingHomeRefusesNoSend(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 2)
	absentIndex, _ := w.epochs[0].Snapshot.FindID(recipients[0].account.ID)
	w.dropRequest = func(request forward.Request) bool { return request.Target == absentIndex }
	for number := range 400 {
		w.check(sender.sendToAll(strconv.Itoa(number), recipients...).err)
		w.runFor(time.Second)
	}
	expectBetween(t, "failed messages", sender.home.getCount("messages_failed"), 100, 200)
}

// The account has left a home whose congestion makes it report a queue.
func TestExpiryForAnAbsentAccountOfABusyHomeRefusesNoSend(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 2)
	absentIndex, _ := w.epochs[0].Snapshot.FindID(recipients[0].account.ID)
	w.dropRequest = func(request forward.Request) bool {
		if request.Target == absentIndex {
			w.transmit(func() { sender.home.engine.HandleFailure(w.now, request.RequestID, forward.FailureTargetAbsent) })
		}
		return request.Target == absentIndex
	}
	recipients[0].home.congestion = 2
	for number := range 400 {
		w.check(sender.sendToAll(strconv.Itoa(number), recipients...).err)
		w.runFor(time.Second)
	}
	expectBetween(t, "failed messages", sender.home.getCount("messages_failed"), 100, 200)
}

func TestLostReceiptsOfABacklogRefuseNoSend(t *testing.T) {
	w, sender, recipients := newLinkedHome(t, 1)
	isPaused := true
	w.limitRequestRate(100, &isPaused)
	for number := range 200 {
		w.check(sender.submit(newLargeSubmission(recipients[0], number)).err)
		w.runFor(time.Second)
	}
	isPaused = false
	for number := range 1000 {
		receivedCount := recipients[0].home.getCount("messages_received")
		w.dropReplies = 5 <= receivedCount && receivedCount < 25
		w.check(sender.send(recipients[0], "later "+strconv.Itoa(number)).err)
		w.runFor(20 * time.Millisecond)
	}
}

// sendFirstMessages has 2,000 accounts send one message each, interval apart, to recipientCount accounts of a home
// that takes 5 a second. It returns their relay after the deadline.
func sendFirstMessages(t *testing.T, recipientCount int, interval time.Duration) *testRelay {
	const senderCount = 2000
	w, sender, recipients := newLinkedHome(t, senderCount)
	w.limitRequestRate(5, new(bool))
	for index := range senderCount {
		w.users[2*index].send(recipients[index%recipientCount], "burst "+w.users[2*index].handle)
		w.runFor(interval)
	}
	w.runFor(5 * time.Minute)
	return sender.home
}

func TestBurstOfFirstMessagesIsRefusedBeforeItOutlastsItsDeadline(t *testing.T) {
	for _, recipientCount := range []int{1, 2000} {
		relay := sendFirstMessages(t, recipientCount, 2*time.Millisecond)
		expectEqual(t, "failed messages", relay.getCount("messages_failed"), 0)
		expectBetween(t, "refusals", relay.getCount("sends_refused.slow_destination"), 1, 1500)
	}
}

// This is an expected failure: a relay has no sample of the home's rate before that has reported a queue.
func TestBurstWithinASecondOutlastsItsDeadline(t *testing.T) {
	expectBetween(t, "failed messages", sendFirstMessages(t, 1, 250*time.Microsecond).getCount("messages_failed"), 1, 2000)
}

// This is an expected failure: credit starts unlimited, so the home's queue holds seconds of work before any sender is refused.
func TestOnsetOfManyHotRecipientsRefusesAQuietConversation(t *testing.T) {
	const hotCount, sendsPerSecond = 400, 2000
	w, quiet, recipients := newLinkedHome(t, 1+hotCount)
	w.limitRequestRate(100, new(bool))
	recipients[0].home.congestion = 26 // the longest queue that an answer can report
	refusedCount := 0
	for number := range 20 * sendsPerSecond {
		hotIndex := 1 + number%hotCount
		w.users[2*hotIndex].send(recipients[hotIndex], strconv.Itoa(number))
		if number%(2*sendsPerSecond) == 0 && quiet.send(recipients[0], "quiet "+strconv.Itoa(number)).err != nil {
			refusedCount++
		}
		w.runFor(time.Second / sendsPerSecond)
	}
	expectBetween(t, "refused sends of the quiet conversation", refusedCount, 1, 9)
}
