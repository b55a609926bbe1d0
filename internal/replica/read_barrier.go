package replica

import (
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// A process that was restored with its memory has an old state, and no local sign of that. A replica answers a ping
// only on a stream that is open at both ends, and a new stream opens only after a comparison of the branches (branch.go).
// So a read that follows the answer is current. No disk is written.

const (
	// readBarrierTimeout is how long reads wait for a replica before the relay counts as cut off. Failure notices
	// are due then too, so it serves reads without waiting until a replica answers again.
	readBarrierTimeout = 3 * time.Second
	minPingInterval    = time.Millisecond
)

// ErrOvertaken reports that another run of this relay has a later state.
var ErrOvertaken = errors.New("a later state of this relay exists")

type readBarrier struct {
	waiters    []readWaiter // in ascending order of both pingID and deadline
	lastPingID requestID
	pingStream requestID // of the last result of choosePingTarget, or 0
	nextPingAt clock.Instant
	isCutOff   bool
	advanceAt  clock.Instant
}

type readWaiter struct {
	pingID   requestID // of the first ping that follows the request
	deadline clock.Instant
	done     func(error)
}

// AwaitReadBarrier calls done once a replica has confirmed that the relay's state is the latest, or none has
// answered for readBarrierTimeout. The error is nil or ErrOvertaken.
func (r *Replicator) AwaitReadBarrier(now clock.Instant, done func(error)) {
	if !r.isOwnLogOpen() || !r.owner.isReady() {
		done(nil)
		return
	}
	o, b := r.owner, &r.owner.barrier
	if len(b.waiters) == 0 && !b.isCutOff && b.pingStream == 0 {
		o.redialMembers()
	}
	b.waiters, b.advanceAt = append(b.waiters, readWaiter{b.lastPingID + 1, now.Add(readBarrierTimeout), done}), 0
}

// redialMembers skips the backoff, because a member may know of a later state.
func (o *owner) redialMembers() {
	for _, r := range o.remotes {
		r.connectAt = 0
	}
	o.requestReview()
}

func (o *owner) isOvertaken() bool { return o.overtaking != nil || o.phase == phaseEnding }

// choosePingTarget returns the primary, another member while that is silent, or nil. An idle log has no failover.
func (o *owner) choosePingTarget() *remote {
	isUsable := func(r *remote) bool { return r != nil && r.stream.id != 0 && !r.isSilent && o.phase == phaseRunning }
	if primary := o.findRemoteByID(o.membership.primary); isUsable(primary) {
		return primary
	}
	return o.findRemoteFunc(isUsable)
}

func (o *owner) advanceReadBarrier(now clock.Instant) {
	b, target := &o.barrier, o.choosePingTarget()
	b.advanceAt = clock.Never
	if target == nil {
		b.pingStream = 0
	} else if b.pingStream != target.stream.id {
		b.pingStream, b.isCutOff, b.nextPingAt = target.stream.id, false, 0
		for index := range b.waiters {
			b.waiters[index].pingID = b.lastPingID + 1
		}
	}
	if len(b.waiters) == 0 {
		return
	}
	b.isCutOff, b.advanceAt = b.isCutOff || now >= b.waiters[0].deadline, b.waiters[0].deadline
	if target != nil && b.waiters[len(b.waiters)-1].pingID > b.lastPingID {
		o.sendPing(now, target)
	}
	if b.isCutOff || o.phase != phaseRunning || o.isOvertaken() {
		o.releaseReads(len(b.waiters))
	}
}

func (o *owner) sendPing(now clock.Instant, target *remote) {
	b := &o.barrier
	if now >= b.nextPingAt {
		if b.nextPingAt = now.Add(minPingInterval); b.isCutOff {
			b.nextPingAt = now.Add(retryInterval)
		}
		if o.sendFrame(now, target.peer, pingFrame{b.pingStream}.appendTo(beginFrame(o.frame, kindPing, b.lastPingID+1))) {
			b.lastPingID++
			return
		}
	}
	b.advanceAt = min(b.advanceAt, b.nextPingAt)
}

func (o *owner) handlePong(peer link.Peer, id requestID, pong pingFrame) {
	b, r := &o.barrier, o.findRemote(peer)
	if r == nil || pong.streamID == 0 || pong.streamID != r.stream.id || pong.streamID != b.pingStream || id > b.lastPingID {
		o.counters.rejectedStale.Increment()
		return
	}
	if b.isCutOff {
		b.isCutOff, b.nextPingAt = false, 0
	}
	count := slices.IndexFunc(b.waiters, func(waiter readWaiter) bool { return waiter.pingID > id })
	if count < 0 {
		count = len(b.waiters)
	}
	o.releaseReads(count)
}

func (o *owner) releaseReads(count int) {
	var err error
	if o.isOvertaken() {
		err = ErrOvertaken
	}
	for _, waiter := range o.barrier.waiters[:count] {
		waiter.done(err)
	}
	if o.barrier.waiters = slices.Delete(o.barrier.waiters, 0, count); len(o.barrier.waiters) == 0 {
		o.barrier.advanceAt = clock.Never
	}
}

func (s *service) handlePing(now clock.Instant, peer link.Peer, id requestID, ping pingFrame) {
	if h := s.findHeldLog(peer); h == nil || ping.streamID == 0 || ping.streamID != h.streamID {
		s.counters.rejectedStale.Increment()
		return
	}
	s.sendFrame(now, peer, ping.appendTo(beginFrame(s.frame, kindPong, id)))
}
