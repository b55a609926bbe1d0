package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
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
