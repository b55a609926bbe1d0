package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const absentDestinationCount = 150 // enough for the longest probe interval

// reportAbsence ends the attempts that isReported selects with forward.FailureTargetAbsent.
func (w *world) reportAbsence(isReported func(forward.Request) bool) {
	w.dropRequest = func(request forward.Request) bool {
		if !isReported(request) {
			return false
		}
		w.transmit(func() { w.relays[0].engine.HandleFailure(w.now, request.RequestID, forward.FailureTargetAbsent) })
		return true
	}
}

// sendToReportedDestinations sends one message to each of many accounts, with reportAbsence.
func sendToReportedDestinations(t *testing.T, isReported func(forward.Request) bool) *world {
	w := newWorld(t, 1, 2, 2*absentDestinationCount, nil)
	w.reportAbsence(isReported)
	for index := 1; index < len(w.users); index += 2 {
		w.users[0].send(w.users[index], strconv.Itoa(index))
	}
	return w
}

func TestFalseReportsOfAbsenceDoNotDelayInitialProbes(t *testing.T) {
	variations := map[uint64][]uint16{}
	w := sendToReportedDestinations(t, func(request forward.Request) bool {
		if request.VaryPath {
			variations[request.RequestID] = append(variations[request.RequestID], request.Variation)
		}
		return len(variations[request.RequestID]) < 4
	})
	w.runFor(3 * time.Second)
	expectEqual(t, "deliveries", w.relays[0].getCount("messages_delivered"), absentDestinationCount)
	for _, used := range variations {
		if len(used) != 4 || used[0]^used[1] != 1 || used[2]^used[3] != 1 {
			t.Fatalf("variations = %v, expected two complementary pairs", used)
		}
	}
}

func TestAbsentDestinationsAreProbedSlowly(t *testing.T) {
	w := sendToReportedDestinations(t, func(forward.Request) bool { return true })
	w.runFor(4 * time.Minute)
	expectBetween(t, "attempts in 4 minutes", w.requestCount, 6*absentDestinationCount, 8*absentDestinationCount)
}

// Each return is that of one destination alone, and no hint announces it.
func TestPresenceCheckReplacesALostHintWithin30Seconds(t *testing.T) {
	for returnAt := 5 * time.Second; returnAt <= 235*time.Second; returnAt += 10 * time.Second {
		var returning graph.Index
		hasReturned, checkCount := false, 0
		w := sendToReportedDestinations(t, func(request forward.Request) bool { return !hasReturned || request.Target != returning })
		returning, _ = w.epochs[0].Snapshot.FindHandle(w.users[1].handle)
		w.isPresent = func(target graph.Index) bool {
			checkCount++
			return hasReturned && target == returning
		}
		w.runFor(returnAt)
		expectBetween(t, "presence checks", checkCount, 0, absentDestinationCount*int(returnAt/(25*time.Second)))
		hasReturned = true
		w.runFor(27 * time.Second)
		expectEqual(t, "deliveries after a return at "+returnAt.String(), w.relays[0].getCount("messages_delivered"), 1)
	}
}

func TestNewMessagesRarelyProbeAnAbsentDestination(t *testing.T) {
	w := sendToReportedDestinations(t, func(forward.Request) bool { return true })
	w.runFor(30 * time.Second)
	w.requestCount = 0
	for number := range 60 {
		w.check(w.users[0].send(w.users[1], "new"+strconv.Itoa(number)).err)
		w.runFor(time.Second)
	}
	expectBetween(t, "attempts in a minute", w.requestCount, 5, 7)
}

