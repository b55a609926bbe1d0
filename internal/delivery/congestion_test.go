package delivery_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

func TestCongestionSlowsTheBacklogButNotANewMessage(t *testing.T) {
	const destinationCount = 200
	w := newWorld(t, 1, 2, 2*destinationCount, nil)
	sender, last := w.users[0], w.users[len(w.users)-1]
	w.relays[1].isCutOff = true
	for index := 1; index < len(w.users); index += 2 {
		sender.sendNumbered(w.users[index], strconv.Itoa(index)+"-", 3)
	}
	w.runFor(time.Minute)
	w.relays[0].congestion, w.relays[1].isCutOff, w.requestCount = 2, false, 0
	w.runFor(20 * time.Second)
	expectBetween(t, "requests in 20 s", w.requestCount, 40, 150)
	w.check(sender.send(last, "new").err)
	w.runFor(500 * time.Millisecond)
	last.expectBodies("399-0", "399-1", "399-2", "new")

	w.relays[0].congestion = 0
	w.runFor(6 * time.Second)
	expectEqual(t, "pending messages", w.relays[0].engine.Status().PendingMessages, 0)
}

func TestBacklogResumesAfterCongestionWithoutNewTraffic(t *testing.T) {
	w := newWorld(t, 1, 2, 400, nil)
	w.relays[1].isCutOff = true
	for index := 1; index < len(w.users); index += 2 {
		w.users[0].sendNumbered(w.users[index], strconv.Itoa(index)+"-", 1)
	}
	w.relays[0].congestion = 15
	w.runFor(30 * time.Second)
	w.relays[1].isCutOff, w.relays[0].congestion = false, 0
	w.runFor(10 * time.Second)
	expectEqual(t, "pending messages", w.relays[0].engine.Status().PendingMessages, 0)
}

func TestLateAnswersLimitTheBacklogOfOneDestination(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	bodies := sender.sendNumbered(recipient, "a", 500)
	w.runFor(time.Minute)
	recipient.home.isCutOff, w.latency, w.requestCount = false, 1250*time.Millisecond, 0
	w.runFor(30 * time.Second)
	expectBetween(t, "requests in 30 s", w.requestCount, 5, 30)

	w.latency = 10 * time.Millisecond
	w.runFor(5 * time.Second)
	recipient.expectBodies(bodies...)
}

func TestSendsOfATwoSecondPauseAreAdmitted(t *testing.T) {
	const sendsPerSecond = 300
	w, sender, recipient := newPair(t, nil)
	for number := range 3*sendsPerSecond + 10 {
		w.check(sender.send(recipient, strconv.Itoa(number)).err)
		w.runFor(time.Second / sendsPerSecond)
	}
	w.runFor(2 * time.Second)
	sender.home.congestion = 5
	sender.sendNumbered(recipient, "a", 2*sendsPerSecond)
}

func TestSevereCongestionRefusesSends(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.congestion = 20
	expectCode(t, sender.send(recipient, "a").err, message.CodeOverloaded)
	sender.home.congestion = 10
	w.check(sender.send(recipient, "a").err)
}

func TestLongPathWithoutQueuesDoesNotLimitThroughput(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.latency = 750 * time.Millisecond
	for sendsPerSecond := 50; sendsPerSecond < 1000; sendsPerSecond += sendsPerSecond / 20 {
		for number := range sendsPerSecond {
			w.check(sender.send(recipient, fmt.Sprint(sendsPerSecond, number)).err)
			w.runFor(time.Second / time.Duration(sendsPerSecond))
		}
	}
}

func TestTimeoutEndsWithTheCongestionThatExtendedIt(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.home.congestion, w.dropRequest = 15, func(forward.Request) bool { return true }
	sender.send(recipient, "a")
	w.runFor(3 * time.Second)
	expectEqual(t, "requests during the congestion", w.requestCount, 1)
	sender.home.congestion, w.dropRequest = 0, nil
	w.runFor(1500 * time.Millisecond)
	recipient.expectBodies("a")
}

