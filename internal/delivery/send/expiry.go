package send

import "mosaiccommons.example/hypermesh/internal/clock"

// expiriesPerAdvance is far above StepsPerAdvance, because an expiry costs about a microsecond and has a deadline.
const expiriesPerAdvance = 4096

// expiryQueue orders the conversations by their next expiry. It is apart from their other timers, so that no backlog of
// those delays a notice.
type expiryQueue struct {
	timers clock.TimerHeap[*conversation]
}

func (q *expiryQueue) getDeadline() clock.Instant { return q.timers.Deadline() }

// scheduleExpiry must follow every change of c's queue.
func (q *expiryQueue) scheduleExpiry(c *conversation) {
	expiresAt := clock.Never
	if c.queue.Len() > 0 {
		_, expiresAt = c.seekNextExpiry()
	}
	q.timers.SetTimer(&c.expiryTimer, c, expiresAt)
}

// expireMessages gives the notices that are due. It precedes all other work of an Advance.
func (o *outbox) expireMessages(now clock.Instant) {
	o.appendOverdueTick(now)
	queue := &o.scheduler.expiries
	for count := 0; count < expiriesPerAdvance && queue.getDeadline() <= now; count++ {
		c := queue.timers.PopEarliest()
		if c.queue.Len() == 0 {
			continue
		}
		index, expiresAt := c.seekNextExpiry()
		if expiresAt <= now {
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
