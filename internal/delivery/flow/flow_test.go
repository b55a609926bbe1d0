package flow

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const requestBytes = 1 << 10

// testRelay drives a Controller whose flows always have a request, until they are dequeued.
type testRelay struct {
	*Controller
	now        clock.Instant
	congestion ratelimit.Congestion
	inFlight   []testRequest
	homeTags   map[*Destination]identity.RelayTag // that the answers name
	queueDelay time.Duration                      // that the answers report
}

type testRequest struct {
	flow   *Flow
	ticket Ticket
	sentAt clock.Instant
}

func newTestRelay() *testRelay {
	r := &testRelay{now: clock.Instant(time.Hour), homeTags: map[*Destination]identity.RelayTag{}}
	r.Controller = New(Config{
		MaxWindowBytes: 4 << 20, ProbeInterval: 4 * time.Second, MaxProbeInterval: 25 * time.Second, MessageLifetime: 265 * time.Second,
		GetCongestion: func(clock.Instant) ratelimit.Congestion { return r.congestion }, Random: rand.New(rand.NewPCG(1, 1)),
		HandleReturn: func(clock.Instant, *Destination) {},
	})
	return r
}

// openBacklog returns a queued flow to a new destination, whose home is unknown and has no other.
func (r *testRelay) openBacklog(sender *Sender) *Flow {
	f, d := new(Flow), new(Destination)
	r.OpenDestination(d)
	r.homeTags[d] = identity.RelayTag(len(r.homeTags) + 1)
	r.OpenFlow(f, 0, sender, d)
	r.Enqueue(r.now, f)
	return f
}

// sendGranted uses every grant, and returns their number for each flow.
func (r *testRelay) sendGranted() map[*Flow]int {
	counts := map[*Flow]int{}
	for r.Deadline() <= r.now {
		if grant, isGranted := r.Next(r.now); isGranted {
			r.inFlight = append(r.inFlight, testRequest{grant.Flow, r.RecordSend(r.now, grant, requestBytes), r.now})
			r.Enqueue(r.now, grant.Flow)
			counts[grant.Flow]++
		}
	}
	return counts
}

// runRoundTrips answers all requests after roundTrip, count times, and returns the number in the last round.
func (r *testRelay) runRoundTrips(count int, roundTrip time.Duration) (requestCount int) {
	for range count {
		r.sendGranted()
		r.now, requestCount = r.now.Add(roundTrip), len(r.inFlight)
		for _, request := range r.inFlight {
			r.answerRequest(&request)
		}
		r.inFlight = nil
	}
	return requestCount
}

func (r *testRelay) answerRequest(request *testRequest) {
	answer := Answer{SentAt: request.sentAt, IsSample: true, Home: r.homeTags[request.flow.destination], QueueDelay: r.queueDelay}
	r.RecordAnswer(r.now, request.flow, &request.ticket, answer)
}

func (r *testRelay) failRequests(f *Flow, failure Failure) {
	sentAt := r.now
	r.sendGranted()
	r.now, r.inFlight = r.now.Add(100*time.Millisecond), nil
	r.RecordFailure(r.now, f, sentAt, failure)
}

func expectBetween[T cmp.Ordered](t *testing.T, name string, actual, lowest, highest T) {
	t.Helper()
	if actual < lowest || actual > highest {
		t.Fatalf("%s is %v, expected %v to %v", name, actual, lowest, highest)
	}
}

func TestRelayWindowFollowsCongestionAndIsSharedEvenly(t *testing.T) {
	r := newTestRelay()
	var flows []*Flow
	for range 50 {
		flows = append(flows, r.openBacklog(new(Sender)))
	}
	expectBetween(t, "requests in the first round", r.runRoundTrips(1, 100*time.Millisecond), 8, 8)
	expectBetween(t, "requests after ten more", r.runRoundTrips(10, 100*time.Millisecond), 300, 600)
	counts := r.sendGranted()
	for _, f := range flows {
		expectBetween(t, "requests of one destination", counts[f], len(r.inFlight)/len(flows), len(r.inFlight)/len(flows)+1)
	}
	r.congestion = 2
	expectBetween(t, "requests during lasting congestion", r.runRoundTrips(30, congestedInterval), 1, 1)
	r.congestion = 0
	expectBetween(t, "requests after the congestion", r.runRoundTrips(12, 100*time.Millisecond), 50, 300)
}

