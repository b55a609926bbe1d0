package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/forward"
)

const absentDestinationCount = 150 // enough for the longest probe interval

// sendToReportedDestinations sends one message to each of many accounts. The attempts that
// isReported selects end with forward.FailureTargetAbsent.
func sendToReportedDestinations(t *testing.T, isReported func(forward.Request) bool) *world {
	w := newWorld(t, 1, 2, 2*absentDestinationCount, nil)
	w.dropRequest = func(request forward.Request) bool {
		if !isReported(request) {
			return false
		}
		w.transmit(func() { w.relays[0].engine.HandleFailure(w.now, request.Token, forward.FailureTargetAbsent) })
		return true
	}
	for index := 1; index < len(w.users); index += 2 {
		w.users[0].send(w.users[index], strconv.Itoa(index))
	}
	return w
}

func TestFalseReportsOfAbsenceDoNotDelayInitialProbes(t *testing.T) {
	variations := map[uint64][]uint16{}
	w := sendToReportedDestinations(t, func(request forward.Request) bool {
		if request.VaryPath {
			variations[request.Token] = append(variations[request.Token], request.Variation)
		}
		return len(variations[request.Token]) < 4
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
