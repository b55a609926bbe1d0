package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/message"
)

const defaultTimeout = 270 * time.Second

func TestFailureSaysNoOnlyIfNothingWasSent(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	sender.send(recipient, "probe")
	w.runFor(4 * time.Second)
	sender.send(recipient, "next probe")
	queued := sender.send(recipient, "queued")
	w.runFor(defaultTimeout - 4*time.Second)
	sender.expectEvents("sent probe", "sent next probe", "sent queued", "failed no_route unknown", "failed no_route unknown", "failed no_route no")
	recipient.home.isCutOff = false
	w.runFor(5 * time.Second)
	sender.expectEvents("settled no", "settled no")
	recipient.expectBodies()

	retried := sender.retry(queued.ID)
	w.runFor(2 * time.Second)
	expectEqual(t, "ID of the retry", retried.ID, queued.ID)
	sender.expectEvents("delivered")
	recipient.expectBodies("queued")
}

func TestLostReceiptsAreSettledOrRetriedWithoutDuplicates(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropReplies = true
	first := sender.send(recipient, "a")
	second := sender.send(recipient, "b")
	w.runFor(defaultTimeout)
	sender.expectEvents("sent a", "sent b", "failed no_answer unknown", "failed no_answer unknown")
	w.changeEpoch(epochtest.Change{})
	w.removeOldestEpoch()
	sender.retry(first.ID)
	w.dropReplies = false
	w.runFor(10 * time.Second)
	outcomes := map[message.ID]string{} // the retry and the cancel request race
	for _, event := range sender.readNewEvents() {
		outcomes[event.ID] += string(event.Type) + ":" + string(event.Outcome)
	}
	expectEqual(t, "outcomes", fmt.Sprint(outcomes), fmt.Sprint(map[message.ID]string{first.ID: "delivered:", second.ID: "settled:yes"}))
	recipient.expectBodies("a", "b")
}

func TestCancelledMessageStaysBarredAfterARestart(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.captureRequests, recipient.home.isCutOff = true, true
	saved := sender.send(recipient, "a")
	w.runFor(defaultTimeout)
	recipient.home.isCutOff = false
	w.runFor(5 * time.Second)
	expectEqual(t, "outcome", sender.getStatus(saved.ID).Outcome, message.OutcomeNo)
	recipient.home.restart()
	w.deliverRequest(w.requests[0])
	w.runFor(time.Second)
	recipient.expectBodies()
}

func TestDeadlineSurvivesRestartAndClockStep(t *testing.T) {
	for _, step := range []time.Duration{0, 10 * time.Minute, -10 * time.Minute} {
		t.Run(step.String(), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			sender.home.setBootID(1)
			recipient.home.crash()
			saved := sender.send(recipient, "a")
			w.runFor(100 * time.Second)
			sender.home.clockSkew = step
			sender.home.restart()
			w.runFor(100 * time.Second)
			if step <= 0 {
				expectEqual(t, "state before the deadline", sender.getStatus(saved.ID).State, message.StatePending)
			}
			w.runFor(70 * time.Second)
			expectEqual(t, "state at the deadline", sender.getStatus(saved.ID).State, message.StateFailed)
		})
	}
}

func TestNoticeMeetsItsDeadlineWhileTheDiskAcceptsNoWrite(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.crash()
	sender.send(recipient, "a")
	w.runFor(time.Second)
	sender.home.log.isDiskStalled = true
	w.runFor(defaultTimeout - time.Second)
	sender.expectEvents("sent a", "failed no_route unknown")
}

func TestUncommittedReceiptMeetsItsDeadlineAndIsNeverUndone(t *testing.T) {
	for _, losesDisk := range []bool{false, true} {
		w, sender, recipient := newPair(t, nil)
		recipient.home.isCutOff = true
		saved := sender.send(recipient, "a")
		w.runFor(30 * time.Second)
		sender.send(recipient, "younger")
		w.runFor(time.Second)
		sender.home.log.isReplicaStalled, recipient.home.isCutOff = true, false
		recipient.send(sender, "uncommitted")
		w.runFor(time.Minute)
		sender.expectEvents("sent a", "sent younger")
		expectEqual(t, "state before the deadline", sender.getStatus(saved.ID).State, message.StatePending)
		w.runFor(defaultTimeout - 91*time.Second)
		sender.expectEvents("failed storage_error unknown")
		expectEqual(t, "outcome at the deadline", sender.getStatus(saved.ID).Outcome, message.OutcomeUnknown)
		if losesDisk {
			sender.home.restart()
			w.runFor(10 * time.Second)
			sender.expectEvents("failed no_answer unknown", "settled yes", "delivered", "message uncommitted")
		} else {
			sender.home.log.resumeReplica()
			w.runFor(time.Second)
			sender.expectEvents("message uncommitted", "settled yes", "delivered")
		}
		expectEqual(t, "final state", sender.getStatus(saved.ID).State, message.StateDelivered)
		recipient.expectBodies("a", "younger")
	}
}

