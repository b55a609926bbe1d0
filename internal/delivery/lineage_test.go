package delivery_test

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestCursorOfAnotherLineageSkipsNothing(t *testing.T) {
	for name, hasLineage := range map[string]bool{"version 1": false, "version 2": true} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			if hasLineage {
				recipient.deleteAccount()
				recipient.createAgain(recipient.home)
			}
			sender.deliverEach(recipient, "old0")
			recipient.home.restart()
			sender.deliverEach(recipient, "old1")
			recipient.readNewEvents()
			stored := recipient.cursor
			_, lineage, err := mailbox.ParseCursor(stored, recipient.account.ID)
			w.check(err)
			expectEqual(t, "presence of a lineage", lineage != 0, hasLineage)
			recipient.deleteAccount()
			recipient.createAgain(w.relays[2])
			for _, body := range []string{"new0", "new1"} {
				sender.deliverEach(recipient, body)
				recipient.home.restart()
			}
			_, err = recipient.home.engine.ReadEvents(recipient.session, stored, 1, &message.Page{})
			expectCode(t, err, message.CodeCursorExpired)
			expectCode(t, recipient.home.engine.AcknowledgeLazily(w.now, recipient.session, stored), message.CodeCursorExpired)
			recipient.expectBodies("new0", "new1")
		})
	}
}
