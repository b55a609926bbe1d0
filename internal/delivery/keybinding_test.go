package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestOnlyUntransmittedMessagesReachARecreatedRecipient(t *testing.T) {
	interruptions := map[string]func(*user){
		"restart": func(sender *user) { sender.home.restart() },
		"move":    func(sender *user) { sender.moveTo(sender.world.relays[2]) },
		"compaction": func(sender *user) {
			log := &sender.home.log
			for number, end := 0, log.end; log.start < end; number++ {
				sender.deliverEach(sender.world.users[2], fmt.Sprint(number))
				sender.readNewEvents()
				sender.acknowledge()
			}
			sender.home.restart()
		},
	}
	for name, interruptSender := range interruptions {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
			sender.sendWithLostReceipts(recipient, "received")
			w.runFor(time.Second)
			recipient.expectBodies("received")
			recipient.deleteAccount()
			w.dropReplies = false
			sender.sendWithAutoRetry(recipient, "a")
			sender.sendWithAutoRetry(recipient, "b")
			w.runFor(10 * time.Minute)
			interruptSender(sender)
			w.runFor(time.Minute)
			recipient.createAgain(w.relays[2])
			w.runFor(time.Minute)
			recipient.expectBodies("a", "b")
		})
	}
}

func TestMessagesBehindAFullMailboxReachARecreatedRecipient(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.StrangerMessages, limits.WindowBytes = 1, 32<<10 })
	sender.deliverEach(recipient, "unacknowledged")
	recipient.home.isCutOff = true
	var bodies []string
	for number := range 200 {
		bodies = append(bodies, fmt.Sprint(number))
		sender.sendWithAutoRetry(recipient, bodies[number])
	}
	recipient.home.isCutOff = false
	w.runFor(10 * time.Minute)
	recipient.deleteAccount()
	sender.home.restart()
	recipient.createAgain(w.relays[2])
	w.runFor(time.Minute)
	refusedCount := sender.home.getCount("messages_forgotten")
	expectBetween(t, "refused messages, at most one window", refusedCount, 1, 64)
	recipient.expectBodies(bodies[refusedCount])
}

func TestLostKeyBindingAddsNoCopyToARecreatedRecipient(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	saved := sender.sendWithAutoRetry(recipient, "a")
	backupEnd := sender.home.log.end
	recipient.home.isCutOff = false
	w.runFor(time.Minute)
	recipient.expectBodies("a")
	recipient.deleteAccount()
	sender.home.loseTail(backupEnd)
	recipient.createAgain(w.relays[2])
	w.runFor(time.Minute)
	recipient.expectBodies()
	expectEqual(t, "reason", sender.getStatus(saved.ID).Reason, "forgotten")
}

func TestAutomaticRetriesDrainFromAFullDisk(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	sender.sendWithAutoRetry(recipient, "a")
	sender.sendWithAutoRetry(recipient, "b")
	w.runFor(10 * time.Minute)
	sender.home.log.isFull, recipient.home.isCutOff = true, false
	w.runFor(30 * time.Second)
	recipient.expectBodies("a", "b")
}

func TestMessagesBoundInAdvanceAreUnboundWhenTheirSenderStops(t *testing.T) {
	interruptions := map[string]func(*user){
		"shutdown": func(sender *user) {
			for !sender.home.engine.UnbindForShutdown(sender.world.now) {
				sender.world.runFor(time.Millisecond)
			}
			sender.home.restart()
		},
		"move": func(sender *user) { sender.moveTo(sender.world.relays[2]) },
		"export that is repeated after a crash": func(sender *user) {
			sender.exportPieces()
			sender.home.restart()
			sender.moveTo(sender.world.relays[2])
		},
	}
	for name, interruptSender := range interruptions {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.WindowBytes = 32 << 10 })
			var bodies []string
			for number := range 200 {
				bodies = append(bodies, fmt.Sprint(number))
				sender.submit(&message.Submission{To: recipient.handle, AutoRetry: true, Content: message.Content{Body: []byte(bodies[number])}})
			}
			for sender.home.getCount("attempts.first") == 0 {
				w.runFor(time.Millisecond)
			}
			recipient.home.isCutOff = true
			interruptSender(sender)
			recipient.createAgain(w.relays[2])
			w.runFor(time.Minute)
			refusedCount := sender.home.getCount("messages_forgotten")
			expectBetween(t, "refused messages, at most one window", refusedCount, 1, 64)
			recipient.expectBodies(bodies[refusedCount:]...)
		})
	}
}
