package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const sharedTag identity.RelayTag = 1 << 40

// openAtHome returns count queued flows, each to another destination of the home with sharedTag.
func (r *testRelay) openAtHome(count int) (flows []*Flow) {
	for range count {
		f := r.openBacklog(new(Sender))
		r.homeTags[f.destination] = sharedTag
		r.SetHome(r.now, f.destination, sharedTag)
		flows = append(flows, f)
	}
	return flows
}

// makeUrgent gives each of flows more new messages than a test sends.
func (r *testRelay) makeUrgent(flows ...*Flow) {
	for _, f := range flows {
		r.RecordNewMessage(r.now, f, 0)
		f.urgentCredit = 1 << 20
		r.Enqueue(r.now, f)
	}
}

// countUrgentRequests runs count round trips, and returns the number of urgent requests that follow them.
func (r *testRelay) countUrgentRequests(count int, roundTrip time.Duration) int64 {
	r.runRoundTrips(count, roundTrip)
	r.sendGranted()
	return r.urgentBytes / requestBytes
}

func TestCreditFollowsTheQueueThatAHomeReports(t *testing.T) {
	const floor = minCreditBytes / requestBytes
	r := newTestRelay()
	r.makeUrgent(r.openAtHome(4)...)
	expectBetween(t, "requests before a report", r.countUrgentRequests(1, time.Second), 4*512, 4*512)
	r.queueDelay = 2 * time.Second
	expectBetween(t, "requests after three round trips with a queue", r.countUrgentRequests(3, 2*time.Second), 200, 300)
	expectBetween(t, "requests while it lasts", r.countUrgentRequests(10, 2*time.Second), floor, floor)
	r.queueDelay = 0
	expectBetween(t, "requests six round trips after it", r.countUrgentRequests(6, 100*time.Millisecond), floor<<6, floor<<6)
}

func TestLongRoundTripKeepsTheLeastRate(t *testing.T) {
	const expected = 6 * minCreditBytes / requestBytes
	r := newTestRelay()
	r.makeUrgent(r.openAtHome(1)...)
	r.queueDelay = time.Minute
	expectBetween(t, "requests", r.countUrgentRequests(15, 6*maxPathRoundTrip), expected, expected)
}

func TestQueueOfOneHomeLimitsNoOther(t *testing.T) {
	r := newTestRelay()
	r.makeUrgent(r.openAtHome(4)...)
	r.queueDelay = 2 * time.Second
	r.runRoundTrips(15, 2*time.Second)
	r.sendGranted()
	other := r.openBacklog(new(Sender))
	r.makeUrgent(other)
	r.sendGranted()
	expectBetween(t, "requests for another home", other.urgentBytes/requestBytes, 512, 512)
}

func TestQueueThatARequestHasNotMetLimitsNoCredit(t *testing.T) {
	r := newTestRelay()
	r.makeUrgent(r.openAtHome(4)...)
	r.queueDelay = 2 * time.Second
	expectBetween(t, "requests", r.countUrgentRequests(10, 100*time.Millisecond), 4*512, 4*512)
}

// The home reports the same delay however little it gets, as after its disk has become slow.
func TestDelayThatNoSenderCausesLimitsTheWaitAndNotTheRate(t *testing.T) {
	const delay = 2 * targetQueueDelay
	r := newTestRelay()
	flows := r.openAtHome(4000)
	r.makeUrgent(flows[0])
	r.queueDelay = delay
	r.runRoundTrips(15, delay)
	r.makeUrgent(flows...)
	expectBetween(t, "requests in a round trip", r.runRoundTrips(40, delay), 1000, 4000)
	expectBetween(t, "wait for credit", r.GetCreditWait(sharedTag), delay, 3*time.Second)
}

func TestQueueOfAFirstAnswerLimitsNoUnknownHome(t *testing.T) {
	r := newTestRelay()
	first := r.openBacklog(new(Sender))
	r.RecordNewMessage(r.now, first, 0)
	r.Enqueue(r.now, first)
	r.queueDelay = 2 * time.Second
	r.runRoundTrips(1, 2*time.Second)
	other := r.openBacklog(new(Sender))
	r.makeUrgent(other)
	r.sendGranted()
	expectBetween(t, "requests for an unknown home", other.urgentBytes/requestBytes, 512, 512)
}

