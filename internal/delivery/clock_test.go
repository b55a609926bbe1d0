package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestDeadlineSurvivesAnyClockWithAKnownOffset(t *testing.T) {
	for _, skew := range []time.Duration{-50 * 365 * 24 * time.Hour, -90 * time.Second, 90 * time.Second, time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			w.knowsClockOffsets = true
			recipient.home.crash()
			saved := sender.send(recipient, "a")
			w.runFor(time.Second)
			sender.home.crash()
			w.runFor(59 * time.Second)
			sender.home.clockSkew, w.relays[2].clockSkew = skew, -skew
			sender.home.start()
			moveCounter, pieces := sender.exportPieces()
			w.runFor(time.Minute)
			w.check(sender.importPieces(w.relays[2], moveCounter, pieces))
			w.runFor(140 * time.Second)
			expectEqual(t, "state after 260 s", sender.getStatus(saved.ID).State, message.StatePending)
			w.runFor(10 * time.Second)
			expectEqual(t, "state after 270 s", sender.getStatus(saved.ID).State, message.StateFailed)
		})
	}
}

// runInBothClockModes runs test on a new pair with each value of world.hasNoClockSamples.
func runInBothClockModes(t *testing.T, name string, test func(t *testing.T, w *world, sender, recipient *user)) {
	for _, hasNoClockSamples := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s hasNoClockSamples=%t", name, hasNoClockSamples), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			w.hasNoClockSamples = hasNoClockSamples
			test(t, w, sender, recipient)
		})
	}
}

func TestDeadlineSurvivesAnyClockUntilAReboot(t *testing.T) {
	for _, skew := range []time.Duration{-50 * 365 * 24 * time.Hour, -90 * time.Second, -30 * time.Second, 90 * time.Second, time.Hour} {
		for _, isMoved := range []bool{false, true} {
			runInBothClockModes(t, fmt.Sprint(skew, isMoved), func(t *testing.T, w *world, sender, recipient *user) {
				for index, relay := range w.relays {
					relay.setBootID(uint32(index + 1))
				}
				recipient.home.crash()
				saved := sender.send(recipient, "a")
				w.runFor(time.Second)
				if isMoved {
					sender.moveTo(w.relays[2])
				}
				w.runFor(time.Second)
				sender.home.crash()
				w.runFor(58 * time.Second)
				sender.home.clockSkew = skew
				sender.home.start()
				expectEqual(t, "deadline", sender.getStatus(saved.ID).Deadline, saved.Deadline)
				w.runFor(204 * time.Second)
				expectEqual(t, "state after 264 s", sender.getStatus(saved.ID).State, message.StatePending)
				w.runFor(time.Second)
				expectEqual(t, "state after 265 s", sender.getStatus(saved.ID).State, message.StateFailed)
			})
		}
	}
}

func TestOnePeerKeepsTheDeadlineWhenTheClockGoesBack(t *testing.T) {
	for _, skew := range []time.Duration{0, -40 * time.Second} {
		for _, isMoved := range []bool{false, true} {
			t.Run(fmt.Sprint(skew, isMoved), func(t *testing.T) {
				w, sender, recipient := newPair(t, nil)
				recipient.home.crash()
				saved := sender.send(recipient, "a")
				w.runFor(time.Second)
				if isMoved {
					moveCounter, pieces := sender.exportPieces()
					w.runFor(59 * time.Second)
					w.relays[2].clockSkew = skew
					w.check(sender.importPieces(w.relays[2], moveCounter, pieces))
				} else {
					sender.home.crash()
					w.runFor(59 * time.Second)
					sender.home.clockSkew = skew
					sender.home.start()
				}
				w.runFor(200 * time.Second)
				expectEqual(t, "state after 260 s", sender.getStatus(saved.ID).State, message.StatePending)
				w.runFor(10 * time.Second)
				expectEqual(t, "state after 270 s", sender.getStatus(saved.ID).State, message.StateFailed)
			})
		}
	}
}

func TestDeadlineThatARebootHasConvertedSurvivesLaterRestarts(t *testing.T) {
	for _, c := range []struct {
		compactionSlack   int64
		hasNoClockSamples bool
	}{{1 << 20, false}, {256, false}, {1 << 20, true}, {256, true}} {
		w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = c.compactionSlack })
		w.hasNoClockSamples = c.hasNoClockSamples
		home := sender.home
		home.setBootID(1)
		recipient.home.crash()
		saved := sender.send(recipient, "a")
		w.runFor(10 * time.Second)
		home.bootID = 2
		home.restart()
		rebootEnd := home.log.End()
		for round := range 50 {
			sender.sendNumbered(w.users[2], fmt.Sprint(round, "-"), 5)
			w.runFor(time.Second)
			sender.readNewEvents()
			sender.acknowledge()
		}
		expectEqual(t, "compaction of the converted expiry", home.log.Start() >= rebootEnd, c.compactionSlack == 256)
		home.clockSkew = -40 * time.Second
		home.restart()
		expectEqual(t, "deadline", sender.getStatus(saved.ID).Deadline, saved.Deadline)
		deadline := saved.Deadline.Sub(home.readClock(w.now)) + home.clockSkew
		expectBetween(t, "time to the deadline", deadline, 200*time.Second, 210*time.Second)
		w.runFor(deadline - 6*time.Second)
		expectEqual(t, "state 6 s before the deadline", sender.getStatus(saved.ID).State, message.StatePending)
		w.runFor(2 * time.Second)
		expectEqual(t, "state 4 s before the deadline", sender.getStatus(saved.ID).State, message.StateFailed)
	}
}

