package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

// In these tests the sender's log stops committing, as that of a deposed leader does. The restart then undoes a failure,
// so the recipient must not have learnt of it.

func TestUncommittedCancellationBarsNothing(t *testing.T) {
	for name, laterBodies := range map[string][]string{"cancel request": nil, "later message": {"later"}} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			w.dropRequest = func(forward.Request) bool { return true }
			saved := sender.send(recipient, "cancelled")
			for _, body := range laterBodies {
				sender.send(recipient, body)
			}
			w.runFor(time.Second)
			sender.home.log.isReplicaStalled, w.dropRequest = true, nil
			sender.home.engine.Cancel(w.now, sender.session, saved.ID, func(err error) { expectCode(t, err, message.CodeUnavailable) })
			w.runFor(20 * time.Second)
			sender.home.restart()
			w.runFor(5 * time.Second)
			recipient.expectBodies(append([]string{"cancelled"}, laterBodies...)...)
			expectEqual(t, "state", sender.getStatus(saved.ID).State, message.StateDelivered)
		})
	}
}

func TestUncommittedExpiryBarsNothing(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropRequest = func(forward.Request) bool { return true }
	saved := sender.send(recipient, "expired")
	w.runFor(w.limits.GetLifetime() - time.Millisecond)
	sender.home.log.isReplicaStalled = true
	w.runFor(2 * time.Millisecond)
	w.dropRequest = nil
	w.runFor(time.Minute)
	sender.home.restart() // a reboot, after which the attempts go on
	w.runFor(5 * time.Second)
	recipient.expectBodies("expired")
	expectEqual(t, "state", sender.getStatus(saved.ID).State, message.StateDelivered)
}

func TestAutoRetryKeepsItsEpochUntilItsNoticeIsCommitted(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropRequest = func(forward.Request) bool { return w.requestCount > 1 } // the first is the ping
	saved := sender.sendWithAutoRetry(recipient, "overdue")
	w.runFor(w.limits.GetLifetime() - time.Millisecond)
	w.changeEpoch(epochtest.Change{})
	sender.home.log.isReplicaStalled = true
	w.runFor(2 * time.Millisecond)
	w.dropRequest = nil
	w.runFor(time.Minute)
	recipient.expectBodies("overdue")
	expectEqual(t, "epoch of the arrival", recipient.events[0].Epoch, saved.Epoch)
}

func TestLostRefusalKeepsItsReasonAfterAnUnblocking(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.setBlocked(sender, true)
	w.dropReplies = true
	saved := sender.send(recipient, "blocked")
	w.runFor(time.Second)
	recipient.setBlocked(sender, false)
	sender.home.restart()
	w.dropReplies = false
	w.runFor(5 * time.Second)
	expectEqual(t, "reason", sender.getStatus(saved.ID).Reason, "blocked")
}

// A later message does not wait for the commit of an expiry, and bars the expired one.
func TestUndoneExpiryKeepsItsReasonAfterALaterMessage(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropRequest = func(forward.Request) bool { return true }
	saved := sender.send(recipient, "expired")
	w.runFor(w.limits.GetLifetime() - time.Second)
	sender.send(recipient, "later")
	w.runFor(time.Second - time.Millisecond)
	sender.home.log.isReplicaStalled = true
	w.runFor(2 * time.Millisecond)
	w.dropRequest = nil
	w.runFor(time.Minute)
	sender.home.restart()
	w.runFor(5 * time.Second)
	recipient.expectBodies("later")
	status := sender.getStatus(saved.ID)
	expectEqual(t, "outcome", status.Outcome, message.OutcomeNo)
	expectEqual(t, "reason", status.Reason, "no_answer")
}