func TestPopularAccountTakesNoMoreTurnsThanAnotherOfItsHome(t *testing.T) {
	r := newTestRelay()
	flows := r.openAtHome(2)
	hot, other := flows[0].destination, flows[1]
	r.Dequeue(r.now, other)
	r.makeUrgent(flows[0])
	r.queueDelay = 2 * time.Second
	r.runRoundTrips(15, 2*time.Second)
	for range 1000 {
		f := new(Flow)
		r.OpenFlow(f, 0, new(Sender), hot)
		r.makeUrgent(f)
	}
	r.runRoundTrips(10, 2*time.Second)
	expectBetween(t, "wait of the popular account", hot.GetCreditWait(), 18*time.Second, 20*time.Second)
	expectBetween(t, "wait of its home", r.GetCreditWait(sharedTag), 0, 2*time.Second)
	r.makeUrgent(other)
	r.sendGranted()
	expectBetween(t, "urgent bytes for the other account", other.urgentBytes, minCreditBytes/2, minCreditBytes/2)
}

func TestCreditOutlastsNoQueueWhoseRequestsFail(t *testing.T) {
	r := newTestRelay()
	flows := r.openAtHome(2)
	r.makeUrgent(flows...)
	r.queueDelay = 2 * time.Second
	r.runRoundTrips(15, 2*time.Second)
	r.now = r.now.Add(r.queueDelay)
	r.failRequests(flows[0], FailureTimeout)
	expectBetween(t, "requests", r.countUrgentRequests(0, 0), 2*512, 2*512)
}

// The home's queue is longer than the longest timeout, so each request times out before its answer.
func TestRequestsThatTimeOutInAQueueAreNotReplaced(t *testing.T) {
	for name, isAnswered := range map[string]bool{"timeouts": false, "late answers": true} {
		r := newTestRelay()
		flows := r.openAtHome(4)
		r.makeUrgent(flows...)
		r.queueDelay = 2 * time.Second
		r.runRoundTrips(1, 2*time.Second)
		beforeCount := r.countUrgentRequests(0, 0)
		for _, f := range flows {
			if isAnswered {
				r.ReleaseAll(r.now, f)
			} else {
				r.RecordFailure(r.now, f, r.now, FailureTimeout)
			}
		}
		if !isAnswered {
			expectBetween(t, "requests after "+name, r.countUrgentRequests(0, 0), 1, minCreditBytes/requestBytes)
			continue
		}
		r.now = r.now.Add(2 * time.Second)
		for _, request := range r.inFlight {
			r.answerRequest(&request)
		}
		expectBetween(t, "requests after "+name, r.countUrgentRequests(0, 0), 1, beforeCount/2)
	}
}

func TestSilenceOfAHomeIsNoWaitForCredit(t *testing.T) {
	r := newTestRelay()
	r.makeUrgent(r.openAtHome(4)...)
	r.queueDelay = 2 * time.Second
	r.runRoundTrips(15, 2*time.Second)
	r.sendGranted()
	wait := r.GetCreditWait(sharedTag)
	r.now = r.now.Add(time.Minute)
	r.sendGranted()
	expectBetween(t, "wait for credit", r.GetCreditWait(sharedTag), wait, wait)
}

func TestBacklogYieldsToAHomesQueueButKeepsAShare(t *testing.T) {
	r := newTestRelay()
	flows := r.openAtHome(2)
	r.runRoundTrips(12, 100*time.Millisecond)
	r.queueDelay = 100 * time.Millisecond
	expectBetween(t, "requests of the backlog alone", r.runRoundTrips(12, 100*time.Millisecond), slowStartFloorBytes/requestBytes, slowStartFloorBytes/requestBytes)
	r.makeUrgent(flows[0])
	r.sendGranted()
	r.now = r.now.Add(100 * time.Millisecond)
	r.answerRequest(&r.inFlight[0])
	r.sendGranted()
	expectBetween(t, "scheduled requests beside 512 urgent ones", r.window.usedBytes/requestBytes, 64, 64)
}

