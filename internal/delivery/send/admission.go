package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// admitMessage returns an error if the relay cannot take one more message from sender to recipient.
func (s *submitter) admitMessage(now clock.Instant, sender *core.Account, recipient identity.AccountID, size int, hasAutoRetry bool) (isInSecondShare bool, err error) {
	if refusal := s.admission.CheckAdmission(now); refusal != nil {
		s.Counters.RefusedNotReady.Increment()
		return false, refusal
	}
	if err := s.checkRestriction(now, sender); err != nil {
		return false, err
	}
	if isInSecondShare, err = s.storage.CheckStorage(now, sender, recipient, size, hasAutoRetry); err != nil {
		return false, err
	}
	if err := s.checkQueues(now, sender, recipient); err != nil {
		return false, err
	}
	sender.ChargeSendBudget(now)
	return isInSecondShare, nil
}

// findPairState returns the recipient's destination and conversation, of which either may be nil, and
// whether the recipient does not take the sender's messages at present.
func (s *scheduler) findPairState(sender *core.Account, recipient identity.AccountID) (target *destination, c *conversation, isStalled bool) {
	if target = s.destinations.Get(recipient); target == nil {
		return nil, nil, false
	}
	if c = s.findConversation(sender, target); c == nil {
		return target, nil, !target.isOpen()
	}
	return target, c, c.isStalled()
}

var queueRefusals = [admission.CauseCount]*message.Refusal{
	admission.CauseDestinationFull: refuseOverloaded("too many messages are waiting for this recipient"),
	admission.CauseWaitingFull:     refuseOverloaded("too many messages are waiting for unreachable recipients"),
	admission.CausePendingFull:     refuseOverloaded("the relay's send queue is full"),
	admission.CauseActiveFull:      refuseOverloaded("this account's or recipient's share of the relay's send queue is full"),
	admission.CauseSlowDestination: refuseOverloaded("messages for this recipient are sent faster than it receives them"),
	admission.CauseOverload:        refuseOverloaded("messages are sent faster than the relay delivers them"),
	admission.CauseCongestion:      refuseOverloaded("the relay's links are congested"),
}

func refuseOverloaded(detail string) *message.Refusal {
	return message.RefuseTemporarily(message.CodeOverloaded, "%s", detail)
}

// checkQueues applies the limits on pending messages.
func (s *submitter) checkQueues(now clock.Instant, sender *core.Account, recipient identity.AccountID) error {
	var empty admission.Queue
	request := admission.Request{
		Queues:         admission.Queues{Sender: &getSenderState(sender).pending, Destination: &empty, Pair: &empty},
		NeedsAgreement: func() bool { return s.needsAgreement(sender, recipient) },
		Congestion:     s.Load.GetLinkCongestion(now), CommitWait: s.Load.GetCommitWait(now),
	}
	if target, c, isStalled := s.scheduler.findPairState(sender, recipient); target != nil {
		request.Destination, request.IsStalled = &target.pending, isStalled
		if c != nil {
			request.Pair = &c.pending
		}
	}
	controller := s.scheduler.admission
	controller.SetAccountCount(s.State.HostedCount())
	cause := controller.Check(now, &request)
	if cause == admission.CauseNone {
		return nil
	}
	controller.RecordRefusal(now, cause)
	s.Counters.RefusedByQueues[cause].Increment()
	return queueRefusals[cause]
}

// needsAgreement reports whether a message in the active epoch would start a key agreement.
func (s *submitter) needsAgreement(sender *core.Account, recipient identity.AccountID) bool {
	active := s.Epochs.Active
	index, isListed := active.Snapshot.FindID(recipient)
	if !isListed || s.FindAccount(recipient).IsServed() {
		return false
	}
	pair := sealing.Pair{Local: sender.Locate(active).Key, Remote: active.Snapshot.PublicKey(index)}
	return pair.Local != nil && !s.keyring.HasKey(pair)
}

var errSuspended = message.Refuse(message.CodeForbidden, "the relay's operator has suspended this account: it can read and export, but not send")

// checkRestriction returns why the operator lets sender send nothing at present, or nil.
func (s *submitter) checkRestriction(now clock.Instant, sender *core.Account) error {
	switch policy := sender.Policy(); {
	case policy.IsSuspended:
		s.Counters.RefusedRestricted.Increment()
		return errSuspended
	case policy.MessagesPerHour > 0 && sender.GetSendBudget().Available(now) < 1:
		s.Counters.RefusedRestricted.Increment()
		refusal := message.Refuse(message.CodeOverloaded, "the relay's operator limits this account to %d messages an hour", policy.MessagesPerHour)
		refusal.RetryAfter = sender.GetSendBudget().ReadyAt(1).Sub(now)
		return refusal
	}
	return nil
}
