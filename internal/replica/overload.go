package replica

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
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
)

// detectOverload runs at the start of each advance.
func (o *owner) detectOverload(now clock.Instant) {
	isLate := o.expectedAt != 0 && now.Sub(min(o.expectedAt, now)) > overloadLateness
	isWriteSlow := o.log.Synced() != o.observedSynced && o.log.SyncLatency() > overloadLatency
	if isWriteSlow || isLate {
		o.overloadedUntil = now.Add(overloadMemory)
	}
	o.observedSynced = o.log.Synced()
}

func (o *owner) isOverloaded(now clock.Instant) bool { return now < o.overloadedUntil }

// hasTimedOut is hasPassed for a timeout that an overload extends.
func (o *owner) hasTimedOut(now, start clock.Instant, timeout time.Duration) bool {
	return o.hasPassed(now, max(start.Add(timeout), min(start.Add(overloadFactor*timeout), o.overloadedUntil)))
}
