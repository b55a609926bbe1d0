package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// admitMessage returns why the relay cannot take one more message from sender to recipient, or nil.
func (s *submitter) admitMessage(now clock.Instant, sender *account, recipient identity.AccountID, hasAutoRetry bool) error {
	if refusal := s.checkAdmission(now); refusal != nil {
		s.counters.refusedNotReady.Increment()
		return refusal
	}
	if err := s.checkRestriction(now, sender); err != nil {
		return err
	}
	if err := s.checkStorage(now, sender, hasAutoRetry); err != nil {
		return err
	}
	if err := s.scheduler.checkQueues(now, sender, recipient); err != nil {
		return err
	}
	sender.state.chargeSendBudget(now)
	return nil
}

// queueRefusals has the counter's name and the error for each admission.Cause.
var queueRefusals = [admission.CauseCount]struct {
	name string
	err  *message.Refusal
}{
	admission.CauseDestinationFull: {"destination_queue", refuseOverloaded("too many messages are waiting for this recipient")},
	admission.CauseWaitingFull:     {"waiting_messages", refuseOverloaded("too many messages are waiting for unreachable recipients")},
	admission.CausePendingFull:     {"pending_messages", refuseOverloaded("the relay's send queue is full")},
	admission.CauseActiveFull:      {"active_messages", refuseOverloaded("this account's or recipient's share of the relay's send queue is full")},
	admission.CauseSlowDestination: {"slow_destination", refuseOverloaded("messages for this recipient are sent faster than it receives them")},
	admission.CauseOverload:        {"overload", refuseOverloaded("messages are sent faster than the relay delivers them")},
	admission.CauseCongestion:      {"congestion", refuseOverloaded("the relay's links are congested")},
}

func refuseOverloaded(detail string) *message.Refusal {
	return refuseTemporarily(message.CodeOverloaded, "%s", detail)
}

// checkQueues applies the limits on pending messages.
func (s *scheduler) checkQueues(now clock.Instant, sender *account, recipient identity.AccountID) error {
	var empty admission.Queue
	queues, isStalled := admission.Queues{Sender: &sender.state.sending.pending, Destination: &empty, Pair: &empty}, false
	if target := s.destinations[recipient]; target != nil {
		queues.Destination, isStalled = &target.pending, !target.isOpen()
		if c := s.findConversation(sender, target); c != nil {
			queues.Pair, isStalled = &c.pending, c.isStalled()
		}
	}
	s.admission.SetAccountCount(s.accounts.hostedCount)
	cause := s.admission.Check(now, queues, isStalled, s.getCongestion(now))
	if cause == admission.CauseNone {
		return nil
	}
	s.counters.refusedByQueues[cause].Increment()
	return queueRefusals[cause].err
}
