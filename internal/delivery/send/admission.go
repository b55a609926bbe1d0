package send

import (
	"errors"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// ErrOwnShare is the result of Storage.CheckStorage if only the sender's retained messages leave no space.
var ErrOwnShare = refuseOverloaded("this account's recent and undelivered messages fill its share of the relay's storage")

var errListShare = refuseOverloaded("this account's undelivered messages fill the part of its share of the relay's storage that lists may use")

// admissionResult is the decision on one delivery of an admitted message.
type admissionResult uint8

const (
	admitted admissionResult = iota
	admittedToSecondShare
	// A stalled recipient must not stop a message to others, so a delivery beyond its limits is saved, and fails at once.
	refused
)

// admitMessage returns an error if the relay cannot take one more message of size bytes from sender. Otherwise it sets
// the admissionResult of each of deliveries, of which at least one is admitted. The caller charges the send budget once it takes the message.
func (s *submitter) admitMessage(now clock.Instant, sender *core.Account, deliveries []delivery, size int, hasAutoRetry bool) error {
	if refusal := s.admission.CheckAdmission(now); refusal != nil {
		s.Counters.RefusedNotReady.Increment()
		return refusal
	}
	if err := s.checkRestriction(now, sender, len(deliveries)); err != nil {
		return err
	}
	refusedCount, secondShareCount := 0, 0
	for index := range deliveries {
		added := &deliveries[index]
		var err error
		if added.admitted, err = s.admitDelivery(now, sender, added, size+(len(deliveries)-1)*state.ChargeOverhead, hasAutoRetry); err == nil {
			if added.admitted == admittedToSecondShare {
				secondShareCount++
			}
			continue
		}
		refusedCount++
		if _, _, isStalled := s.scheduler.findPairState(sender, added.recipient); !isStalled || isCausedByLoad(err) || refusedCount == len(deliveries) || !s.fitsRefusal(sender) {
			return err
		}
	}
	if len(deliveries) > 1 && secondShareCount > 0 && !s.outbox.secondShares.fitsList(sender, secondShareCount, size, hasAutoRetry) {
		s.Counters.RefusedStorage.Increment()
		return errListShare
	}
	return nil
}

func (s *submitter) admitDelivery(now clock.Instant, sender *core.Account, added *delivery, totalSize int, hasAutoRetry bool) (admissionResult, error) {
	isInSecondShare, err := s.storage.CheckStorage(now, sender, added.recipient, totalSize, hasAutoRetry)
	if failed := added.replaced; failed != nil && failed.refusedCharge == 0 && errors.Is(err, ErrOwnShare) { // a retry takes over its failure's space
		isInSecondShare, err = failed.secondShareCharge != 0, nil
	}
	if err != nil {
		return refused, err
	}
	if err := s.checkQueues(now, sender, added.recipient); err != nil {
		return refused, err
	}
	if isInSecondShare {
		return admittedToSecondShare, nil
	}
	return admitted, nil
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
	admission.CauseSlowDestination: refuseOverloaded("messages for this recipient or its relay are sent faster than it receives them"),
	admission.CauseOverload:        refuseOverloaded("messages are sent faster than the relay delivers them"),
	admission.CauseCongestion:      refuseOverloaded("the relay's links are congested"),
}

// isCausedByLoad reports whether a refusal ends with an overload, and not only once a stalled recipient returns.
func isCausedByLoad(refusal error) bool {
	return errors.Is(refusal, queueRefusals[admission.CauseSlowDestination]) || errors.Is(refusal, queueRefusals[admission.CauseCongestion])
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
	if home, isKnown := s.Shortcuts.FindHome(recipient); isKnown {
		request.CreditWait, request.LacksCredit = s.scheduler.flow.GetCreditWait(home), s.scheduler.flow.LacksCredit(now, home)
		request.ProjectedWait = s.scheduler.flow.ProjectCreditWait(home)
	}
	if target, c, isStalled := s.scheduler.findPairState(sender, recipient); target != nil {
		request.Destination, request.IsStalled = &target.pending, isStalled
		request.CreditWait = max(request.CreditWait, target.flow.GetCreditWait())
		request.ProjectedWait = max(request.ProjectedWait, target.flow.ProjectCreditWait())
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

// checkRestriction returns why the operator lets sender send nothing to recipientCount accounts at present, or nil.
func (s *submitter) checkRestriction(now clock.Instant, sender *core.Account, recipientCount int) error {
	switch policy := sender.Policy(); {
	case policy.IsSuspended:
		s.Counters.RefusedRestricted.Increment()
		return errSuspended
	case policy.MessagesPerHour > 0 && recipientCount > int(policy.MessagesPerHour):
		s.Counters.RefusedRestricted.Increment()
		return message.Refuse(message.CodeForbidden, "the message has %d recipients, and the relay's operator limits this account to %d an hour", recipientCount, policy.MessagesPerHour)
	case policy.MessagesPerHour > 0 && sender.GetSendBudget().Available(now) < float64(recipientCount):
		s.Counters.RefusedRestricted.Increment()
		refusal := message.Refuse(message.CodeOverloaded, "the relay's operator limits this account to %d messages an hour", policy.MessagesPerHour)
		refusal.RetryAfter = sender.GetSendBudget().ReadyAt(float64(recipientCount)).Sub(now)
		return refusal
	}
	return nil
}
