package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// A late tail or a former home can have a send whose idempotency key this log knows from another send. Clients order a
// message's sends by deadline, so the outcome must name the latest one, and hold for all that may have arrived.

func isReceipt(event *record.Event) bool {
	return event.Type == record.TypeDelivered || event.Type == record.TypeSettled && event.Outcome == record.OutcomeYes
}

func isCancellation(event *record.Event) bool {
	return event.Type == record.TypeFailed && event.Reason == record.ReasonCancelled
}

func (l *Salvager) mergeSent(now clock.Instant, sender *account, late *record.Event) {
	saved, found, _ := l.outbox.findSaved(sender, late.ID) // after a read error, a second notice is harmless
	known, hasLaterDeadline := l.findMessage(sender, late.ID), late.GetAnnouncedDeadline() > saved.Deadline
	switch {
	case !found:
		l.failLateSend(now, sender, late)
	case known == nil && saved.ID == late.ID && saved.Attempts != history.StatusDropped: // delivered
	case known == nil || known.Descriptor().Lineage != late.Lineage:
		l.appendFinalNotice(now, sender, late)
	case known.Sequence() == late.Sequence:
	case known.IsPending():
		known.mayHaveArrived = true
		if l.outbox.restateMessage(now, known, max(known.AnnouncedDeadline(), late.GetAnnouncedDeadline()), true) != nil {
			l.appendFinalNotice(now, sender, late)
		}
	case hasLaterDeadline || known.Sequence().Less(late.Sequence):
		mergeFailedSend(late, known)
		l.failLateSend(now, sender, late)
	}
}

// failLateSend retains late in place of any message with its ID, as unknown and to be settled.
func (l *Salvager) failLateSend(now clock.Instant, sender *account, late *record.Event) {
	late.Roles, late.Outcome, late.Reason = record.RoleState, record.OutcomeUnknown, record.ReasonDataLoss
	_, effect := l.events.appendEvent(now, sender, late, nil)
	l.outbox.reportFailure(now, l.scheduler.openConversation(sender, late.Peer), initializeMessage(effect.Message), late.Outcome, late.Reason)
	l.counters.lateRecords.Increment()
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
func (l *Salvager) appendFinalNotice(now clock.Instant, sender *account, late *record.Event) {
	l.events.appendEvent(now, sender, &record.Event{
		Roles: record.RoleMailbox, Type: record.TypeFailed, Outcome: record.OutcomeUnknown, Reason: record.ReasonForgotten,
		Stamp: l.events.allocateSequence(sender), Descriptor: late.Descriptor, Peer: late.Peer, Epoch: late.Epoch, Deadline: late.GetAnnouncedDeadline(),
	}, nil)
	l.counters.lateRecords.Increment()
}

// restateMessage makes pending, which is still attempted, stand for a later send too. Its outcome then names
// announcedDeadline. If mayRepeatLostSend, its attempts say so from then on.
func (o *outbox) restateMessage(now clock.Instant, pending *outgoing, announcedDeadline int64, mayRepeatLostSend bool) error {
	isRaised, snapshots := announcedDeadline > pending.AnnouncedDeadline(), snapshotter{environment: o.environment, events: o.events}
	err := snapshots.emitMessage(now, pending, func(restated *record.Record) {
		restated.Event.SetDeadlines(restated.Event.Deadline, announcedDeadline)
		restated.Event.MayRepeatLostSend = restated.Event.MayRepeatLostSend || mayRepeatLostSend
		o.events.appendRecord(now, restated, true)
	})
	if err == nil && isRaised && pending.IsOverdue() {
		o.appendOutcome(now, pending.conversation, pending, record.TypeFailed, record.OutcomePending, pending.Reason())
	}
	return err
}

func (l *Salvager) mergeCancellation(now clock.Instant, sender *account, late *record.Event) {
	known := l.findMessage(sender, late.ID)
	// Two homes' clocks can differ, so both orders must agree.
	if known != nil && known.IsPending() && !late.Sequence.Less(known.Sequence()) && known.AnnouncedDeadline() <= late.GetAnnouncedDeadline() {
		l.outbox.cancelMessage(now, known)
	}
}
