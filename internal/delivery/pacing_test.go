package delivery_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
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
