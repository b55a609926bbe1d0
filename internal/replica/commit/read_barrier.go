package commit

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

const (
	// ReadBarrierTimeout is how long reads wait for a replica before the relay counts as cut off. Failure notices
	// are due then too, so it serves reads without waiting until a replica answers again.
	ReadBarrierTimeout = 3 * time.Second
	minPingInterval    = time.Millisecond
)

// ErrNoAnswer is the result of a read that was released without a follower's answer.
var ErrNoAnswer = errors.New("no replica has answered the read barrier")

// ReadBarrier delays reads until a follower has confirmed that the process has the latest state.
//
// A process that was restored with its memory has an old state, and no local sign of that. A replica answers a ping
// only on a stream that is open at both ends, and a new stream opens only after a comparison of the two logs.
// So a read that follows the answer is current. No disk is written.
type ReadBarrier struct {
	env  *host.Environment
	plan *Plan
	// getResult returns the error that released reads get.
	getResult func() error

	waiters    []readWaiter // in ascending order of both pingID and deadline
	lastPingID protocol.RequestID
	pingStream protocol.RequestID // of the last result of choosePingTarget, or 0
	nextPingAt clock.Instant
	isCutOff   bool
	advanceAt  clock.Instant
}

type readWaiter struct {
	pingID   protocol.RequestID // of the first ping that follows the request
	deadline clock.Instant
	done     func(error)
}

// NewReadBarrier returns a barrier on the streams of p. While getResult returns an error, no read waits.
func NewReadBarrier(p *Pipeline, getResult func() error) *ReadBarrier {
	return &ReadBarrier{env: p.env, plan: &p.plan, getResult: getResult}
}

// AddWaiter has done called once a follower has answered a later ping, or none has for ReadBarrierTimeout.
// It reports whether this read is the first that waits for a stream to open.
func (b *ReadBarrier) AddWaiter(now clock.Instant, done func(error)) (awaitsStream bool) {
	awaitsStream = len(b.waiters) == 0 && !b.isCutOff && b.pingStream == 0
	b.waiters, b.advanceAt = append(b.waiters, readWaiter{b.lastPingID + 1, now.Add(ReadBarrierTimeout), done}), 0
	return awaitsStream
}

// GetDeadline returns when advance is next needed.
func (b *ReadBarrier) GetDeadline() clock.Instant { return b.advanceAt }

// choosePingTarget returns the primary, another follower while that is silent, or nil. An idle log has no failover.
func (b *ReadBarrier) choosePingTarget() *Follower {
	isUsable := func(f *Follower) bool { return f != nil && f.IsStreaming() && !f.IsSilent }
	if isUsable(b.plan.Primary) {
		return b.plan.Primary
	} else if index := slices.IndexFunc(b.plan.Followers, isUsable); index >= 0 {
		return b.plan.Followers[index]
	}
	return nil
}

// Advance sends the ping that is due. Unless IsRunning, it releases every read.
func (b *ReadBarrier) Advance(now clock.Instant, isRunning bool) {
	target := b.choosePingTarget()
	b.advanceAt = clock.Never
	if target == nil || !isRunning {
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
	if b.pingStream != 0 && b.waiters[len(b.waiters)-1].pingID > b.lastPingID {
		b.sendPing(now, target)
	}
	if b.isCutOff || !isRunning || b.getResult() != nil {
		b.releaseReads(len(b.waiters), ErrNoAnswer)
	}
}

func (b *ReadBarrier) sendPing(now clock.Instant, target *Follower) {
	if now >= b.nextPingAt {
		if b.nextPingAt = now.Add(minPingInterval); b.isCutOff {
			b.nextPingAt = now.Add(protocol.RetryInterval)
		}
		if b.env.SendFrame(now, target.Peer, protocol.PingFrame{StreamID: b.pingStream}.AppendTo(protocol.BeginFrame(b.env.Frame, protocol.KindPing, b.lastPingID+1))) {
			b.lastPingID++
			return
		}
	}
	b.advanceAt = min(b.advanceAt, b.nextPingAt)
}

// HandlePong releases the reads that preceded the ping id. f may be nil.
func (b *ReadBarrier) HandlePong(f *Follower, id protocol.RequestID, pong protocol.PingFrame) {
	if f == nil || pong.StreamID == 0 || pong.StreamID != f.stream.id || pong.StreamID != b.pingStream || id > b.lastPingID {
		b.env.Counters.RejectedStale.Increment()
		return
	}
	if b.isCutOff {
		b.isCutOff, b.nextPingAt = false, 0
	}
	count := slices.IndexFunc(b.waiters, func(waiter readWaiter) bool { return waiter.pingID > id })
	if count < 0 {
		count = len(b.waiters)
	}
	b.releaseReads(count, nil)
}

func (b *ReadBarrier) releaseReads(count int, result error) {
	err := cmp.Or(b.getResult(), result)
	for _, waiter := range b.waiters[:count] {
		waiter.done(err)
	}
	if b.waiters = slices.Delete(b.waiters, 0, count); len(b.waiters) == 0 {
		b.advanceAt = clock.Never
	}
}
