package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestOutcomeNamesTheDeadlineOfItsSend(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.crash()
	first := sender.send(recipient, "a")
	w.runFor(defaultTimeout)
	retried := sender.retry(first.ID)
	w.runFor(time.Second)
	sender.home.restart()
	w.runFor(defaultTimeout)
	events := sender.readNewEvents()
	expectEqual(t, "deadline in the first notice", events[1].Deadline, first.Deadline)
	expectEqual(t, "deadline in the last notice", events[len(events)-1].Deadline, retried.Deadline)
}

func TestUnknownOutcomeBehindAnOverdueMessageIsSettledAfterRetention(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.sendWithLostReceipts(recipient, "a")
	second := sender.send(recipient, "b")
	w.runFor(3 * time.Hour)
	w.dropReplies = false
	w.runFor(5 * time.Minute)
	events := sender.readNewEvents()
	last := events[len(events)-1]
	expectEqual(t, "last event", eventSummary{last.ID, string(last.Type)}, eventSummary{second.ID, "settled"})
	expectEqual(t, "outcome", last.Outcome, message.OutcomeYes)
}

func TestAbandonedSettlementHasAFinalEvent(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.FailedMessages = 2 })
	recipient.home.crash()
	sender.sendNumbered(recipient, "m", 3)
	w.runFor(defaultTimeout)
	const failed, settled = "failed no_route unknown", "settled forgotten unknown"
	sender.expectEvents("sent m0", "sent m1", "sent m2", failed, failed, failed, settled)
	w.runFor(70 * time.Minute)
	sender.expectEvents(settled, settled)
	sender.home.restart()
	expectEqual(t, "unsettled messages", sender.home.engine.Status().UnsettledMessages, 0)
}

func TestUnknownOutcomeIsSettledAfterAnEpochRemovesAnEnd(t *testing.T) {
	for _, name := range []string{"sender removed", "recipient removed", "sender unenrolled", "recipient unenrolled"} {
		for isEpochHeld, expected := range map[bool]string{true: "settled yes", false: "settled forgotten unknown"} {
			t.Run(name+"/"+expected, func(t *testing.T) {
				w, sender, recipient := newPair(t, nil)
				w.dropReplies = true
				sender.send(recipient, "a")
				w.runFor(defaultTimeout)
				sender.readNewEvents()
				senderIndex, _ := w.epochs[0].Snapshot.FindID(sender.account.ID)
				recipientIndex, _ := w.epochs[0].Snapshot.FindID(recipient.account.ID)
				w.changeEpoch(map[string]epochtest.Change{
					"sender removed": {Remove: []graph.Index{senderIndex}}, "recipient removed": {Remove: []graph.Index{recipientIndex}},
					"sender unenrolled": {Unenrol: []graph.Index{senderIndex}}, "recipient unenrolled": {Unenrol: []graph.Index{recipientIndex}},
				}[name])
				if !isEpochHeld {
					w.removeOldestEpoch()
				}
				w.runFor(time.Second)
				w.dropReplies = false
				w.runFor(70 * time.Minute)
				sender.expectEvents(expected)
			})
		}
	}
}

// The recipient remembers at most 65,536 IDs above a pair's floor.
func TestUnresolvedMessageDoesNotBlockALongBacklog(t *testing.T) {
	const backlogCount = 70_000
	for _, name := range []string{"unsettled", "retried"} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.StrangerMessages = 2 * backlogCount })
			recipient.home.crash()
			first := sender.send(recipient, "first")
			for number := range backlogCount {
				if w.check(sender.sendWithAutoRetry(recipient, strconv.Itoa(number)).err); number%(backlogCount/2) == 0 {
					w.runFor(defaultTimeout)
				} else if number%100 == 0 {
					w.runFor(20 * time.Millisecond)
				}
			}
			last := first
			if name == "retried" {
				w.check(sender.retry(first.ID).err)
			} else {
				last = sender.send(recipient, "last")
			}
			w.runFor(time.Second)
			sender.home.restart()
			w.runFor(defaultTimeout)
			recipient.home.start()
			w.runFor(10 * time.Minute)
			expectEqual(t, "received messages", recipient.home.getCount("messages_received"), backlogCount)
			status := sender.getStatus(last.ID)
			expectEqual(t, "finality of "+status.Reason, status.Outcome == message.OutcomeNo || status.Reason == "forgotten", true)
		})
	}
}

func TestShortReturnOfARelaySettlesAllOfItsOutcomes(t *testing.T) {
	const recipientCount = 600
	w := newWorld(t, 1, 2, 2*recipientCount, nil)
	w.dropRequest = func(forward.Request) bool { return true }
	for index := range recipientCount {
		w.check(w.users[2*index].send(w.users[2*index+1], "a").err)
	}
	w.runFor(15 * time.Minute)
	w.dropRequest = nil
	w.runFor(time.Minute)
	expectEqual(t, "settled messages", w.relays[0].getCount("messages_settled"), recipientCount)
}