// No neighbour reports a return, and a third of the destinations stay absent.
func TestOneReturnRevealsTheEndOfAPartition(t *testing.T) {
	const destinationCount = 3000
	w := newWorld(t, 1, 2, 2*destinationCount, nil)
	isHealed := false
	isOffline := map[graph.Index]bool{}
	w.reportAbsence(func(request forward.Request) bool { return !isHealed || isOffline[request.Target] })
	for number := range destinationCount {
		recipient := w.users[2*number+1]
		index, _ := w.epochs[0].Snapshot.FindHandle(recipient.handle)
		isOffline[index] = number%3 == 2
		w.check(w.users[0].send(recipient, strconv.Itoa(number)).err)
		w.runFor(5 * time.Millisecond)
	}
	w.runFor(30 * time.Second)
	isHealed, w.latency = true, 120*time.Millisecond
	w.users[0].send(w.users[1], "new")
	w.runFor(10 * time.Second)
	expectEqual(t, "pending messages", w.relays[0].engine.Status().PendingMessages, destinationCount/3)

	w.runFor(10 * time.Second)
	w.requestCount = 0
	w.runFor(time.Minute)
	expectEqual(t, "probes after the recovery", w.requestCount, 0)
}

func TestNewMessageIsTheProbeOfASilentDestination(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropReplies = true
	sender.send(recipient, "old")
	w.runFor(3 * time.Second)
	w.users[3].send(recipient, "new")
	w.runFor(50 * time.Millisecond)
	recipient.expectBodies("old", "new")
}

// Each destination is new, and the reports are true until isLying.
func TestConfirmedReportsOfAbsenceAreRarelyAuditedUntilOneIsFalse(t *testing.T) {
	const destinationCount = 400
	w := newWorld(t, 1, 2, 4*destinationCount, nil)
	isLying, deflectedCount, attemptCounts := false, 0, map[uint64]int{}
	w.reportAbsence(func(request forward.Request) bool {
		attemptCounts[request.RequestID]++
		if request.Variation&forward.VariationDeflects != 0 {
			deflectedCount++
		}
		return !isLying || attemptCounts[request.RequestID] <= 2
	})
	sendToNext := func(first int) {
		for number := range destinationCount {
			w.users[0].send(w.users[2*(first+number)+1], strconv.Itoa(first+number))
			w.runFor(250 * time.Millisecond)
		}
	}
	sendToNext(0)
	expectBetween(t, "attempts", w.requestCount, 2*destinationCount, 7*destinationCount/2)
	expectBetween(t, "deflected attempts", deflectedCount, 0, destinationCount/8)

	isLying = true
	w.runFor(140 * time.Second)
	sendToNext(destinationCount)
	w.runFor(time.Second)
	expectEqual(t, "pending messages", w.relays[0].engine.Status().PendingMessages, 0)
}

// The sender's relay has seen only true reports, and keeps getting them. One relay reports a few other
// destinations as absent, and only one path of each deflected pair avoids it.
func TestMessageBehindAFalseReportOfAbsenceArrivesBeforeItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		offlineCount, failedPairCount int
		maxDelay                      time.Duration
	}{
		"few offline recipients":     {0, 0, 30 * time.Second},
		"many offline recipients":    {300, 0, 130 * time.Second},
		"first deflected pair fails": {300, 1, 260 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(8) {
				const earlierCount = 20
				w := newWorld(t, seed, 2, 2*(earlierCount+test.offlineCount+1), nil)
				sender, recipient := w.users[0], w.users[len(w.users)-1]
				target, _ := w.epochs[0].Snapshot.FindHandle(recipient.handle)
				hasReturned, avoidingCount := false, 0
				w.reportAbsence(func(request forward.Request) bool {
					if request.Target != target {
						return !hasReturned
					}
					if request.Variation&forward.VariationDeflects != 0 && uint64(request.Variation)%2 == seed%2 {
						avoidingCount++
					}
					return avoidingCount <= test.failedPairCount
				})
				for number := range earlierCount + test.offlineCount {
					w.check(sender.send(w.users[2*number+1], strconv.Itoa(number)).err)
					w.runFor(250 * time.Millisecond)
				}
				if hasReturned = test.offlineCount == 0; hasReturned {
					for number := range earlierCount {
						w.reportRouteChange(w.users[2*number+1])
					}
					w.runFor(time.Second)
				}
				w.check(sender.send(recipient, "a").err)
				w.runFor(test.maxDelay)
				recipient.expectBodies("a")
			}
		})
	}
}