func TestFalseQueueReportOnlyPostponesTheRetry(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.dropRequest = func(request forward.Request) bool {
		w.transmit(func() { sender.home.engine.HandleReply(w.now, request.RequestID, nil) })
		return !request.VaryPath
	}
	sender.send(recipient, "a")
	w.runFor(1900 * time.Millisecond)
	expectEqual(t, "requests", w.requestCount, 1)
	w.runFor(2200 * time.Millisecond)
	recipient.expectBodies("a")
}

func TestLongAgreementQueueIsReportedAndCausesNoRetries(t *testing.T) {
	const senderCount = 2000
	w := newWorld(t, 1, 2, 2*senderCount, func(limits *delivery.Limits) { limits.AgreementWorkers = 1 })
	w.relays[1].offloadDelay = 20 * time.Millisecond
	for index := 0; index < len(w.users); index += 2 {
		w.users[index].send(w.users[index+1], "a")
	}
	w.runFor(2 * time.Second)
	expectEqual(t, "deliveries", w.relays[0].getCount("messages_delivered"), senderCount)
	expectEqual(t, "requests", w.requestCount, senderCount)
}

// A conversation that loses its timer or its turn waits until its oldest message expires.
func TestEveryMessageArrivesSoonAfterLossAndDelayEnd(t *testing.T) {
	for seed := range uint64(*seedCount) {
		w := newWorld(t, seed, 2, 8, nil)
		w.lossRate, w.duplicationRate, w.jitter = 0.3, 0.1, time.Duration(w.random.IntN(2000))*time.Millisecond
		for step := range 60 {
			w.relays[0].congestion = ratelimit.Congestion(w.random.IntN(3))
			sender, recipient := w.users[2*w.random.IntN(4)], w.users[1+2*w.random.IntN(4)]
			for number := range w.random.IntN(12) {
				sender.send(recipient, fmt.Sprint(step, "-", number))
			}
			w.runFor(200 * time.Millisecond)
		}
		w.runFor(20 * time.Second)
		w.lossRate, w.jitter, w.relays[0].congestion = 0, 0, 0
		w.runFor(25 * time.Second)
		expectEqual(t, fmt.Sprint("pending messages with seed ", seed), w.relays[0].engine.Status().PendingMessages, 0)
	}
}

// Each of many relays has credit for one request, so only the home can limit what they put ahead of its own accounts' sends.
func TestLogThatIsFarBehindTakesNoMoreLargeMessages(t *testing.T) {
	const relayCount = 200
	w := newWorld(t, 1, relayCount, relayCount, nil)
	popular := w.users[0]
	popular.home.log.isReplicaStalled = true
	for _, sender := range w.users[1:] {
		w.check(sender.submit(&message.Submission{To: popular.handle, Content: message.Content{Body: make([]byte, 16000)}}).err)
		w.runFor(50 * time.Millisecond)
	}
	expectBetween(t, "received messages", popular.home.getCount("messages_received"), 55, 70) // 1 MiB, including the repetitions
	popular.home.log.resumeReplica()
	w.runFor(30 * time.Second)
	expectEqual(t, "received messages in the end", popular.home.getCount("messages_received"), relayCount-1)
}

// One relay hosts all destinations, and its log stops committing for a minute under load.
func TestStalledLogGetsFewCopiesAndItsBacklogFollowsItsRecovery(t *testing.T) {
	const userCount, sendsPerSecond, stallSeconds = 4000, 200, 60
	w := newWorld(t, 1, 2, userCount, nil)
	stalled := w.relays[1]
	stalled.log.isReplicaStalled = true
	for number := range sendsPerSecond * stallSeconds {
		w.check(w.users[2*w.random.IntN(20)].send(w.users[1+2*w.random.IntN(userCount/2)], strconv.Itoa(number)).err)
		w.runFor(time.Second / sendsPerSecond)
	}
	t.Logf("%d requests for %d messages", w.requestCount, sendsPerSecond*stallSeconds)
	expectBetween(t, "requests during the stall", w.requestCount, 1, sendsPerSecond*stallSeconds)
	expectBetween(t, "requests that were not opened", stalled.getCount("packets_rejected.log_stalled"), 1, w.requestCount)
	stalled.log.resumeReplica()
	w.runFor(15 * time.Second)
	expectEqual(t, "pending messages", w.relays[0].engine.Status().PendingMessages, 0)
}
