package commit

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// streamMode says how soon a follower is sent the records that it lacks.
type streamMode uint8

const (
	modeUrgent streamMode = iota // at once, because commits wait for it or soon may
	modePaced                    // it is catching up, and commits go on without it
	modeLazy                     // it has caught up, and commits go on without it
)

const (
	// A paced copy gains on the log by its size in pacedCopyDuration.
	pacedCopyDuration = time.Minute
	// MinPacedRate is the least that it gains, in bytes a second.
	MinPacedRate = 512 << 10
	// pacedBurstDuration is how far a paced copy may be ahead of its rate.
	pacedBurstDuration = 100 * time.Millisecond
	// A slow local disk extends the timeout of an acknowledgement by up to maxOverloadMargin, because every
	// failover adds syncs to an overload that the primary probably shares.
	maxOverloadMargin = 2 * time.Second
)

// PrepareStream precedes the rewind of f to position. suffixStart is zero for a whole copy.
func (p *Pipeline) PrepareStream(f *Follower, position, suffixStart store.Position) {
	f.stream = stream{
		acknowledged: position, requested: position, sent: position,
		catchUpEnd: p.GetRequiredEnd(), suffixStart: suffixStart, latency: f.MinRoundTrip,
	}
}

// chooseMode returns the mode of a follower other than the primary.
func (p *Pipeline) chooseMode(f *Follower, mayFailOver bool) streamMode {
	switch {
	case mayFailOver || p.plan.isUrgent(f):
		return modeUrgent
	case f.IsCaughtUp():
		return modeLazy
	case p.plan.AllowsPacing && p.findLaggingBytes() == 0: // a slow follower, which f replaces, would fall further behind
		return modePaced
	}
	return modeUrgent
}

func (p *Pipeline) advanceStream(now clock.Instant, f *Follower, mode streamMode) {
	s := &f.stream
	if s.sent < p.log.Start() {
		p.FailFollower(now, f)
		return
	}
	for !f.HasSuffix() && s.trim != p.log.Start() && s.acknowledged >= s.trimGuard {
		s.trim, s.stagedTrim, s.trimGuard = s.stagedTrim, p.log.Start(), p.committed
	}
	p.budget.sendReserve(now, f)
	switch {
	case mode == modeUrgent:
		for s.requested < p.flushed && p.sendAppend(now, f, protocol.UrgencyCommit, p.flushed) {
			s.requested = s.sent
		}
	case mode == modePaced:
		p.sendPaced(now, f)
	case s.acknowledged < p.flushed:
		p.sendLazily(now, f)
	default:
		s.lazyAt = 0
	}
	if int64(s.trim-s.sentTrim) >= p.env.Limits.MinSegmentBytes || s.trim > s.sentTrim && s.space != protocol.SpaceAmple {
		p.sendAppend(now, f, protocol.UrgencyLazy, s.sent)
	}
	p.checkProgress(now, f, mode == modeUrgent)
	p.checkLag(now, f, mode != modeLazy)
}

// sendPaced copies no faster than necessary. When many relays fail together, a quarter of the survivors may
// need a new replica at the same moment, and copies at full speed would fill the links that messages use.
func (p *Pipeline) sendPaced(now clock.Instant, f *Follower) {
	s := &f.stream
	gainRate := max(float64(p.log.End()-p.log.Start())/pacedCopyDuration.Seconds(), MinPacedRate)
	bytesPerSecond := gainRate + 2*p.throughput.getRate(now)
	for s.requested < p.flushed && s.pacedUntil <= now.Add(pacedBurstDuration) {
		start := s.sent
		if !p.sendAppend(now, f, protocol.UrgencyCommit, p.flushed) {
			return
		}
		duration := time.Duration(float64(s.sent-start) / bytesPerSecond * float64(time.Second))
		s.requested, s.pacedUntil = s.sent, max(s.pacedUntil, now).Add(duration)
	}
	if s.requested < p.flushed {
		p.streamAt = min(p.streamAt, s.pacedUntil)
	}
}

// sendLazily sends f the log on each multiple of LazyFlushInterval, and only full batches in between.
// It asks for a sync, which f answers, only on each multiple of LazySyncInterval.
func (p *Pipeline) sendLazily(now clock.Instant, f *Follower) {
	s := &f.stream
	if s.lazyAt != 0 && now >= s.lazyAt {
		isAckMissing := s.lazyUrgency == protocol.UrgencyCommit && s.acknowledged < min(s.lazyEnd, s.sent)
		s.lazyUrgency = protocol.UrgencyLazy
		if now >= p.env.Phase.RoundUp(s.lazyAt, protocol.LazySyncInterval) {
			s.lazyUrgency = protocol.UrgencyCommit
		}
		s.lazyEnd, s.lazyAt = p.flushed, 0
		// The acknowledgement may have been lost. Without it f would count as slow, and the log be copied to another relay.
		if isAckMissing || s.lazyUrgency == protocol.UrgencyCommit && s.sent == p.flushed {
			p.sendAppend(now, f, protocol.UrgencyProbe, s.sent)
		}
	}
	if s.lazyAt == 0 {
		s.lazyAt = p.env.Phase.RoundUp(now+1, LazyFlushInterval)
	}
	p.streamAt = min(p.streamAt, s.lazyAt)
	for isSent := true; isSent && s.sent < s.lazyEnd; {
		isSent = p.sendAppend(now, f, s.lazyUrgency, s.lazyEnd)
	}
	for isSent := true; isSent && p.flushed-s.sent >= LazyBatchSize; {
		isSent = p.sendAppend(now, f, protocol.UrgencyLazy, p.flushed)
	}
}

