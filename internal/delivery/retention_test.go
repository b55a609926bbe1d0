package delivery_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/message"
)

const messagesPerHour = 4 * 3600 // of a typical relay, in each direction

// retentionCase describes the life of a typical relay. An interval of 0 means never.
type retentionCase struct{ epochMinutes, restartMinutes int }

var retentionCases = []retentionCase{{10, 0}, {0, 0}, {10, 50}}

// runTypicalRelay makes one relay send and receive 4 messages a second, nearly all in new pairs.
func (c retentionCase) runTypicalRelay(t testing.TB, hours int) *testRelay {
	const userCount = 2000
	w := newWorld(t, 1, 1, userCount, nil)
	relay, body := w.relays[0], []byte(strings.Repeat("x", 400))
	for minute := 1; minute <= hours*60; minute++ {
		for range messagesPerHour / 60 {
			from, to := w.users[w.random.IntN(userCount)], w.users[w.random.IntN(userCount)]
			w.check(from.submit(&message.Submission{To: to.handle, Content: message.Content{Body: body}}).err)
			w.runFor(time.Hour / messagesPerHour)
			for _, reader := range []*user{from, to} {
				reader.readNewEvents()
				reader.events = nil
				relay.engine.Acknowledge(w.now, reader.session, reader.cursor, w.check)
			}
		}
		if c.epochMinutes > 0 && minute%c.epochMinutes == 0 {
			next := *w.epochs[len(w.epochs)-1]
			next.Number, next.Tag = next.Number+1, next.Tag+1
			if w.activateEpoch(&next); len(w.epochs) > 3 {
				w.removeOldestEpoch()
			}
		}
		if c.restartMinutes > 0 && minute%c.restartMinutes == 0 {
			relay.restart()
		}
	}
	return relay
}

func TestTypicalRelayRetainsAboutOneHour(t *testing.T) {
	for _, c := range retentionCases {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			relay := c.runTypicalRelay(t, 3)
			status := relay.engine.Status()
			expectBetween(t, "pairs", status.Pairs, messagesPerHour*99/100, messagesPerHour*3/2)
			expectBetween(t, "history size", status.HistoryMessages, messagesPerHour, messagesPerHour*3/2)
			expectEqual(t, "failed messages", status.FailedMessages, 0)
		})
	}
}

func TestRestartsAndClockStepsDoNotShortenRetention(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.sendNumbered(recipient, "old", 256) // a whole chunk of the history
	w.runFor(2 * time.Second)
	recipient.readNewEvents()
	recipient.acknowledge()
	w.changeEpoch(epochtest.Change{})
	w.removeOldestEpoch()
	for minute := range 59 {
		w.runFor(time.Minute)
		w.users[3].send(recipient, fmt.Sprint(minute))
	}
	w.runFor(50 * time.Second)
	for _, relay := range w.relays {
		relay.clockSkew = 24 * time.Hour
		relay.restart()
	}
	sender.send(w.users[4], "starts a sweep")
	w.runFor(time.Second)
	sender.send(recipient, "old0")
	expectEqual(t, "repeated submissions", sender.home.getCount("submissions_repeated"), 1)
	expectEqual(t, "pairs", recipient.home.engine.Status().Pairs, 3)
}

func TestIdlePairExpiresDespiteCompactionsAndRestarts(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	home, neighbour := recipient.home, w.users[4]
	sender.deliverEach(recipient, "only")
	recipient.readNewEvents()
	recipient.acknowledge()
	w.changeEpoch(epochtest.Change{})
	w.removeOldestEpoch()
	for minute := 1; minute <= 90; minute++ {
		sender.sendNumbered(neighbour, fmt.Sprint(minute, "."), 10)
		w.runFor(time.Minute)
		neighbour.readNewEvents()
		if neighbour.acknowledge(); minute%20 == 0 {
			home.restart()
		}
		if minute == 59 {
			w.users[3].deliverEach(neighbour, "starts a sweep")
			expectEqual(t, "pairs before the retention ends", home.engine.Status().Pairs, 3)
		}
	}
	w.users[3].deliverEach(recipient, "starts another")
	expectEqual(t, "pairs", home.engine.Status().Pairs, 3)
}

// BenchmarkTypicalRelay reports what an Engine holds after b.N hours of virtual time.
func BenchmarkTypicalRelay(b *testing.B) {
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc) / (1 << 20)
	}
	for _, c := range retentionCases {
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			relay := c.runTypicalRelay(b, b.N)
			status, heap := relay.engine.Status(), measureHeap()
			relay.engine, relay.world.tasks = nil, nil
			b.ReportMetric(heap-measureHeap(), "heap-MiB")
			b.ReportMetric(float64(status.Pairs), "pairs")
			b.ReportMetric(float64(status.HistoryMessages), "history")
			b.ReportMetric(float64(relay.log.End()-relay.log.Start())/(1<<20), "log-MiB")
		})
	}
}
