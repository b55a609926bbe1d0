// Package ratelimit provides a token bucket for state machines, which pass in the time.
package ratelimit

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Bucket is a token bucket that starts full.
type Bucket struct {
	perSecond, burst, tokens float64
	updated                  clock.Instant
}

// NewBucket returns a bucket that gains perSecond tokens a second and holds at most burst.
func NewBucket(perSecond, burst float64) Bucket {
	return Bucket{perSecond: perSecond, burst: burst, tokens: burst}
}

// Available returns the number of tokens at now.
func (b *Bucket) Available(now clock.Instant) float64 {
	return min(b.burst, b.tokens+now.Sub(b.updated).Seconds()*b.perSecond)
}

// Take removes amount tokens if that many are available, and reports whether it did.
func (b *Bucket) Take(now clock.Instant, amount float64) bool {
	if b.Available(now) < amount {
		return false
	}
	b.Charge(now, amount)
	return true
}

// Charge removes amount tokens, even if the balance becomes negative.
func (b *Bucket) Charge(now clock.Instant, amount float64) {
	b.tokens, b.updated = b.Available(now)-amount, now
}

// ReadyAt returns an instant from which amount tokens, at most burst, are available.
func (b *Bucket) ReadyAt(amount float64) clock.Instant {
	switch {
	case b.tokens >= amount:
		return b.updated
	case b.perSecond <= 0:
		return clock.Never
	}
	microseconds := math.Ceil((amount-b.tokens)/b.perSecond*1e6) + 1 // one more absorbs rounding
	return b.updated.Add(time.Duration(microseconds) * time.Microsecond)
}
