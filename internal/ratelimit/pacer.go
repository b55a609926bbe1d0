package ratelimit

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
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

// Pacer is a token bucket whose rate follows the congestion. A debt is repaid at the current rate,
// so it does not outlast the congestion in which it arose. The zero value is ready for use.
//
// Answers can refill it too, so that the rate of requests follows the rate at which the network
// completes them. Without congestion, the requests in flight then grow by half in each round trip.
// With congestion they shrink by a quarter.
type Pacer struct {
	bucket     Bucket
	congestion Congestion
}

// Update advances the Pacer to now, and sets the congestion from then on.
func (p *Pacer) Update(now clock.Instant, congestion Congestion) *Pacer {
	if p.congestion = congestion; congestion.IsPresent() {
		return p.UpdateRate(now, congestedUnansweredPerSecond/float64(congestion), pacerBurst)
	}
	return p.UpdateRate(now, unansweredPerSecond, pacerBurst)
}

// UpdateRate is Update for a caller that derives its own rate from the congestion.
func (p *Pacer) UpdateRate(now clock.Instant, perSecond, burst float64) *Pacer {
	tokens := p.bucket.Available(now)
	if p.bucket.burst == 0 {
		tokens = burst
	} else if surplus := p.bucket.tokens - p.bucket.burst; surplus > 0 {
		tokens += surplus * max(0, 1-now.Sub(p.bucket.updated).Seconds()/surplusLifetime.Seconds())
	}
	p.bucket = Bucket{perSecond: perSecond, burst: burst, tokens: tokens, updated: now}
	return p
}

// Take removes a token for one request, and reports whether it did. The balance may fall to
// -overdraft, so requests with a larger overdraft have priority.
func (p *Pacer) Take(overdraft int) bool {
	if p.bucket.tokens+float64(overdraft) < 1 {
		return false
	}
	p.bucket.tokens--
	return true
}

// Charge removes amount tokens, even if the balance becomes negative.
func (p *Pacer) Charge(amount float64) { p.bucket.tokens -= amount }

// AllowBurst raises the balance to requestCount, unless there is congestion.
func (p *Pacer) AllowBurst(requestCount int) {
	if !p.congestion.IsPresent() && requestCount > pacerBurst {
		p.bucket.tokens = max(p.bucket.tokens, float64(requestCount))
	}
}

// Refund records that a request that took a token has left the network.
func (p *Pacer) Refund() { p.addTokens(1) }

// RecordSuccess records that a request achieved its purpose, whether or not it took a token.
func (p *Pacer) RecordSuccess() { p.addTokens(growthPerSuccess) }

func (p *Pacer) addTokens(amount float64) {
	if p.congestion.IsPresent() {
		amount *= congestedShare
	}
	p.bucket.tokens += amount
}

// Deadline returns when a caller with waiting requests must next call Update. ReadyAt alone could be
// minutes away, because it assumes that the congestion lasts.
func (p *Pacer) Deadline() clock.Instant {
	return min(p.ReadyAt(), p.bucket.updated.Add(maxUpdateInterval))
}

// ReadyAt returns an instant from which Take succeeds after an Update.
func (p *Pacer) ReadyAt() clock.Instant { return p.bucket.ReadyAt(1) }
