package replica

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// A member is slow if it has been behind for lagInterval. It then counts as slow for slowMemory.
	lagInterval = 2 * time.Second
	slowMemory  = time.Minute
)

// lagMeter detects a standing queue in front of a member's link or disk, as CoDel does: by the minimum
// over an interval, which a burst does not raise.
type lagMeter struct {
	intervalEnd clock.Instant
	startBytes  store.Position // unacknowledged when the interval began
	hasKeptUp   bool           // at some time in the interval

	sampleEnd store.Position // the records before it were due at sampleAt
	sampleAt  clock.Instant
}

// checkLag marks r as slow if its throughput, and not its distance, limits the log. A new copy keeps
// up as long as it gains on the log.
func (o *owner) checkLag(now clock.Instant, r *remote, isUrgent bool) {
	m, byteCount := &r.stream.lag, o.flushed-min(o.flushed, r.stream.acknowledged)
	if r.stream.acknowledged >= m.sampleEnd {
		m.hasKeptUp = m.hasKeptUp || now.Sub(m.sampleAt) < o.getExpectedLag(r, isUrgent)
		m.sampleEnd, m.sampleAt = o.flushed, now
	}
	if byteCount < minBacklogSize/2 || !isUrgent && now.Sub(m.sampleAt) < o.getExpectedLag(r, isUrgent) {
		m.hasKeptUp = true
	}
	if now < m.intervalEnd {
		return
	}
	isGaining := !r.isCaughtUp() && byteCount < m.startBytes
	if !m.hasKeptUp && !isGaining && m.startBytes >= minBacklogSize/2 {
		if r.slowUntil == 0 {
			o.counters.slowMembers.Increment()
			o.requestReview()
		}
		r.slowUntil = now.Add(slowMemory)
	}
	m.intervalEnd, m.startBytes, m.hasKeptUp = now.Add(lagInterval), byteCount, false
}

// getExpectedLag is below backlogDelay for a near primary, because senders may be held back at that.
func (o *owner) getExpectedLag(r *remote, isUrgent bool) time.Duration {
	lag := backlogDelay/2 + r.minRoundTrip + o.getOverloadMargin()
	if !isUrgent {
		lag += lazyFlushInterval + lazySyncDelay
	}
	return lag
}
