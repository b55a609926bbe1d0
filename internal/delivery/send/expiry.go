package send

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
)

const (
	// expiriesPerAdvance is far above StepsPerAdvance, because an expiry costs about a microsecond and
	// has a deadline.
	expiriesPerAdvance = 4096
	// noticeTurnCount is how many times the lag a notice may take. Most of that is its read: a stream
	// takes one batch in each turn of the driver's mutex, and gets fewer turns than the timers do.
	noticeTurnCount = 32
	// lagDecayTime is the time constant with which a lag is forgotten.
	lagDecayTime = 5 * time.Minute
)

// expiryQueue orders the conversations by their next expiry. A relay that is starved of CPU runs every
// timer late, so it expires messages early, in proportion to that lag. See journal/notice-lead.md.
type expiryQueue struct {
	timers clock.TimerHeap[*conversation]
	lag    time.Duration // a decaying maximum of how late timers have run
	lead   time.Duration // how long before outgoing.ExpiresAt a message expires
	// advancedAt is the time of the latest Advance, and dueAt the scheduler's deadline after it.
	advancedAt, dueAt clock.Instant
}

func (q *expiryQueue) getDeadline() clock.Instant {
	if q.timers.Len() == 0 {
		return clock.Never
	}
	return q.timers.Deadline().Add(-q.lead)
}

// scheduleExpiry must follow every change of c's queue.
func (q *expiryQueue) scheduleExpiry(c *conversation) {
	expiresAt := clock.Never
	if c.queue.Len() > 0 {
		_, expiresAt = c.seekNextExpiry()
	}
	q.timers.SetTimer(&c.expiryTimer, c, expiresAt)
}

// updateLead records that a timer that was due at dueAt runs at now. One sample only about doubles the
// lag, so a single pause of any length leaves the lead at 0.
func (q *expiryQueue) updateLead(now, dueAt clock.Instant, limits *core.Limits) {
	margin := limits.GetNoticeMargin()
	firstLag := margin * 4 / 5 / noticeTurnCount
	q.lag -= time.Duration(float64(q.lag) * min(1, float64(now.Sub(q.advancedAt))/float64(lagDecayTime)))
	if dueAt < now {
		sample := now.Sub(max(dueAt, q.advancedAt))
		q.lag = max(q.lag, min(sample, 2*q.lag+firstLag, limits.MessageTimeout.Duration/2/noticeTurnCount))
	}
	q.lead, q.advancedAt = max(0, noticeTurnCount*q.lag-margin), now
}

// getOvertakingLead returns how long before publication.OverdueAt a notice is shown. A starved relay
// shows it in the step of the expiry, because waiting for the commit would cost further turns.
func (q *expiryQueue) getOvertakingLead(limits *core.Limits) time.Duration {
	return q.lead + min(q.lead, limits.GetNoticeMargin()/2)
}

// expireMessages gives the notices that are due. It precedes all other work of an Advance.
func (o *outbox) expireMessages(now clock.Instant) {
	o.appendOverdueTick(now)
	queue := &o.scheduler.expiries
	// Input since the last Advance may have stopped the timer that was due then.
	queue.updateLead(now, max(queue.dueAt, o.scheduler.getTimerDeadline()), &o.Limits)
	for count := 0; count < expiriesPerAdvance && queue.getDeadline() <= now; count++ {
		c := queue.timers.PopEarliest()
		if c.queue.Len() == 0 {
			continue
		}
		index, expiresAt := c.seekNextExpiry()
		if expiresAt <= now.Add(queue.lead) {
			o.expireMessage(now, c, index)
			o.scheduler.markReady(c)
		}
		queue.scheduleExpiry(c)
	}
}

// appendOverdueTick keeps an otherwise idle log ticking while a message is overdue, so that its attempts end although
// the machine reboots every night. The probes of those attempts cause the calls.
func (o *outbox) appendOverdueTick(now clock.Instant) {
	if o.State.MessageCounts().Overdue > 0 && o.Log.HasFreeSpace() {
		o.events.AppendTickIfDue(now)
	}
}
