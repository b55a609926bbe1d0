package delivery_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

func TestMoveCarriesEventsCursorsWatermarksAndPendingSends(t *testing.T) {
	w, moved, peer := newPair(t, nil)
	oldHome := moved.home
	peer.send(moved, "read")
	w.runFor(time.Second)
	moved.expectBodies("read")
	w.dropReplies = true
	unread := peer.sendNumbered(moved, strings.Repeat("x", 100), 3000)
	moved.send(peer, "arrived")
	w.runFor(100 * time.Millisecond)
	peer.home.isCutOff = true
	moved.send(peer, "pending")
	moved.moveTo(w.relays[2])
	moved.send(peer, "after the move")
	peer.home.isCutOff, w.dropReplies = false, false
	w.runFor(10 * time.Second)
	moved.expectBodies(unread...)
	peer.expectBodies("arrived", "pending", "after the move")
	expectEqual(t, "pending messages of the peer", peer.home.engine.Status().PendingMessages, 0)

	w.check(w.await(func(done func(error)) { oldHome.engine.Moves.DiscardExport(w.now, moved.account.ID, done) }))
	oldHome.restart()
	expectEqual(t, "IsRetired", oldHome.engine.Accounts.IsRetired(moved.account.ID), true)
	expectEqual(t, "events at the old home", oldHome.engine.Status().MailboxEvents, 0)
}

func TestInterruptedMoveCanBeRepeatedButAFinishedOneCannot(t *testing.T) {
	w, moved, peer := newPair(t, nil)
	bodies := peer.sendNumbered(moved, strings.Repeat("x", 100), 3000)
	w.runFor(time.Second)
	moved.exportPieces()
	moved.home.restart()
	expectCode(t, moved.send(peer, "a").err, message.CodeForbidden)
	moveCounter, pieces := moved.exportPieces()
	expectBetween(t, "size of a piece", len(pieces[0]), 1, message.MaxExportPieceSize)

	newHome, damaged := w.relays[2], slices.Clone(pieces[0])
	damaged[len(damaged)/2] ^= 1
	expectCode(t, moved.importPieces(newHome, moveCounter, [][]byte{damaged}), message.CodeInvalid)
	expectCode(t, moved.importPieces(newHome, moveCounter, pieces[1:]), message.CodeInvalid)
	expectCode(t, moved.importPieces(newHome, moveCounter, pieces[:2]), message.CodeInvalid)
	newHome.restart()
	w.check(moved.importPieces(newHome, moveCounter, pieces))
	expectCode(t, moved.importPieces(newHome, moveCounter, pieces), message.CodeConflict)
	newHome.restart()
	moved.expectBodies(bodies...)
}

func TestEachMoveCounterHasOneDestination(t *testing.T) {
	w, moved, _ := newPair(t, nil)
	var moveCounter uint32
	beginExport := func(move message.Move) error {
		moved.home.restart()
		return w.await(func(done func(error)) {
			moved.home.engine.Moves.BeginExport(w.now, moved.account.ID, move, func(export message.Export, err error) { moveCounter = export.MoveCounter; done(err) })
		})
	}
	w.check(beginExport(message.Move{Destination: 1}))
	expectCode(t, beginExport(message.Move{Destination: 2}), message.CodeConflict)
	w.check(beginExport(message.Move{Destination: 1}))
	expectEqual(t, "move counter of the repeated export", moveCounter, 1)
	for range 2 {
		w.check(beginExport(message.Move{Destination: 2, Redirect: true}))
		expectEqual(t, "move counter of the redirected export", moveCounter, 2)
	}
	expectCode(t, beginExport(message.Move{Destination: 1}), message.CodeConflict)
}
