package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

// stream is the flow of records to one member, whose copy is a gapless range of the owner's log.
type stream struct {
	id requestID // zero until the member has confirmed the rewind
	// acknowledged <= requested <= sent: what the member has synced, was told to sync, and was sent.
	acknowledged, requested, sent store.Position
	catchUpEnd                    store.Position // a recent required end; it stays once the member has reached it
	suffixStart                   store.Position // zero if the copy is whole
	lazyEnd                       store.Position // what is due to be sent to a member that commits do not wait for
	lazyUrgency                   urgency        // of the records before lazyEnd
	lazyAt                        clock.Instant  // when lazyEnd next moves; zero if all is acknowledged
	pacedUntil                    clock.Instant  // see sendPaced

	// A trim reaches the member only after it has acknowledged trimGuard, so that its copy always
	// includes the records that replace the dead ones.
	sentTrim, trim, stagedTrim, trimGuard store.Position

	waitingSince clock.Instant // for any progress towards requested; zero if that is reached
	latency      time.Duration // smoothed time from a request to progress
	probedAt     clock.Instant // zero unless that progress is late
	isOverdue    bool
	lag          lagMeter
	throughput   throughputMeter // of acknowledgements
	space        spaceLevel
	room         roomFrame // zero unless the member has sent one
	reserveBytes int64     // as last sent by sendReserve
}

// getRequiredEnd returns how much of the log a member needs in order to be the primary.
func (o *owner) getRequiredEnd() store.Position { return max(o.committed, o.recoveredEnd) }

func (o *owner) getAcknowledged(id identity.RelayID) store.Position {
	if r := o.findRemoteByID(id); r != nil && r.stream.id != 0 {
		return r.stream.acknowledged
	}
	return 0
}

// getCountedEnd returns what the member id contributes to a commit.
func (o *owner) getCountedEnd(id identity.RelayID) store.Position {
	if r := o.findRemoteByID(id); r != nil && r.stream.id != 0 && o.isActive(id, r.peer) {
		return r.stream.acknowledged
	}
	return 0
}

func (o *owner) isPrimaryCurrent() bool {
	return o.getCountedEnd(o.membership.primary) >= o.getRequiredEnd()
}

// awaitComparedRecords reports whether mayHoldOtherBranch and sendRewind can read the log without waiting for the disk.
func (o *owner) awaitComparedRecords(held *report) bool {
	fork, _ := held.findFork(o.membership.lineage)
	return o.log.AwaitLoad(held.end) && o.log.AwaitLoad(fork)
}

// sendRewind opens a stream at the end of what r's copy has in common with the log.
func (o *owner) sendRewind(now clock.Instant, r *remote) {
	fork, isRelated := r.report.findFork(o.membership.lineage)
	frame := rewindFrame{term: o.header.term, position: fork, completeAt: o.getRequiredEnd(), fingerprint: o.log.ReadFingerprint(fork)}
	// What the replica trimmed is live again if the replacements were in a tail that has been lost.
	_, hasLateTail := o.findLateTail(r.report.extent)
	lacksLiveRecords := (hasLateTail || r.report.state != copyComplete) && r.report.start > o.log.Start()
	switch {
	case !isRelated || lacksLiveRecords || fork < max(r.report.start, o.log.Start()) || !o.isRecordBoundary(fork):
		frame.position, frame.isReset = o.log.Start(), true
	case r.id == o.membership.primary && r.report.state == copyComplete:
		frame.completeAt = o.committed // it stays complete while it receives what was never committed
	}
	suffixStart := o.planSuffix(r, &frame)
	r.fetch, r.hasForged = nil, false
	r.stream = stream{
		acknowledged: frame.position, requested: frame.position, sent: frame.position,
		catchUpEnd: o.getRequiredEnd(), suffixStart: suffixStart, latency: r.minRoundTrip,
	}
	o.requestReview() // a long copy may call for a suffix beside it
	o.sendRequest(now, r, kindRewind, frame.appendTo)
}

// isRecordBoundary guards ReadBatch, which would mistake a false position for local damage.
func (o *owner) isRecordBoundary(position store.Position) bool {
	_, err := o.log.Read(position)
	return err == nil || position == o.log.End()
}

// getFlushDeadline is the rule for when a commit starts. The primary syncs when the owner does, so
// the records that arrive during one write share the next on both disks.
func (o *owner) getFlushDeadline() clock.Instant {
	if o.log.IsWriting() {
		return clock.Never
	}
	return max(o.flushAt, o.nextCommitAt)
}