func TestProvisionalNoticeWakesADeviceAndEndsNoAutomaticRetries(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		w, sender, recipient := newPair(t, nil)
		home := sender.home
		sender.subscribePush("https://push.example/1")
		recipient.home.isCutOff = true
		saved := sender.sendWithAutoRetry(recipient, "a")
		w.runFor(time.Second)
		sender.expectEvents("sent a")
		home.log.isReplicaStalled, recipient.home.isCutOff = true, isCancelled
		if isCancelled {
			home.engine.Cancel(w.now, sender.session, saved.ID, func(error) {})
		}
		w.runFor(time.Minute)
		w.users[2].send(sender, "later") // a newer event that stays invisible
		w.runFor(defaultTimeout - time.Minute)
		retryEnd := saved.Deadline.Add(w.limits.AutoRetryPeriod.Duration)
		expectEqual(t, "wake-ups", len(home.wakeUps), 1)
		expectEqual(t, "retry_until of the notice", sender.readNewEvents()[0].RetryUntil, retryEnd)
		expectEqual(t, "retry_until of the status", sender.getStatus(saved.ID).RetryUntil, retryEnd)

		home.log.resumeReplica()
		w.runFor(70 * time.Second)
		expectEqual(t, "wake-ups with that for the later message", len(home.wakeUps), 2)
		outcome := sender.readNewEvents()[0]
		expectEqual(t, "a second failed event", outcome.Type == message.EventFailed, isCancelled)
		expectEqual(t, "retry_until after the commit", outcome.RetryUntil, time.Time{})
	}
}

func TestReceiptWaitsUntilTheRecipientCanReadTheMessage(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.log.isReplicaStalled = true
	sender.send(recipient, "a")
	w.runFor(defaultTimeout + time.Minute)
	sender.expectEvents("sent a", "failed no_answer unknown")
	recipient.expectBodies()
	recipient.home.log.resumeReplica()
	w.runFor(time.Second)
	sender.expectEvents("settled yes")
	recipient.expectBodies("a")
}

func TestUnsavedSendNeverArrivesAndItsRepetitionHasOneEpoch(t *testing.T) {
	for name, recipientIndex := range map[string]int{"remote": 1, "local": 3} {
		t.Run(name, func(t *testing.T) {
			w, sender, _ := newPair(t, nil)
			recipient := w.users[recipientIndex]
			sender.home.log.isReplicaStalled = true
			sender.submit(&message.Submission{To: recipient.handle, Content: message.Content{Body: []byte("without a key")}})
			unsaved := sender.send(recipient, "a")
			w.runFor(time.Second)
			expectEqual(t, "requests before the commit", w.requestCount, 0)
			recipient.expectBodies()
			sender.home.restart()
			w.changeEpoch(epochtest.Change{})
			saved := sender.send(recipient, "a")
			w.runFor(2 * time.Second)
			expectEqual(t, "completion of the unsaved send", unsaved.isDone, false)
			sender.expectEvents("sent a", "delivered")
			recipient.expectBodies("a")
			expectEqual(t, "epochs of arrival and saving", [2]uint64{recipient.events[0].Epoch, saved.Epoch}, [2]uint64{2, 2})
		})
	}
}

func TestCancelWaitsUntilTheEpochOfItsMessageIsActiveAgain(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	newest := w.changeEpoch(epochtest.Change{})
	w.dropReplies = true
	sender.send(recipient, "a")
	w.runFor(defaultTimeout)
	w.dropReplies, w.epochs = false, w.epochs[:1]
	sender.home.restart()
	w.epochs = append(w.epochs, newest)
	w.runFor(time.Second)
	expectEqual(t, "malformed packets", recipient.home.getCount("packets_rejected.malformed"), 0)
	sender.home.engine.AddEpoch(w.now, newest)
	sender.home.engine.ActivateEpoch(w.now, newest)
	w.runFor(time.Minute)
	expectEqual(t, "settlements", sender.home.getCount("messages_settled"), 1)
}

func TestNoticeOvertakesUncommittedEventsAndTheCursorSkipsNothing(t *testing.T) {
	for _, losesDisk := range []bool{false, true} {
		w, sender, recipient := newPair(t, nil)
		recipient.home.crash()
		sender.send(recipient, "probe")
		w.runFor(4 * time.Second)
		sender.send(recipient, "next probe")
		sender.send(recipient, "queued")
		w.runFor(time.Second)
		sender.home.log.isReplicaStalled = true
		w.runFor(time.Minute)
		w.users[2].send(sender, "uncommitted")
		w.runFor(defaultTimeout - 61*time.Second)
		sender.expectEvents("sent probe", "sent next probe", "sent queued", "failed no_route unknown", "failed no_route unknown", "failed no_route unknown")
		if losesDisk {
			sender.home.restart()
			w.runFor(5 * time.Second)
			sender.expectBodies("uncommitted")
		} else {
			sender.home.log.resumeReplica()
			w.runFor(time.Second)
			sender.expectEvents("message uncommitted", "settled no")
		}
	}
}

