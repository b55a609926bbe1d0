package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	defaultLifetime = defaultTimeout - 5*time.Second
	// unknownAgeDelay is the time from a reboot or import to the notice.
	unknownAgeDelay = 20 * time.Second
	// timerTolerance covers the commits of a send and a move, and the rounding of stored times.
	timerTolerance = 200 * time.Millisecond
)

var clockSteps = []time.Duration{-50 * 365 * 24 * time.Hour, -time.Hour, -90 * time.Second, -13 * time.Second, 0, 13 * time.Second, 90 * time.Second, 30 * 24 * time.Hour}

func (r *testRelay) reboot() {
	r.bootID += 100
	r.restart()
}

// hasStoppedTrying reports whether the status is a failure without retry_until.
func hasStoppedTrying(status message.Status) bool {
	return status.State == message.StateFailed && status.RetryUntil.IsZero()
}

// newBootedPair is newPair on machines that have boot IDs, with the recipient's relay down.
func newBootedPair(t *testing.T, adjust func(*delivery.Limits)) (w *world, sender, recipient *user) {
	w, sender, recipient = newPair(t, adjust)
	for index, relay := range w.relays {
		relay.setBootID(uint32(index + 1))
	}
	recipient.home.crash()
	return w, sender, recipient
}

func TestTimersAfterEachKindOfInterruption(t *testing.T) {
	const interruptedAt = 50 * time.Second
	restart, reboot := func(u *user) { u.home.restart() }, func(u *user) { u.home.reboot() }
	move := func(u *user) { u.moveTo(u.world.relays[2]) }
	moveWithinBoot := func(u *user) { u.world.relays[2].setBootID(u.home.bootID); move(u) }
	rebalance := func(u *user) { u.world.areMovesLocal = true; moveWithinBoot(u) }
	for _, c := range []struct {
		name                  string
		interrupt             func(*user)
		step, noticeAt, endAt time.Duration
	}{
		{"restart", restart, 0, defaultLifetime, defaultLifetime},
		{"restart", restart, -time.Hour, defaultLifetime, defaultLifetime},
		{"restart", restart, 90 * time.Second, defaultLifetime - 90*time.Second, defaultLifetime},
		{"restart", restart, time.Hour, interruptedAt, defaultLifetime},
		{"rebalance", rebalance, 0, defaultLifetime, defaultLifetime},
		{"rebalance", rebalance, -time.Hour, defaultLifetime, defaultLifetime},
		{"reboot", reboot, 0, interruptedAt + unknownAgeDelay, interruptedAt + defaultLifetime},
		{"reboot", reboot, -time.Hour, interruptedAt + unknownAgeDelay, interruptedAt + defaultLifetime},
		{"reboot", reboot, 205 * time.Second, interruptedAt + 10*time.Second, interruptedAt + defaultLifetime},
		{"move", move, -time.Hour, interruptedAt + unknownAgeDelay, defaultLifetime},
		{"move", move, time.Hour, interruptedAt, defaultLifetime},
		{"move to a container with the same boot ID", moveWithinBoot, 0, interruptedAt + unknownAgeDelay, defaultLifetime},
	} {
		t.Run(fmt.Sprint(c.name, " ", c.step), func(t *testing.T) {
			w, sender, recipient := newBootedPair(t, nil)
			sentAt := w.now
			saved := sender.send(recipient, "a")
			w.runFor(interruptedAt)
			sender.home.clockSkew, w.relays[2].clockSkew = c.step, c.step
			c.interrupt(sender)
			waitUntil := func(isReached func(message.Status) bool) time.Duration {
				for !isReached(sender.getStatus(saved.ID)) && w.now.Sub(sentAt) < time.Hour {
					w.runFor(timerTolerance / 4)
				}
				return w.now.Sub(sentAt)
			}
			noticeAt := waitUntil(func(status message.Status) bool { return status.State == message.StateFailed })
			expectBetween(t, "time of the notice", noticeAt, c.noticeAt, c.noticeAt+timerTolerance)
			w.runFor(timerTolerance / 4)
			events := sender.readNewEvents()
			notice := events[len(events)-1]
			expectEqual(t, "deadline of the notice", notice.Deadline, saved.Deadline)
			expectEqual(t, "whether the notice is final", notice.RetryUntil.IsZero(), c.noticeAt == c.endAt)
			if c.noticeAt != c.endAt {
				expectEqual(t, "outcome of a provisional notice", notice.Outcome, message.OutcomeUnknown)
				retryEnd := notice.RetryUntil.Sub(sender.home.readClock(sentAt)) - (defaultTimeout - defaultLifetime)
				expectBetween(t, "retry_until without the notice margin", retryEnd, c.endAt-timerTolerance, c.endAt+timerTolerance)
			}
			expectBetween(t, "end of the attempts", waitUntil(hasStoppedTrying), c.endAt, c.endAt+timerTolerance)
		})
	}
}

