package ratelimit

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Congestion is the network's queueing delay, as a multiple of the most that is normal.
type Congestion float64

// IsPresent reports whether more requests would only lengthen queues.
func (c Congestion) IsPresent() bool { return c >= 1 }

// IsSevere reports whether queues are so long that even new work must be refused.
func (c Congestion) IsSevere() bool { return c >= 20 }

const (
	// The rates at which requests that nothing answers can be sent. Congestion divides the second.
	unansweredPerSecond          = 8
	congestedUnansweredPerSecond = 2

	pacerBurst      = 8
	surplusLifetime = time.Second // time constant of the decay of tokens above pacerBurst

	maxUpdateInterval = 250 * time.Millisecond

	growthPerSuccess = 0.5
	congestedShare   = 0.5 // of each refund and growth
)

// Pacer is a token bucket that answers refill, so that the rate of requests follows the rate at
// which the network completes them. Without congestion, the requests in flight grow by half in
// each round trip. With congestion they shrink by a quarter. The zero value is ready for use.
type Pacer struct {
	tokens     float64
	updated    clock.Instant
	congestion Congestion
}

func (p *Pacer) getRate() float64 {
	if p.congestion.IsPresent() {
		return congestedUnansweredPerSecond / float64(p.congestion)
	}
	return unansweredPerSecond
}

// Update advances the Pacer to now, and sets the congestion from then on.
func (p *Pacer) Update(now clock.Instant, congestion Congestion) *Pacer {
	if elapsed := now.Sub(p.updated); p.tokens < pacerBurst {
		p.tokens = min(pacerBurst, p.tokens+elapsed.Seconds()*p.getRate())
	} else {
		p.tokens -= (p.tokens - pacerBurst) * min(1, elapsed.Seconds()/surplusLifetime.Seconds())
	}
	p.updated, p.congestion = now, congestion
	return p
}

// Take removes a token for one request, and reports whether it did. The balance may fall to
// -overdraft, so requests with a larger overdraft have priority.
func (p *Pacer) Take(overdraft int) bool {
	if p.tokens+float64(overdraft) < 1 {
		return false
	}
	p.tokens--
	return true
}

// Refund records that a request that took a token has left the network.
func (p *Pacer) Refund() { p.addTokens(1) }

// RecordSuccess records that a request achieved its purpose, whether or not it took a token.
func (p *Pacer) RecordSuccess() { p.addTokens(growthPerSuccess) }

func (p *Pacer) addTokens(amount float64) {
	if p.congestion.IsPresent() {
		amount *= congestedShare
	}
	p.tokens += amount
}

// Deadline returns when a caller with waiting requests must next call Update. ReadyAt alone could be
// minutes away, because it assumes that the congestion lasts.
func (p *Pacer) Deadline() clock.Instant { return min(p.ReadyAt(), p.updated.Add(maxUpdateInterval)) }

// ReadyAt returns an instant from which Take succeeds after an Update.
func (p *Pacer) ReadyAt() clock.Instant {
	bucket := Bucket{perSecond: p.getRate(), tokens: p.tokens, updated: p.updated}
	return bucket.ReadyAt(1)
}
