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

func (l *lossHandler) absorbSent(now clock.Instant, sender *account, late *record.Event) {
	saved, found, _ := l.outbox.findSaved(sender, late.ID) // after a read error, a second notice is harmless
	known, hasLaterDeadline := l.outbox.findMessage(sender, late.ID), late.GetAnnouncedDeadline() > saved.Deadline
	switch {
	case !found:
		l.failLateSend(now, sender, late)
	case known == nil && saved.ID == late.ID && saved.Attempts != history.StatusDropped: // delivered
	case known == nil || known.Lineage != late.Lineage:
		l.appendFinalNotice(now, sender, late)
	case known.Sequence == late.Sequence:
	case known.isPending():
		if hasLaterDeadline && l.outbox.raiseAnnouncedDeadline(now, known, late.GetAnnouncedDeadline()) != nil {
			l.appendFinalNotice(now, sender, late)
		}
		known.mayHaveArrived, known.MayRepeatLostSend = true, true
	case hasLaterDeadline || known.Sequence.Less(late.Sequence):
		mergeFailedSend(late, known)
		l.failLateSend(now, sender, late)
	}
}

// failLateSend retains late in place of any message with its ID, as unknown and to be settled.
func (l *lossHandler) failLateSend(now clock.Instant, sender *account, late *record.Event) {
	late.Roles, late.Outcome, late.Reason = record.RoleState, record.OutcomeUnknown, record.ReasonDataLoss
	failed := l.outbox.createMessage(sender, late, l.events.appendEvent(now, sender, late, 0, nil))
	l.outbox.retainMessage(failed)
	l.outbox.reportFailure(now, l.scheduler.openConversation(sender, late.Peer), failed)
	l.counters.lateRecords.Increment()
}

// mergeFailedSend makes late stand for known too, as a retry does for the earlier sends.
func mergeFailedSend(late *record.Event, known *outgoing) {
	late.Sequence.RaiseTo(known.Sequence)
	late.SetDeadlines(late.Deadline, max(late.GetAnnouncedDeadline(), known.announcedDeadline))
	if known.outcome == record.OutcomeUnknown && known.Origin.Less(late.Origin) {
		late.Origin, late.SavedAt, late.RecipientKey = known.Origin, known.SavedAt, known.RecipientKey
	}
}

// appendFinalNotice reports a late send that cannot be retained, because its idempotency key is in use.
func (l *lossHandler) appendFinalNotice(now clock.Instant, sender *account, late *record.Event) {
	l.events.appendEvent(now, sender, &record.Event{
		Roles: record.RoleMailbox, Type: record.TypeFailed, Outcome: record.OutcomeUnknown, Reason: record.ReasonForgotten,
		Stamp: l.events.allocateSequence(sender), Descriptor: late.Descriptor, Peer: late.Peer, Epoch: late.Epoch, Deadline: late.GetAnnouncedDeadline(),
	}, 0, nil)
	l.counters.lateRecords.Increment()
}

// raiseAnnouncedDeadline has the outcome of pending, which is still attempted, name the deadline of a later send.
func (o *outbox) raiseAnnouncedDeadline(now clock.Instant, pending *outgoing, deadline int64) error {
	snapshots := snapshotter{environment: o.environment, events: o.events}
	err := snapshots.emitMessage(now, pending, func(restated *record.Record) {
		restated.Event.SetDeadlines(restated.Event.Deadline, deadline)
		o.relocateMessage(pending, o.events.appendRecord(now, restated, true))
	})
	if err != nil {
		return err
	}
	if pending.announcedDeadline = deadline; pending.isOverdue {
		o.appendOutcome(now, pending.conversation, pending, record.TypeFailed)
	}
	return nil
}

func (l *lossHandler) absorbCancellation(now clock.Instant, sender *account, late *record.Event) {
	known := l.outbox.findMessage(sender, late.ID)
	// Two homes' clocks can differ, so both orders must agree.
	if known != nil && known.isPending() && !late.Sequence.Less(known.Sequence) && known.announcedDeadline <= late.GetAnnouncedDeadline() {
		l.outbox.cancelMessage(now, known)
	}
}
