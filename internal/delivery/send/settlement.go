package send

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
	// maxFinalRequests is the number of unanswered cancel requests, after Limits.Retention, that end a settlement.
	maxFinalRequests = 3
	// maxSelectiveRequests bounds the selective cancel requests that follow one answer.
	maxSelectiveRequests = 8
)

// settlement is the state of a conversation's cancel requests, which settle unknown outcomes.
type settlement struct {
	dueAt, sentAt     clock.Instant // of the next and the latest request
	requestCount      uint32        // since the last answer
	finalRequestCount uint8         // of those, the ones for a message that isPastRetention
	ticket            flow.Ticket
	isInFlight        bool
}

func (c *conversation) searchUnsettled(sequence protocol.Sequence) (index int, found bool) {
	return slices.BinarySearchFunc(c.unsettled, sequence, func(failed *outgoing, target protocol.Sequence) int {
		return failed.Sequence().Compare(target)
	})
}

// stopSettling removes a failed message from its conversation, if it has one.
func (o *outbox) stopSettling(failed *outgoing) {
	c := failed.conversation
	if c == nil {
		return
	}
	if index, _ := c.searchUnsettled(failed.Sequence()); index == 0 {
		c.unsettled[0], c.unsettled = nil, c.unsettled[1:]
	} else {
		c.unsettled = slices.Delete(c.unsettled, index, index+1)
	}
	c.floor.removeOrigin(failed)
	failed.conversation = nil
	c.settlement.isInFlight = c.settlement.isInFlight && len(c.unsettled) > 0
	o.unsettledCount--
	o.scheduler.markReady(c)
}

// computeCancelInterval returns a quarter of age, the time since the failure. A relay with many
// destinations spaces its requests as it does its probes, but at most triples that time.
func computeCancelInterval(age time.Duration, destinationCount int) time.Duration {
	return max(min(age/4, maxCancelInterval), min(2*age, time.Duration(destinationCount)*flow.ProbeSpacing))
}

// advanceSettlements makes the cancel requests for returned due, whose pauses can exceed the time for which it stays.
func (s *scheduler) advanceSettlements(now clock.Instant, returned *flow.Destination) {
	for f := range returned.ListFlows() {
		if c := s.findByCorrelationID(f.CorrelationID()); len(c.unsettled) > 0 && !c.unsettled[0].isPastRetention {
			c.settlement.dueAt = min(c.settlement.dueAt, max(now, c.settlement.sentAt.Add(minCancelInterval)))
			s.markReady(c)
		}
	}
}

// sendSelectiveCancels settles the messages behind a pending one that has just been deferred. Each deferral
// repeats the requests, so they have no timeout, which would count against a recipient of an earlier version.
func (d *dispatcher) sendSelectiveCancels(now clock.Instant, c *conversation) {
	blocked := c.unsettled[c.countCancellable():]
	for batch := range slices.Chunk(blocked[:min(len(blocked), maxSelectiveRequests*protocol.MaxCancels)], protocol.MaxCancels) {
		if d.transmitter.transmitCancels(now, c, protocol.KindSelectiveCancel, batch) != sendStarted {
			return
		}
	}
}

// settleBehindBlockedMessage handles an oldest message that cannot be transmitted, which with auto-retry can last for days.
func (d *dispatcher) settleBehindBlockedMessage(now clock.Instant, c *conversation) {
	d.outbox.expireOutbox(now)
	if len(c.unsettled) == 0 || c.countCancellable() > 0 {
		return
	}
	d.outbox.abandonSettlements(now, c, len(c.unsettled))
	if len(c.unsettled) > 0 && c.unsettled[0].isPastRetention && c.settlement.dueAt <= now {
		c.settlement.dueAt = now.Add(d.Limits.ProbeInterval.Duration << c.settlement.finalRequestCount)
		c.settlement.finalRequestCount++
	}
	d.sendSelectiveCancels(now, c)
}

// abandonSettlements forgets those of the first maxCount messages whose final cancel requests had no answer. Time alone ends no
// settlement: the recipient may have returned since the latest request, or a pending message may have prevented any.
func (o *outbox) abandonSettlements(now clock.Instant, c *conversation, maxCount int) {
	if c.settlement.finalRequestCount < maxFinalRequests {
		return
	}
	c.settlement.finalRequestCount = 0
	for ; maxCount > 0 && c.unsettled[0].isPastRetention; maxCount-- {
		abandoned := c.unsettled[0]
		if o.abandonSettlement(now, abandoned); !o.hasLastingSibling(now, abandoned) {
			o.expireFailures(now, abandoned)
		}
	}
}

// abandonSettlement reports that the outcome of an unsettled message stays unknown.
func (o *outbox) abandonSettlement(now clock.Instant, abandoned *outgoing) {
	o.appendOutcome(now, abandoned.conversation, abandoned, record.TypeSettled, record.OutcomeUnknown, record.ReasonForgotten)
	o.Counters.Abandoned.Increment()
	o.stopSettling(abandoned)
}

// settleMessage handles an answer for a message that is no longer pending.
func (o *outbox) settleMessage(now clock.Instant, c *conversation, answer *protocol.Answer) {
	index, found := c.searchUnsettled(answer.Sequence)
	if !found || c.unsettled[index].ID() != answer.ID || !answer.Verdict.IsFinal() {
		o.Counters.StaleAnswers.Increment()
		return
	}
	settled := c.unsettled[index]
	feedback := flow.Answer{SentAt: now}
	if index == 0 && c.settlement.requestCount > 0 {
		feedback = flow.Answer{SentAt: c.settlement.sentAt}
		c.destination.path.recordAnswer(now, settled.variation, feedback.SentAt, &o.Counters)
	}
	o.stopSettling(settled)
	o.scheduler.markResponsive(now, c, &c.settlement.ticket, feedback)
	c.settlement = settlement{dueAt: now}
	o.scheduler.restartRetryTimer(now, c)
	outcome, reason := record.OutcomeUnknown, record.ReasonNone
	switch answer.Verdict {
	case protocol.VerdictForgotten:
		reason = record.ReasonForgotten // so it is final, although it stays unknown
		o.Counters.Abandoned.Increment()
	case protocol.VerdictLost:
		reason = record.ReasonLost
		o.Counters.Abandoned.Increment()
	case protocol.VerdictDelivered:
		outcome = record.OutcomeYes
	default:
		outcome = record.OutcomeNo
	}
	o.appendOutcome(now, c, settled, record.TypeSettled, outcome, reason)
	o.events.Commits.SetFailureReason(settled.Reason())
	o.Counters.Settled.Increment()
}
