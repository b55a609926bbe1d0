package delivery_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// lateRecord is a record of a lost tail, with its origin.
type lateRecord struct {
	generation uint64
	position   store.Position
	data       []byte
}

// acceptDataLoss restarts the relay, as after an operator's override, without the records from position on.
func (r *testRelay) acceptDataLoss(position store.Position) (tail []lateRecord) {
	r.crash()
	tail, r.log.dataLossGeneration = r.log.truncate(position), r.log.generation+1
	r.log.voidGeneration = r.log.dataLossGeneration
	r.start()
	return tail
}

// loseTail is acceptDataLoss, after which the operator gives each user a new token.
func (r *testRelay) loseTail(position store.Position) (tail []lateRecord) {
	tail = r.acceptDataLoss(position)
	r.reissueTokens()
	return tail
}

func (r *testRelay) reissueTokens() {
	for _, u := range r.world.users {
		if u.home == r {
			u.reissueToken()
		}
	}
}

// reissueToken replaces the user's token if that is void. If the log has lost the token, it replaces another void one.
func (u *user) reissueToken() {
	w, engine := u.world, u.home.engine
	devices, _ := engine.ListAccountDevices(u.account.ID) // an account that is not served has none
	index := slices.IndexFunc(devices, func(device message.Device) bool { return device.Token == u.session.Token })
	if index = max(index, 0); len(devices) > 0 && devices[index].IsVoid {
		secret := strconv.FormatUint(w.random.Uint64(), 16)
		if devices[index].Token.IsUnrestricted() {
			secret = bearer.UnrestrictedPrefix + secret
		}
		u.session.Token = message.HashToken(secret)
		engine.ReplaceToken(w.now, u.account.ID, devices[index].Token.FormatID(), u.session.Token, w.check)
	}
}

func (r *testRelay) receiveLateTail(tail []lateRecord) {
	r.mergeLateRecords(tail)
	r.world.runFor(5 * time.Second)
}

func (r *testRelay) mergeLateRecords(tail []lateRecord) {
	for _, late := range tail {
		r.engine.PreviewLateRecord(late.generation, late.position, late.data)
	}
	for _, late := range tail {
		r.engine.HandleLateRecord(r.world.now, late.generation, late.position, late.data)
	}
}

// deliverEach sends each body once the previous one's outcome is committed, so the floor passes it.
func (u *user) deliverEach(to *user, bodies ...string) {
	for _, body := range bodies {
		u.send(to, body)
		u.world.runFor(2 * time.Second)
	}
}

func TestLateTailIsDeliveredOrFailedOnce(t *testing.T) {
	w, affected, peer := newPair(t, nil)
	peer.send(affected, "in")
	w.runFor(time.Second)
	affected.send(peer, "delivered")
	w.runFor(2 * time.Second)
	w.dropRequest = func(forward.Request) bool { return true }
	affected.send(peer, "out")
	w.runFor(time.Second)
	tail := affected.home.loseTail(0)
	w.dropRequest = nil
	for range 2 {
		affected.home.receiveLateTail(tail)
		affected.home.restart()
	}
	affected.expectEvents("data_loss", "message in", "failed data_loss unknown", "settled yes", "failed data_loss unknown", "settled no")
}

func TestLateTailOfAnUndetectedRollbackIsReportedAndSettled(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropRequest = func(forward.Request) bool { return true }
	sender.deliverEach(recipient, "lost")
	home := sender.home
	home.crash()
	tail := home.log.truncate(0)
	home.start()
	w.dropRequest = nil
	sender.deliverEach(recipient, "later")
	sender.readNewEvents()

	home.log.dataLossGeneration, home.log.voidGeneration = home.log.generation, home.log.generation
	home.receiveLateTail(tail)
	home.restart()
	home.reissueTokens()
	w.runFor(time.Minute)
	sender.expectEvents("data_loss", "failed data_loss unknown", "settled forgotten unknown")
	expectEqual(t, "unsettled messages", home.engine.Status().UnsettledMessages, 0)
}

func TestRetryOfAMessageInALostTailIsNeverSettledAsNo(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropReplies = true
	saved := sender.send(recipient, "a")
	w.runFor(time.Second)
	recipient.expectBodies("a")
	recipient.home.isCutOff, w.dropReplies = true, false
	recipient.home.loseTail(0)
	sender.readNewEvents()
	for range 2 {
		w.runFor(defaultTimeout)
		recipient.home.isCutOff = false
		w.runFor(time.Minute)
		sender.expectEvents("failed no_route unknown", "settled forgotten unknown")
		w.changeEpoch(epochtest.Change{})
		recipient.home.isCutOff = true
		sender.retry(saved.ID)
	}
}

