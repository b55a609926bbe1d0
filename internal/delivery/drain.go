package delivery

import (
	"cmp"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// An answer that takes longer than maxDrainRoundTrip shows a queue in front of the recipient.
	maxDrainRoundTrip = 2 * time.Second
	// New messages wait in the same queues, so a backlog stops growing once it adds maxDrainQueueDelay.
	maxDrainQueueDelay = 150 * time.Millisecond

	creditPerTimelyAnswer = 2
	creditPerLateAnswer   = 1
)

// drain is the congestion control of one destination's backlog after a long outage. Every relay may
// have a backlog for one popular account, and their own links show nothing of the queue in front of
// it. So each request for a waiting message costs one credit, and only answers earn credit.
// See journal/overload-recovery.md.
type drain struct {
	credit       float64
	queue        deque.Deque[uint64] // tokens of the conversations that wait for credit; some have closed
	minRoundTrip time.Duration
	answeredAt   clock.Instant
	isLate       bool // that answer took over maxDrainRoundTrip
}

// sendBacklog is sendPaced for a request that also needs credit. Without any, c waits for it.
func (e *Engine) sendBacklog(now clock.Instant, c *conversation, send func() sendResult) sendResult {
	target := c.destination
	if target.drain == nil || target.drain.credit >= 1 {
		result := e.sendPaced(now, c, classBacklog, send)
		target.drain.chargeRequest(result)
		return result
	}
	if !c.awaitsCredit {
		c.awaitsCredit = true
		target.drain.queue.PushBack(c.token)
		e.counters.paced.Increment()
	}
	if !target.timer.IsRunning() {
		e.scheduleProbe(now, target)
	}
	return sendDelayed
}

// chargeRequest takes one credit if a request was sent. The debt is at most one request.
func (d *drain) chargeRequest(result sendResult) {
	if d != nil && result == sendStarted {
		d.credit = max(d.credit-1, -1)
	}
}

func (d *drain) isInDebt() bool { return d != nil && d.credit < 0 }

// creditAnswer records an answer from c's destination that took roundTrip.
func (e *Engine) creditAnswer(now clock.Instant, c *conversation, roundTrip time.Duration) {
	target, d := c.destination, c.destination.drain
	if d == nil {
		return
	}
	d.answeredAt, d.isLate = now, roundTrip > maxDrainRoundTrip
	d.minRoundTrip = min(cmp.Or(d.minRoundTrip, roundTrip), roundTrip)
	switch {
	case !d.isLate && target.pending.waiting == 0 && d.queue.Len() == 0 && len(c.unsettled) == 0:
		target.drain = nil
		e.scheduler.timers.StopTimer(&target.timer)
	case d.isLate || roundTrip > d.minRoundTrip+maxDrainQueueDelay:
		e.setCredit(now, target, d.credit+creditPerLateAnswer)
	default:
		e.setCredit(now, target, d.credit+creditPerTimelyAnswer)
	}
}

// setCredit wakes one waiting conversation for each credit. The destination's timer grants another
// credit if no answer does.
func (e *Engine) setCredit(now clock.Instant, target *destination, credit float64) {
	d := target.drain
	for d.credit = credit; credit >= 1 && d.queue.Len() > 0; {
		if c := e.scheduler.findByToken(d.queue.PopFront()); c != nil {
			if c.awaitsCredit = false; c.isCancelDue {
				c.cancelAt = now
			}
			e.scheduler.markReady(c)
			credit--
		}
	}
	if d.queue.Len() > 0 {
		e.scheduleProbe(now, target)
	} else {
		e.scheduler.timers.StopTimer(&target.timer)
	}
}