func TestMoveToASlowerClockWithAnUnknownOffsetDoesNotDelayTheNotice(t *testing.T) {
	for _, c := range []struct{ oldStep, newSkew time.Duration }{{0, -90 * time.Second}, {0, -24 * time.Hour}, {-time.Hour, -time.Hour}, {time.Hour, time.Hour}} {
		runInBothClockModes(t, fmt.Sprintf("%+v", c), func(t *testing.T, w *world, sender, recipient *user) {
			recipient.home.crash()
			saved := sender.send(recipient, "a")
			w.runFor(100 * time.Second)
			sender.home.clockSkew, w.relays[2].clockSkew = c.oldStep, c.newSkew
			sender.moveTo(w.relays[2])
			w.runFor(50 * time.Second)
			sender.home.restart()
			w.runFor(110 * time.Second)
			expectEqual(t, "state after 260 s", sender.getStatus(saved.ID).State, message.StatePending)
			w.runFor(10 * time.Second)
			expectEqual(t, "state after 270 s", sender.getStatus(saved.ID).State, message.StateFailed)
		})
	}
}

func TestMoveWithAnUnknownOffsetFailsNoMessageAtOnce(t *testing.T) {
	const skew = 48 * time.Hour
	for _, c := range []struct {
		oldSkew, newSkew       time.Duration
		isOldKnown, isNewKnown bool
		lifetime               time.Duration // after the import, 100 s after the send
	}{
		{newSkew: skew, isNewKnown: true, lifetime: 165 * time.Second},
		{oldSkew: -skew, isOldKnown: true, lifetime: 165 * time.Second},
		{newSkew: -90 * time.Second, isNewKnown: true, lifetime: 165 * time.Second},
		{oldSkew: skew, newSkew: skew, isOldKnown: true, lifetime: 165 * time.Second},
		{newSkew: skew, isOldKnown: true, lifetime: 20 * time.Second},
		{newSkew: skew, lifetime: 20 * time.Second},
	} {
		runInBothClockModes(t, fmt.Sprintf("%+v", c), func(t *testing.T, w *world, sender, recipient *user) {
			recipient.home.crash()
			sender.home.clockSkew, w.relays[2].clockSkew, w.knowsClockOffsets = c.oldSkew, c.newSkew, c.isOldKnown
			saved := sender.send(recipient, "a")
			w.runFor(40 * time.Second)
			moveCounter, pieces := sender.exportPieces()
			w.runFor(time.Minute)
			w.knowsClockOffsets = c.isNewKnown
			w.check(sender.importPieces(w.relays[2], moveCounter, pieces))
			w.runFor(c.lifetime - time.Second)
			expectEqual(t, "state before the end of the lifetime", sender.getStatus(saved.ID).State, message.StatePending)
			w.runFor(2 * time.Second)
			expectEqual(t, "state after it", sender.getStatus(saved.ID).State, message.StateFailed)
		})
	}
}

