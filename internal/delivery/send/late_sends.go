package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A late tail or a former home can have a send whose idempotency key this log knows from another send. Clients order a
// message's sends by deadline, so the outcome must name the latest one, and hold for all that may have arrived.

// MergeSent takes a late pending send.
func (s *Sender) MergeSent(now clock.Instant, sender *core.Account, late *record.Event) {
	saved, found, _ := s.outbox.findSaved(sender, late.ID) // after a read error, a second notice is harmless
	known, hasLaterDeadline := s.outbox.findMessage(sender, late.ID), late.GetAnnouncedDeadline() > saved.Deadline
	switch {
	case !found:
		s.failLateSend(now, sender, late)
	case known == nil && saved.ID == late.ID && saved.Attempts != history.StatusDropped: // delivered
	case known == nil || known.Descriptor().Lineage != late.Lineage:
		s.appendFinalNotice(now, sender, late)
	case known.Sequence() == late.Sequence:
	case known.IsPending():
		known.mayHaveArrived = true
		if s.outbox.restateMessage(now, known, max(known.AnnouncedDeadline(), late.GetAnnouncedDeadline()), true) != nil {
			s.appendFinalNotice(now, sender, late)
		}
	case hasLaterDeadline || known.Sequence().Less(late.Sequence):
		mergeFailedSend(late, known)
		s.failLateSend(now, sender, late)
	}
}

// failLateSend retains late in place of any message with its ID, as unknown and to be settled.
func (s *Sender) failLateSend(now clock.Instant, sender *core.Account, late *record.Event) {
	late.Roles, late.Outcome, late.Reason = record.RoleState, record.OutcomeUnknown, record.ReasonDataLoss
	s.State.FillDeliveredSet(&sender.Account, late)
	_, effect := s.events.AppendEvent(now, sender, late, 0)
	s.outbox.reportFailure(now, s.scheduler.openConversation(sender, late.Peer), initializeMessage(effect.Message), late.Outcome, late.Reason)
	s.Counters.LateRecords.Increment()
}

// mergeFailedSend makes late stand for known too, as a retry does for the earlier sends.
func mergeFailedSend(late *record.Event, known *outgoing) {
	late.Sequence.RaiseTo(known.Sequence())
	late.SetDeadlines(late.Deadline, max(late.GetAnnouncedDeadline(), known.AnnouncedDeadline()))
	if known.Outcome() == record.OutcomeUnknown && known.Origin().Less(late.Origin) {
		late.Origin, late.SavedAt, late.RecipientKey = known.Origin(), known.describe().SavedAt, known.Descriptor().RecipientKey
	}
}

// appendFinalNotice reports a late send that cannot be retained, because its idempotency key is in use.
func (s *Sender) appendFinalNotice(now clock.Instant, sender *core.Account, late *record.Event) {
	s.events.AppendEvent(now, sender, &record.Event{
		Roles: record.RoleMailbox, Type: record.TypeFailed, Outcome: record.OutcomeUnknown, Reason: record.ReasonForgotten,
		Stamp: s.events.AllocateSequence(sender), Descriptor: late.Descriptor, Peer: late.Peer, Epoch: late.Epoch, Deadline: late.GetAnnouncedDeadline(),
	}, 0)
	s.Counters.LateRecords.Increment()
}

// restateMessage makes pending, which is still attempted, stand for a later send too. Its outcome then names
// announcedDeadline. If mayRepeatLostSend, its attempts say so from then on.
func (o *outbox) restateMessage(now clock.Instant, pending *outgoing, announcedDeadline int64, mayRepeatLostSend bool) error {
	isRaised := announcedDeadline > pending.AnnouncedDeadline()
	err := o.emitMessage(now, pending, func(restated *record.Record) {
		restated.Event.SetDeadlines(restated.Event.Deadline, announcedDeadline)
		restated.Event.MayRepeatLostSend = restated.Event.MayRepeatLostSend || mayRepeatLostSend
		o.events.AppendRecord(now, restated, true)
	})
	if err == nil && isRaised && pending.IsOverdue() {
		o.appendOutcome(now, pending.conversation, pending, record.TypeFailed, record.OutcomePending, pending.Reason())
	}
	return err
}

// MergeCancellation takes the late cancellation of a send.
func (s *Sender) MergeCancellation(now clock.Instant, sender *core.Account, late *record.Event) {
	known := s.outbox.findMessage(sender, late.ID)
	// Two homes' clocks can differ, so both orders must agree.
	if known != nil && known.IsPending() && !late.Sequence.Less(known.Sequence()) && known.AnnouncedDeadline() <= late.GetAnnouncedDeadline() {
		s.outbox.abortMessage(now, known, record.ReasonCancelled)
	}
}

// WithdrawDenials makes the status of each of owner's messages that did not arrive unknown: a missing record may be its retry.
func (s *Sender) WithdrawDenials(now clock.Instant, owner *core.Account) {
	for _, failed := range s.outbox.listOwnMessages(owner) {
		if failed.Outcome() == record.OutcomeNo {
			event := record.Event{Roles: record.RoleState, Type: record.TypeSettled, Outcome: record.OutcomeUnknown, Reason: record.ReasonLost, Descriptor: failed.describe()}
			s.events.AppendEvent(now, owner, &event, 0)
		}
	}
}

// MergeReceipt settles the failed message that a late receipt names.
func (s *Sender) MergeReceipt(now clock.Instant, sender *core.Account, id message.ID) {
	if failed := s.outbox.findMessage(sender, id); failed != nil && failed.conversation != nil {
		s.outbox.settleMessage(now, failed.conversation, &protocol.Answer{ID: id, Sequence: failed.Sequence(), Verdict: protocol.VerdictDelivered})
	}
}

// DeleteSends ends and forgets those of owner's pending and failed messages whose Origin satisfies isDeleted. The caller
// removes their outcomes from the mailbox, including those that this call appends.
func (s *Sender) DeleteSends(now clock.Instant, owner *core.Account, isDeleted func(origin protocol.Sequence) bool) {
	for _, deleted := range s.outbox.listOwnMessages(owner) {
		if !isDeleted(deleted.Origin()) {
			continue
		}
		if deleted.IsPending() {
			s.outbox.abortMessage(now, deleted, record.ReasonCancelled)
		}
		if deleted.IsRetained() {
			s.outbox.stopSettling(deleted)
			s.outbox.appendExpiry(now, deleted)
		}
	}
}
