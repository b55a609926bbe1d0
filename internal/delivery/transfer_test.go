package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

func (r *testRelay) discardExport(id identity.AccountID) {
	r.world.t.Helper()
	r.world.check(r.world.await(func(done func(error)) { r.engine.Moves.DiscardExport(r.world.now, id, done) }))
}

func TestPendingTransfersSurviveCompactionAndArriveOnceInOrder(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	formerHome, neighbour := recipient.home, w.users[4]
	sender.sendLarge(recipient, 20)
	w.runFor(5 * time.Second)
	tail := formerHome.loseTail(0)
	recipient.moveTo(w.relays[2])
	formerHome.discardExport(recipient.account.ID)
	w.dropRequest = func(request forward.Request) bool { return len(request.Payload) > message.MaxBodySize }
	formerHome.receiveLateTail(tail)
	for end, round := formerHome.log.end, 0; formerHome.log.start < end; round++ {
		sender.sendNumbered(neighbour, string(rune('a'+round)), 200)
		w.runFor(2 * time.Second)
		neighbour.readNewEvents()
		neighbour.acknowledge()
	}
	formerHome.restart()
	recipient.expectEvents("data_loss")
	w.dropRequest, w.lossRate = nil, 0.2
	w.runFor(5 * time.Minute)
	recipient.expectLargeMessages(20)
	recipient.acknowledge()
	formerHome.receiveLateTail(tail)
	w.runFor(5 * time.Minute)
	recipient.expectEvents()
	formerHome.restart()
	expectEqual(t, "pending transfers", formerHome.engine.Accounts.CountPendingTransfers(recipient.account.ID), 0)
}

func TestLateRevocationAndSendFollowAMovedAccount(t *testing.T) {
	w, owner, peer := newPair(t, nil)
	formerHome, id, revoked := owner.home, owner.account.ID, message.HashToken("revoked")
	w.check(w.await(func(done func(error)) { formerHome.engine.AddToken(w.now, id, revoked, done) }))
	backupEnd := formerHome.log.end
	w.check(w.await(func(done func(error)) { formerHome.engine.RevokeToken(w.now, id, revoked, done) }))
	w.dropRequest = func(forward.Request) bool { return true }
	owner.deliverEach(peer, "pending")
	tail := formerHome.loseTail(backupEnd)
	w.dropRequest = nil
	owner.moveTo(w.relays[2])
	formerHome.receiveLateTail(tail)
	owner.expectEvents("token_created", "data_loss", "failed data_loss unknown", "settled no")
	_, err := owner.home.engine.Authenticate(owner.handle, revoked)
	expectCode(t, err, message.CodeUnauthorized)
}

func TestLateDeletionKeepsMessagesThatArrivedSince(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	home, account := recipient.home, recipient.account
	w.check(w.await(func(done func(error)) { home.engine.Moves.DeleteAccount(w.now, account.ID, done) }))
	tail := home.loseTail(0)
	sender.deliverEach(recipient, "since")
	home.receiveLateTail(tail)
	w.check(home.applyQuarantine(account.ID))
	home.restart()
	expectEqual(t, "supersession", home.engine.Accounts.IsSuperseded(account.ID), true)
	expectCode(t, recipient.send(sender, "refused").err, message.CodeForbidden)
	recipient.rotateKey()
	home.engine.Moves.ReclaimAccount(w.now, account.ID)
	recipient.reissueToken()
	home.receiveLateTail(tail)
	recipient.expectEvents("data_loss", "token_created", "message since")
}

func TestStaleCopyHandsOverOnlyWhatItHasReceivedSinceTheLoss(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	stale := *recipient
	sender.deliverEach(recipient, "exported")
	backupEnd := stale.home.log.end
	recipient.moveTo(w.relays[2])
	recipient.expectBodies("exported")
	recipient.acknowledge()
	moved := *recipient
	*recipient = stale // for the keys directory
	tail := stale.home.loseTail(backupEnd)
	*recipient = moved
	w.users[4].deliverEach(&stale, "local")
	stale.home.engine.Moves.HandleLaterHome(w.now, hosting.LaterHome{Account: stale.account.ID, Key: stale.account.Key.Public(), Relay: 2, MoveCounter: 1})
	stale.home.receiveLateTail(tail)
	w.users[4].deliverEach(recipient, "later")
	stale.home.discardExport(stale.account.ID)
	w.runFor(5 * time.Second)
	recipient.expectEvents("data_loss", "message local", "message later")
}

func TestNoticeFromJustBeforeTheExportIsReadAtTheOldHome(t *testing.T) {
	w, owner, peer := newPair(t, nil)
	w.dropRequest = func(forward.Request) bool { return true }
	owner.send(peer, "unanswered")
	w.runFor(w.limits.MessageTimeout.Duration)
	owner.exportPieces()
	var page message.Page
	cursor, err := owner.home.engine.ReadEvents(owner.session, "", 10, &page)
	w.check(err)
	expectEqual(t, "last event", page.Events[len(page.Events)-1].Type, message.EventFailed)
	_, err = owner.home.engine.ReadEvents(owner.session, cursor, 10, &page)
	expectCode(t, err, message.CodeForbidden)
	w.runFor(time.Minute)
	_, err = owner.home.engine.ReadEvents(owner.session, "", 10, &page)
	expectCode(t, err, message.CodeForbidden)
}

func TestTransferAddsAMessageThatItsTargetReceivedInAnEarlierStay(t *testing.T) {
	w, sender, account := newPair(t, nil)
	home, other := account.home, w.relays[2]
	moveAndDiscard := func(destination *testRelay) {
		source := account.home
		account.moveTo(destination)
		source.discardExport(account.account.ID)
	}
	moveAndDiscard(other)
	sender.deliverEach(account, "earlier stay")
	moveAndDiscard(home)
	w.runFor(2 * time.Second)
	tail := home.loseTail(home.log.start)
	moveAndDiscard(other)
	home.receiveLateTail(tail)
	w.runFor(time.Minute)
	expectEqual(t, "bodies", fmt.Sprint(account.readWithNewToken()), "[earlier stay]")
}