// advanceStreams is the data path.
func (o *owner) advanceStreams(now clock.Instant) {
	o.streamAt = clock.Never
	if now >= o.getFlushDeadline() {
		o.sealBundle(now)
		o.nextCommitAt = now.Add(o.Limits.MinCommitInterval.Duration)
		o.dueEnd, o.flushAt = o.log.End(), clock.Never
	}
	o.flushRecords(now)
	o.advanceCommit(now)
	o.applyTrim()
	primary := o.findRemoteByID(o.membership.primary)
	if primary != nil && primary.stream.id != 0 {
		o.advanceStream(now, primary, modeUrgent)
	}
	// The others catch up as soon as the primary is late, so that a failover finds them ready, or known to have failed.
	mayFailOver := !o.isPrimaryResponsive() || primary.stream.probedAt != 0 || primary.stream.acknowledged < o.getRequiredEnd()
	for _, r := range o.remotes {
		if r != primary && r.stream.id != 0 {
			isNext := r.id == o.placement.preferredPrimary || o.saving != nil && r.id == o.saving.membership.primary ||
				slices.Contains(o.membership.formerPrimaries, r.id)
			o.advanceStream(now, r, o.chooseMode(r, mayFailOver || isNext))
		}
	}
}

func isResponsive(r *remote) bool {
	return r != nil && r.stream.id != 0 && !r.stream.isOverdue && !r.isSilent && !r.isDiskStalled
}

// isPrimaryResponsive is false for a primary that is not active.
func (o *owner) isPrimaryResponsive() bool {
	primary := o.findRemoteByID(o.membership.primary)
	return isResponsive(primary) && o.isActive(primary.id, primary.peer)
}

// advanceCommit requires both primaries while the register may come to name either.
func (o *owner) advanceCommit(now clock.Instant) {
	end := min(o.log.Synced(), o.getCountedEnd(o.membership.primary))
	if o.saving != nil {
		end = min(end, o.getCountedEnd(o.saving.membership.primary))
	}
	for _, id := range o.membership.formerPrimaries {
		end = min(end, o.getCountedEnd(id))
	}
	// A more distant successor would never have all that is committed, unless commits wait for it.
	if r := o.findRemoteByID(o.placement.preferredPrimary); isResponsive(r) && o.isReady() && o.isActive(r.id, r.peer) && o.isNearEnd(now, r) {
		end = min(end, r.stream.acknowledged)
	}
	if end < o.getRequiredEnd() || o.overtaking != nil || !o.isReady() && !o.findRemoteByID(o.membership.primary).namesPrimary {
		return
	}
	if end > o.committed {
		o.throughput.addBytes(now, end-o.getRequiredEnd())
		o.committed = end
		o.markCommitted()
	}
}

// applyTrim always leaves a committed record, by whose term copies can be compared.
func (o *owner) applyTrim() {
	if o.stagedTrim <= o.log.Start() {
		o.stagedTrim = o.requestedTrim
	}
	isBehind := func(r *remote) bool {
		isWorthSpace := r.failedSince == 0 || o.hasSpace()
		return r.stream.id != 0 && r.stream.sent < o.stagedTrim && o.requestedTrim-r.stream.sent < maxTrimDelay && isWorthSpace ||
			r.request.id != 0 && r.request.kind == kindRewind && r.failedSince == 0
	}
	if o.stagedTrim > o.log.Start() && o.stagedTrim < o.committed && o.stagedTrim <= o.getTrimLimit() && !o.hasRemote(isBehind) {
		o.log.Trim(o.stagedTrim)
		o.streamAt = 0
	}
}

func (o *owner) advanceStream(now clock.Instant, r *remote, mode streamMode) {
	s := &r.stream
	if s.sent < o.log.Start() {
		o.failRemote(now, r)
		return
	}
	for !s.isSuffix() && s.trim != o.log.Start() && s.acknowledged >= s.trimGuard {
		s.trim, s.stagedTrim, s.trimGuard = s.stagedTrim, o.log.Start(), o.committed
	}
	o.sendReserve(now, r)
	switch {
	case mode == modeUrgent:
		for s.requested < o.flushed && o.sendAppend(now, r, urgencyCommit, o.flushed) {
			s.requested = s.sent
		}
	case mode == modePaced:
		o.sendPaced(now, r)
	case s.acknowledged < o.flushed:
		o.sendLazily(now, r)
	default:
		s.lazyAt = 0
	}
	if int64(s.trim-s.sentTrim) >= o.Limits.MinSegmentBytes || s.trim > s.sentTrim && s.space != spaceAmple {
		o.sendAppend(now, r, urgencyLazy, s.sent)
	}
	o.checkProgress(now, r, mode == modeUrgent)
	o.checkLag(now, r, mode != modeLazy)
}

