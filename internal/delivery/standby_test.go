package delivery_test

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/message"
)

// startFollowers gives each relay a follower, which replays every commit and takes over at the relay's next start.
func (w *world) startFollowers() {
	w.hasFollowers = true
	for _, relay := range w.relays {
		relay.follower = relay.newEngine()
	}
}

// followLog lets the follower, if there is one, catch up. It must not append.
func (r *testRelay) followLog() {
	if r.follower == nil {
		return
	}
	end := r.log.end
	_, err := r.follower.ReplayRecords(r.world.now, math.MaxInt)
	r.world.check(err)
	r.follower.Advance(r.world.now)
	expectEqual(r.world.t, "end of the log after a follower's step", r.log.end, end)
}

// With the clock and the ticks both counting, the keys of all but the last few minutes would expire at the promotion.
func TestPromotedFollowerKeepsTheLastHoursIdempotencyKeys(t *testing.T) {
	const minuteCount, keptMinuteCount = 130, 58
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 64 << 10 })
	w.startFollowers()
	for minute := range minuteCount {
		bodies := sender.sendNumbered(recipient, fmt.Sprint(minute, "."), history.ChunkSize/4)
		w.runFor(time.Minute)
		recipient.expectBodies(bodies...)
		sender.readNewEvents()
		sender.acknowledge()
		recipient.acknowledge()
	}
	if sender.home.log.start == 0 {
		t.Fatal("the log was never trimmed")
	}
	sender.home.restart()
	recipient.home.restart()
	expectBetween(t, "history size", sender.home.engine.Status().HistoryMessages, 60*history.ChunkSize/4, 70*history.ChunkSize/4)
	bodies := sender.sendNumbered(recipient, "new", 64) // each receipt expires one chunk of the history, if any is due
	w.runFor(2 * time.Second)
	recipient.expectBodies(bodies...)
	for minute := minuteCount - keptMinuteCount; minute < minuteCount; minute++ {
		sender.sendNumbered(recipient, fmt.Sprint(minute, "."), history.ChunkSize/4)
	}
	w.runFor(5 * time.Second)
	expectEqual(t, "repeated submissions", sender.home.getCount("submissions_repeated"), keptMinuteCount*history.ChunkSize/4)
	recipient.expectBodies()
}

func TestFollowerFreesEventsAndKeepsQuotasCurrent(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 4 << 10 })
	w.startFollowers()
	home := recipient.home
	for round := range 20 {
		sender.sendNumbered(recipient, fmt.Sprint(round, "."), 50)
		w.runFor(2 * time.Second)
		if round%3 == 1 {
			recipient.readNewEvents()
			recipient.acknowledge()
		}
		leader, follower := home.engine.Status(), home.follower.Status()
		expectEqual(t, "events of the follower", follower.MailboxEvents, leader.MailboxEvents)
		expectEqual(t, "stored bytes of the follower", follower.StoredBytes, leader.StoredBytes)
	}
	expectEqual(t, "events of the follower", home.follower.Status().MailboxEvents, 0)
	expectEqual(t, "role of the follower", home.follower.GetRole(), core.Standby)
	_, err := home.follower.Authenticate(recipient.handle, recipient.session.Token)
	expectCode(t, err, message.CodeNotReady)
}

// The leader evicts failed messages, history and pairs without a record, and then trims their records.
func TestFollowerForgetsWhatItsLeaderHasEvicted(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) {
		limits.CompactionSlackBytes, limits.FailedMessages, limits.HistoryMessages = 4<<10, 4, history.ChunkSize
	})
	w.startFollowers()
	home, blocker := sender.home, w.users[2]
	w.check(w.await(func(done func(error)) {
		blocker.home.engine.SetBlocked(w.now, blocker.session, sender.handle, true, done)
	}))
	sender.sendNumbered(blocker, "blocked", 50)
	runRounds := func(name string) {
		for round := range 30 {
			sender.sendNumbered(recipient, fmt.Sprint(name, round, "."), 100)
			w.runFor(2 * time.Second)
			sender.readNewEvents()
			sender.acknowledge()
			recipient.readNewEvents()
			recipient.acknowledge()
		}
	}
	runRounds("before")
	expectEqual(t, "failed messages of the follower", home.follower.Status().FailedMessages, 4)
	expectBetween(t, "history size of the follower", home.follower.Status().HistoryMessages, 3000, 2*3050)
	home.restart()
	start := home.log.start
	runRounds("after") // fakeLog fails the test if a compaction reads a trimmed record
	if home.log.start == start {
		t.Fatal("the promoted follower has not trimmed the log")
	}
	sender.sendNumbered(recipient, "before0.", 100)
	sender.sendNumbered(blocker, "blocked", 50)
	expectEqual(t, "repeated submissions", home.getCount("submissions_repeated"), 150)
}

func TestFollowerDropsIdlePairs(t *testing.T) {
	const userCount = 200
	w := newWorld(t, 1, 1, userCount, nil)
	w.startFollowers()
	for number := range 3 * 120 { // each pair once, for three hours
		recipient := w.users[(number+1+number/userCount)%userCount]
		w.users[number%userCount].deliverEach(recipient, strconv.Itoa(number))
		recipient.readNewEvents()
		recipient.acknowledge()
		if w.runFor(30 * time.Second); number%20 == 19 {
			w.changeEpoch(epochtest.Change{})
			w.removeOldestEpoch()
		}
	}
	expectBetween(t, "pairs of the follower", w.relays[0].follower.Status().Pairs, 115, 180)
}

func TestFollowerBehindATrimMustBeReplaced(t *testing.T) {
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	lagging := sender.home.newEngine()
	_, err := lagging.ReplayRecords(w.now, 1)
	w.check(err)
	for round := range 10 {
		sender.deliverEach(recipient, strconv.Itoa(round))
		sender.readNewEvents()
		sender.acknowledge()
	}
	if err := lagging.Promote(w.now); !errors.Is(err, delivery.ErrReplayOvertaken) {
		t.Fatalf("Promote returned %v, expected %v", err, delivery.ErrReplayOvertaken)
	}
}

func TestPromisesHoldWhenEveryStartIsAFailover(t *testing.T) {
	for seed := range uint64(*seedCount) / 2 {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runModel(t, seed+seed%2*firstAutoRetrySeed, 0, (*world).startFollowers)
		})
	}
}
