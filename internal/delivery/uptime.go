package delivery

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// Retention is measured in uptime, because a wrong calendar clock must not end it early. Tick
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

// restoreFailureAges shortens the retention of the settled failures by the uptime that the ticks prove.
func (r *replayer) restoreFailureAges(now clock.Instant) {
	failures := slices.Collect(r.outbox.failures.Iter())
	for _, failed := range failures {
		if failureTick, isNoted := r.failureTicks[failed]; isNoted && failed.conversation == nil {
			age := time.Duration(max(0, r.tickCount-failureTick-1)) * tickInterval
			failed.expiresAt = now.Add(max(0, r.limits.Retention.Duration-age))
		}
	}
	slices.SortStableFunc(failures, func(a, b *outgoing) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	for index, failed := range failures {
		r.outbox.failures.Set(index, failed)
	}
	r.failureTicks = nil
}
