package commit

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// A follower is slow if it has been behind for lagInterval. It then counts as slow for slowDuration.
	lagInterval  = 2 * time.Second
	slowDuration = time.Minute
)

// lagMeter detects a standing queue in front of a follower's link or disk, as CoDel does: by the minimum
// over an interval, which a burst does not raise.
type lagMeter struct {
	intervalEnd clock.Instant
	// The unacknowledged bytes and the acknowledged position when the interval began.
	startBytes, startPosition store.Position
	hasKeptUp                 bool // at some time in the interval
	// laggingBytes is what the follower acknowledged in the last interval, or 0 if it kept up.
	laggingBytes store.Position
	peakBytes    store.Position // the largest laggingBytes since the follower became slow

	sampleEnd store.Position // the records before it were due at sampleAt
	sampleAt  clock.Instant
}

// checkLag marks f as slow if its throughput, and not its distance, limits the log. A new copy keeps
// up as long as it gains on the log, and is twice as fast as a slow follower. If it is not, the
// bottleneck is probably the owner's own uplink.
func (p *Pipeline) checkLag(now clock.Instant, f *Follower, isUrgent bool) {
	m, byteCount := &f.stream.lag, p.flushed-min(p.flushed, f.stream.acknowledged)
	if f.stream.acknowledged >= m.sampleEnd {
		m.hasKeptUp = m.hasKeptUp || now.Sub(m.sampleAt) < p.getExpectedLag(f, isUrgent)
		m.sampleEnd, m.sampleAt = p.flushed, now
	}
	if p.env.IsOverloaded(now) || byteCount < minLagSize || !isUrgent && now.Sub(m.sampleAt) < p.getExpectedLag(f, isUrgent) {
		m.hasKeptUp, m.laggingBytes = true, 0
	}
	if now < m.intervalEnd {
		return
	}
	progress := f.stream.acknowledged - m.startPosition
	isGaining := !f.IsCaughtUp() && byteCount < m.startBytes && progress >= 2*p.findLaggingBytes()
	m.laggingBytes = 0
	if !m.hasKeptUp && !isGaining && m.startBytes >= minLagSize {
		if f.SlowUntil == 0 {
			p.env.Counters.SlowMembers.Increment()
			m.peakBytes = 0
		}
		f.SlowUntil, m.laggingBytes = now.Add(slowDuration), max(progress, 1)
		m.peakBytes = max(m.peakBytes, m.laggingBytes)
		p.Timer.RequestRun()
	}
	m.intervalEnd, m.startBytes, m.startPosition, m.hasKeptUp = now.Add(lagInterval), byteCount, f.stream.acknowledged, false
}

// findLaggingBytes returns the least peakBytes of a whole copy that is slow, or 0. Its present progress is no
// measure, because a new copy takes a share of the owner's uplink from it, or has all of that after a burst.
func (p *Pipeline) findLaggingBytes() (least store.Position) {
	for _, f := range p.plan.Followers {
		if byteCount := f.stream.lag.peakBytes; f.IsCaughtUp() && f.SlowUntil != 0 && byteCount > 0 && (least == 0 || byteCount < least) {
			least = byteCount
		}
	}
	return least
}

// getExpectedLag is below BacklogDelay for a near primary, because senders may be held back at that.
func (p *Pipeline) getExpectedLag(f *Follower, isUrgent bool) time.Duration {
	lag := BacklogDelay/2 + f.MinRoundTrip + p.getOverloadMargin()
	if !isUrgent {
		lag += protocol.LazySyncInterval
	}
	return lag
}

// getLinkBacklogLimit keeps a new copy that may be abandoned from leaving much in the link's buffer.
func (f *Follower) getLinkBacklogLimit(now clock.Instant) int {
	if f.IsCaughtUp() {
		return protocol.MaxLinkBacklog
	}
	return int(min(2*f.stream.throughput.getBacklogLimit(now), protocol.MaxLinkBacklog))
}
