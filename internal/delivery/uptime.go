package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// appendTickIfDue precedes another append, so ticks cost no timer and no sync of their own. See state.TickInterval.
func (l *eventLog) appendTickIfDue(now clock.Instant) {
	if now.Sub(l.tickedAt) >= state.TickInterval {
		l.tickedAt = now
		l.appendRecord(now, &record.Record{Kind: record.KindTick}, false)
	}
}

// appendOverdueTick keeps an otherwise idle log ticking while a message is overdue, so that its attempts end although
// the machine reboots every night. The probes of those attempts cause the calls.
func (o *outbox) appendOverdueTick(now clock.Instant) {
	if o.state.MessageCounts().Overdue > 0 && o.log.HasFreeSpace() {
		o.events.appendTickIfDue(now)
	}
}
