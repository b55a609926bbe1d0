package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/forward"
)

func (d *dispatcher) handleFailure(now clock.Instant, correlationID uint64, failure forward.Failure) {
	switch c := d.scheduler.findByCorrelationID(correlationID); {
	case c == nil:
	case failure == forward.FailureOverloaded: // an early retry would add to the load
		c.reason = record.ReasonNetworkOverloaded
	case failure == forward.FailureTargetAbsent:
		d.scheduler.applyFailureReport(now, c, flow.FailureAbsent)
	case failure == forward.FailureTargetCrowded:
		d.scheduler.applyFailureReport(now, c, flow.FailureCrowded)
	default:
		d.scheduler.applyFailureReport(now, c, flow.FailureNoRoute)
	}
}

func (d *dispatcher) handleReply(now clock.Instant, correlationID uint64, payload []byte) {
	switch c := d.scheduler.findByCorrelationID(correlationID); {
	case sealing.IsDeferralReply(payload): // to an ephemeral message
	case len(payload) > 0 && !sealing.IsBusyReply(payload):
		d.applyReply(now, c, payload)
	case c == nil:
		d.Counters.LateReplies.Increment()
	case len(payload) == 0:
		d.Counters.ReportedQueued.Increment()
		d.scheduler.applyQueueReport(now, c, flow.ReportQueued)
	default:
		c.reason = record.ReasonRecipientBusy
		d.scheduler.applyQueueReport(now, c, flow.ReportRefused)
	}
}

// applyReply handles a sealed reply. c is nil if its conversation has ended.
func (d *dispatcher) applyReply(now clock.Instant, c *conversation, payload []byte) {
	reply := d.transmitter.openReply(now, c, payload)
	if reply == nil {
		return
	}
	d.Shortcuts.RecordReceipt(now, c.destination.id, reply.Home)
	c.destination.home = reply.Home.Tag
	for index := range reply.Answers {
		d.applyAnswer(now, c, reply.Watermark, &reply.Answers[index])
	}
}

// applyAnswer handles an authenticated answer, which may be repeated or late.
func (d *dispatcher) applyAnswer(now clock.Instant, c *conversation, watermark protocol.Sequence, answer *protocol.Answer) {
	if attempt, isPing := answer.GetPingAttempt(); isPing {
		d.applyPingAnswer(now, c, answer.Sequence, attempt)
		return
	}
	index := c.findPending(answer.Sequence)
	if index < 0 || c.queue.At(index).ID() != answer.ID {
		d.outbox.settleMessage(now, c, answer)
		return
	}
	answered := c.queue.At(index)
	if answer.Verdict == protocol.VerdictKeyLost || answer.Verdict == protocol.VerdictEpochDropped {
		d.expireForLostKey(now, c, answered, answer.Verdict)
		return
	}
	if answer.Verdict == protocol.VerdictCutoffSet {
		d.transmitter.unbindBehindCutoff(now, c, answered)
		return
	}
	if d.isForged(c.sender, answer.Verdict, watermark) {
		d.disownWatermark(now, c, watermark)
		answer.Verdict = protocol.VerdictBusy
	}
	attemptOffset := d.transmitter.getAttemptOffset(answered)
	if answer.Verdict == protocol.VerdictBlocked && answer.Attempt == 1 && answered.attempts+attemptOffset > 1 {
		answered.wasBlocked = true
		return // it assumes that no other copy exists, but a later one may have reached another home
	}
	if answer.Verdict == protocol.VerdictBarred && answered.wasBlocked { // the block has ended since
		answer.Verdict = protocol.VerdictBlocked
	}
	answer.Attempt -= min(answer.Attempt, attemptOffset)
	isLatest := answer.Attempt == answered.attempts
	// An answer to an older attempt may be a replay, so it is no evidence of the present state.
	if !answer.Verdict.IsFinal() && !isLatest {
		return
	}
	feedback := describeAnswer(answered, answer)
	feedback.IsLocal, feedback.IsLate = c.channel.local != nil, !answered.IsOverdue() && answered.expiresAt.Sub(now) < d.Limits.GetLifetime()/2
	if isLatest && answered.state != attemptHeld {
		c.destination.path.recordAnswer(now, answered.variation, feedback.SentAt, &d.Counters)
	}
	d.scheduler.markResponsive(now, c, &answered.ticket, feedback)
	c.loss.peerWatermark.RaiseTo(watermark)
	d.applyVerdict(now, c, index, answer)
	d.scheduler.restartRetryTimer(now, c)
	if c.sentCount > 0 && c.loss.isMissing(c.queue.Front()) || answer.Verdict == protocol.VerdictHeld {
		// Allow for reordering before the gap counts as a loss.
		c.retryAt = min(c.retryAt, now.Add(max(minScanInterval, d.scheduler.flow.GetRoundTrip(&c.flow)/8)))
	}
}