func TestTimeoutStartsAgainWhileAHomeAnswersEarlierRequests(t *testing.T) {
	for isOnLink, expected := range map[bool]time.Duration{false: minTimeout, true: backoffFactor * minTimeout} {
		r := newTestRelay()
		f, sentAt := r.openAtHome(1)[0], r.now.Add(time.Millisecond)
		answer := func(answeredSentAt clock.Instant) {
			r.RecordAnswer(r.now, f, new(Ticket), Answer{SentAt: answeredSentAt, Home: sharedTag})
		}
		expectBetween(t, "timeout without an answer", r.GetTimeoutTime(r.now, f, sentAt, isOnLink).Sub(sentAt), expected, expected)
		r.now = r.now.Add(500 * time.Millisecond)
		answer(sentAt - 1)
		expectBetween(t, "timeout after an earlier request's answer", r.GetTimeoutTime(r.now, f, sentAt, isOnLink).Sub(r.now), expected, expected)
		r.now = r.now.Add(500 * time.Millisecond)
		answer(sentAt.Add(minTimeout))
		expectBetween(t, "timeout after a later one's", r.GetTimeoutTime(r.now, f, sentAt, isOnLink).Sub(sentAt), minTimeout, minTimeout)
	}
}

func TestTimeoutsAtAHomeThatReportsAQueueStartNoOutage(t *testing.T) {
	for queueDelay, expected := range map[time.Duration]bool{0: true, 2 * time.Second: false} {
		r := newTestRelay()
		flows := r.openAtHome(2)
		r.queueDelay = queueDelay
		r.runRoundTrips(1, 2*time.Second)
		for range maxFailureCount {
			r.failRequests(flows[0], FailureTimeout)
		}
		if isStalled := flows[0].IsStalled(); isStalled != expected {
			t.Errorf("with a queue of %v, IsStalled() is %t, expected %t", queueDelay, isStalled, expected)
		}
	}
}

func TestDestinationsShareTheOutageOfTheirHome(t *testing.T) {
	const flowCount = 100
	r := newTestRelay()
	flows := r.openAtHome(flowCount)
	for flows[0].destination.state == StateOpen {
		r.RecordFailure(r.now, flows[0], r.now, FailureAbsent)
	}
	for _, f := range flows[1:] {
		if !f.destination.MayShareOutage() {
			t.Fatal("MayShareOutage() is false, expected true")
		}
		r.JoinOutage(r.now, f.destination)
	}
	probed := map[*Flow]bool{}
	sendProbes := func(duration time.Duration) {
		for end := r.now.Add(duration); r.now < end; r.now = r.now.Add(10 * time.Millisecond) {
			for f := range r.sendGranted() {
				probed[f] = true
				r.ReleaseAll(r.now, f)
			}
		}
	}
	sendProbes(2 * time.Second)
	expectBetween(t, "destinations probed in 2 s", len(probed), 8, 9)
	sendProbes(2100 * time.Millisecond)
	expectBetween(t, "destinations probed within ProbeInterval", len(probed), flowCount, flowCount)

	r.answerRequest(&r.inFlight[len(r.inFlight)-1])
	expectBetween(t, "destinations in an outage after one answer", len(r.outages.destinations), 0, 0)
	r.now = r.now.Add(time.Second)
	for flows[0].destination.state == StateOpen {
		r.RecordFailure(r.now, flows[0], r.now, FailureAbsent)
	}
	if flows[1].destination.MayShareOutage() {
		t.Error("a destination that has not answered since has started a second outage of its home")
	}
}

