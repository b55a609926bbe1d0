package delivery_test

import (
	"testing"
	"time"
)

func TestSendAwaitsAnArrivalsCommitOnlyWhileCommitsAreScarce(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	measureSave := func() time.Duration {
		start := w.now
		for saved := sender.send(recipient, ""); !saved.isDone; {
			w.runFor(time.Millisecond)
		}
		defer w.runFor(2 * time.Second)
		return w.now.Sub(start)
	}
	measureSaveAfterArrival := func() time.Duration {
		recipient.send(sender, "")
		w.runFor(200 * time.Millisecond)
		return measureSave()
	}
	usual := measureSaveAfterArrival()
	sender.home.log.commitPause = 10 * time.Millisecond
	expectBetween(t, "time to save without arrivals", measureSave(), 0, usual)
	expectBetween(t, "time to save after an arrival", measureSaveAfterArrival(), usual+35*time.Millisecond, usual+40*time.Millisecond)
}

func TestLazyAcknowledgementIsCommittedWhenAClientAsksForConfirmation(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.send(recipient, "")
	w.runFor(2 * time.Second)
	recipient.readNewEvents()
	log := &recipient.home.log
	w.check(recipient.home.engine.AcknowledgeLazily(w.now, recipient.session, recipient.cursor))
	w.runFor(200 * time.Millisecond)
	expectEqual(t, "commit without a confirmation", log.committed == log.end, false)
	recipient.acknowledge()
	expectEqual(t, "commit before the confirmation", log.committed == log.end, true)
}
