package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// admitMessage returns an error if the relay cannot take one more message from sender to recipient.
func (s *submitter) admitMessage(now clock.Instant, sender *account, recipient identity.AccountID, size int, hasAutoRetry bool) (isInSecondShare bool, err error) {
	if refusal := s.admission.CheckAdmission(now); refusal != nil {
		s.counters.refusedNotReady.Increment()
		return false, refusal
	}
	if err := s.checkRestriction(now, sender); err != nil {
		return false, err
	}
	if isInSecondShare, err = s.checkStorage(now, sender, recipient, size, hasAutoRetry); err != nil {
		return false, err
	}
	if err := s.checkQueues(now, sender, recipient); err != nil {
		return false, err
	}
	sender.chargeSendBudget(now)
	return isInSecondShare, nil
}

// findPairState returns the recipient's destination and conversation, of which either may be nil, and
// whether the recipient does not take the sender's messages at present.
func (s *scheduler) findPairState(sender *account, recipient identity.AccountID) (target *destination, c *conversation, isStalled bool) {
	if target = s.destinations.Get(recipient); target == nil {
		return nil, nil, false
	}
	if c = s.findConversation(sender, target); c == nil {
		return target, nil, !target.isOpen()
	}
	return target, c, c.isStalled()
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
	return message.RefuseTemporarily(message.CodeOverloaded, "%s", detail)
}

// checkQueues applies the limits on pending messages.
func (s *submitter) checkQueues(now clock.Instant, sender *account, recipient identity.AccountID) error {
	var empty admission.Queue
	request := admission.Request{
		Queues:         admission.Queues{Sender: &sender.getVolatile().sending.pending, Destination: &empty, Pair: &empty},
		NeedsAgreement: func() bool { return s.needsAgreement(sender, recipient) },
		Congestion:     s.scheduler.getCongestion(now), CommitWait: s.measureCommitWait(now),
	}
	if target, c, isStalled := s.scheduler.findPairState(sender, recipient); target != nil {
		request.Destination, request.IsStalled = &target.pending, isStalled
		if c != nil {
			request.Pair = &c.pending
		}
	}
	controller := s.scheduler.admission
	controller.SetAccountCount(s.state.HostedCount())
	cause := controller.Check(now, &request)
	if cause == admission.CauseNone {
		return nil
	}
	controller.RecordRefusal(now, cause)
	s.counters.refusedByQueues[cause].Increment()
	return queueRefusals[cause].err
}

// needsAgreement reports whether a message in the active epoch would start a key agreement.
func (s *submitter) needsAgreement(sender *account, recipient identity.AccountID) bool {
	active := s.epochs.active
	index, isListed := active.Snapshot.FindID(recipient)
	if !isListed || s.findAccount(recipient).isServed() {
		return false
	}
	pair := sealing.Pair{Local: sender.locate(active).key, Remote: active.Snapshot.PublicKey(index)}
	return pair.Local != nil && !s.keyring.HasKey(pair)
}

// measureCommitWait returns how long the oldest client has waited for its write to be committed.
func (s *submitter) measureCommitWait(now clock.Instant) time.Duration {
	completions := &s.events.commits.completions
	if completions.Len() == 0 {
		return 0
	}
	return s.limits.CommitTimeout.Duration - completions.Front().expiresAt.Sub(now)
}
