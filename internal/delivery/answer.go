package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// HandleFailure implements forward.Handler.
func (e *Engine) HandleFailure(now clock.Instant, token uint64, failure forward.Failure) {
	switch c := e.scheduler.findByToken(token); {
	case c == nil:
	case failure == forward.FailureOverloaded: // an early retry would add to the load
		c.reason = record.ReasonNetworkOverloaded
	case failure == forward.FailureTargetAbsent:
		e.applyFailureReport(now, c, flow.FailureAbsent)
	default:
		e.applyFailureReport(now, c, flow.FailureNoRoute)
	}
}

// HandleRouteChange probes a destination whose neighbour has reported a route to it.
func (e *Engine) HandleRouteChange(now clock.Instant, held *epoch.Epoch, recipient graph.Index) {
	if target := e.scheduler.destinations[held.Snapshot.ID(recipient)]; target != nil && !target.isOpen() {
		target.path.recordReturnHint(now)
		e.flow.RecordReturnHint(now, &target.flow)
	}
}

// HandleReply implements forward.Handler.
func (e *Engine) HandleReply(now clock.Instant, token uint64, payload []byte) {
	switch c := e.scheduler.findByToken(token); {
	case len(payload) > 0 && !sealing.IsBusyReply(payload):
		e.openReply(now, c, payload)
	case c == nil:
		e.counters.lateReplies.Increment()
	case len(payload) == 0:
		e.counters.reportedQueued.Increment()
		e.flow.RecordQueueReport(&c.flow)
	default:
		c.reason = record.ReasonRecipientBusy
	}
}

// openReply handles a sealed reply. c is nil if its conversation has ended.
func (e *Engine) openReply(now clock.Instant, c *conversation, payload []byte) {
	tag, sealed, err := sealing.ParseReply(payload)
	if err != nil {
		e.counters.malformed.Increment()
		return
	}
	held := e.epochs.findByTag(tag)
	if c == nil || held == nil || e.openChannel(now, c, held) != sendStarted || c.channel.key.IsZero() {
		e.counters.lateReplies.Increment()
		return
	}
	plaintext, err := e.sealer.OpenReply(c.channel.key, c.channel.binding, sealed)
	if err != nil {
		e.counters.unauthentic.Increment()
		return
	}
	reply := &e.buffers.reply
	if reply.Decode(plaintext) != nil {
		e.counters.malformed.Increment()
		return
	}
	for index := range reply.Answers {
		e.applyAnswer(now, c, reply.Watermark, &reply.Answers[index])
	}
}

// applyAnswer handles an authenticated answer, which may be repeated or late.
func (e *Engine) applyAnswer(now clock.Instant, c *conversation, watermark protocol.Sequence, answer *protocol.Answer) {
	index := c.findPending(answer.Sequence)
	if index < 0 || c.queue.At(index).ID != answer.ID {
		e.settleMessage(now, c, answer)
		return
	}
	answered := c.queue.At(index)
	isLatest := answer.Attempt == answered.attempts
	// An answer to an older attempt may be a replay, so it is no evidence of the present state.
	if !answer.Verdict.IsFinal() && !isLatest {
		return
	}
	feedback := describeAnswer(answered, answer)
	feedback.IsLocal = c.channel.local != nil
	if isLatest && answered.state != attemptHeld {
		c.destination.path.recordAnswer(now, answered.variation, feedback.SentAt, &e.counters)
	}
	e.markResponsive(now, c, &answered.ticket, feedback)
	c.loss.peerWatermark.RaiseTo(watermark)
	e.applyVerdict(now, c, index, answer)
	e.restartRetryTimer(now, c)
	if c.sentCount > 0 && c.loss.isMissing(c.queue.Front()) || answer.Verdict == protocol.VerdictHeld {
		// Allow for reordering before the gap counts as a loss.
		c.retryAt = min(c.retryAt, now.Add(max(minScanInterval, e.flow.GetRoundTrip(&c.flow)/8)))
	}
}

// describeAnswer returns what flow control learns from an answer. Only the times of a message's first
// and latest attempts are kept, and none from before a restart.
func describeAnswer(answered *outgoing, answer *protocol.Answer) flow.Answer {
	described := flow.Answer{SentAt: answered.sentAt}
	if answer.Attempt == 1 {
		described.SentAt = answered.firstSentAt
	}
	isTimeKnown := described.SentAt != 0 && (answer.Attempt == 1 || answer.Attempt == answered.attempts)
	described.IsSample = isTimeKnown && answer.Verdict == protocol.VerdictDelivered && answered.state != attemptHeld
	return described
}

func (e *Engine) applyVerdict(now clock.Instant, c *conversation, index int, answer *protocol.Answer) {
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
			e.counters.deliveredFirstAttempt.Increment()
		}
		e.completeMessage(now, c, index)
	case protocol.VerdictBarred:
		e.failMessage(now, c, index, record.OutcomeNo, record.ReasonSuperseded)
	case protocol.VerdictBlocked:
		e.failMessage(now, c, index, record.OutcomeNo, record.ReasonBlocked)
	case protocol.VerdictLost:
		e.failMessage(now, c, index, record.OutcomeUnknown, record.ReasonLost)
	case protocol.VerdictForgotten:
		if e.passHorizon(c, answered, answer.Horizon) {
			e.applyDeferral(now, c, record.ReasonRecipientBusy)
			break
		}
		e.counters.failedAsForgotten.Increment()
		e.failMessage(now, c, index, record.OutcomeUnknown, record.ReasonForgotten)
	case protocol.VerdictHeld:
		if index < c.sentCount {
			c.setState(answered, attemptHeld)
			c.loss.highestHeld.RaiseTo(answer.Sequence)
		}
	case protocol.VerdictBusy:
		e.applyDeferral(now, c, record.ReasonRecipientBusy)
	case protocol.VerdictFull:
		e.applyDeferral(now, c, record.ReasonMailboxFull)
	}
}

// markResponsive records that the recipient has answered a request of c.
func (e *Engine) markResponsive(now clock.Instant, c *conversation, ticket *flow.Ticket, answer flow.Answer) {
	e.flow.RecordAnswer(now, &c.flow, ticket, answer)
	c.loss.reportedFailure = 0
	c.destination.reason = record.ReasonNone
	c.settlement.dueAt = min(c.settlement.dueAt, now.Add(minCancelInterval))
	e.scheduler.markReady(c)
}

func (e *Engine) applyDeferral(now clock.Instant, c *conversation, reason record.Reason) {
	c.reason = reason
	if c.sentCount > 0 || c.pausedUntil <= now {
		c.rewindWindow()
		e.flow.ReleaseAll(now, &c.flow)
		e.deferConversation(now, c)
	}
}
