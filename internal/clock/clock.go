// Package clock defines the time values that drivers pass to protocol state machines.
// A state machine never reads a clock, so the relay and the simulator run the same code.
package clock

import (
	"math"
	"time"
)

// Instant is a reading of a monotonic clock in nanoseconds. It is positive, and it is
// meaningful only inside one run of one relay: never store it or send it to a peer.
type Instant int64

// Never is the deadline of a state machine that has no timer running.
const Never Instant = math.MaxInt64

// Add returns the instant that is duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Wall converts an instant to the relay's calendar time, which can be wrong by any amount
// and can step. Ordering and deduplication must not depend on it.
type Wall func(Instant) time.Time
