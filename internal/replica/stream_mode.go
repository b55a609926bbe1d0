package replica

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// streamMode says how soon a member is sent the records that it lacks.
type streamMode uint8

const (
	modeUrgent streamMode = iota // at once, because commits wait for it or soon may
	modePaced                    // it is catching up, and commits go on without it
	modeLazy                     // it has caught up, and commits go on without it
)

const (
	// A paced copy gains on the log by its size in pacedCopyDuration, and by at least minPacedRate bytes a second.
	pacedCopyDuration = time.Minute
	minPacedRate      = 512 << 10
	// pacedBurstDuration is how far a paced copy may be ahead of its rate.
	pacedBurstDuration = 100 * time.Millisecond
)

// chooseMode returns the mode of a member other than the primary. isNeeded says that r may be the next primary.
func (o *owner) chooseMode(r *remote, isNeeded bool) streamMode {
	switch {
	case isNeeded:
		return modeUrgent
	case r.isCaughtUp():
		return modeLazy
	case o.findLaggingBytes() > 0: // the member that r replaces falls further behind meanwhile
		return modeUrgent
	case o.hasWholePrimary() && o.getMemberCost(o.findRemoteByID(o.membership.primary)).penalty&^o.getAcceptedPenalties() == 0:
		return modePaced
	}
	return modeUrgent
}

// sendPaced copies no faster than necessary. When many relays fail together, a quarter of the survivors may
// need a new replica at the same moment, and copies at full speed would fill the links that messages use.
func (o *owner) sendPaced(now clock.Instant, r *remote) {
	s := &r.stream
	gainRate := max(float64(o.log.End()-o.log.Start())/pacedCopyDuration.Seconds(), minPacedRate)
	bytesPerSecond := gainRate + 2*o.throughput.getRate(now)
	for s.requested < o.flushed && s.pacedUntil <= now.Add(pacedBurstDuration) {
		start := s.sent
		if !o.sendAppend(now, r, urgencyCommit, o.flushed) {
			return
		}
		duration := time.Duration(float64(s.sent-start) / bytesPerSecond * float64(time.Second))
		s.requested, s.pacedUntil = s.sent, max(s.pacedUntil, now).Add(duration)
	}
	if s.requested < o.flushed {
		o.streamAt = min(o.streamAt, s.pacedUntil)
	}
}

// sendLazily sends r the log on each multiple of lazyFlushInterval, and only full batches in between.
// It asks for a sync, which r answers, only on each multiple of lazySyncInterval.
func (o *owner) sendLazily(now clock.Instant, r *remote) {
	s := &r.stream
	if s.lazyAt != 0 && now >= s.lazyAt {
		s.lazyUrgency = urgencyLazy
		if now >= s.lazyAt.RoundUp(lazySyncInterval) {
			s.lazyUrgency = urgencyCommit
		}
		s.lazyEnd, s.lazyAt = o.flushed, 0
		if s.lazyUrgency == urgencyCommit && s.sent == o.flushed {
			o.sendAppend(now, r, urgencyProbe, s.sent) // the acknowledgement may have been lost
		}
	}
	if s.lazyAt == 0 {
		s.lazyAt = (now + 1).RoundUp(lazyFlushInterval)
	}
	o.streamAt = min(o.streamAt, s.lazyAt)
	for isSent := true; isSent && s.sent < s.lazyEnd; {
		isSent = o.sendAppend(now, r, s.lazyUrgency, s.lazyEnd)
	}
	for isSent := true; isSent && o.flushed-s.sent >= lazyBatchSize; {
		isSent = o.sendAppend(now, r, urgencyLazy, o.flushed)
	}
}
