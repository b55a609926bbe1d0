package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/message"
)

// homeChanges lose nothing that the user's relay has committed.
var homeChanges = map[string]func(u *user){
	"none":    func(*user) {},
	"restart": func(u *user) { u.home.restart() },
	"move":    func(u *user) { u.moveTo(u.world.relays[(u.home.index+1)%len(u.world.relays)]) },
}

// storageLimits decide in which form a restart or an export finds the state.
var storageLimits = map[string]func(*delivery.Limits){
	"original":  func(limits *delivery.Limits) { limits.CompactionSlackBytes = 1 << 30 },
	"compacted": func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 },
	"archived":  func(limits *delivery.Limits) { setAgedLimits(limits); limits.HistoryMessages = 64 },
}

// runHomeChanges runs test with each combination of a change of the sender's home and one of the recipient's.
func runHomeChanges(t *testing.T, test func(t *testing.T, sender, recipient *user, changeHomes func())) {
	for senderName, changeSender := range homeChanges {
		for recipientName, changeRecipient := range homeChanges {
			for limitsName, adjustLimits := range storageLimits {
				t.Run(fmt.Sprint(senderName, ",", recipientName, ",", limitsName), func(t *testing.T) {
					_, sender, recipient := newPair(t, adjustLimits)
					test(t, sender, recipient, func() {
						changeSender(sender)
						changeRecipient(recipient)
					})
				})
			}
		}
	}
}

// expireKeys runs for just over the retention, with enough traffic for u's keys to stay expired after a restart.
func (u *user) expireKeys() {
	for range 32 {
		for range history.ChunkSize {
			u.submit(&message.Submission{To: u.handle})
		}
		u.world.runFor(time.Minute)
		u.readNewEvents()
		u.acknowledge()
		u.submit(&message.Submission{To: u.handle})
		u.world.runFor(time.Minute)
	}
	// A replay expires history in log order, so it would keep a copy of the keys that follows younger records.
	for log, expiredEnd := &u.home.log, u.home.log.end; log.start > 0 && log.start < expiredEnd; {
		for range history.ChunkSize {
			u.submit(&message.Submission{To: u.handle})
		}
		u.world.runFor(time.Second)
		u.readNewEvents()
		u.acknowledge()
	}
}

func TestExpiredKeyGivesANewMessageDespiteAClockStep(t *testing.T) {
	runHomeChanges(t, func(t *testing.T, sender, recipient *user, changeHomes func()) {
		sender.deliverEach(recipient, "a", "b")
		recipient.expectBodies("a", "b")
		sender.expireKeys()
		changeHomes()
		sender.home.clockSkew = -time.Hour
		sender.deliverEach(recipient, "b", "a")
		expectEqual(t, "repeated submissions", sender.home.getCount("submissions_repeated"), 0)
		recipient.expectBodies("b", "a")
	})
}

func TestKeyRepeatedAfterADataLossAddsNoCopy(t *testing.T) {
	runHomeChanges(t, func(t *testing.T, sender, recipient *user, changeHomes func()) {
		sender.deliverEach(recipient, "a", "b", "c")
		sender.home.loseTail(0)
		for _, body := range []string{"a", "c", "b"} {
			sender.deliverEach(recipient, "before "+body)
			changeHomes()
			sender.deliverEach(recipient, body)
		}
		recipient.expectBodies("a", "b", "c", "before a", "before c", "before b")
		expectEqual(t, "failed messages", sender.home.engine.Status().FailedMessages, 0)
	})
}

func TestKeyThatMayHaveExpiredBeforeADataLossFailsWithANotice(t *testing.T) {
	runHomeChanges(t, func(t *testing.T, sender, recipient *user, changeHomes func()) {
		sender.deliverEach(recipient, "a")
		sender.expireKeys()
		sender.deliverEach(recipient, "b")
		sender.home.loseTail(0)
		sender.world.runFor(time.Second)
		changeHomes()
		saved := sender.send(recipient, "a")
		sender.deliverEach(recipient, "b", "c")
		expectEqual(t, "reason", sender.getStatus(saved.ID).Reason, "forgotten")
		recipient.expectBodies("a", "b", "c")
	})
}

func TestKeyExpiresAfterADataLoss(t *testing.T) {
	runHomeChanges(t, func(_ *testing.T, sender, recipient *user, changeHomes func()) {
		sender.deliverEach(recipient, "a")
		sender.home.loseTail(0)
		sender.deliverEach(recipient, "b")
		sender.expireKeys()
		changeHomes()
		sender.deliverEach(recipient, "b", "a")
		recipient.expectBodies("a", "b", "b", "a")
	})
}

func TestKeyRepeatedAfterALostImportAddsNoCopy(t *testing.T) {
	for restartCount := range 3 {
		w, sender, recipient := newPair(t, nil)
		moveCounter, pieces := sender.exportPieces()
		formerHome, home := sender.home, w.relays[2]
		w.check(sender.importPieces(home, moveCounter, pieces))
		sender.deliverEach(recipient, "a", "b")
		sender.home = formerHome // the keys directory lacks the import too
		home.loseTail(0)
		for range restartCount {
			w.runFor(time.Second)
			home.restart()
		}
		w.check(sender.importPieces(home, moveCounter, pieces))
		sender.deliverEach(recipient, "a", "c")
		recipient.expectBodies("a", "b", "c")
	}
}

func TestKeyThatExpiredUnderAShorterRetentionIsNotDeliveredFalsely(t *testing.T) {
	runHomeChanges(t, func(t *testing.T, sender, recipient *user, changeHomes func()) {
		defaultRetention := sender.world.limits.Retention
		sender.world.limits.Retention.Duration = 10 * time.Minute
		sender.home.restart()
		sender.deliverEach(recipient, "a", "b")
		sender.world.runFor(11 * time.Minute)
		sender.world.limits.Retention = defaultRetention
		sender.home.loseTail(0)
		sender.world.runFor(time.Second)
		changeHomes()
		for _, body := range []string{"a", "b"} {
			saved := sender.send(recipient, body)
			sender.deliverEach(recipient, "after "+body)
			expectEqual(t, "reason", sender.getStatus(saved.ID).Reason, "forgotten")
		}
		recipient.expectBodies("a", "b", "after a", "after b")
	})
}
