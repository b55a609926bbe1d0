package commit

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// maxFailoverDelay keeps the stall of a real failure under a second. An overloaded owner, which cannot
	// judge its members, waits for up to maxOverloadedFailoverDelay.
	maxFailoverDelay           = 400 * time.Millisecond
	maxOverloadedFailoverDelay = time.Second
	failoverDelayLifetime      = 30 * time.Second
)

// FailoverDelay is how long a member must be late or silent before it counts as failed, beyond the usual
// timeout. A failover costs about thirty syncs on eleven relays. So a member that was late and then answered
// raises it, as a spurious retransmission raises the timeout in RFC 4015.
type FailoverDelay struct {
	duration  time.Duration
	expiresAt clock.Instant
}

func (d *FailoverDelay) getLearnedDuration(now clock.Instant) time.Duration {
	if now >= d.expiresAt {
		return 0
	}
	return d.duration
}

// GetDuration returns the present delay of an owner.
func (d *FailoverDelay) GetDuration(now clock.Instant, isOverloaded bool) time.Duration {
	if isOverloaded {
		return d.getLearnedDuration(now)
	}
	return min(d.getLearnedDuration(now), maxFailoverDelay)
}

// RecordFalseAlarm ignores a lateness that justified a failover.
func (d *FailoverDelay) RecordFalseAlarm(now clock.Instant, lateness time.Duration) {
	duration := min(2*lateness, maxOverloadedFailoverDelay)
	if lateness < 2*maxOverloadedFailoverDelay && 2*duration >= d.getLearnedDuration(now) {
		d.duration, d.expiresAt = max(duration, d.getLearnedDuration(now)), now.Add(failoverDelayLifetime)
	}
}
