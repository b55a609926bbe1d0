package overlay

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	maxThrottleLevel   = 4
	throttleRiseDelay  = 200 * time.Millisecond // between steps up
	throttleDecayDelay = 2 * time.Second        // between steps down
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

// extendTimeout adds timeout once for each level.
func (t *throttle) extendTimeout(now clock.Instant, timeout time.Duration) time.Duration {
	return timeout * time.Duration(1+t.getLevel(now))
}
