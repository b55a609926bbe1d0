package membership

import (
	"cmp"
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// shortageDuration is how long after RequestCapacity the owner looks for larger replicas.
const shortageDuration = 10 * time.Minute

// replicaCapacity is how large the replicas let the log become. The accounts' quotas keep the log within it,
// so no replica asks for a move. The owner looks for larger ones when a quota refuses a message.
type replicaCapacity struct {
	byteCount     int64         // of the largest member that has caught up; 0 until one has
	shortageUntil clock.Instant // zero unless byteCount has lately limited an account
	isRequested   bool          // since the last updateCapacity
}

func findLargestCapacity(remotes []*Remote) (byteCount int64) {
	for _, r := range remotes {
		if r.IsMember() && r.FailedSince == 0 {
			byteCount = max(byteCount, r.GetCapacity())
		}
	}
	return byteCount
}

func (p *Placer) updateCapacity(now clock.Instant, g memberGroups) {
	c := &p.capacity
	if len(g.caughtUp) > 0 {
		c.byteCount = findLargestCapacity(g.caughtUp)
	}
	if c.isRequested {
		c.isRequested, c.shortageUntil = false, now.Add(shortageDuration)
	}
	if c.shortageUntil != 0 && p.timer.PollDeadline(now, c.shortageUntil) {
		c.shortageUntil = 0
	}
}

// isTooSmall reports whether a much larger member should replace r.
func (p *Placer) isTooSmall(r *Remote) bool {
	return p.capacity.shortageUntil != 0 && r.GetCapacity() < min(findLargestCapacity(p.roster.remotes), p.log.GetLocalCapacity())/3*2
}

// needsLargerReplicas reports whether the replicas' capacity limits an account much more than the local disk would.
func (p *Placer) needsLargerReplicas() bool {
	return p.capacity.shortageUntil != 0 && p.capacity.byteCount < p.log.GetLocalCapacity()/3*2
}

// getAnnouncedBytes returns the size for which a learner must have space. It spares a copy to a peer that is no larger
// than the members, as long as those serve.
func (p *Placer) getAnnouncedBytes() int64 {
	start, end := p.log.GetStoredRange()
	if p.needsLargerReplicas() && !p.search.isActive && p.isAcceptable(p.search.worstPenalty) && p.roster.IsPrimaryResponsive() {
		return max(int64(end-start), p.capacity.byteCount/2*3)
	}
	return int64(end - start)
}

// GetCapacity returns the size to which the log could grow on the local disk and on a replica, as last measured.
func (p *Placer) GetCapacity() int64 {
	return min(p.log.GetLocalCapacity(), cmp.Or(p.capacity.byteCount, math.MaxInt64))
}

// RequestCapacity says that GetCapacity has limited an account.
func (p *Placer) RequestCapacity() {
	if p.capacity.byteCount >= p.log.GetLocalCapacity() {
		return
	}
	if p.capacity.isRequested = true; p.capacity.shortageUntil == 0 {
		p.timer.RequestRun()
	}
}