func TestSecondReadDiffersOnlyInNoticesThatOvertookUncommittedEvents(t *testing.T) {
	w, sender, dead := newPair(t, nil)
	blocking := w.users[2]
	w.check(w.await(func(done func(error)) {
		blocking.home.engine.SetBlocked(w.now, blocking.session, sender.handle, true, done)
	}))
	dead.home.crash()
	sender.send(dead, "committed")
	w.runFor(time.Minute)
	blocking.home.isCutOff = true
	sender.send(blocking, "blocked")
	w.runFor(time.Second)
	sender.home.log.isReplicaStalled = true
	sender.send(dead, "uncommitted")
	blocking.home.isCutOff = false
	w.runFor(defaultTimeout - time.Minute - time.Second)
	sender.expectEvents("sent committed", "sent blocked", "failed blocked unknown", "failed no_route unknown")
	sender.home.log.resumeReplica()
	w.runFor(time.Second)
	sender.expectEvents("sent uncommitted", "settled no")
	sender.cursor = ""
	sender.expectEvents("sent committed", "sent blocked", "sent uncommitted", "failed blocked no", "failed no_route unknown")
}

func TestDroppedPairAnswersUnknownAndAcceptsNoReplay(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	sender.home.setBootID(1)
	w.dropReplies = true
	saved := sender.send(recipient, "a")
	w.runFor(time.Second)
	sender.home.crash()
	recipient.expectBodies("a")
	recipient.acknowledge()
	w.changeEpoch(epochtest.Change{})
	w.removeOldestEpoch()
	w.dropReplies = false
	w.runFor(2 * time.Hour)
	bodies := w.users[2].sendNumbered(recipient, "filler", 50)
	w.runFor(time.Second)
	recipient.expectBodies(bodies...)
	recipient.acknowledge()
	w.runFor(time.Second)
	recipient.home.restart()
	expectEqual(t, "pairs", recipient.home.engine.Status().Pairs, 1)

	sender.home.start()
	w.runFor(time.Minute)
	sender.retry(saved.ID)
	w.runFor(time.Minute)
	sender.send(recipient, "b")
	w.runFor(time.Minute)
	sender.expectEvents("sent a", "failed no_answer unknown", "settled forgotten unknown", "failed forgotten unknown", "sent b", "delivered")
	expectEqual(t, "forgotten messages", sender.home.getCount("messages_forgotten"), 1)
	recipient.expectBodies("b")
}

func TestFullPairTableRecoversWithoutAnEpochChange(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.Pairs = 1 })
	w.captureRequests = true
	sender.send(recipient, "a")
	w.runFor(time.Second)
	w.users[2].send(recipient, "refused")
	w.runFor(time.Second)
	recipient.expectBodies("a")
	recipient.acknowledge()
	w.runFor(30 * time.Minute)
	w.users[2].send(recipient, "b")
	w.runFor(time.Second)
	recipient.expectBodies("b")
	recipient.acknowledge()
	w.runFor(30 * time.Minute)
	w.deliverRequest(w.requests[0])
	w.runFor(time.Second)
	recipient.expectBodies()
	expectEqual(t, "forgotten requests", recipient.home.getCount("packets_rejected.forgotten"), 1)
}

func TestLateCopyBelowTheFloorAffectsNoMessage(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.captureRequests = true
	sender.deliverEach(recipient, "a", "b")
	sender.send(recipient, "c")
	w.deliverRequest(w.requests[0])
	w.runFor(2 * time.Second)
	expectEqual(t, "copies below the floor", recipient.home.getCount("packets_rejected.below_floor"), 1)
	recipient.expectBodies("a", "b", "c")
	sender.expectEvents("sent a", "delivered", "sent b", "delivered", "sent c", "delivered")
}

func TestCancelFindsReceiptThatWasCommittedInTheSameStep(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	saved := sender.send(recipient, "a")
	w.runFor(time.Second)
	sender.home.log.isReplicaStalled, recipient.home.isCutOff = true, false
	w.runFor(time.Minute)
	sender.home.log.committed = sender.home.log.end // HandleLogProgress follows only in the next step
	isDone := false
	sender.home.engine.Cancel(w.now, sender.session, saved.ID, func(err error) { isDone = err == nil })
	expectEqual(t, "completion of the cancel", isDone, true)
	expectEqual(t, "state after the cancel", sender.getStatus(saved.ID).State, message.StateDelivered)
}
