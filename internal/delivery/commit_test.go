package delivery_test

import (
	"testing"
	"time"
)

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