func TestMessageArrivesInItsEpochAfterAnEarlyNotice(t *testing.T) {
	w, sender, recipient := newBootedPair(t, nil)
	saved := sender.send(recipient, "a")
	w.runFor(time.Second)
	w.changeEpoch(epochtest.Change{})
	sender.home.clockSkew = -30 * 24 * time.Hour
	sender.home.reboot()
	w.runFor(40 * time.Second)
	sender.send(recipient, "b")
	w.captureRequests = true
	recipient.home.start()
	w.runFor(30 * time.Second)
	recipient.expectBodies("a", "b")
	expectEqual(t, "epoch of the first attempt after the notice", w.requests[0].Epoch.Number, saved.Epoch)
	sender.expectEvents("sent a", "failed no_route unknown", "sent b", "settled yes", "delivered")
}

func TestProvisionalNoticeEndsBehindAnAutomaticRetry(t *testing.T) {
	w, sender, recipient := newBootedPair(t, nil)
	automatic, plain := sender.sendWithAutoRetry(recipient, "a"), sender.send(recipient, "b")
	w.runFor(time.Second)
	sender.home.reboot()
	w.runFor(defaultTimeout)
	expectEqual(t, "end of the message without auto-retry", hasStoppedTrying(sender.getStatus(plain.ID)), true)
	expectEqual(t, "end of the message with it", hasStoppedTrying(sender.getStatus(automatic.ID)), false)
}

// A client that does not look at retry_until retries after any failed event, and then expects a full message_timeout.
func TestRetryAfterAProvisionalNoticeHasANewDeadline(t *testing.T) {
	w, sender, recipient := newBootedPair(t, nil)
	first, second := sender.send(recipient, "a"), sender.send(recipient, "b")
	w.runFor(time.Second)
	sender.home.reboot()
	w.runFor(200 * time.Second)
	sender.expectEvents("sent a", "sent b", "failed no_route unknown", "failed no_route unknown")
	sender.retry(second.ID)
	sender.retry(first.ID)
	w.runFor(100 * time.Second)
	sender.home.restart()
	w.runFor(100 * time.Second)
	expectEqual(t, "state 200 s after the retry", sender.getStatus(first.ID).State, message.StatePending)
	recipient.home.start()
	w.runFor(30 * time.Second)
	recipient.expectBodies("b", "a")
	sender.expectEvents("delivered", "delivered")
}

func TestOverdueMessageOfADroppedEpochDelaysNoOther(t *testing.T) {
	w, sender, recipient := newBootedPair(t, nil)
	sender.send(recipient, "stale")
	w.runFor(time.Second)
	sender.home.crash()
	w.changeEpoch(epochtest.Change{})
	w.runFor(8 * time.Hour)
	w.removeOldestEpoch()
	recipient.home.start()
	sender.home.reboot()
	sender.send(recipient, "new")
	w.runFor(5 * time.Second)
	recipient.expectBodies("new")
}

func TestAutomaticRetriesEndOnAnIdleMachineThatRebootsOften(t *testing.T) {
	const period, uptime = 4 * time.Hour, time.Hour
	w, sender, recipient := newBootedPair(t, func(limits *delivery.Limits) { limits.AutoRetryPeriod.Duration = period })
	saved := sender.sendWithAutoRetry(recipient, "a")
	for bootCount := 1; bootCount <= 5; bootCount++ {
		w.runFor(uptime)
		expectEqual(t, fmt.Sprint("end of the attempts in boot ", bootCount), hasStoppedTrying(sender.getStatus(saved.ID)), bootCount == 5)
		sender.home.clockSkew = clockSteps[bootCount]
		sender.home.reboot()
	}
}

// timerTrial checks the timers of one sender's messages against the true time, which no relay knows.
type timerTrial struct {
	*world
	sender, recipient *user
	sends             []timedSend
	takenOverAt       clock.Instant // of the latest start or import
}

type timedSend struct {
	id          message.ID
	body        string
	sentAt      clock.Instant
	retryPeriod time.Duration
	// mayBeEarly is set by a reboot or a move, or a restart with a calendar clock that is ahead of sentSkew.
	mayBeEarly bool
	sentSkew   time.Duration
}

func (r *timerTrial) sendMessage() {
	sent, send := timedSend{body: fmt.Sprint(len(r.sends)), sentAt: r.now, sentSkew: r.sender.home.clockSkew}, r.sender.send
	if r.random.IntN(3) == 0 {
		sent.retryPeriod, send = r.limits.AutoRetryPeriod.Duration, r.sender.sendWithAutoRetry
	}
	saved := send(r.recipient, sent.body)
	r.runFor(timerTolerance / 4)
	sent.id = saved.ID
	r.sends = append(r.sends, sent)
}

