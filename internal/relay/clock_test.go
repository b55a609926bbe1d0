package relay

import (
	"testing"
	"time"
)

// suspendedClock is a Clock whose suspended time the test sets.
type suspendedClock struct {
	Clock
	suspendedTime *time.Duration
}

func (c suspendedClock) ReadSuspendedTime() time.Duration { return *c.suspendedTime }

func TestClockCountsASuspendButNotAStepOfTheWallClock(t *testing.T) {
	suspendedTime := time.Hour // before the relay started
	system := newSystemClock(suspendedClock{newOSClock(), &suspendedTime})
	var elapsed, wallElapsed, expected time.Duration
	for _, step := range []struct{ running, suspended, wallStep time.Duration }{
		{running: time.Second},
		{running: time.Second, suspended: 16 * time.Minute},
		{running: time.Second, wallStep: 24 * time.Hour},
		{running: time.Second, wallStep: -48 * time.Hour},
		{running: time.Second, suspended: time.Second, wallStep: time.Minute},
	} {
		elapsed += step.running
		suspendedTime += step.suspended
		wallElapsed += step.running + step.suspended + step.wallStep
		expected += step.running + step.suspended
		if actual := system.convertToInstant(elapsed, wallElapsed).Sub(startInstant); actual != expected {
			t.Errorf("after %+v: %v since the start, expected %v", step, actual, expected)
		}
	}
}