// describeAnswer returns what flow control learns from an answer. Only the times of a message's first
// and latest attempts are kept, and none from before a restart.
func describeAnswer(answered *outgoing, answer *protocol.Answer) flow.Answer {
	described := flow.Answer{SentAt: answered.sentAt, QueueDelay: answer.QueueDelay}
	if answer.Attempt == 1 {
		described.SentAt = answered.firstSentAt
	}
	isTimeKnown := described.SentAt != 0 && (answer.Attempt == 1 || answer.Attempt == answered.attempts)
	described.IsSample = isTimeKnown && answer.Verdict == protocol.VerdictDelivered && answered.state != attemptHeld
	return described
}

func (d *dispatcher) applyVerdict(now clock.Instant, c *conversation, index int, answer *protocol.Answer) {
	answered := c.queue.At(index)
	switch answer.Verdict {
	case protocol.VerdictDelivered:
		c.loss.highestDelivered.RaiseTo(answer.Sequence)
		if answer.Attempt == answered.attempts {
			c.loss.deliveredSentAt = max(c.loss.deliveredSentAt, answered.sentAt)
		}
		if index == 0 {
			c.loss.progressAt = now
		}
		if c.pausedUntil <= now {
			c.deferralCount, c.reason = 0, record.ReasonNone
		}
		if answer.Attempt == 1 {
			d.Counters.DeliveredFirstAttempt.Increment()
		}
		d.outbox.completeMessage(now, c, index)
		d.transmitter.bindMessages(now, c)
	case protocol.VerdictBarred:
		reason := record.ReasonSuperseded
		if answered.IsOverdue() { // an earlier run may have given up on it for the reason of its notice
			reason = answered.Reason()
		}
		d.outbox.failMessage(now, c, index, record.OutcomeNo, reason)
	case protocol.VerdictBlocked:
		d.outbox.failMessage(now, c, index, record.OutcomeNo, record.ReasonBlocked)
	case protocol.VerdictUnsupported:
		d.outbox.failMessage(now, c, index, record.OutcomeNo, record.ReasonUnsupported)
	case protocol.VerdictLost:
		d.outbox.failMessage(now, c, index, record.OutcomeUnknown, record.ReasonLost)
	case protocol.VerdictForgotten:
		if d.passHorizon(c, answered, answer.Horizon) {
			d.scheduler.applyDeferral(now, c, record.ReasonRecipientBusy)
			break
		}
		d.Counters.FailedAsForgotten.Increment()
		d.outbox.failMessage(now, c, index, record.OutcomeUnknown, record.ReasonForgotten)
	case protocol.VerdictHeld:
		if index < c.sentCount {
			c.setState(answered, attemptHeld)
			c.loss.highestHeld.RaiseTo(answer.Sequence)
		}
	case protocol.VerdictDiscarded:
		if index < c.sentCount {
			c.markLost(index)
		}
	case protocol.VerdictBusy:
		d.scheduler.applyDeferral(now, c, record.ReasonRecipientBusy)
	case protocol.VerdictFull:
		c.pending.RecordPairSojourn(now, 0) // a slow reader is no overload
		d.scheduler.applyDeferral(now, c, record.ReasonMailboxFull)
		if index == 0 {
			d.sendSelectiveCancels(now, c)
			d.transmitter.requestCutoff(now, c)
		}
	case protocol.VerdictCutOff:
		d.passCutoff(now, c)
	}
}
