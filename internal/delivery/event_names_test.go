package delivery_test

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A relay that has lost its cache restores its log before it has the epochs of its events again.
func TestEventOfAMissingLaterEpochKeepsItsHandle(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	later := w.changeEpoch(epochtest.Change{})
	sender.send(recipient, "a")
	w.runFor(2 * time.Second)
	for _, relay := range w.relays {
		relay.engine.RemoveEpoch(w.now, later)
		relay.engine.ActivateEpoch(w.now, w.epochs[0])
	}
	expectEqual(t, "sender of the message", recipient.readNewEvents()[0].Peer, sender.handle)
	events := sender.readNewEvents()
	expectEqual(t, "recipient of sent and delivered", [2]string{events[0].Peer, events[1].Peer}, [2]string{recipient.handle, recipient.handle})
}

func TestListOfAMissingLaterEpochIsReadOnlyWithItsHandles(t *testing.T) {
	w, sender, recipients := newListWorld(t, 2)
	later, reader := w.changeEpoch(epochtest.Change{}), recipients[0]
	sender.sendToAll("a", recipients...)
	w.runFor(2 * time.Second)
	reader.home.engine.RemoveEpoch(w.now, later)
	reader.home.engine.ActivateEpoch(w.now, w.epochs[0])
	_, err := reader.home.engine.ReadEvents(reader.session, reader.cursor, 1, new(message.Page))
	expectCode(t, err, message.CodeUnavailable)

	reader.home.engine.AddEpoch(w.now, later)
	names := reader.readNewEvents()[0].NamedRecipients.Names
	expectEqual(t, "recipients", [2]string(names), [2]string{recipients[0].handle, recipients[1].handle})
}

func TestOutcomeAfterARestartNamesItsRecipientWithoutTheEpoch(t *testing.T) {
	for name, lacksEpochAtOutcome := range map[string]bool{"at the read": false, "at the outcome": true} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			later := w.changeEpoch(epochtest.Change{})
			recipient.home.crash()
			sender.send(recipient, "a")
			w.runFor(2 * time.Second)
			sender.readNewEvents()
			sender.home.restart()
			if !lacksEpochAtOutcome {
				w.runFor(5 * time.Minute)
			}
			sender.home.engine.RemoveEpoch(w.now, later)
			sender.home.engine.ActivateEpoch(w.now, w.epochs[0])
			w.runFor(5 * time.Minute)
			notice := sender.readNewEvents()[0]
			expectEqual(t, "type", notice.Type, message.EventFailed)
			expectEqual(t, "recipient", notice.Peer, recipient.handle)
		})
	}
}

func TestOutcomeOfAListOfAMissingLaterEpochIsReadOnlyWithItsHandle(t *testing.T) {
	w, sender, recipients := newListWorld(t, 2)
	later := w.changeEpoch(epochtest.Change{})
	recipients[1].home.crash()
	sender.sendToAll("a", recipients...)
	w.runFor(2 * time.Second)
	sender.readNewEvents()
	sender.home.restart()
	sender.home.engine.RemoveEpoch(w.now, later)
	sender.home.engine.ActivateEpoch(w.now, w.epochs[0])
	w.runFor(5 * time.Minute)
	_, err := sender.home.engine.ReadEvents(sender.session, sender.cursor, 1, new(message.Page))
	expectCode(t, err, message.CodeUnavailable)

	sender.home.engine.AddEpoch(w.now, later)
	events := sender.readNewEvents()
	index := slices.IndexFunc(events, func(event message.Event) bool { return event.PeerID == recipients[1].account.ID })
	expectEqual(t, "recipient", events[index].Peer, recipients[1].handle)
}
