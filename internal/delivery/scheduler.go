package delivery

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	// The budget can be saved up for this long, so that a crash on a busy path is repaired at once.
	retryBurstSeconds = 20
	// Retransmissions beyond Limits.RetriesPerSecond add at most this share to a loaded network.
	retriesPerDelivery = 0.1
)

// scheduler decides which conversations and destinations act next.
type scheduler struct {
	registry
	ready  deque.Deque[*conversation]
	timers clock.TimerHeap[timerOwner]

	roundTrip   roundTripEstimator // over all remote destinations
	retryBudget ratelimit.Bucket
	probeBudget probeBudget
}

func newScheduler(limits *Limits) scheduler {
	retries := float64(limits.RetriesPerSecond)
	return scheduler{
		registry:    registry{destinations: map[identity.AccountID]*destination{}, conversations: map[conversationKey]*conversation{}},
		retryBudget: ratelimit.NewBucket(retries, retries*retryBurstSeconds),
		probeBudget: newProbeBudget(limits),
	}
}

// markReady has the next Advance serve a conversation.
func (s *scheduler) markReady(c *conversation) {
	if !c.isReady && !c.isClosed {
		c.isReady = true
		s.ready.PushBack(c)
	}
}

func (e *Engine) runTimers(now clock.Instant) {
	for timers := &e.scheduler.timers; timers.Deadline() <= now; {
		if due := timers.PopEarliest(); due.conversation != nil {
			e.scheduler.markReady(due.conversation)
		} else {
			e.probeDestination(now, due.destination)
		}
	}
}

func (e *Engine) serveConversations(now clock.Instant) {
	retainCapacity(&e.scheduler.ready)
	for e.scheduler.ready.Len() > 0 {
		c := e.scheduler.ready.PopFront()
		if c.isReady = false; !c.isClosed {
			e.serveConversation(now, c)
		}
	}
}

// addJitter returns a random duration between three quarters of interval and interval.
func (e *Engine) addJitter(interval time.Duration) time.Duration {
	return interval - time.Duration(e.random.Int64N(int64(interval)/4+1))
}

// computeBackoff doubles initial for each failure, up to Limits.ProbeInterval.
func (e *Engine) computeBackoff(initial time.Duration, failureCount uint8) time.Duration {
	return e.addJitter(min(initial<<min(failureCount, 20), e.limits.ProbeInterval.Duration))
}

// timerOwner is either a conversation or a destination.
type timerOwner struct {
	conversation *conversation
	destination  *destination
}