func TestDataLossRejectsNoMessageWhateverTheClocks(t *testing.T) {
	for _, skew := range []time.Duration{0, 5 * time.Minute, -5 * time.Minute} {
		runInBothClockModes(t, skew.String(), func(t *testing.T, w *world, sender, recipient *user) {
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

func TestAutomaticRetriesLastTheirPeriodWhenTheClockStepsAhead(t *testing.T) {
	interruptions := map[string]func(*user){
		"restart": func(sender *user) { sender.home.restart() },
		"reboot":  func(sender *user) { sender.home.bootID++; sender.home.restart() },
		"move":    func(sender *user) { sender.moveTo(sender.world.relays[2]) },
	}
	for name, interruptSender := range interruptions {
		for _, age := range []time.Duration{time.Minute, 10 * time.Minute} {
			runInBothClockModes(t, fmt.Sprint(name, age), func(t *testing.T, w *world, sender, recipient *user) {
				w.limits.AutoRetryPeriod.Duration = time.Hour
				for index, relay := range w.relays {
					relay.bootID = uint32(10 * (index + 1))
					relay.restart()
				}
				recipient.home.crash()
				sender.sendWithAutoRetry(recipient, "a")
				w.runFor(age)
				sender.home.clockSkew = 30 * 24 * time.Hour
				interruptSender(sender)
				w.runFor(20*time.Minute - age)
				w.hasNoClockSamples = false
				w.runFor(44 * time.Minute)
				expectEqual(t, "overdue messages after 64 minutes", sender.home.engine.Status().OverdueMessages, 1)
				w.runFor(time.Minute)
				expectEqual(t, "overdue messages after 65 minutes", sender.home.engine.Status().OverdueMessages, 0)
			})
		}
	}
}

func TestOnePeerKeepsTheDeadlineThroughARebootWithAFarWrongClock(t *testing.T) {
	for _, skew := range []time.Duration{-50 * 365 * 24 * time.Hour, -90 * time.Second, time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			sender.home.setBootID(1)
			recipient.home.crash()
			saved := sender.send(recipient, "a")
			w.runFor(time.Minute)
			sender.home.measuredBoots = map[uint32]clock.Boot{1: {ID: 1}}
			sender.home.bootID, sender.home.clockSkew = 2, skew
			sender.home.restart()
			w.runFor(time.Minute)
			sender.home.clockSkew = 0
			sender.home.restart()
			w.runFor(140 * time.Second)
			expectEqual(t, "state after 260 s", sender.getStatus(saved.ID).State, message.StatePending)
			w.runFor(10 * time.Second)
			expectEqual(t, "state after 270 s", sender.getStatus(saved.ID).State, message.StateFailed)
		})
	}
}

func TestMeasuredRebootSurvivesLaterStartsWithoutItsReport(t *testing.T) {
	for _, isUnconfirmed := range []bool{false, true} {
		w, sender, recipient := newPair(t, nil)
		home := sender.home
		home.setBootID(1)
		recipient.home.crash()
		saved := sender.send(recipient, "a")
		home.clockSkew, home.hasUnconfirmedBoots = -720*time.Hour, isUnconfirmed
		for _, bootID := range []uint32{2, 2, 3, 3} {
			w.runFor(30 * time.Second)
			home.measuredBoots = map[uint32]clock.Boot{home.bootID: {ID: home.bootID}}
			home.bootID = bootID
			home.restart()
		}
		w.runFor(140 * time.Second)
		expectEqual(t, "state after 260 s", sender.getStatus(saved.ID).State, message.StatePending)
		w.runFor(10 * time.Second)
		expectEqual(t, "state after 270 s", sender.getStatus(saved.ID).State, message.StateFailed)
	}
}

func TestWrongUnconfirmedReportYieldsToRightCalendarClocks(t *testing.T) {
	for reportError, knowsClockOffsets := range map[time.Duration]bool{-50 * time.Second: true, 50 * time.Second: false} {
		w, sender, recipient := newPair(t, nil)
		w.knowsClockOffsets = knowsClockOffsets
		home := sender.home
		home.setBootID(1)
		recipient.home.crash()
		saved := sender.send(recipient, "a")
		w.runFor(time.Minute)
		home.measuredBoots = map[uint32]clock.Boot{1: {ID: 1, StartedAt: clock.Instant(reportError)}}
		home.bootID, home.hasUnconfirmedBoots = 2, true
		home.restart()
		w.runFor(200 * time.Second)
		expectEqual(t, "state after 260 s", sender.getStatus(saved.ID).State, message.StatePending)
		w.runFor(10 * time.Second)
		expectEqual(t, "state after 270 s", sender.getStatus(saved.ID).State, message.StateFailed)
	}
}

func TestCommonClockStepCannotUndoTheWaitBeforeAShutdown(t *testing.T) {
	for step, noticeAt := range map[time.Duration]time.Duration{0: 265 * time.Second, -13 * time.Second: 275 * time.Second, -90 * time.Second: 130 * time.Second} {
		for _, secondBootID := range []uint32{2, 3} {
			t.Run(fmt.Sprint(step, secondBootID), func(t *testing.T) {
				w, sender, recipient := newPair(t, nil)
				w.knowsClockOffsets = true
				home := sender.home
				home.setBootID(1)
				recipient.home.crash()
				saved := sender.send(recipient, "a")
				w.runFor(100 * time.Second)
				home.engine.UnbindForShutdown(w.now)
				w.runFor(time.Second)
				home.crash()
				w.runFor(9 * time.Second)
				home.bootID = 2
				w.commonClockSkew = step
				home.start()
				w.runFor(5 * time.Second)
				home.engine.UnbindForShutdown(w.now)
				w.runFor(100 * time.Millisecond)
				home.bootID = secondBootID
				home.restart()
				w.runFor(noticeAt - 117*time.Second)
				expectEqual(t, "state 2 s before noticeAt", sender.getStatus(saved.ID).State, message.StatePending)
				w.runFor(3 * time.Second)
				expectEqual(t, "state 1 s after noticeAt", sender.getStatus(saved.ID).State, message.StateFailed)
			})
		}
	}
}
