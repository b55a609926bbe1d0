package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

func (s *submitter) retryMessage(now clock.Instant, sender *account, id message.ID, done func(message.Saved, error)) {
	saved, err := s.saveRetry(now, sender, id)
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	s.confirmSaved(now, saved, done)
}

func (s *submitter) saveRetry(now clock.Instant, sender *account, id message.ID) (history.Entry, error) {
	saved, err := s.outbox.findOwnMessage(sender, id)
	if err != nil {
		return saved, err
	}
	failed := s.outbox.findMessage(sender, id)
	if failed == nil || failed.isPending() {
		return saved, nil
	}
	handle, err := s.validateRetry(sender, failed.recipient)
	if err == nil && failed.SavedAt.Epoch > s.epochs.active.Number {
		err = message.RefuseTemporarily(message.CodeNotReady, "the message is from epoch %d, which is not active again since the restart", failed.SavedAt.Epoch)
	}
	if err == nil {
		err = s.admitMessage(now, sender, failed.recipient, failed.HasAutoRetry)
	}
	if err == nil && sender.state.sending.submissions.mustWait(now, s.log) {
		s.counters.refusedLogQueue.Increment()
		err = errLogQueue
	}
	if err != nil {
		return saved, err
	}
	stored, err := s.events.readEvent(failed.position)
	if err != nil {
		return saved, message.RefuseTemporarily(message.CodeNotReady, "%v", err)
	}
	event := record.Event{Roles: record.RoleState, Peer: failed.recipient, Content: stored.Content}
	event.ID, event.HasAutoRetry = id, failed.HasAutoRetry
	mayHaveArrived := failed.outcome == record.OutcomeUnknown
	if mayHaveArrived && failed.reason != record.ReasonLost {
		event.Origin, event.SavedAt = failed.Origin, failed.SavedAt
	}
	retried := s.saveMessage(now, sender, &event, handle, arrivalNew)
	retried.mayHaveArrived = mayHaveArrived
	return retried.summarize(), nil
}

func (s *submitter) validateRetry(sender *account, recipient identity.AccountID) (handle string, err error) {
	active := s.epochs.active
	if active == nil {
		return "", errNoEpoch
	}
	index, found := active.Snapshot.FindID(recipient)
	if !found {
		return "", s.epochs.refuseUnlisted(message.Refuse(message.CodeUnknownRecipient, "epoch %d does not list recipient %s", active.Number, recipient))
	}
	return active.Snapshot.Handle(index), s.checkEnrolment(sender, index)
}