func TestLateTailOmitsAcknowledgedMessages(t *testing.T) {
	_, sender, recipient := newPair(t, nil)
	sender.deliverEach(recipient, "acknowledged")
	recipient.expectBodies("acknowledged")
	recipient.acknowledge()
	sender.deliverEach(recipient, "unread")
	recipient.home.receiveLateTail(recipient.home.loseTail(0))
	recipient.cursor = ""
	recipient.expectEvents("data_loss", "message unread")
}

func TestLateTailShowsEachCursorWhatItHasNotSeen(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.deliverEach(recipient, "a")
	recipient.expectBodies("a")
	otherDevice := *recipient
	sender.deliverEach(recipient, "b")
	recipient.expectBodies("b")
	sender.deliverEach(recipient, "c")
	tail := recipient.home.loseTail(0)
	w.runFor(time.Second)
	recipient.expectEvents("data_loss")
	otherDevice.session = recipient.session
	otherDevice.expectEvents("data_loss")
	recipient.acknowledge()
	recipient.home.receiveLateTail(tail)
	recipient.moveTo(w.relays[2])
	recipient.home.restart()
	recipient.cursor, otherDevice.home = "", recipient.home
	recipient.expectBodies("c")
	otherDevice.expectBodies("b", "c")
}

func TestLateTailOmitsCopiesOfMessagesThatSurvived(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	sender.deliverEach(recipient, "a", "b")
	home, neighbour := recipient.home, w.users[4]
	backup := home.log
	for round := 0; home.log.start < backup.end; round++ {
		sender.sendNumbered(neighbour, string(rune('c'+round)), 20)
		w.runFor(2 * time.Second)
		neighbour.readNewEvents()
		neighbour.acknowledge()
	}
	tail := home.log.truncate(0)
	home.log = backup
	home.loseTail(backup.end)
	w.runFor(time.Second)
	recipient.expectBodies("a", "b")
	recipient.acknowledge()
	home.receiveLateTail(tail)
	recipient.expectBodies()
}

func TestReadsBeforeASecondLossDoNotHideTheFirstTail(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.deliverEach(recipient, "unread")
	first := recipient.home.loseTail(0)
	w.runFor(time.Second)
	sender.deliverEach(recipient, "acknowledged")
	recipient.expectBodies("acknowledged")
	recipient.acknowledge()
	recipient.home.receiveLateTail(append(first, recipient.home.loseTail(0)...))
	recipient.expectBodies("unread")
}

func TestLateTailOmitsAMessageThatItsSenderHasRepeated(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropReplies = true
	sender.deliverEach(recipient, "repeated")
	tail := recipient.home.loseTail(0)
	w.dropReplies = false
	w.runFor(time.Minute)
	sender.deliverEach(recipient, "later")
	recipient.home.restart()
	recipient.home.receiveLateTail(tail)
	recipient.expectBodies("repeated", "later")
}

func (r *testRelay) applyQuarantine(id identity.AccountID) error {
	return r.world.await(func(done func(error)) { r.engine.Salvage.ApplyQuarantine(r.world.now, id, done) })
}

// Each copy of the tail raises the move counter, and the account gets a message under the first of those.
func TestCursorBetweenTwoRaisedMoveCountersRepeatsNoEvent(t *testing.T) {
	w, sender, account := newPair(t, nil)
	home := account.home
	w.runFor(2 * time.Second)
	survivingEnd, returnEnd := home.log.committed, store.Position(0)
	for range 2 {
		returnEnd = home.log.committed
		account.moveTo(w.relays[2])
		home.discardExport(account.account.ID)
		account.moveTo(home)
		w.relays[2].discardExport(account.account.ID)
		w.runFor(2 * time.Second)
	}
	account.account.MoveCounter = 0 // as an old keys directory has it
	tail := home.loseTail(survivingEnd)
	home.receiveLateTail(tail[:slices.IndexFunc(tail, func(late lateRecord) bool { return late.position >= returnEnd })])
	sender.deliverEach(account, "between")
	expectEqual(t, "bodies after the shorter copy", fmt.Sprint(account.readWithNewToken()), "[between]")
	home.receiveLateTail(tail)
	expectEqual(t, "events after the cursor", len(account.readNewEvents()), 0)
}
