package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// measureBystanderLatency returns how long a message to a healthy relay takes while another one reports a queue and
// answers after 2 s. If isTagFalse, that one's receipts name the healthy relay as their home.
func measureBystanderLatency(t *testing.T, isTagFalse bool) time.Duration {
	w := newWorld(t, 1, 3, 600, nil)
	accomplice, victim, bystander, slow := w.users[0], w.users[2], w.users[3], w.relays[1]
	if isTagFalse {
		slow.homeLink.self = victim.home.homeLink.self
	}
	var recipients []*user
	for index := 1; index < len(w.users); index += 3 {
		recipients = append(recipients, w.users[index])
	}
	w.sendToEach(accomplice, recipients, "first")
	w.check(bystander.send(victim, "first").err)
	w.runFor(2 * time.Second)

	slow.congestion = 25
	w.dropRequest = func(request forward.Request) bool {
		isDelayed := request.Epoch.Snapshot.ID(request.Target) != victim.account.ID
		if isDelayed {
			w.schedule(2*time.Second, func() { w.deliverRequest(capturedRequest{request, accomplice.home}) })
		}
		return isDelayed
	}
	for _, recipient := range recipients {
		w.check(accomplice.submit(&message.Submission{To: recipient.handle, Content: message.Content{Body: make([]byte, 9000)}}).err)
		w.runFor(40 * time.Millisecond)
	}
	sentAt, saved := w.now, bystander.send(victim, "second")
	w.check(saved.err)
	for w.runFor(100 * time.Millisecond); bystander.getStatus(saved.ID).State == message.StatePending; {
		w.runFor(100 * time.Millisecond)
	}
	return w.now.Sub(sentAt)
}

func TestQueueOfOneHomeDelaysNoMessageToAnother(t *testing.T) {
	expectBetween(t, "latency", measureBystanderLatency(t, false), 0, 200*time.Millisecond)
}

func TestFalseHomeCannotHoldUpAMessageUntilItsDeadline(t *testing.T) {
	expectBetween(t, "latency", measureBystanderLatency(t, true), 0, 30*time.Second)
}

// This is an expected failure: a receipt's home is not authenticated.
func TestFalseHomeTakesAnotherRelaysCredit(t *testing.T) {
	if latency := measureBystanderLatency(t, true); latency < 2*time.Second {
		t.Errorf("the message took %v, expected over 2 s; remove the known issue", latency)
	}
}
