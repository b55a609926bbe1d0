package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	maxThrottleLevel   = 4
	throttleRiseDelay  = 200 * time.Millisecond // between steps up
	throttleDecayDelay = 2 * time.Second        // between steps down
	queueDelayPerLevel = 50 * time.Millisecond
)

// throttle is the overlay's congestion control. A peer that falls silent and then answers after
// all was overloaded, or this relay was. In a cold start the overlay itself is the load, and acting
// on each such silence would add to it. Every level halves the task window and extends the timeouts.
type throttle struct {
	level    int // at raisedAt
	raisedAt clock.Instant
}

func (t *throttle) getLevel(now clock.Instant) int {
	return t.level - int(min(now.Sub(t.raisedAt)/throttleDecayDelay, time.Duration(t.level)))
}

func (t *throttle) raiseLevel(now clock.Instant) {
	if now.Sub(t.raisedAt) >= throttleRiseDelay {
		t.level, t.raisedAt = min(t.getLevel(now)+1, maxThrottleLevel), now
	}
}

func (o *Overlay) getQueueDelay() time.Duration {
	if o.config.GetQueueDelay == nil {
		return 0
	}
	return o.config.GetQueueDelay(o.now)
}

// getThrottleLevel also follows the queueing delay. The transport extends its timeouts by that
// delay, so a lasting overload causes few silences.
func (o *Overlay) getThrottleLevel() int {
	return max(o.throttle.getLevel(o.now), int(min(o.getQueueDelay()/queueDelayPerLevel, maxThrottleLevel)))
}

// isOverloaded reports whether optional requests should stop, and missing replies prove nothing.
func (o *Overlay) isOverloaded() bool { return o.getThrottleLevel() >= maxThrottleLevel/2 }

// extendTimeout adds timeout once for each throttle level.
func (o *Overlay) extendTimeout(timeout time.Duration) time.Duration {
	return timeout * time.Duration(1+o.getThrottleLevel())
}