// sendAppend sends r the next batch of records before end, which may be empty. It returns false if
// the stream's window or the link is full.
func (o *owner) sendAppend(now clock.Instant, r *remote, level urgency, end store.Position) bool {
	s, next := &r.stream, r.stream.sent
	frame := appendPosition(appendHeader{level, s.trim}.appendTo(beginFrame(o.frame, kindAppend, s.id)), s.sent)
	if s.sent < end {
		if s.sent-s.acknowledged >= streamWindow || r.isSilent {
			return false
		}
		if o.Links.BulkBacklog(r.peer) >= o.getLinkBacklogLimit(now, r) {
			o.streamAt = min(o.streamAt, now.Add(sendRetryInterval))
			return false
		}
		if !o.log.prepareBatch(s.sent, o.Offload, &o.streamAt) {
			return false
		}
		var err error
		if frame, next, err = o.log.ReadBatch(frame, s.sent, end); err != nil {
			o.fail(err)
			return false
		}
	}
	if !o.sendRecordFrame(now, r.peer, frame) {
		o.streamAt = min(o.streamAt, now.Add(sendRetryInterval))
		return false
	}
	o.counters.sentBytes.Add(len(frame))
	s.sent, s.sentTrim = next, s.trim
	return true
}

// checkProgress probes a member whose acknowledgement is late, since it may have been lost.
func (o *owner) checkProgress(now clock.Instant, r *remote, isUrgent bool) {
	s := &r.stream
	isExpected := s.acknowledged < s.requested || isUrgent && s.acknowledged < o.flushed || s.sent-s.acknowledged >= streamWindow
	// While the local disk is behind too, another primary would gain nothing and add load.
	if !isExpected || s.isOverdue || s.acknowledged >= o.log.Synced() {
		return
	}
	if s.waitingSince == 0 {
		s.waitingSince = now
	}
	probeAt := s.waitingSince.Add(minAckTimeout + 2*s.latency + o.getOverloadMargin())
	if s.probedAt == 0 && now >= probeAt && o.sendAppend(now, r, urgencyProbe, s.sent) {
		s.probedAt = now
		o.counters.probes.Increment()
	}
	switch overdueAt := s.probedAt.Add(o.getFailoverDelay(now)); {
	case s.probedAt == 0 && now < probeAt:
		o.streamAt = min(o.streamAt, probeAt)
	case s.probedAt == 0: // sendAppend has scheduled another attempt
	case now < overdueAt:
		o.streamAt = min(o.streamAt, overdueAt)
	default:
		s.isOverdue = true
		o.requestReview()
	}
}

func (o *owner) getOverloadMargin() time.Duration {
	return min(3*o.log.SyncLatency(), maxOverloadMargin)
}

func (o *owner) handleAck(now clock.Instant, peer link.Peer, id requestID, ack ackFrame) {
	r := o.findRemote(peer)
	if r == nil || id == 0 || r.stream.id != id || ack.synced < r.stream.acknowledged {
		o.counters.rejectedStale.Increment()
		return
	}
	s := &r.stream
	if ack.synced > s.sent {
		o.counters.rejectedUnexpected.Increment()
		o.failRemote(now, r)
		return
	}
	if s.isOverdue || s.space != ack.space || !o.placement.isSettled {
		o.requestReview()
	}
	if s.probedAt != 0 {
		o.failoverDelay.recordFalseAlarm(now, now.Sub(s.probedAt))
	}
	if ack.synced > s.acknowledged || s.isOverdue || s.probedAt != 0 {
		if s.waitingSince != 0 {
			s.latency += (min(now.Sub(s.waitingSince), minAckTimeout+2*s.latency) - s.latency) / 8
		}
		s.waitingSince, s.probedAt, s.isOverdue = 0, 0, false
	}
	s.throughput.addBytes(now, ack.synced-s.acknowledged)
	wasCaughtUp := r.isCaughtUp()
	s.acknowledged, s.space, r.verifiedEnd = ack.synced, ack.space, ack.synced
	if !wasCaughtUp && r.isCaughtUp() && !o.isNearEnd(now, r) {
		s.catchUpEnd = o.getRequiredEnd()
	}
	r.hasCaughtUp = r.hasCaughtUp || r.isCaughtUp()
	o.streamAt = 0
}

func (r *remote) isCaughtUp() bool {
	return r.stream.id != 0 && r.stream.acknowledged >= r.stream.catchUpEnd
}

// isNearEnd reports whether r lacks no more committed records than take backlogDelay to commit.
func (o *owner) isNearEnd(now clock.Instant, r *remote) bool {
	return r.stream.acknowledged+o.throughput.getBacklogLimit(now) >= o.getRequiredEnd()
}
