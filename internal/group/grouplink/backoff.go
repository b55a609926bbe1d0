package grouplink

import (
	"math"
	"sync"
	"time"
)

// A takeover loads the network and the processors, so one that a mere delay has caused makes the next more likely.
// All timeouts by which a group suspects a machine are therefore multiplied by one factor, which follows the round
// trips of pings. Those wait behind the frames of LaneControl, and for both processes. Each carries its sender's factor to the receiver.
const (
	// calmRoundTrip is the longest round trip at a factor of 1. It is a third of the time after which a follower campaigns.
	calmRoundTrip = 200 * time.Millisecond
	// The factor halves in backoffHalfLife, and is at most 2 to the power of maxDoublingCount.
	backoffHalfLife  = 2 * time.Minute
	maxDoublingCount = 4
	// outageRoundTrip exceeds every timeout at the highest factor. A longer one shows a failure, and no delay.
	outageRoundTrip = 20 * time.Second
)

// backoff is the factor, as the time until it has fallen to 1. The zero value is valid, and it is safe for concurrent use.
type backoff struct {
	mutex  sync.Mutex
	calmAt time.Time
}

// ping is one that has no answer yet. The zero value is none.
type ping struct {
	sentAt    time.Time
	remaining time.Duration // of the backoff at sentAt
}

func (b *backoff) getRemaining(now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(0, b.calmAt.Sub(now))
}

func (b *backoff) extend(now time.Time, remaining time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if calmAt := now.Add(min(remaining, maxDoublingCount*backoffHalfLife)); calmAt.After(b.calmAt) {
		b.calmAt = calmAt
	}
}

// recordAnswer raises the factor towards what the round trip needs. From 1 it takes the steps 1.4, 2, 4 and 16, so two
// pauses of a machine leave the next failover fast. Pings that were in flight together make one step.
func (b *backoff) recordAnswer(now time.Time, answered ping) {
	if roundTrip := now.Sub(answered.sentAt); roundTrip > calmRoundTrip && roundTrip < outageRoundTrip {
		needed := time.Duration(math.Log2(float64(roundTrip)/float64(calmRoundTrip)) * float64(backoffHalfLife))
		b.extend(now, min(needed, answered.remaining+max(answered.remaining, backoffHalfLife/2)))
	}
}

// ScaleTimeout returns timeout, or up to 16 times that if the group's machines have lately been slow to answer each other.
func (n *Network) ScaleTimeout(timeout time.Duration) time.Duration {
	return time.Duration(float64(timeout) * math.Exp2(float64(n.backoff.getRemaining(time.Now()))/float64(backoffHalfLife)))
}
