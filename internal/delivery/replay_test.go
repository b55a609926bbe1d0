package delivery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// findLastRecord returns the index of the relay's last record that matches, or -1.
func (r *testRelay) findLastRecord(matches func(*record.Record) bool) int {
	for index, logged := range slices.Backward(r.log.records) {
		var stored record.Record
		if r.world.check(stored.Decode(logged.data)); matches(&stored) {
			return index
		}
	}
	return -1
}

func TestCrashWithinTheCopyOfADiscardedAccountKeepsItsDestination(t *testing.T) {
	w, moved, _ := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	oldHome, neighbour, id := moved.home, w.users[3], moved.account.ID
	moved.moveTo(w.relays[2])
	w.check(w.await(func(done func(error)) { oldHome.engine.Moves.DiscardExport(w.now, id, done) }))
	discardEnd, copyIndex := oldHome.log.end, -1
	for round := 0; copyIndex < 0 || oldHome.log.positions[copyIndex] < discardEnd; round++ {
		neighbour.send(neighbour, fmt.Sprint(round))
		neighbour.readNewEvents()
		w.check(oldHome.engine.AcknowledgeLazily(w.now, neighbour.session, neighbour.cursor))
		w.runFor(time.Millisecond) // less than a commit, so the pass has not trimmed
		copyIndex = oldHome.findLastRecord(func(stored *record.Record) bool { return stored.Kind == record.KindHome && stored.Account == id })
	}
	oldHome.log.committed = oldHome.log.positions[copyIndex+1]
	oldHome.restart()
	expectEqual(t, "destination", oldHome.engine.Accounts.GetHomeState(id).Destination, identity.RelayTag(1))
}

func TestStandbyWithAnOverdueMessageAppendsNoTick(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	sender.sendWithAutoRetry(recipient, "overdue")
	w.runFor(10 * time.Minute)
	home := sender.home
	home.crash()
	home.startAsStandby()
	_, err := home.engine.ReplayRecords(w.now, len(home.log.records))
	w.check(err)
	end := home.log.end
	home.engine.Advance(w.now)
	expectEqual(t, "end of the log", home.log.end, end)
}

// The client repeats a lost send once the relay has stopped assuming lost keys, and only then does the tail turn up.
func TestPendingRepetitionOfALateSendStaysMarkedAfterARestart(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	home, position := sender.home, sender.home.log.end
	recipient.home.isCutOff = true
	sender.send(recipient, "repeated")
	w.runFor(time.Second)
	tail := home.loseTail(position)
	w.runFor(2 * time.Hour)
	sender.send(recipient, "repeated")
	home.receiveLateTail(tail)
	home.restart()
	var latest protocol.Descriptor
	home.findLastRecord(func(stored *record.Record) bool {
		latest = stored.Event.Descriptor
		return stored.Kind == record.KindEvent && stored.Event.Type == record.TypeSent
	})
	expectEqual(t, "MayRepeatLostSend of the stored send", latest.MayRepeatLostSend, true)
}
