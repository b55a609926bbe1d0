package replica

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// An owner that is short of CPU or disk, or has just been paused, sees every member as slow or silent.
// Replacing them would copy the log, which adds to the overload. So it gives them longer.
const (
	// A write's latency includes the wait for its completion to run, so it shows both kinds of shortage.
	overloadLatency = 150 * time.Millisecond
	// overloadLateness of a timer shows a pause.
	overloadLateness = time.Second
	overloadMemory   = 30 * time.Second
	// overloadFactor multiplies stallTimeout and replacementDelay.
	overloadFactor = 6
	// An overloaded relay declines a log above largeLogSize. A smaller one would add little to its load, and a
	// refusal costs its owner a change of membership.
	largeLogSize = 16 << 20

	// After a pause of longPause the members have closed their links. They get relinkDuration to open new ones.
	longPause      = 10 * time.Second
	relinkDuration = 3 * time.Second
)

// detectOverload runs at the start of each advance.
func (o *owner) detectOverload(now clock.Instant) {
	lateness := now.Sub(min(cmp.Or(o.expectedAt, now), now))
	isWriteSlow := o.log.Synced() != o.observedSynced && o.log.SyncLatency() > overloadLatency
	if isWriteSlow || lateness > overloadLateness {
		o.overloadedUntil = now.Add(overloadMemory)
	}
	if lateness > longPause {
		o.placement.recruitAt = max(o.placement.recruitAt, now.Add(relinkDuration))
	}
	o.observedSynced = o.log.Synced()
}

func (e *environment) isOverloaded(now clock.Instant) bool { return now < e.overloadedUntil }

// pollTimeout is pollTimer for a timeout that an overload extends.
func (o *owner) pollTimeout(now, start clock.Instant, timeout time.Duration) bool {
	return o.pollTimer(now, max(start.Add(timeout), min(start.Add(overloadFactor*timeout), o.overloadedUntil)))
}

const (
	// maxFailoverDelay keeps the stall of a real failure under a second. An overloaded owner, which cannot
	// judge its members, waits for up to maxOverloadedFailoverDelay.
	maxFailoverDelay           = 400 * time.Millisecond
	maxOverloadedFailoverDelay = time.Second
	failoverDelayMemory        = 30 * time.Second
)

// failoverDelay is how long a member must be late or silent before it counts as failed, beyond the usual
// timeout. A failover costs about thirty syncs on eleven relays. So a member that was late and then answered
// raises it, as a spurious retransmission raises the timeout in RFC 4015.
type failoverDelay struct {
	duration  time.Duration
	expiresAt clock.Instant
}

func (d *failoverDelay) getDuration(now clock.Instant) time.Duration {
	if now >= d.expiresAt {
		return 0
	}
	return d.duration
}

func (o *owner) getFailoverDelay(now clock.Instant) time.Duration {
	if o.isOverloaded(now) {
		return o.failoverDelay.getDuration(now)
	}
	return min(o.failoverDelay.getDuration(now), maxFailoverDelay)
}

// recordFalseAlarm ignores a lateness that justified a failover.
func (d *failoverDelay) recordFalseAlarm(now clock.Instant, lateness time.Duration) {
	duration := min(2*lateness, maxOverloadedFailoverDelay)
	if lateness < 2*maxOverloadedFailoverDelay && 2*duration >= d.getDuration(now) {
		d.duration, d.expiresAt = max(duration, d.getDuration(now)), now.Add(failoverDelayMemory)
	}
}

// GetDiskWaitPosition returns a position that stays the same until the local write in progress has finished, or 0 without one.
func (l *Log) GetDiskWaitPosition() store.Position {
	switch {
	case l.commitMark.isWriting:
		return l.Committed()
	case l.saving != nil && l.saving.retryAt == clock.Never:
		return l.saving.state.synced
	case l.Synced() < l.flushed:
		return l.Synced()
	}
	return 0
}
