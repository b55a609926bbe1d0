package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/forward"
)

// HandleFailure implements forward.Handler.
func (e *Engine) HandleFailure(now clock.Instant, token uint64, failure forward.Failure) {
	c := e.scheduler.findByToken(token)
	if c == nil {
		return
	}
	if failure != forward.FailureOverloaded {
		e.refundRequest(now, c)
	}
	switch {
	case c.queue.Len() == 0: // the attempt was a cancel request
		c.destination.isWatched = failure == forward.FailureTargetAbsent
	case failure == forward.FailureOverloaded: // an early retry would add to the load
		c.reason = record.ReasonNetworkOverloaded
	default:
		c.destination.isWatched = failure == forward.FailureTargetAbsent
		e.applyFailureHint(now, c, record.ReasonNoRoute)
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
		e.applyQueueReport(c)
	default:
		c.reason = record.ReasonRecipientBusy
		e.refundRequest(now, c)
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
	e.refundRequest(now, c)
	index := c.findPending(answer.Sequence)
	if index < 0 || c.queue.At(index).ID != answer.ID {
		e.settleMessage(now, c, answer)
		return
	}
	answered := c.queue.At(index)
	// An answer to an older attempt may be a replay, so it is no evidence of the present state.
	if !answer.Verdict.IsFinal() && answer.Attempt != answered.attempts {
		return
	}
	c.peerWatermark.RaiseTo(watermark)
	sentAt := answered.sentAt // the times of intermediate attempts are not kept
	if answer.Attempt == 1 {
		sentAt = answered.firstSentAt
	}
	if answer.Attempt == answered.attempts && !answered.isHeld {
		e.recordPathAnswer(now, c.destination, answered.variation, sentAt)
	}
	switch answer.Verdict {
	case protocol.VerdictDelivered:
		if !answered.isHeld && sentAt != 0 && (answer.Attempt == 1 || answer.Attempt == answered.attempts) {
			e.sampleRoundTrip(now, c, now.Sub(sentAt))
		}
		if c.highestDelivered.RaiseTo(answer.Sequence); answer.Attempt == answered.attempts {
			c.deliveredSentAt = max(c.deliveredSentAt, answered.sentAt)
		}
		if c.pausedUntil <= now {
			c.deferralCount, c.reason = 0, record.ReasonNone
		}
		if answer.Attempt == 1 {
			e.counters.deliveredFirstAttempt.Increment()
		}
		if answer.Attempt < answered.attempts && !e.hasLongQueue(c.destination) {
			e.chargeSpuriousRetry(now)
		}
		e.completeMessage(now, c, index)
	case protocol.VerdictBarred:
		e.failMessage(now, c, index, record.OutcomeNo, record.ReasonSuperseded)
	case protocol.VerdictBlocked:
		e.failMessage(now, c, index, record.OutcomeNo, record.ReasonBlocked)
	case protocol.VerdictForgotten:
		e.counters.failedAsForgotten.Increment()
		e.failMessage(now, c, index, record.OutcomeUnknown, record.ReasonForgotten)
	case protocol.VerdictHeld:
		answered.isHeld = true
		c.highestHeld.RaiseTo(answer.Sequence)
	case protocol.VerdictBusy:
		e.applyDeferral(now, c, record.ReasonRecipientBusy)
	case protocol.VerdictFull:
		e.applyDeferral(now, c, record.ReasonMailboxFull)
	}
	if c.sentCount > 0 && c.isMissing(c.queue.Front()) || answer.Verdict == protocol.VerdictHeld {
		// Allow for reordering before the gap counts as a loss.
		c.retryAt = min(c.retryAt, now.Add(max(minScanInterval, e.getRoundTrip(c).getMean()/8)))
	}
	e.markResponsive(now, c, sentAt)
}

// markResponsive records that the recipient has answered the request of sentAt.
func (e *Engine) markResponsive(now clock.Instant, c *conversation, sentAt clock.Instant) {
	c.timeoutCount, c.hasFailureHint = 0, false
	c.cancelAt, c.cancelledAt = min(c.cancelAt, now.Add(minCancelInterval)), 0
	if c.destination.isUnreachable {
		e.resumeDestination(now, c.destination, sentAt)
	}
	e.creditAnswer(now, c, now.Sub(sentAt))
	e.scheduler.markReady(c)
}

func (e *Engine) applyDeferral(now clock.Instant, c *conversation, reason record.Reason) {
	if c.reason = reason; c.sentCount > 0 || c.pausedUntil <= now {
		c.rewindWindow()
		e.deferConversation(now, c)
	}
}

func (e *Engine) sampleRoundTrip(now clock.Instant, c *conversation, sample time.Duration) {
	const sampleInterval = 100 * time.Millisecond // keeps one hot destination from dominating
	target := c.destination
	target.roundTrip.inheritSlowdown(&e.scheduler.roundTrip, sample)
	if target.roundTrip.addSample(now, sample); c.channel.local == nil && now.Sub(target.sampledAt) >= sampleInterval {
		e.scheduler.roundTrip.addSample(now, sample)
		target.sampledAt = now
	}
}