func TestHomeWindowShrinksWhileAnswersAreLate(t *testing.T) {
	r := newTestRelay()
	r.openBacklog(new(Sender))
	expectBetween(t, "requests without a queue", r.runRoundTrips(10, 100*time.Millisecond), 200, 400)
	expectBetween(t, "requests with a queue", r.runRoundTrips(20, 400*time.Millisecond), 8, 8)
}

func TestHomeWindowDoesNotGrowWhileTheRelayWindowLimitsIt(t *testing.T) {
	r := newTestRelay()
	r.openBacklog(new(Sender))
	r.congestion = 2
	r.runRoundTrips(1000, congestedInterval)
	r.congestion = 0
	expectBetween(t, "requests with a queue", r.runRoundTrips(12, 400*time.Millisecond), 8, 8)
}

func TestQueueReportsShrinkTheRelayWindow(t *testing.T) {
	r := newTestRelay()
	for range 50 {
		r.openBacklog(new(Sender))
	}
	r.runRoundTrips(8, 100*time.Millisecond)
	for range 25 {
		r.sendGranted()
		for _, request := range r.inFlight {
			r.RecordQueueReport(r.now, request.flow, requestBytes, ReportQueued)
		}
		r.runRoundTrips(1, 100*time.Millisecond)
	}
	expectBetween(t, "requests", r.runRoundTrips(1, 100*time.Millisecond), 1, 2)
}

func TestUrgentRequestsPassFullWindowsWithinTheSendersAllowance(t *testing.T) {
	r, bulkSender := newTestRelay(), new(Sender)
	r.openBacklog(new(Sender))
	r.sendGranted()
	openUrgent := func(sender *Sender, messageCount int) *Flow {
		f := r.openBacklog(sender)
		for range messageCount {
			r.RecordNewMessage(r.now, f, 0)
		}
		r.Enqueue(r.now, f)
		return f
	}
	bulk := openUrgent(bulkSender, 5000)
	expectBetween(t, "bytes of one flow", r.sendGranted()[bulk]*requestBytes, maxUrgentBytes/2, maxUrgentBytes/2)
	sibling, other := openUrgent(bulkSender, 1), openUrgent(new(Sender), 1)
	counts := r.sendGranted()
	expectBetween(t, "requests of the sender's other flow", counts[sibling], minUrgentRequests, minUrgentRequests)
	expectBetween(t, "requests of another sender", counts[other], minUrgentRequests, minUrgentRequests)
}

// If an answer to an urgent request released a scheduled one, the first burst would stay in flight for good.
func TestAnswerReleasesOnlyItsOwnRequest(t *testing.T) {
	r := newTestRelay()
	f := r.openBacklog(new(Sender))
	r.RecordNewMessage(r.now, f, 0)
	r.Enqueue(r.now, f)
	r.sendGranted()
	r.Release(r.now, f, &r.inFlight[0].ticket)
	expectBetween(t, "requests after an urgent one has ended", r.sendGranted()[f], 0, 0)
	r.ReleaseAll(r.now, f)
	stale := r.inFlight[len(r.inFlight)-1].ticket
	r.sendGranted()
	r.Release(r.now, f, &stale)
	expectBetween(t, "requests after the release of a void ticket", r.sendGranted()[f], 0, 0)
}

func TestDestinationPassesThroughEveryState(t *testing.T) {
	r := newTestRelay()
	f := r.openBacklog(new(Sender))
	d := f.destination
	expectState := func(expected State) {
		t.Helper()
		expectBetween(t, "state", d.State(), expected, expected)
	}
	r.failRequests(f, FailureNoRoute)
	r.failRequests(f, FailureNoRoute)
	expectState(StateOpen)
	r.failRequests(f, FailureNoRoute)
	expectState(StateProbing)
	expectBetween(t, "requests before the backoff has passed", r.sendGranted()[f], 0, 0)
	for range 2 * initialProbeCount {
		r.now = max(r.now, r.Deadline())
		r.failRequests(f, FailureAbsent)
	}
	expectState(StateAbsent)
	expectBetween(t, "absent destinations", r.Status().AbsentDestinations, 1, 1)

	r.RecordReturnHint(r.now, d)
	r.RecordFailure(r.now, f, r.now, FailureAbsent) // of a probe from before the hint
	expectState(StateProbing)
	r.now = r.now.Add(minProbeInterval)
	expectBetween(t, "probes after the hint", r.runRoundTrips(1, 100*time.Millisecond), 1, 1)
	expectState(StateOpen)
	expectBetween(t, "requests after a long outage", r.sendGranted()[f], 1, 2)

	r.CloseFlow(r.now, f)
	r.CloseDestination(d)
	expectBetween(t, "bytes in flight after the close", r.window.usedBytes+r.urgentBytes, 0, 0)
	expectBetween(t, "deadline after the close", r.Deadline(), clock.Never, clock.Never)
}

