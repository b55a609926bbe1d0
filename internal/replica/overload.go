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
	overloadDuration = 30 * time.Second
	// After a pause of longPause the members have closed their links. They get relinkDuration to open new ones.
	longPause      = 10 * time.Second
	relinkDuration = 3 * time.Second
)

type overloadDetector struct {
	expectedAt     clock.Instant // of the next advance
	observedSynced store.Position
}

// detectOverload runs at the start of each advance.
func (o *owner) detectOverload(now clock.Instant) {
	lateness := now.Sub(min(cmp.Or(o.overload.expectedAt, now), now))
	isWriteSlow := o.log.Synced() != o.overload.observedSynced && o.log.SyncLatency() > overloadLatency
	if isWriteSlow || lateness > overloadLateness {
		o.env.OverloadedUntil = now.Add(overloadDuration)
	}
	if lateness > longPause {
		o.placer.PostponeLearners(now.Add(relinkDuration))
	}
	o.overload.observedSynced = o.log.Synced()
}
