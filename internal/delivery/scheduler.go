package delivery

import (
	"container/heap"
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
	timers timerHeap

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
	for timers := &e.scheduler.timers; timers.getDeadline() <= now; {
		due := (*timers)[0].timer
		timers.setTimer(due, clock.Never)
		if due.conversation != nil {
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

// timer belongs to either a conversation or a destination.
type timer struct {
	conversation *conversation
	destination  *destination
	heapIndex    int // 0 if the timer is stopped, otherwise one more than its index
}

type timerEntry struct {
	at    clock.Instant
	timer *timer
}

// timerHeap is an indexed heap, so that a finished conversation leaves no deadline behind.
type timerHeap []timerEntry

func (h timerHeap) getDeadline() clock.Instant {
	if len(h) == 0 {
		return clock.Never
	}
	return h[0].at
}

// setTimer starts or moves t, or stops it if at is clock.Never.
func (h *timerHeap) setTimer(t *timer, at clock.Instant) {
	switch index := t.heapIndex - 1; {
	case index < 0 && at != clock.Never:
		*h = append(*h, timerEntry{at, t})
		t.heapIndex = len(*h)
		heap.Fix(h, len(*h)-1)
	case index >= 0 && at == clock.Never:
		heap.Remove(h, index)
	case index >= 0 && (*h)[index].at != at:
		(*h)[index].at = at
		heap.Fix(h, index)
	}
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer.heapIndex, h[j].timer.heapIndex = i+1, j+1
}

func (h *timerHeap) Push(any) {
	panic("delivery: timers are added by setTimer, which does not allocate")
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last].timer.heapIndex = 0
	(*h)[last], *h = timerEntry{}, (*h)[:last]
	return nil
}
