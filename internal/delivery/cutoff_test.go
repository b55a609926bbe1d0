package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

// newPairWithCutoff returns a pair whose mailbox is full, after "b", "c" and "d" were transmitted, and the ID of "b".
func newPairWithCutoff(t *testing.T) (w *world, sender, recipient *user, oldestID message.ID) {
	w, sender, recipient = newPair(t, func(limits *delivery.Limits) { limits.StrangerMessages = 4 })
	sender.deliverEach(recipient, "1", "2", "3")
	w.captureRequests = true
	ids := map[string]*result{}
	for _, body := range []string{"a", "b", "c", "d"} {
		ids[body] = sender.submit(&message.Submission{To: recipient.handle, AutoRetry: true, Content: message.Content{Body: []byte(body)}})
	}
	w.runFor(time.Minute)
	w.captureRequests = false
	recipient.readNewEvents()
	expectEqual(t, "attempts of the last message", sender.getStatus(ids["d"].ID).Attempts, 1)
	return w, sender, recipient, ids["b"].ID
}

func TestCutoffBarsDelayedCopiesOfUnboundMessages(t *testing.T) {
	interruptions := map[string]func(*user){
		"none":    func(*user) {},
		"restart": func(recipient *user) { recipient.home.restart() },
		"move":    func(recipient *user) { recipient.moveTo(recipient.world.relays[2]) },
	}
	for name, interruptRecipient := range interruptions {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient, _ := newPairWithCutoff(t)
			sender.home.crash()
			interruptRecipient(recipient)
			recipient.acknowledge()
			for _, request := range w.requests {
				w.deliverRequest(request)
			}
			w.runFor(time.Second)
			recipient.expectBodies("b")
			recipient.deleteAccount()
			recipient.createAgain(w.relays[2])
			sender.home.start()
			w.runFor(time.Minute)
			recipient.expectBodies("c", "d")
		})
	}
}

func TestCutoffIsPassedWhileARetryHoldsTheFloor(t *testing.T) {
	w, sender, recipient, oldestID := newPairWithCutoff(t)
	recipient.home.isCutOff = true
	w.check(w.await(func(done func(error)) { sender.home.engine.Cancel(w.now, sender.session, oldestID, done) }))
	w.check(sender.retry(oldestID).err)
	w.runFor(time.Second)
	sender.home.restart()
	recipient.acknowledge()
	recipient.home.isCutOff = false
	w.runFor(time.Minute)
	recipient.expectBodies("c", "d", "b")
}

func TestCutoffsUnderRandomFaultsAddNoCopyAndBlockNoPair(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(t, seed, 3, 3, func(limits *delivery.Limits) { limits.StrangerMessages = 3 })
		w.lossRate, w.duplicationRate, w.jitter = 0.1, 0.5, 50*time.Millisecond
		sender, recipient := w.users[0], w.users[1]
		sentCount, lastNumber, hasArrived := 0, 0, map[message.ID]bool{}
		readMessages := func() {
			for _, event := range recipient.readNewEvents() {
				number, _ := strconv.Atoi(string(event.Body))
				if number <= lastNumber {
					t.Fatalf("seed %d: message %d follows message %d", seed, number, lastNumber)
				}
				lastNumber, hasArrived[event.ID] = number, true
			}
		}
		drainMailbox := func() {
			readMessages()
			recipient.acknowledge()
		}
		steps := []func(){drainMailbox, drainMailbox, sender.home.restart, func() { recipient.home.restart() }, func() {
			for range 8 {
				sentCount++
				sender.submit(&message.Submission{To: recipient.handle, AutoRetry: true, Content: message.Content{Body: []byte(strconv.Itoa(sentCount))}})
			}
		}, func() {
			w.dropReplies = true
			drainMailbox()
			w.runFor(5 * time.Second)
			readMessages()
			recipient.deleteAccount()
			w.dropReplies = false
			recipient.createAgain(w.relays[w.random.IntN(3)])
		}}
		for range 30 {
			steps[w.random.IntN(len(steps))]()
			w.runFor(time.Duration(w.random.ExpFloat64() * float64(4*time.Second)))
		}
		for range sentCount {
			drainMailbox()
			w.runFor(time.Minute)
		}
		readMessages()
		status := sender.home.engine.Status()
		expectEqual(t, "waiting messages", status.PendingMessages+status.OverdueMessages, 0)
		for _, event := range sender.readNewEvents() {
			if event.Outcome == message.OutcomeNo && hasArrived[event.ID] {
				t.Fatalf("seed %d: message %s has arrived, and has the outcome no", seed, event.ID)
			}
		}
	}
}
