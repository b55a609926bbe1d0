package overlay

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Queued work is metered in units of about workUnit, so that one Advance takes about 1 ms.
const (
	workUnit       = 100 * time.Nanosecond
	workPerAdvance = 10_000
	entryCost      = 4 // one search or update of a table
	frameCost      = 50
	signatureCost  = 250
	handshakeCost  = 400
)

const (
	// overloadQueueDelay is the queueing delay from which optional requests stop, and missing replies prove nothing.
	overloadQueueDelay = 100 * time.Millisecond
	// batchInterval separates the batches of work that is spread over time. A wake-up costs more than a datagram.
	batchInterval = 200 * time.Millisecond
)

// scheduler holds the time and the work budget of the current call, and collects the next deadline.
// Every running timer is polled in every Advance, so a cancelled one leaves no wake-up behind.
type scheduler struct {
	now      clock.Instant
	deadline clock.Instant
	budget   int // work units left in this Advance

	phase          clock.Phase
	random         *rand.Rand
	roundTrip      time.Duration // smoothed over recent links
	readQueueDelay func(clock.Instant) time.Duration
}

// beginInput starts a call that can create work for Advance.
func (s *scheduler) beginInput(now clock.Instant) {
	s.now = now
	s.wakeAt(now)
}

func (s *scheduler) wakeAt(deadline clock.Instant) { s.deadline = min(s.deadline, deadline) }

// pollTimer reports whether deadline has passed, and otherwise requests an Advance for it.
func (s *scheduler) pollTimer(deadline clock.Instant) bool {
	if deadline > s.now {
		s.wakeAt(deadline)
	}
	return deadline <= s.now
}

// startTimer requests an Advance after delay and returns its instant. Delays of a second or more
// end on whole seconds of the phase, so that slow timers share wake-ups.
func (s *scheduler) startTimer(delay time.Duration) clock.Instant {
	deadline := s.now.Add(delay)
	if delay >= time.Second {
		deadline = s.phase.RoundUp(deadline, time.Second)
	}
	s.wakeAt(deadline)
	return deadline
}

func (s *scheduler) hasBudget() bool { return s.budget > 0 }

func (s *scheduler) spendBudget(cost int) { s.budget -= cost }

// addJitter returns a random duration within 25% of delay.
func (s *scheduler) addJitter(delay time.Duration) time.Duration {
	return delay*3/4 + time.Duration(s.random.Int64N(int64(delay/2)+1))
}

// getQueueDelay returns the transport's mean queueing delay, the overlay's only congestion signal.
func (s *scheduler) getQueueDelay() time.Duration { return s.readQueueDelay(s.now) }

func (s *scheduler) isOverloaded() bool { return s.getQueueDelay() >= overloadQueueDelay }

// computeTimeout returns base plus roundTripCount typical round trips, queueing included. The extension is
// bounded, because a timer outlasts the congestion in which it was set: a lookup would wait over 2 minutes.
func (s *scheduler) computeTimeout(base time.Duration, roundTripCount int) time.Duration {
	const queuesPerRoundTrip, maxExtension = 2, 8 * time.Second
	return base + min(time.Duration(roundTripCount)*(s.roundTrip+queuesPerRoundTrip*s.getQueueDelay()), maxExtension)
}

// period is a span of time over which work is spread evenly. Every relay gets a new epoch, or loses
// the same peers, at about the same time. The zero value delays nothing.
type period struct {
	start    clock.Instant
	duration time.Duration
}

// pollTurn is pollTimer for the work that follows progress, a share of all that is spread over span.
func (s *scheduler) pollTurn(span period, progress float64) bool {
	return s.pollBatch(span.start.Add(time.Duration(float64(span.duration) * progress)))
}

// pollBatch is pollTimer for the start of the batch in which deadline falls.
func (s *scheduler) pollBatch(deadline clock.Instant) bool {
	return deadline <= s.now || s.pollTimer(s.phase.RoundUp(deadline.Add(1-batchInterval), batchInterval))
}

// doubleDelay returns the next delay of an exponential back-off.
func doubleDelay(delay, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*delay, minDelay), maxDelay)
}

// environment is what every part of the overlay uses.
type environment struct {
	scheduler
	self     identity.RelayID
	links    link.Links
	limits   Limits
	counters counters
	logger   *slog.Logger
}
