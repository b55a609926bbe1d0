package replica

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// shortageDuration is how long after Log.RequestCapacity the owner looks for larger replicas.
const shortageDuration = 10 * time.Minute

// replicaCapacity is how large the replicas let the log become. The accounts' quotas keep the log within it,
// so no replica asks for a move. The owner looks for larger ones when a quota refuses a message.
type replicaCapacity struct {
	byteCount     int64         // of the largest member that has caught up; 0 until one has
	shortageUntil clock.Instant // zero unless byteCount has lately limited an account
	isRequested   bool          // since the last review
}

func (r *remote) getCapacity() int64 {
	if r.stream.room.end == 0 {
		return math.MaxInt64
	}
	return max(1, r.stream.room.capacity)
}

func findLargestCapacity(remotes []*remote) (byteCount int64) {
	for _, r := range remotes {
		if r.isMember && r.failedSince == 0 {
			byteCount = max(byteCount, r.getCapacity())
		}
	}
	return byteCount
}

func (o *owner) reviewCapacity(now clock.Instant, c census) {
	if len(c.caughtUp) > 0 {
		o.capacity.byteCount = findLargestCapacity(c.caughtUp)
	}
	if o.capacity.isRequested {
		o.capacity.isRequested, o.capacity.shortageUntil = false, now.Add(shortageDuration)
	}
	if o.capacity.shortageUntil != 0 && o.pollTimer(now, o.capacity.shortageUntil) {
		o.capacity.shortageUntil = 0
	}
}

// isTooSmall reports whether a much larger member should replace r.
func (o *owner) isTooSmall(r *remote) bool {
	return o.capacity.shortageUntil != 0 && r.getCapacity() < min(findLargestCapacity(o.remotes), o.getLocalCapacity())/3*2
}

// needsLargerReplicas reports whether the replicas' capacity limits an account much more than the local disk would.
func (o *owner) needsLargerReplicas() bool {
	return o.capacity.shortageUntil != 0 && o.capacity.byteCount < o.getLocalCapacity()/3*2
}

// getAnnouncedBytes returns the size for which a recruit must have space. It spares a copy to a peer that is no larger
// than the members, as long as those serve.
func (o *owner) getAnnouncedBytes() int64 {
	size := int64(o.log.End() - o.log.Start())
	if p := &o.placement; o.needsLargerReplicas() && !p.isSearching && p.worstPenalty&^o.getAcceptedPenalties() == 0 && o.isPrimaryResponsive() {
		return max(size, o.capacity.byteCount/2*3)
	}
	return size
}

func (o *owner) getLocalCapacity() int64 {
	return min(o.Limits.MaxLogBytes, o.log.AllocatedBytes()+max(0, o.freeBytes-o.Limits.MinFreeBytes))
}

// GetCapacity returns the size to which the log could grow on the local disk and on a replica, as last measured.
func (l *Log) GetCapacity() int64 {
	capacity := (*owner)(l).getLocalCapacity()
	if l.capacity.byteCount != 0 {
		return min(capacity, l.capacity.byteCount)
	}
	return capacity
}

// RequestCapacity says that GetCapacity has limited an account.
func (l *Log) RequestCapacity() {
	if l.capacity.byteCount >= (*owner)(l).getLocalCapacity() {
		return
	}
	if l.capacity.isRequested = true; l.capacity.shortageUntil == 0 {
		(*owner)(l).requestReview()
	}
}
