package delivery_test

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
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

// loseRecreation creates u again, delivers "before" to peer, and loses the records of both.
func (u *user) loseRecreation(peer *user) (tail []lateRecord) {
	u.moveTo(u.world.relays[2]) // the log then has its key, and a move counter above the next lineage's
	u.world.runFor(time.Second)
	survivingEnd := u.home.log.committed
	u.deleteAccount()
	u.createAgain(u.home)
	u.deliverEach(peer, "before")
	return u.home.loseTail(survivingEnd)
}

func TestSenderWhoseRecreationIsLostAndRegainedReachesItsPeer(t *testing.T) {
	_, sender, recipient := newPair(t, nil)
	tail := sender.loseRecreation(recipient)
	sender.deliverEach(recipient, "lost", "before")
	sender.home.receiveLateTail(tail)
	expectCode(t, sender.home.engine.AcknowledgeLazily(sender.world.now, sender.session, sender.cursor), message.CodeUnauthorized)
	devices, err := sender.home.engine.ListAccountDevices(sender.account.ID)
	sender.world.check(err)
	isListed := slices.ContainsFunc(devices, func(device message.Device) bool { return device.Token == sender.session.Token })
	expectEqual(t, "presence of the former token, which a void one would keep", isListed, false)
	sender.session.Token = message.HashToken("created") // the recreation has revoked the former one
	sender.putToken(sender.session.Token, true, sender.world.check)
	sender.deliverEach(recipient, "regained", "lost")
	recipient.expectBodies("before", "lost", "regained")
}

func TestLostRecreationDeletesTheDeviceNamesOfRevokedTokens(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	tail := sender.loseRecreation(recipient)
	named := message.HashToken("named")
	sender.putToken(named, false, w.check)
	w.runFor(time.Second)
	getName := func() string { return sender.home.engine.Salvage.FindAccount(sender.account.ID).GetDevice(named).Name }
	expectEqual(t, "stored name before the tail", getName(), "phone")
	sender.home.receiveLateTail(tail)
	expectEqual(t, "stored name", getName(), "")
	sender.home.restart()
	expectEqual(t, "stored name after a restart", getName(), "")
}

func TestMessagesAfterALostRecreationOutlastAnEpochChange(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.loseRecreation(recipient)
	sender.deliverEach(recipient, "first")
	w.dropRequest = func(forward.Request) bool { return true }
	sender.send(recipient, "overtaken")
	w.runFor(50 * time.Millisecond)
	w.dropRequest = nil
	w.changeEpoch(epochtest.Change{})
	sender.send(recipient, "next epoch")
	w.runFor(time.Minute)
	recipient.expectBodies("before", "first", "overtaken", "next epoch")
}

func TestCancellationAfterALostRecreationFailsNoEarlierMessage(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.StrangerMessages = 4 })
	sender.loseRecreation(recipient)
	sender.deliverEach(recipient, "1", "2", "3")
	sender.send(recipient, "deferred")
	w.changeEpoch(epochtest.Change{})
	cancelled := sender.send(recipient, "cancelled")
	w.runFor(time.Second)
	sender.home.restart() // it may then have been transmitted
	w.check(w.await(func(done func(error)) { sender.home.engine.Cancel(w.now, sender.session, cancelled.ID, done) }))
	w.runFor(time.Minute)
	recipient.expectBodies("before", "1", "2", "3")
	recipient.acknowledge()
	w.runFor(time.Minute)
	recipient.expectBodies("deferred")
}