func TestReturnHintRestartsTheBackoff(t *testing.T) {
	for _, failure := range []Failure{FailureTimeout, FailureNoRoute, FailureAbsent} {
		r := newTestRelay()
		f := r.openBacklog(new(Sender))
		countProbes := func(duration time.Duration, failure Failure) (probeCount int) {
			for end := r.now.Add(duration); r.Deadline() < end; probeCount++ {
				r.now = max(r.now, r.Deadline())
				r.failRequests(f, failure)
			}
			return probeCount
		}
		countProbes(time.Minute, FailureNoRoute)
		r.now = r.Deadline()
		r.RecordReturnHint(r.now, f.destination)
		expectBetween(t, "probes in the 1.2 s after the hint", countProbes(1200*time.Millisecond, failure), 3, 4)
		expectBetween(t, "probes in the next 10 s", countProbes(10*time.Second, failure), 0, 5)
	}
}

func TestProbesOfAllDestinationsAreBoundedByAnswers(t *testing.T) {
	const destinationCount, roundTrip = 50_000, 10 * time.Millisecond
	r := newTestRelay()
	r.window.size = maxRelayWindowBytes
	for range destinationCount {
		f := r.openBacklog(new(Sender))
		for f.destination.state == StateOpen {
			r.RecordFailure(r.now, f, r.now, FailureNoRoute)
		}
	}
	probeCount := 0
	for range time.Minute / roundTrip {
		r.sendGranted()
		r.now, probeCount = r.now.Add(roundTrip), probeCount+len(r.inFlight)
		for _, request := range r.inFlight {
			r.RecordFailure(r.now, request.flow, request.sentAt, FailureNoRoute)
		}
		r.inFlight = nil
	}
	expectBetween(t, "probes in a minute without an answer", probeCount, 29_000, 33_000)

	renewed := r.probes.waiting.back.item.queue.front.item
	r.RecordNewMessage(r.now, renewed, 0)
	r.Enqueue(r.now, renewed)
	r.now = r.now.Add(probeCost)
	expectBetween(t, "probes for a new message", r.sendGranted()[renewed], 1, 1)

	for range 100 {
		for _, request := range r.inFlight {
			r.Dequeue(r.now, request.flow)
			r.answerRequest(&request)
		}
		r.now, r.inFlight = r.now.Add(roundTrip), nil
		r.sendGranted()
	}
	expectBetween(t, "probes that wait after 100 round trips with answers", r.probes.getDeadline(), clock.Never, clock.Never)
}

func TestProbeIsNotRepeatedBeforeItsTimeout(t *testing.T) {
	r := newTestRelay()
	f := r.openBacklog(new(Sender))
	r.failRequests(f, FailureAbsent)
	r.failRequests(f, FailureAbsent)
	countProbes := func(duration time.Duration) (count int) {
		for end := r.now.Add(duration); r.now < end; r.now = r.now.Add(50 * time.Millisecond) {
			r.RecordReturnHint(r.now, f.destination)
			count += r.sendGranted()[f]
		}
		return count
	}
	expectBetween(t, "probes within a timeout of the first", countProbes(minTimeout), 1, 1)
	r.RecordQueueReport(r.now, f, requestBytes, ReportQueued)
	expectBetween(t, "probes after a report of a queue", countProbes(time.Second), 0, 0)
	r.RecordFailure(r.now, f, r.now, FailureNoRoute)
	expectBetween(t, "probes just after a failure", countProbes(50*time.Millisecond), 1, 1)
}