func TestOnlyMessagesSinceItsReturnAreUrgentAfterALongOutage(t *testing.T) {
	r := newTestRelay()
	flows := r.openAtHome(3)
	for _, f := range flows {
		for f.destination.state == StateOpen {
			r.RecordFailure(r.now, f, r.now, FailureAbsent)
		}
	}
	r.now = r.now.Add(30 * time.Second)
	r.RecordNewMessage(r.now, flows[0], 3)
	r.now = r.now.Add(time.Second)
	r.RecordHomeReturn(r.now, sharedTag, true)
	r.RecordNewMessage(r.now, flows[1], 3)
	r.now = r.now.Add(2 * urgentDuration)
	r.answerRequest(&testRequest{flow: flows[2], sentAt: r.now.Add(-time.Second)})
	counts := r.sendGranted()
	expectBetween(t, "requests behind a message from before the return", counts[flows[0]], 0, 8)
	expectBetween(t, "requests behind a later one", counts[flows[1]], awaitedTurnBytes/requestBytes, awaitedTurnBytes/requestBytes+8)
}

// After any sequence of inputs, every queued flow gets a grant, and closing them all leaves no state.
func TestRandomInputsStrandNoFlow(t *testing.T) {
	for seed := range uint64(200) {
		r, random := newTestRelay(), rand.New(rand.NewPCG(seed, 0))
		flows := r.openAtHome(6)
		for _, first := range flows[:3] {
			second := new(Flow)
			r.OpenFlow(second, 0, new(Sender), first.destination)
			flows = append(flows, second)
		}
		for range 300 {
			r.applyRandomInput(random, flows[random.IntN(len(flows))])
		}
		r.queueDelay, r.inFlight = 0, nil
		for _, f := range flows {
			r.ReleaseAll(r.now, f)
			if f.node.list == nil {
				r.Enqueue(r.now, f)
			}
		}
		for waiting := slices.Clone(flows); len(waiting) > 0; {
			if r.now = max(r.now, r.Deadline()); r.now == clock.Never {
				t.Fatalf("seed %d: %d flows get no grant", seed, len(waiting))
			}
			r.TakePresenceCheck(r.now)
			if grant, isGranted := r.Next(r.now); isGranted {
				r.Dequeue(r.now, grant.Flow)
				waiting = slices.DeleteFunc(waiting, func(f *Flow) bool { return f == grant.Flow })
			}
		}
		for _, f := range flows {
			r.CloseFlow(r.now, f)
		}
		for d := range r.homeTags {
			r.CloseDestination(d)
		}
		unknown := &r.unknownHome
		if byteCount := r.urgentBytes + r.window.usedBytes + unknown.urgent.window.usedBytes + unknown.scheduled.window.usedBytes; byteCount != 0 || r.homes.Len() != 0 || r.Deadline() != clock.Never {
			t.Fatalf("seed %d: %d bytes, %d homes and the deadline %v remain, expected none", seed, byteCount, r.homes.Len(), r.Deadline())
		}
	}
}

func (r *testRelay) applyRandomInput(random *rand.Rand, f *Flow) {
	r.now = r.now.Add(time.Duration(random.IntN(400)) * time.Millisecond)
	switch d := f.destination; random.IntN(10) {
	case 0:
		r.RecordNewMessage(r.now, f, random.IntN(3))
		r.Enqueue(r.now, f)
	case 1:
		r.Dequeue(r.now, f)
	case 2, 3:
		r.RecordFailure(r.now, f, r.now, FailureTimeout+Failure(random.IntN(4)))
	case 4:
		if count := len(r.inFlight); count > 0 {
			r.queueDelay = time.Duration(random.IntN(3)) * time.Second
			r.answerRequest(&r.inFlight[random.IntN(count)])
		}
	case 5:
		r.homeTags[d] = sharedTag + identity.RelayTag(random.IntN(2))
	case 6:
		r.RecordHomeReturn(r.now, sharedTag, true)
		r.RecordReturnHint(r.now, d)
	case 7:
		if d.MayShareOutage() {
			r.JoinOutage(r.now, d)
		}
	default:
		for range 5 {
			if grant, isGranted := r.Next(r.now); isGranted && random.IntN(4) > 0 {
				r.inFlight = append(r.inFlight, testRequest{grant.Flow, r.RecordSend(r.now, grant, requestBytes), r.now})
				r.Enqueue(r.now, grant.Flow)
			}
		}
	}
}
