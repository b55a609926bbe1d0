package delivery_test

import (
	"testing"
	"time"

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
	w.dropReplies = true
	sender.submit(&message.Submission{To: recipient.handle, AutoRetry: true, Content: message.Content{Body: []byte("a")}})
	second := sender.send(recipient, "b")
	w.runFor(3 * time.Hour)
	w.dropReplies = false
	w.runFor(5 * time.Minute)
	events := sender.readNewEvents()
	last := events[len(events)-1]
	expectEqual(t, "last event", eventSummary{last.ID, string(last.Type)}, eventSummary{second.ID, "settled"})
	expectEqual(t, "outcome", last.Outcome, message.OutcomeYes)
}