// Over a message's whole life, a true report of absence costs two deflected pairs and few other attempts.
func TestTrueReportsOfAbsenceCostFewDeflectedProbes(t *testing.T) {
	const destinationCount = 400
	w := newWorld(t, 1, 2, 2*destinationCount, nil)
	deflectedCount := 0
	w.reportAbsence(func(request forward.Request) bool {
		if request.Variation&forward.VariationDeflects != 0 {
			deflectedCount++
		}
		return true
	})
	for number := range destinationCount {
		w.users[0].send(w.users[2*number+1], strconv.Itoa(number))
		w.runFor(250 * time.Millisecond)
	}
	w.runFor(time.Hour)
	t.Logf("%d attempts, of which %d are deflected", w.requestCount, deflectedCount)
	expectBetween(t, "deflected attempts", deflectedCount, 0, 5*destinationCount)
}

// Every relay of the network sends to a popular account, so what each adds must be little more than one request.
func TestCrowdedDestinationGetsFewProbesAndReturnsOnItsHint(t *testing.T) {
	w := newWorld(t, 1, 2, 2*absentDestinationCount, nil)
	sender, recipient := w.users[0], w.users[1]
	w.reportAbsence(func(forward.Request) bool { return true })
	for index := 3; index < len(w.users); index += 2 { // these reports are confirmed, so later ones are rarely audited
		sender.send(w.users[index], strconv.Itoa(index))
	}
	w.runFor(10 * time.Second)

	target, _ := w.epochs[0].Snapshot.FindHandle(recipient.handle)
	reportOther, requestCount, hasReturned := w.dropRequest, 0, false
	w.dropRequest = func(request forward.Request) bool {
		if request.Target != target {
			return reportOther(request)
		}
		if !hasReturned {
			requestCount++
			w.transmit(func() { w.relays[0].engine.HandleFailure(w.now, request.RequestID, forward.FailureTargetCrowded) })
		}
		return !hasReturned
	}
	var bodies []string
	for number := range 8 {
		bodies = append(bodies, "new"+strconv.Itoa(number))
		w.check(sender.send(recipient, bodies[number]).err)
		w.runFor(5 * time.Second)
	}
	expectEqual(t, "attempts in 40 s", requestCount, 2)
	hasReturned = true
	w.reportRouteChange(recipient)
	w.runFor(time.Second)
	recipient.expectBodies(bodies...)
}

// The neighbour's watch ends with its hint, so a sender that then believed the report would wait for about 16 s.
func TestReturnHintOutdatesTheReportsOfEarlierRequests(t *testing.T) {
	for name, hintDelay := range map[string]time.Duration{"before the report": -time.Millisecond, "after the report": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			const returningCount = 20
			w := newWorld(t, 1, 2, 2*(absentDestinationCount+returningCount), nil)
			w.reportAbsence(func(forward.Request) bool { return true })
			for index := range absentDestinationCount {
				w.users[0].send(w.users[2*index+1], "old")
			}
			w.runFor(10 * time.Second) // confirmed reports make audits rare
			engine, attemptCounts := w.relays[0].engine, map[graph.Index]int{}
			dropAbsent := w.dropRequest
			w.dropRequest = func(request forward.Request) bool {
				count, isReturning := attemptCounts[request.Target]
				if isReturning && count == 2 {
					return false
				}
				if isReturning {
					attemptCounts[request.Target]++
				}
				if count == 1 { // the second report starts an outage
					w.schedule(w.latency+hintDelay, func() { engine.HandleRouteChange(w.now, request.Epoch, request.Target) })
				}
				return dropAbsent(request)
			}
			for index := range returningCount {
				recipient := w.users[2*(absentDestinationCount+index)+1]
				target, _ := w.epochs[0].Snapshot.FindHandle(recipient.handle)
				attemptCounts[target] = 0
				w.check(w.users[2+2*index].send(recipient, "new").err)
			}
			w.runFor(time.Second)
			expectEqual(t, "deliveries", w.relays[0].getCount("messages_delivered"), returningCount)
		})
	}
}
