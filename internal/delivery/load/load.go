// Package load measures how long new work would wait in a shard. Work that can wait yields to
// it: backlogs, and forwarding before the commit.
package load

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/store"
)

// The fastest commit of the last one to two baselineWindows is the latency of a log without a queue.
const baselineWindow = 30 * time.Second

// MinLargeBytes is the size from which messages fill a slow log before any limit on their number applies.
const MinLargeBytes = 2 << 10

// Meter combines the queueing delays of the log, the key agreements and the links. A shard that is short of CPU
// time shows it in all three, because it reads acknowledgements and completions late.
type Meter struct {
	getAgreementDelay func() time.Duration
	getLinkCongestion func(clock.Instant) ratelimit.Congestion

	appends                deque.Deque[logAppend] // not committed; one for each instant
	fastest, formerFastest time.Duration          // of commits in this window and the one before; 0 without one
	windowEnd              clock.Instant
}

type logAppend struct {
	end store.Position
	at  clock.Instant
}

// NewMeter returns the Meter of an idle shard.
func NewMeter(getAgreementDelay func() time.Duration, getLinkCongestion func(clock.Instant) ratelimit.Congestion) *Meter {
	return &Meter{getAgreementDelay: getAgreementDelay, getLinkCongestion: getLinkCongestion}
}

// RecordAppend records an urgent record that is committed once the log's committed position reaches end.
func (m *Meter) RecordAppend(now clock.Instant, end store.Position) {
	if m.appends.Len() == 0 || m.appends.Back().at != now {
		m.appends.PushBack(logAppend{end, now})
	}
}

// RecordCommit records the log's committed position.
func (m *Meter) RecordCommit(now clock.Instant, committed store.Position) {
	for m.appends.Len() > 0 && m.appends.Front().end <= committed {
		if now >= m.windowEnd {
			m.fastest, m.formerFastest, m.windowEnd = 0, m.fastest, now.Add(baselineWindow)
		}
		m.fastest = selectFaster(m.fastest, max(now.Sub(m.appends.PopFront().at), 1))
	}
}

// selectFaster returns the lower of two latencies, of which 0 is absent.
func selectFaster(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// GetCommitWait returns the age of the oldest urgent record that is not committed.
func (m *Meter) GetCommitWait(now clock.Instant) time.Duration {
	if m.appends.Len() == 0 {
		return 0
	}
	return now.Sub(m.appends.Front().at)
}

// GetLocalCongestion returns the longer queue of those that an arriving request has yet to pass.
func (m *Meter) GetLocalCongestion(now clock.Instant) ratelimit.Congestion {
	delay := max(m.GetCommitWait(now)-selectFaster(m.fastest, m.formerFastest), m.getAgreementDelay())
	return ratelimit.Congestion(delay) / ratelimit.Congestion(ratelimit.CongestedDelay)
}

// GetLinkCongestion returns the congestion of the links alone.
func (m *Meter) GetLinkCongestion(now clock.Instant) ratelimit.Congestion {
	return m.getLinkCongestion(now)
}

// HasSpareCapacity reports whether no queue of the shard has a congestion of level 1.
func (m *Meter) HasSpareCapacity(now clock.Instant) bool {
	return !m.GetLocalCongestion(now).IsPresent() && !m.getLinkCongestion(now).IsPresent()
}

// GetQueueDelay returns the longest queue of the shard, or 0 while it has spare capacity.
func (m *Meter) GetQueueDelay(now clock.Instant) time.Duration {
	if congestion := max(m.GetLocalCongestion(now), m.getLinkCongestion(now)); congestion.IsPresent() {
		return congestion.AsDelay()
	}
	return 0
}
