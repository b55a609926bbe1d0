package send

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// An account that leaves this log keeps its messages here until it is discarded, but they are no longer attempted.

// FlushSubmissions saves the queued submissions of sender, which is about to leave.
func (s *Sender) FlushSubmissions(now clock.Instant, sender *core.Account) {
	s.submitter.flushSubmissions(now, sender)
}

// UnbindAccount unbinds the untransmitted messages of sender, so that an export does not count them as transmitted.
func (s *Sender) UnbindAccount(now clock.Instant, sender *core.Account) {
	s.dispatcher.transmitter.unbindUntransmitted(now, s.outbox.listOwnMessages(sender))
}

// SuspendAccount stops the attempts of all of sender's messages.
func (s *Sender) SuspendAccount(sender *core.Account) {
	for _, retained := range s.outbox.listOwnMessages(sender) {
		s.outbox.suspendMessage(retained)
	}
}

// DescribeMessage returns the descriptor that the requests about retained carry.
func DescribeMessage(retained *state.Message) protocol.Descriptor {
	return toOutgoing(retained).describe()
}

// GetNoticeTimes returns the deadline of retained and, if it is pending, when its next failure notice is due.
func GetNoticeTimes(retained *state.Message) (deadline time.Time, expiresAt clock.Instant) {
	timed := toOutgoing(retained)
	return time.UnixMicro(timed.deadline), timed.expiresAt
}

// AppendTransitNotice gives a pending message of an exported account a failure notice that changes no state, and returns its stamp.
func (s *Sender) AppendTransitNotice(now clock.Instant, durable *state.Message) protocol.Sequence {
	pending := toOutgoing(durable)
	event := record.Event{
		Roles: record.RoleMailbox, Type: record.TypeFailed, Outcome: record.OutcomeUnknown, Reason: record.ReasonNoAnswer,
		Stamp: s.events.AllocateSequence(pending.sender), Descriptor: pending.describe(), Peer: pending.Recipient(),
		PeerHandle: s.outbox.findRecipientHandle(pending), Epoch: pending.Epoch(), Attempts: pending.attempts,
	}
	event.SetDeadlines(s.outbox.restateDeadline(now, pending), pending.AnnouncedDeadline())
	if pending.outlastsNotice() {
		event.Roles |= record.RoleOverdue
	}
	s.events.AppendEvent(now, pending.sender, &event, 0)
	s.events.Commits.SetNoticeDeadline(now.Add(s.Limits.GetNoticeMargin() / 4))
	return event.Stamp
}
