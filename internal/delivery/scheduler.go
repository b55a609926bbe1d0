package delivery

import (
	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// stepsPerAdvance bounds the timers, conversations and requests that one Advance handles, each to about
// a millisecond. After a pause all of them are due, and must not keep the driver from its sockets.
const stepsPerAdvance = 256

// scheduler decides which conversations act next. Their requests are ordered by package flow.
type scheduler struct {
	registry
	ready  deque.Deque[*conversation]
	timers clock.TimerHeap[*conversation]
}

func newScheduler() scheduler {
	return scheduler{registry: registry{destinations: map[identity.AccountID]*destination{}, conversations: map[conversationKey]*conversation{}}}
}

// markReady has a later Advance serve a conversation.
func (s *scheduler) markReady(c *conversation) {
	if !c.isReady && !c.isClosed {
		c.isReady = true
		s.ready.PushBack(c)
	}
}

func (s *scheduler) getDeadline() clock.Instant {
	if s.ready.Len() > 0 {
		return 0
	}
	return s.timers.Deadline()
}

func (e *Engine) serveConversations(now clock.Instant) {
	s := &e.scheduler
	retainCapacity(&s.ready)
	for step := 0; step < stepsPerAdvance && s.timers.Deadline() <= now; step++ {
		e.serveConversation(now, s.timers.PopEarliest())
	}
	for step := 0; step < stepsPerAdvance && s.ready.Len() > 0; step++ {
		c := s.ready.PopFront()
		c.isReady = false
		if !c.isClosed {
			e.serveConversation(now, c)
		}
	}
}

// serveConversation handles the deadlines that have passed.
func (e *Engine) serveConversation(now clock.Instant, c *conversation) {
	for step := 0; step < stepsPerAdvance && c.queue.Len() > 0 && c.queue.Front().expiresAt <= now; step++ {
		e.expireMessage(now, c)
	}
	if c.retryAt <= now {
		e.detectLosses(now, c)
	}
	e.scheduleConversation(now, c)
	e.closeIfFinished(now, c)
}

// scheduleConversation tells flow control whether c has a request to send, and sets its timer.
func (e *Engine) scheduleConversation(now clock.Instant, c *conversation) {
	if c.findNextRequest(now, e.limits.WindowBytes) != requestNone {
		e.flow.Enqueue(now, &c.flow)
	} else {
		e.flow.Dequeue(now, &c.flow)
	}
	e.scheduler.timers.SetTimer(&c.timer, c, c.getDeadline(now))
}

// sendRequests sends the requests that flow control grants.
func (e *Engine) sendRequests(now clock.Instant) {
	for step := 0; step < stepsPerAdvance && e.flow.Deadline() <= now; step++ {
		grant, isGranted := e.flow.Next(now)
		if !isGranted {
			continue
		}
		c := e.scheduler.findByToken(grant.Flow.Token())
		switch c.findNextRequest(now, e.limits.WindowBytes) {
		case requestMessage:
			e.sendMessage(now, c, grant)
		case requestCancel:
			e.sendCancels(now, c, grant)
		case requestNone:
		}
		e.scheduleConversation(now, c)
	}
}
