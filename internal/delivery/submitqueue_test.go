package delivery_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

// sendLarge submits count messages of 16 KiB whose idempotency keys and first bytes are their numbers.
func (u *user) sendLarge(to *user, count int) (results []*result) {
	for number := range count {
		results = append(results, u.submit(newLargeSubmission(to, number)))
	}
	return results
}

func newLargeSubmission(to *user, number int) *message.Submission {
	body := fmt.Appendf(nil, "%-*d", message.MaxBodySize, number)
	return &message.Submission{To: to.handle, IdempotencyKey: strconv.Itoa(number), Content: message.Content{Body: body}}
}

func (u *user) expectLargeMessages(count int) {
	u.world.t.Helper()
	bodies := make([]string, count)
	for number := range bodies {
		bodies[number] = string(newLargeSubmission(u, number).Body)
	}
	u.expectBodies(bodies...)
}

func TestBurstWaitsInFrontOfTheLogAndDelaysNoOtherSender(t *testing.T) {
	w, bulk, recipient := newPair(t, nil)
	burst := bulk.sendLarge(recipient, 200)
	other := w.users[3].send(w.users[2], "other")
	log := &bulk.home.log
	expectBetween(t, "uncommitted bytes", log.end-log.committed, 128<<10, 160<<10)
	for !other.isDone {
		w.runFor(time.Millisecond)
	}
	expectEqual(t, "completion of the burst before the other send", burst[len(burst)/2].isDone, false)
	w.runFor(2 * time.Second)
	for _, saved := range burst {
		expectEqual(t, "success", saved.isDone && saved.err == nil, true)
	}
	recipient.expectLargeMessages(len(burst))
}

func TestSlowLogTakesOneLargeMessageOfEachSender(t *testing.T) {
	const senderCount = 40
	w := newWorld(t, 1, 2, 2*senderCount, nil)
	log := &w.relays[0].log
	log.isReplicaStalled = true
	w.users[0].sendLarge(w.users[1], 10)
	w.runFor(2 * time.Second)
	start := log.end
	for index := 1; index < senderCount; index++ {
		w.users[2*index].sendLarge(w.users[1], 4)
	}
	expectBetween(t, "appended messages", int(log.end-start)/message.MaxBodySize, senderCount-1, senderCount)
}

func TestOwnSendsGetNoRequestABusyReply(t *testing.T) {
	const senderCount = 40
	w := newWorld(t, 1, 2, 2*senderCount, nil)
	home := w.relays[0]
	home.log.isReplicaStalled = true
	for index := range senderCount {
		w.users[2*index].sendLarge(w.users[1], 4)
	}
	for number := range 10 {
		w.check(w.users[2*number+1].send(w.users[0], "small").err)
		w.runFor(time.Second)
	}
	expectEqual(t, "requests that were not opened", home.getCount("packets_rejected.log_stalled"), 0)
}

func TestQueuedSubmissionKeepsItsKeyAndOrderThroughAStall(t *testing.T) {
	w, bulk, recipient := newPair(t, nil)
	bulk.home.log.isReplicaStalled = true
	burst := bulk.sendLarge(recipient, 50)
	expectCode(t, bulk.submit(newLargeSubmission(recipient, 49)).err, message.CodeUnavailable)
	expectCode(t, bulk.submit(newLargeSubmission(w.users[2], 49)).err, message.CodeConflict)
	w.runFor(4 * time.Second)
	expectCode(t, bulk.submit(newLargeSubmission(recipient, 50)).err, message.CodeOverloaded)
	expectEqual(t, "refusals", bulk.home.getCount("sends_refused.log_queue"), 1)
	w.runFor(7 * time.Second)
	expectCode(t, burst[49].err, message.CodeUnavailable)

	bulk.home.log.resumeReplica()
	w.runFor(2 * time.Second)
	repeated := bulk.submit(newLargeSubmission(recipient, 49))
	w.runFor(time.Second)
	expectEqual(t, "state", bulk.getStatus(repeated.ID).State, message.StateDelivered)
	recipient.expectLargeMessages(len(burst))
}

func TestQueuedSubmissionsAreBoundedAndEndWithTheirAccount(t *testing.T) {
	w, bulk, recipient := newPair(t, func(limits *delivery.Limits) { limits.QueuedSubmissionBytes = 1 << 20 })
	bulk.home.log.isReplicaStalled = true
	burst := bulk.sendLarge(recipient, 50)
	expectEqual(t, "completion of a queued submission", burst[30].isDone, false)
	expectCode(t, burst[49].err, message.CodeOverloaded)
	bulk.home.engine.Moves.DeleteAccount(w.now, bulk.account.ID, func(error) {})
	bulk.home.log.resumeReplica()
	w.runFor(time.Second)
	expectCode(t, burst[30].err, message.CodeUnauthorized)
}

func TestLogQueueRefusesNoSendWhileTheRelayResumes(t *testing.T) {
	w, bulk, recipient := newPair(t, nil)
	bulk.home.engine.HandleResume(w.now, false)
	bulk.home.log.isReplicaStalled = true
	bulk.sendLarge(recipient, 50)
	w.runFor(4 * time.Second)
	w.check(bulk.submit(newLargeSubmission(recipient, 50)).err)
	w.runFor(1100 * time.Millisecond)
	expectCode(t, bulk.submit(newLargeSubmission(recipient, 51)).err, message.CodeOverloaded)
}

func TestQueuedSubmissionsMoveWithTheirAccount(t *testing.T) {
	w, bulk, recipient := newPair(t, nil)
	w.users[3].sendLarge(w.users[2], 50)
	burst := bulk.sendLarge(recipient, 200)
	bulk.moveTo(w.relays[2])
	w.runFor(5 * time.Second)
	for _, saved := range burst {
		expectEqual(t, "success", saved.isDone && saved.err == nil, true)
	}
	recipient.expectLargeMessages(len(burst))
}
