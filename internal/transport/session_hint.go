package transport

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// A peer whose link has timed out may only be overloaded. It then acknowledges every datagram in its queue,
// and a hint for each would fill that queue again. So the hints for such a session back off.
const (
	hintBackoffFactor   = 3
	maxHintInterval     = 8 * time.Second
	maxTimedOutSessions = 4096 // per generation
)

// hintBackoff is the state of a session that has timed out.
type hintBackoff struct{ firstAt, nextAt clock.Instant }

// admitHint reports whether a datagram for the unknown session index is answered with a hint.
func (t *Transport) admitHint(now clock.Instant, index sessionIndex) bool {
	backoff, hasTimedOut := t.timedOut.Find(index)
	if !hasTimedOut {
		return true
	}
	if now < backoff.nextAt {
		return false
	}
	if backoff.firstAt == 0 {
		backoff.firstAt = now
	}
	backoff.nextAt = now.Add(min(max(hintBackoffFactor*now.Sub(backoff.firstAt), hintInterval), maxHintInterval))
	t.timedOut.Put(index, backoff, maxTimedOutSessions)
	return true
}
