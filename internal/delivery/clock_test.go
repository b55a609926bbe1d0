package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestDataLossRejectsNoMessageWhateverTheClocks(t *testing.T) {
	for _, skew := range []time.Duration{0, 5 * time.Minute, -5 * time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			affected := recipient.home
			affected.crash()
			failed := sender.send(recipient, "failed")
			w.runFor(5 * time.Minute)
			sender.send(recipient, "waiting")
			w.runFor(10 * time.Second)
			affected.clockSkew = skew
			affected.loseTail(affected.log.end)
			w.runFor(time.Minute)
			sender.deliverEach(recipient, "new", "newer")
			sender.retry(failed.ID)
			w.runFor(2 * time.Second)
			recipient.expectBodies("waiting", "new", "newer", "failed")

			// The loss concerns the moved account, and no other account of its new home.
			neighbour := w.users[2]
			recipient.moveTo(neighbour.home)
			neighbour.home.isCutOff = true
			toMoved, toNeighbour := sender.send(recipient, "to the moved"), sender.send(neighbour, "to the neighbour")
			w.runFor(5 * time.Minute)
			neighbour.home.isCutOff = false
			neighbour.home.restart()
			w.runFor(2 * time.Minute)
			expectEqual(t, "outcome for the moved account", sender.getStatus(toMoved.ID).Outcome, message.OutcomeUnknown)
			expectEqual(t, "outcome for its neighbour", sender.getStatus(toNeighbour.ID).Outcome, message.OutcomeNo)
		})
	}
}

func TestSenderWithASlowClockPassesTheHorizonButAReplayDoesNot(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.Pairs = 1 })
	dropPairs := func(trigger *user, body string) {
		recipient.acknowledge()
		w.runFor(30 * time.Minute)
		trigger.deliverEach(recipient, body)
		recipient.expectBodies(body)
	}
	w.users[2].deliverEach(recipient, "raises the horizon")
	recipient.readNewEvents()
	sender.home.clockSkew, w.captureRequests = -50*365*24*time.Hour, true
	dropPairs(sender, "from 1977")
	replayed := w.requests
	dropPairs(w.users[2], "drops that pair")
	recipient.acknowledge()
	w.runFor(30 * time.Minute)
	for _, request := range replayed {
		w.deliverRequest(request)
	}
	w.runFor(time.Second)
	recipient.expectBodies()
	sender.expectEvents("sent from 1977", "delivered")
}
