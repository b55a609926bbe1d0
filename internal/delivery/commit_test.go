package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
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

func TestAccountThatIsCreatedAgainShowsOnlyCommittedEvents(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, sender, recipient := newPair(t, nil)
		home := w.relays[2]
		recipient.moveTo(home)
		recipient.send(sender, "committed after the deletion")
		recipient.deleteAccount()
		if restarts {
			home.restart()
		}
		recipient.account = identity.Account{ID: recipient.account.ID, Key: recipient.changeKey(), Lineage: 1}
		home.engine.Accounts.AddAccount(w.now, recipient.account, []message.TokenHash{recipient.session.Token})
		w.runFor(time.Second)
		home.log.isReplicaStalled = true
		sender.send(recipient, "a")
		w.runFor(time.Second)
		recipient.expectBodies()
		home.log.resumeReplica()
		w.runFor(time.Second)
		recipient.expectBodies("a")
	}
}
