package delivery

import (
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
	r.inbox.pairs.AddAge(tickInterval)
	r.outbox.history.AddAge(tickInterval)
	for hasExpired := true; hasExpired; {
		hasExpired = r.outbox.history.ExpireChunk(now.Add(-tickInterval))
	}
}
