package ratelimit

import (
	"time"
)

// Congestion is the network's queueing delay, as a multiple of CongestedDelay.
type Congestion float64

// CongestedDelay is the longest queueing delay that is normal.
const CongestedDelay = 100 * time.Millisecond

// AsDelay returns the queueing delay that c stands for.
func (c Congestion) AsDelay() time.Duration { return time.Duration(c * Congestion(CongestedDelay)) }

// IsPresent reports whether more requests would only lengthen queues.
func (c Congestion) IsPresent() bool { return c >= 1 }

// IsSevere reports whether queues are so long that even new work must be refused.
func (c Congestion) IsSevere() bool { return c >= 20 }
