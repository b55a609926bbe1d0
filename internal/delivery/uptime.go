package delivery

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// Retention and attempts are measured in uptime, because a wrong calendar clock must not end them early. Tick
// records carry the uptime across restarts: consecutive ones are at least tickInterval of uptime
// apart, so a record that n ticks follow is at least n-1 intervals old.
const tickInterval = time.Minute

// appendTickIfDue precedes another append, so ticks cost no timer and no sync of their own.
func (l *eventLog) appendTickIfDue(now clock.Instant) {
	if now.Sub(l.tickedAt) >= tickInterval {
		l.tickedAt = now
		l.appendRecord(now, &record.Record{Kind: record.KindTick}, false)
	}
}

// appendOverdueTick keeps an otherwise idle log ticking while a message is overdue, so that its attempts end although
// the machine reboots every night. The probes of those attempts cause the calls.
func (o *outbox) appendOverdueTick(now clock.Instant) {
	if o.overdueCount > 0 && o.log.HasRoom() {
		o.events.appendTickIfDue(now)
	}
}

// applyTick ages what a replay has restored so far. now is replayer.replayedAt.
func (r *replayer) applyTick(now clock.Instant) {
	r.tickCount++
	r.inbox.pairs.AddAge(tickInterval)
	r.outbox.history.AddAge(tickInterval)
	for hasExpired := true; hasExpired; {
		hasExpired = r.outbox.history.ExpireChunk(now.Add(-tickInterval))
	}
}

func (r *replayer) noteFailureTick(replayed *outgoing) {
	if _, isNoted := r.failureTicks[replayed]; isNoted || replayed.isPending() || r.isRecovered() {
		return
	}
	if r.failureTicks == nil {
		r.failureTicks = map[*outgoing]int{}
	}
	r.failureTicks[replayed] = r.tickCount
}

// computeMinAge returns the uptime that the replayed ticks prove for a record that followed tickCount of them.
func (r *replayer) computeMinAge(tickCount int) time.Duration {
	return time.Duration(max(0, r.tickCount-tickCount-1)) * tickInterval
}

// restorePendingTimers starts the timers of all replayed messages, also of accounts that are not served.
func (r *replayer) restorePendingTimers(now clock.Instant) {
	for stored := r.outbox.byAge.oldest; stored != nil; stored = stored.newer {
		if stored.isPending() {
			r.restoreTimers(now, stored, r.computeMinAge(stored.storedTimers.tickCount))
		}
	}
}

// restoreFailureAges shortens the retention of the settled failures by the uptime that the ticks prove.
func (r *replayer) restoreFailureAges(now clock.Instant) {
	failures := slices.Collect(r.outbox.failures.Iter())
	for _, failed := range failures {
		if failureTick, isNoted := r.failureTicks[failed]; isNoted && failed.conversation == nil {
			failed.expiresAt = now.Add(max(0, r.limits.Retention.Duration-r.computeMinAge(failureTick)))
		}
	}
	slices.SortStableFunc(failures, func(a, b *outgoing) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	for index, failed := range failures {
		r.outbox.failures.Set(index, failed)
	}
	r.failureTicks = nil
}
