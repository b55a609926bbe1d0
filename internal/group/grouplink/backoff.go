package grouplink

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"
)

// A takeover loads the network and the processors, so one that a mere delay has caused makes the next more likely.
// All timeouts by which a group suspects a machine are therefore multiplied by one factor, which follows the round
// trips of pings. Those wait behind the frames of LaneControl, and for both processes. Each carries its sender's factor to the receiver.
//
// One slow machine among fast ones is sick, and the others must be able to replace it like a dead one. So each pair of
// machines also has a factor of its own, and a machine applies at most twice that of its second slowest pair.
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
// It returns the remaining time that this answer alone justifies.
func (b *backoff) recordAnswer(now time.Time, answered ping) (remaining time.Duration) {
	if roundTrip := now.Sub(answered.sentAt); roundTrip > calmRoundTrip && roundTrip < outageRoundTrip {
		needed := time.Duration(math.Log2(float64(roundTrip)/float64(calmRoundTrip)) * float64(backoffHalfLife))
		remaining = min(needed, answered.remaining+max(answered.remaining, backoffHalfLife/2))
		b.extend(now, remaining)
	}
	return remaining
}

// encodePing returns the remaining times of the group's backoff and of the pair's, in milliseconds.
func encodePing(groupRemaining, pairRemaining time.Duration) []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, uint32(groupRemaining.Milliseconds()))
	return binary.LittleEndian.AppendUint32(encoded, uint32(pairRemaining.Milliseconds()))
}

// recordPing takes at least 4 bytes. An earlier release sends only the group's time, which then counts for the pair too.
func (p *peer) recordPing(now time.Time, encoded []byte) {
	for _, extended := range []*backoff{&p.network.backoff, &p.backoff} {
		extended.extend(now, time.Duration(binary.LittleEndian.Uint32(encoded))*time.Millisecond)
		if len(encoded) >= 8 {
			encoded = encoded[4:]
		}
	}
	p.network.updateBackoffLimit(now)
}

// updateBackoffLimit ignores the slowest pair. The others count only while they are linked, because a dead machine can replace no slow one.
func (n *Network) updateBackoffLimit(now time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var slowest *peer
	for _, other := range n.peers {
		if slowest == nil || other.backoff.getRemaining(now) > slowest.backoff.getRemaining(now) {
			slowest = other
		}
	}
	var limit *backoff
	for _, other := range n.peers {
		if other != slowest && other.link.Load() != nil && (limit == nil || other.backoff.getRemaining(now) > limit.getRemaining(now)) {
			limit = &other.backoff
		}
	}
	n.backoffLimit.Store(limit)
}

// ScaleTimeout returns timeout, or up to 16 times that if the group's machines have lately been slow to answer each other.
func (n *Network) ScaleTimeout(timeout time.Duration) time.Duration {
	now := time.Now()
	remaining := n.backoff.getRemaining(now)
	if limit := n.backoffLimit.Load(); limit != nil {
		remaining = min(remaining, limit.getRemaining(now)+backoffHalfLife)
	}
	return time.Duration(float64(timeout) * math.Exp2(float64(remaining)/float64(backoffHalfLife)))
}

// GetShortestRoundTrip returns the shortest of the latest round trips to the linked machines, or 0 if none is linked.
func (n *Network) GetShortestRoundTrip() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var roundTrips []int64
	for _, other := range n.peers {
		if other.link.Load() != nil {
			roundTrips = append(roundTrips, other.roundTrip.Load())
		}
	}
	if len(roundTrips) == 0 {
		return 0
	}
	return time.Duration(slices.Min(roundTrips))
}
