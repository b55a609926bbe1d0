package delivery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestNoAccountTakesMoreThanItsShareOfTheLog(t *testing.T) {
	const capacity = 8 << 20
	large := message.Content{Body: []byte(strings.Repeat("x", 16000))}
	submitLarge := func(from, to *user) {
		from.submit(&message.Submission{To: to.handle, Content: large})
	}
	// Relay 0 hosts the users whose numbers are multiples of 3, and relay 2 is down.
	for name, flood := range map[string]func(users []*user, round int){
		"one dormant mailbox":    func(users []*user, _ int) { submitLarge(users[1], users[3]) },
		"many senders":           func(users []*user, round int) { submitLarge(users[1+round%30*3], users[3]) },
		"many dormant mailboxes": func(users []*user, round int) { submitLarge(users[1], users[3+round/60%30*3]) },
		"unacknowledged sends":   func(users []*user, _ int) { submitLarge(users[3], users[1]) },
		"undeliverable sends": func(users []*user, _ int) {
			submitLarge(users[3], users[2])
			users[3].readNewEvents()
			users[3].acknowledge()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 96, nil)
			home, bystander, peer := w.relays[0], w.users[0], w.users[94]
			home.log.capacity = capacity
			w.relays[2].crash()
			for round := range 1800 {
				flood(w.users, round)
				w.runFor(5 * time.Millisecond)
			}
			for round := range 600 { // over twice the capacity passes through the log
				body := fmt.Sprint(round, strings.Repeat("x", 16000))
				w.check(bystander.submit(&message.Submission{To: peer.handle, Content: message.Content{Body: []byte(body)}}).err)
				peer.submit(&message.Submission{To: bystander.handle, Content: message.Content{Body: []byte(body)}})
				w.runFor(100 * time.Millisecond)
				bystander.expectBodies(body)
				bystander.acknowledge()
			}
			largest := home.engine.ListLargestAccounts(1)
			expectEqual(t, "largest account", fmt.Sprint(largest[0].Account, largest[0].IsFull), "u3true")
		})
	}
}

func TestIdempotencyKeysOutlastABusyRelay(t *testing.T) {
	w, busy, recipient := newPair(t, func(limits *delivery.Limits) { limits.HistoryMessages, limits.StrangerMessages = 500, 1<<20 })
	quiet := w.users[3]
	quiet.deliverEach(recipient, "once")
	for minute := range 59 {
		busy.sendNumbered(w.users[2], fmt.Sprint(minute, "."), 300)
		w.runFor(time.Minute)
		if minute%25 == 20 {
			busy.home.restart()
		}
	}
	expectBetween(t, "history size", busy.home.engine.Status().HistoryMessages, 1000, 3000)
	quiet.deliverEach(recipient, "once")
	recipient.expectBodies("once")
}