func (r *timerTrial) interruptSender() {
	home, outage := r.sender.home, time.Duration(r.random.ExpFloat64()*float64(30*time.Second))
	for _, relay := range r.relays {
		relay.clockSkew = clockSteps[r.random.IntN(len(clockSteps))]
	}
	isSameBoot := false
	switch r.random.IntN(3) {
	case 0:
		moveCounter, pieces := r.sender.exportPieces()
		r.runFor(outage)
		r.check(r.sender.importPieces(r.relays[2-home.index], moveCounter, pieces))
	case 1:
		isSameBoot = true
		fallthrough
	default:
		home.crash()
		r.runFor(outage)
		if !isSameBoot {
			home.bootID += 100
		}
		home.start()
	}
	r.takenOverAt = r.now
	for index := range r.sends {
		// A message's notice also precedes those of the sender's later ones.
		for _, later := range r.sends[index:] {
			r.sends[index].mayBeEarly = r.sends[index].mayBeEarly || !isSameBoot || home.clockSkew > later.sentSkew
		}
	}
}

func (r *timerTrial) runAndCheck(duration time.Duration) {
	for end := r.now.Add(duration); r.now < end; {
		r.runFor(time.Second)
		for _, sent := range r.sends {
			r.checkTimers(sent)
		}
	}
}

func (r *timerTrial) checkTimers(sent timedSend) {
	status, age, uptime := r.sender.getStatus(sent.id), r.now.Sub(sent.sentAt), r.now.Sub(r.takenOverAt)
	attemptTime := defaultLifetime + sent.retryPeriod
	switch {
	case status.State == message.StatePending && age > defaultLifetime+timerTolerance && uptime > unknownAgeDelay+timerTolerance:
		r.t.Fatalf("message %s has no notice at age %v, %v after the latest start or import", sent.body, age, uptime)
	case status.State == message.StateFailed && age < defaultLifetime-timerTolerance && !sent.mayBeEarly:
		r.t.Fatalf("message %s has a notice at age %v, although its age is known", sent.body, age)
	case hasStoppedTrying(status) && age < attemptTime-timerTolerance:
		r.t.Fatalf("the attempts of message %s have ended as %s at age %v, expected at least %v", sent.body, status.Reason, age, attemptTime)
	case status.State != message.StateDelivered && !hasStoppedTrying(status) && min(age, uptime) > attemptTime+timerTolerance:
		r.t.Fatalf("message %s is still attempted %v after the latest start or import, expected at most %v", sent.body, uptime, attemptTime)
	}
}

// expectArrivals starts the recipient's relay. Every message that has two probes' time left must arrive, in order.
func (r *timerTrial) expectArrivals() {
	returnedAt := r.now
	r.recipient.home.start()
	r.runAndCheck(defaultTimeout)
	var bodies []string
	for _, sent := range r.sends {
		if r.sender.getStatus(sent.id).State == message.StateDelivered {
			bodies = append(bodies, sent.body)
		} else if remaining := sent.sentAt.Add(defaultLifetime + sent.retryPeriod).Sub(returnedAt); remaining > 2*r.limits.MaxProbeInterval.Duration {
			r.t.Fatalf("message %s has not arrived, although its recipient returned %v before the end of its attempts", sent.body, remaining)
		}
	}
	r.recipient.expectBodies(bodies...)
}

func TestNoticeIsNeverLateAndAttemptsNeverEndEarly(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, 3, 3, func(limits *delivery.Limits) {
				limits.AutoRetryPeriod.Duration = 10 * time.Minute
				limits.CompactionSlackBytes = []int64{256, 1 << 20}[seed%2]
			})
			for index, relay := range w.relays {
				relay.setBootID(uint32(index + 1))
			}
			trial := &timerTrial{world: w, sender: w.users[0], recipient: w.users[1]}
			trial.recipient.home.crash()
			for range 1 + w.random.IntN(12) {
				switch w.random.IntN(5) {
				case 0, 1:
					trial.sendMessage()
				case 2: // dead records, so that the messages are compacted
					trial.sender.sendNumbered(trial.sender, "filler", 20)
					w.runFor(timerTolerance)
					trial.sender.readNewEvents()
					trial.sender.acknowledge()
				default:
					trial.interruptSender()
				}
				trial.runAndCheck(time.Duration(w.random.ExpFloat64() * float64(50*time.Second)))
			}
			if seed%4 < 2 {
				trial.expectArrivals()
			} else {
				trial.runAndCheck(defaultTimeout + w.limits.AutoRetryPeriod.Duration)
			}
		})
	}
}
