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
	// The unacknowledged bytes and the acknowledged position when the interval began.
	startBytes, startPosition store.Position
	hasKeptUp                 bool // at some time in the interval
	// laggingBytes is what the member acknowledged in the last interval, or 0 if it kept up.
	laggingBytes store.Position
	peakBytes    store.Position // the largest laggingBytes since the member became slow

	sampleEnd store.Position // the records before it were due at sampleAt
	sampleAt  clock.Instant
}

// checkLag marks r as slow if its throughput, and not its distance, limits the log. A new copy keeps
// up as long as it gains on the log, and is twice as fast as a slow member. If it is not, the
// bottleneck is probably the owner's own uplink.
func (o *owner) checkLag(now clock.Instant, r *remote, isUrgent bool) {
	m, byteCount := &r.stream.lag, o.flushed-min(o.flushed, r.stream.acknowledged)
	if r.stream.acknowledged >= m.sampleEnd {
		m.hasKeptUp = m.hasKeptUp || now.Sub(m.sampleAt) < o.getExpectedLag(r, isUrgent)
		m.sampleEnd, m.sampleAt = o.flushed, now
	}
	if o.isOverloaded(now) || byteCount < minLagSize || !isUrgent && now.Sub(m.sampleAt) < o.getExpectedLag(r, isUrgent) {
		m.hasKeptUp, m.laggingBytes = true, 0
	}
	if now < m.intervalEnd {
		return
	}
	progress := r.stream.acknowledged - m.startPosition
	isGaining := !r.isCaughtUp() && byteCount < m.startBytes && progress >= 2*o.findLaggingBytes()
	m.laggingBytes = 0
	if !m.hasKeptUp && !isGaining && m.startBytes >= minLagSize {
		if r.slowUntil == 0 {
			o.counters.slowMembers.Increment()
			m.peakBytes = 0
		}
		r.slowUntil, m.laggingBytes = now.Add(slowMemory), max(progress, 1)
		m.peakBytes = max(m.peakBytes, m.laggingBytes)
		o.requestReview()
	}
	m.intervalEnd, m.startBytes, m.startPosition, m.hasKeptUp = now.Add(lagInterval), byteCount, r.stream.acknowledged, false
}

// findLaggingBytes returns the least peakBytes of a whole copy that is slow, or 0. Its present progress is no
// measure, because a new copy takes a share of the owner's uplink from it, or has all of that after a burst.
func (o *owner) findLaggingBytes() (least store.Position) {
	for _, r := range o.remotes {
		if byteCount := r.stream.lag.peakBytes; r.isCaughtUp() && r.slowUntil != 0 && byteCount > 0 && (least == 0 || byteCount < least) {
			least = byteCount
		}
	}
	return least
}

// getLinkBacklogLimit keeps a new copy that may be abandoned from leaving much in the link's buffer.
func (o *owner) getLinkBacklogLimit(now clock.Instant, r *remote) int {
	if r.isCaughtUp() {
		return maxLinkBacklog
	}
	return int(min(2*r.stream.throughput.getBacklogLimit(now), maxLinkBacklog))
}

// getExpectedLag is below backlogDelay for a near primary, because senders may be held back at that.
func (o *owner) getExpectedLag(r *remote, isUrgent bool) time.Duration {
	lag := backlogDelay/2 + r.minRoundTrip + o.getOverloadMargin()
	if !isUrgent {
		lag += lazySyncInterval
	}
	return lag
}
