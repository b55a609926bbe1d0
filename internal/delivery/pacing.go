package delivery

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	turnOverdraft   = 4  // lets the messages of one turn share datagrams
	repairOverdraft = 16 // lets repairs precede the backlog

	// A new message cannot overtake its pair's backlog. So for expeditedDuration, the pair may send
	// expeditedPerMessage messages as repairs.
	expeditedPerMessage = 8
	expeditedDuration   = 2 * time.Second
)

// pacing is the congestion control of every request except the first attempt of a new message,
// which admission controls. See journal/overload-recovery.md.
type pacing struct {
	pacer   ratelimit.Pacer
	queue   deque.Deque[uint64] // tokens of the conversations that wait for the pacer; some have closed
	current *conversation       // whose turn it is, during servePacedConversations
}

// requestClass says how a request is paced.
type requestClass uint8

const (
	// classRepair follows a recent failure. New messages bound the number of those and their
	// latency depends on them, so they are paced only during congestion, and then come first.
	classRepair requestClass = iota
	// classBacklog is for a message that has waited. When many relays return at once, those are
	// minutes of the whole network's traffic, so they are always paced.
	classBacklog
)

// getCongestion returns the congestion of the relay's links. Spurious retries that have overdrawn
// the retry budget show a queue further along the paths, and count as congestion too.
func (e *Engine) getCongestion(now clock.Instant) (congestion ratelimit.Congestion) {
	if e.getLinkCongestion != nil {
		congestion = e.getLinkCongestion(now)
	}
	if e.scheduler.retryBudget.Available(now) < 0 {
		return max(congestion, 1)
	}
	return congestion
}

func (e *Engine) getPacer(now clock.Instant) *ratelimit.Pacer {
	return e.pacing.pacer.Update(now, e.getCongestion(now))
}

// sendPaced calls send if the pacer admits one more request of c. Otherwise c waits for its turn.
func (e *Engine) sendPaced(now clock.Instant, c *conversation, class requestClass, send func() sendResult) sendResult {
	if class == classRepair && !e.getCongestion(now).IsPresent() {
		return send()
	}
	overdraft := 0
	if class == classRepair {
		overdraft = repairOverdraft
	} else if c == e.pacing.current {
		overdraft = turnOverdraft
	}
	if overdraft == 0 && e.pacing.queue.Len() > 0 || !e.getPacer(now).Take(overdraft) {
		if !c.awaitsTurn {
			c.awaitsTurn = true
			e.pacing.queue.PushBack(c.token)
			e.counters.paced.Increment()
		}
		return sendDelayed
	}
	c.pacedCount++
	result := send()
	if result != sendStarted {
		e.refundRequest(now, c)
	}
	return result
}

// refundRequest records that a request of c has left the network.
func (e *Engine) refundRequest(now clock.Instant, c *conversation) {
	if c.pacedCount > 0 {
		c.pacedCount--
		e.getPacer(now).Refund()
	}
}

func (p *pacing) getDeadline() clock.Instant {
	if p.queue.Len() == 0 {
		return clock.Never
	}
	return p.pacer.Deadline()
}

func (e *Engine) servePacedConversations(now clock.Instant) {
	for e.pacing.getDeadline() <= now && e.getPacer(now).ReadyAt() <= now {
		c := e.scheduler.findByToken(e.pacing.queue.PopFront())
		if c == nil {
			continue
		}
		e.pacing.current, c.awaitsTurn = c, false
		if c.isCancelDue {
			c.cancelAt = now
		}
		if c.isParked && c.destination.isProbeDue {
			e.probeDestination(now, c.destination)
		}
		e.serveConversation(now, c)
		e.pacing.current = nil
	}
}
