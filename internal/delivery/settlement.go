package delivery

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

const (
	minCancelInterval = time.Second
	maxCancelInterval = 5 * time.Minute
)

// settlement is the state of a conversation's cancel requests, which settle unknown outcomes.
type settlement struct {
	dueAt, sentAt clock.Instant // of the next and the latest request
	requestCount  uint32        // since the last answer
	ticket        flow.Ticket
	isInFlight    bool
}

func (c *conversation) searchUnsettled(sequence protocol.Sequence) (index int, found bool) {
	return slices.BinarySearchFunc(c.unsettled, sequence, func(failed *outgoing, target protocol.Sequence) int {
		return failed.Sequence.Compare(target)
	})
}

// stopSettling removes a failed message from its conversation, if it has one.
func (e *Engine) stopSettling(failed *outgoing) {
	c := failed.conversation
	if c == nil {
		return
	}
	if index, _ := c.searchUnsettled(failed.Sequence); index == 0 {
		c.unsettled[0], c.unsettled = nil, c.unsettled[1:]
	} else {
		c.unsettled = slices.Delete(c.unsettled, index, index+1)
	}
	failed.conversation = nil
	c.settlement.isInFlight = c.settlement.isInFlight && len(c.unsettled) > 0
	e.outbox.unsettledCount--
	e.scheduler.markReady(c)
}

// sendCancels asks the recipient, in the active epoch, to settle the oldest unknown outcomes.
func (e *Engine) sendCancels(now clock.Instant, c *conversation, grant flow.Grant) {
	e.expireOutbox(now)
	if len(c.unsettled) == 0 {
		return
	}
	result := e.transmitCancels(now, c)
	if result == sendAwaited {
		return
	}
	age := e.limits.Retention.Duration - c.unsettled[0].expiresAt.Sub(now)
	interval := computeCancelInterval(age, len(e.scheduler.destinations))
	c.settlement.dueAt = now.Add(minCancelInterval + e.flow.AddJitter(interval)).RoundUp(time.Second)
	if result != sendBlocked {
		c.settlement.sentAt, c.settlement.isInFlight = now, true
		c.settlement.requestCount++
		e.flow.Release(now, &c.flow, &c.settlement.ticket)
		c.settlement.ticket = e.recordRequest(now, c, grant, chargeOverhead, result)
	}
}

// computeCancelInterval returns a quarter of age, the time since the failure. A relay with many
// destinations spaces its requests as it does its probes, but at most triples that time.
func computeCancelInterval(age time.Duration, destinationCount int) time.Duration {
	return max(min(age/4, maxCancelInterval), min(2*age, time.Duration(destinationCount)*flow.ProbeSpacing))
}

func (e *Engine) transmitCancels(now clock.Instant, c *conversation) sendResult {
	if result := e.openChannel(now, c, e.epochs.active); result != sendStarted {
		return result
	}
	cancels := make([]protocol.Descriptor, min(len(c.unsettled), protocol.MaxCancels))
	for index := range cancels {
		// A restart can activate an older epoch for a while, in which the recipient rejects the request.
		cancels[index] = c.unsettled[index].Descriptor
		if cancels[index].SavedAt.Epoch > e.epochs.active.Number {
			return sendBlocked
		}
	}
	e.counters.cancels.Increment()
	if c.channel.local != nil {
		e.receiveCancels(now, &source{recipient: c.channel.local, sender: c.sender.id, route: replyRoute{local: c}}, cancels)
		return sendStarted
	}
	e.buffers.plaintext = protocol.AppendCancels(e.buffers.plaintext[:0], cancels)
	if !e.sendRequest(now, c, e.epochs.active, c.unsettled[0], c.settlement.requestCount > 0) {
		return sendRejected
	}
	return sendStarted
}

// settleMessage handles an answer for a message that is no longer pending.
func (e *Engine) settleMessage(now clock.Instant, c *conversation, answer *protocol.Answer) {
	index, found := c.searchUnsettled(answer.Sequence)
	if !found || c.unsettled[index].ID != answer.ID || !answer.Verdict.IsFinal() {
		e.counters.staleAnswers.Increment()
		return
	}
	settled := c.unsettled[index]
	feedback := flow.Answer{SentAt: now}
	if index == 0 && c.settlement.requestCount > 0 {
		feedback = flow.Answer{SentAt: c.settlement.sentAt}
		c.destination.path.recordAnswer(now, settled.variation, feedback.SentAt, &e.counters)
	}
	e.stopSettling(settled)
	e.markResponsive(now, c, &c.settlement.ticket, feedback)
	c.settlement = settlement{dueAt: now}
	e.restartRetryTimer(now, c)
	switch answer.Verdict {
	case protocol.VerdictForgotten:
		settled.reason = record.ReasonForgotten // so it is final, although it stays unknown
		e.counters.abandoned.Increment()
	case protocol.VerdictLost:
		settled.reason = record.ReasonLost
		e.counters.abandoned.Increment()
	case protocol.VerdictDelivered:
		settled.outcome = record.OutcomeYes
	default:
		settled.outcome = record.OutcomeNo
	}
	e.appendOutcome(now, c, settled, record.TypeSettled)
	e.counters.settled.Increment()
}
