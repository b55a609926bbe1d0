package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const trendInterval = time.Second

// congestionTrend tells whether the links' queues are draining. The signal is an average that stays above 1 for
// seconds after they have, while round trips become short. A window that went on shrinking in each would
// reach one request just when the capacity is free.
type congestionTrend struct {
	earlierLevel, latestLevel ratelimit.Congestion // trendInterval apart
	sampledAt                 clock.Instant
}

func (t *congestionTrend) addSample(now clock.Instant, level ratelimit.Congestion) {
	switch age := now.Sub(t.sampledAt); {
	case age > 4*trendInterval:
		*t = congestionTrend{level, level, now}
	case age >= trendInterval:
		*t = congestionTrend{t.latestLevel, level, now}
	}
}

// isFalling reports whether level is a quarter below that of one to two intervals ago.
func (t *congestionTrend) isFalling(level ratelimit.Congestion) bool {
	return level < t.earlierLevel*3/4
}