// sendAppend sends f the next batch of records before end, which may be empty. It returns false if
// the stream's window or the link is full.
func (p *Pipeline) sendAppend(now clock.Instant, f *Follower, level protocol.Urgency, end store.Position) bool {
	s, next := &f.stream, f.stream.sent
	frame := protocol.AppendPosition(protocol.AppendHeader{Urgency: level, TrimBefore: s.trim}.AppendTo(protocol.BeginFrame(p.env.Frame, protocol.KindAppend, s.id)), s.sent)
	if s.sent < end {
		if s.sent-s.acknowledged >= protocol.StreamWindow || f.IsSilent {
			return false
		}
		if p.env.Links.BulkBacklog(f.Peer) >= f.getLinkBacklogLimit(now) {
			p.streamAt = min(p.streamAt, now.Add(protocol.SendRetryInterval))
			return false
		}
		if !p.log.PrepareBatch(s.sent, p.env.Offload, &p.streamAt) {
			return false
		}
		var err error
		if frame, next, err = p.log.ReadBatch(frame, s.sent, end); err != nil {
			p.env.Fail(err)
			return false
		}
	}
	if !p.env.SendRecordFrame(now, f.Peer, frame) {
		p.streamAt = min(p.streamAt, now.Add(protocol.SendRetryInterval))
		return false
	}
	p.env.Counters.SentBytes.Add(len(frame))
	s.sent, s.sentTrim = next, s.trim
	return true
}

// ProbeStream asks f for an acknowledgement, and counts it as overdue until that arrives. It reports whether the probe was sent.
func (p *Pipeline) ProbeStream(now clock.Instant, f *Follower) bool {
	isSent := p.sendAppend(now, f, protocol.UrgencyProbe, f.stream.sent)
	f.stream.isOverdue = f.stream.isOverdue || isSent
	return isSent
}

// checkProgress probes a follower whose acknowledgement is late, since it may have been lost.
func (p *Pipeline) checkProgress(now clock.Instant, f *Follower, isUrgent bool) {
	s := &f.stream
	isExpected := s.acknowledged < s.requested || isUrgent && s.acknowledged < p.flushed || s.sent-s.acknowledged >= protocol.StreamWindow
	// While the local disk is behind too, another primary would gain nothing and add load.
	if !isExpected || s.isOverdue || s.acknowledged >= p.log.Synced() {
		return
	}
	if s.waitingSince == 0 {
		s.waitingSince = now
	}
	probeAt := s.waitingSince.Add(protocol.MinAckTimeout + 2*s.latency + p.getOverloadMargin())
	if s.probedAt == 0 && now >= probeAt && p.sendAppend(now, f, protocol.UrgencyProbe, s.sent) {
		s.probedAt = now
		p.env.Counters.Probes.Increment()
	}
	switch overdueAt := s.probedAt.Add(p.FailoverDelay.GetDuration(now, p.env.IsOverloaded(now))); {
	case s.probedAt == 0 && now < probeAt:
		p.streamAt = min(p.streamAt, probeAt)
	case s.probedAt == 0: // sendAppend has scheduled another attempt
	case now < overdueAt:
		p.streamAt = min(p.streamAt, overdueAt)
	default:
		s.isOverdue = true
		p.Timer.RequestRun()
	}
}

func (p *Pipeline) getOverloadMargin() time.Duration {
	return min(3*p.log.SyncLatency(), maxOverloadMargin)
}

// HandleAck reports whether ack belongs to the stream of f, which may be nil.
func (p *Pipeline) HandleAck(now clock.Instant, f *Follower, id protocol.RequestID, ack protocol.AckFrame) (isAccepted bool) {
	if f == nil || id == 0 || f.stream.id != id || ack.Synced < f.stream.acknowledged {
		p.env.Counters.RejectedStale.Increment()
		return false
	}
	s := &f.stream
	if ack.Synced > s.sent {
		p.env.Counters.RejectedUnexpected.Increment()
		p.FailFollower(now, f)
		return false
	}
	if s.isOverdue || s.space != ack.Space {
		p.Timer.RequestRun()
	}
	if s.probedAt != 0 {
		p.FailoverDelay.RecordFalseAlarm(now, now.Sub(s.probedAt))
	}
	if ack.Synced > s.acknowledged || s.isOverdue || s.probedAt != 0 {
		if s.waitingSince != 0 {
			s.latency += (min(now.Sub(s.waitingSince), protocol.MinAckTimeout+2*s.latency) - s.latency) / 8
		}
		s.waitingSince, s.probedAt, s.isOverdue = 0, 0, false
	}
	s.throughput.addBytes(now, ack.Synced-s.acknowledged)
	wasCaughtUp := f.IsCaughtUp()
	s.acknowledged, s.space, f.verifiedEnd = ack.Synced, ack.Space, ack.Synced
	if !wasCaughtUp && f.IsCaughtUp() && !p.isNearEnd(now, f) {
		s.catchUpEnd = p.GetRequiredEnd()
	}
	p.streamAt = 0
	return true
}

// HandleSpaceLimit takes note of the space that f, which may be nil, has for the log.
func (p *Pipeline) HandleSpaceLimit(f *Follower, id protocol.RequestID, limit protocol.SpaceLimitFrame) {
	if f != nil && id != 0 && f.stream.id == id {
		f.stream.spaceLimit = limit
		p.Timer.RequestRun()
	} else {
		p.env.Counters.RejectedStale.Increment()
	}
}

// isNearEnd reports whether f lacks no more committed records than take BacklogDelay to commit.
func (p *Pipeline) isNearEnd(now clock.Instant, f *Follower) bool {
	return f.stream.acknowledged+p.throughput.getBacklogLimit(now) >= p.GetRequiredEnd()
}
