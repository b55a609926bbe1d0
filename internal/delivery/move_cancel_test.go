package delivery_test

import (
	"testing"
	"time"
)

func TestCancelledExportResumesMailboxAndPendingMessages(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, moved, peer := newPair(t, nil)
		peer.deliverEach(moved, "unread")
		peer.home.isCutOff = true
		moved.send(peer, "pending")
		moved.account.MoveCounter, _ = moved.exportPieces()
		if restarts {
			moved.home.restartWithBackup(nil)
		}
		w.check(w.await(func(done func(error)) { moved.home.engine.Moves.CancelExport(w.now, moved.account.ID, done) }))
		moved.send(peer, "later")
		peer.home.isCutOff = false
		w.runFor(10 * time.Second)
		peer.expectBodies("pending", "later")
		moved.home.restart()
		moved.expectBodies("unread")
	}
}
