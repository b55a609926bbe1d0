package delivery_test

import (
	"testing"
	"time"
)

// The import may be long past, and a notice at the old home would then be false.
func TestOldHomeProbesBeforeItsFirstNoticeAfterAStart(t *testing.T) {
	for name, bootID := range map[string]uint32{"reboot": 0, "restart": 1} {
		t.Run(name, func(t *testing.T) {
			w, moved, peer := newPair(t, nil)
			home := moved.home
			home.setBootID(bootID)
			peer.home.crash()
			moved.send(peer, "pending")
			w.runFor(time.Second)
			moved.exportPieces()
			home.crash()
			w.runFor(defaultTimeout)
			home.start()
			eventCount := home.engine.Status().MailboxEvents
			w.runFor(3 * time.Second)
			expectEqual(t, "notices after 3 s", home.engine.Status().MailboxEvents-eventCount, 0)
			w.runFor(2 * time.Second)
			expectEqual(t, "notices after 5 s", home.engine.Status().MailboxEvents-eventCount, 1)
		})
	}
}
