package send

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

func (s *submitter) retryMessage(now clock.Instant, sender *core.Account, id message.ID, done func(message.Saved, error)) {
	formerEnd := s.events.Commits.UrgentEnd
	saved, err := s.saveRetry(now, sender, id)
	if s.events.Commits.UrgentEnd != formerEnd {
		s.events.Commits.NoteChange(core.ChangeSubject{Account: sender.ID(), ID: id})
	}
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	var recipient identity.AccountID
	if retained := s.outbox.findMessage(sender, id); retained != nil {
		recipient = retained.Recipient()
		done = addSavedDetails(done, s.Epochs.GetName(retained.Recipient()), retained.HasAutoRetry())
	}
	s.confirmSaved(now, saved, recipient, done)
}

// addSavedDetails makes done report what its request did not say. A client needs that for its own failure notice.
func addSavedDetails(done func(message.Saved, error), recipient string, hasAutoRetry bool) func(message.Saved, error) {
	return func(saved message.Saved, err error) {
		if err == nil {
			saved.Recipient, saved.AutoRetry = recipient, hasAutoRetry
		}
		done(saved, err)
	}
}

func (s *submitter) saveRetry(now clock.Instant, sender *core.Account, id message.ID) (history.Entry, error) {
	saved, err := s.outbox.findOwnMessage(sender, id)
	if err != nil {
		return saved, err
	}
	failed := s.outbox.findMessage(sender, id)
	if failed == nil {
		return saved, nil
	}
	if failed.IsPending() && !failed.hasProvisionalNotice() {
		err := s.recordPendingRetry(now, failed)
		return failed.summarize(), err
	}
	recipient, err := s.validateRetry(sender, failed.Recipient())
	if err == nil && failed.describe().SavedAt.Epoch > s.Epochs.Active.Number {
		err = message.RefuseTemporarily(message.CodeNotReady, "the message is from epoch %d, which is not active again since the restart", failed.describe().SavedAt.Epoch)
	}
	isInSecondShare := false
	if err == nil {
		isInSecondShare, err = s.admitMessage(now, sender, failed.Recipient(), failed.Size(), failed.HasAutoRetry())
	}
	if err == nil && getSenderState(sender).submissions.mustWait(now, s.Log) {
		s.Counters.RefusedLogQueue.Increment()
		err = errLogQueue
	}
	if err != nil {
		return saved, err
	}
	stored, err := s.events.ReadEvent(failed.Position())
	if err != nil {
		return saved, message.RefuseTemporarily(message.CodeNotReady, "%v", err)
	}
	event := record.Event{Roles: record.RoleState, Peer: failed.Recipient(), Content: stored.Content}
	// Clients order a message's sends by deadline, a browser in whole milliseconds, and the clock may have been set back.
	event.AnnouncedDeadline = failed.AnnouncedDeadline() + time.Millisecond.Microseconds()
	snapshot := s.Epochs.Active.Snapshot
	event.ID, event.RecipientKey, event.HasAutoRetry = id, protocol.NewKeyTag(snapshot.PublicKey(recipient)), failed.HasAutoRetry()
	mayHaveArrived := failed.Outcome() != record.OutcomeNo
	event.NeedsKeyBinding = failed.HasAutoRetry() && !mayHaveArrived
	if mayHaveArrived {
		event.SavedAt, event.RecipientKey = failed.describe().SavedAt, failed.Descriptor().RecipientKey
	}
	if mayHaveArrived && failed.Reason() != record.ReasonLost { // the floor has passed the origin of a lost one
		event.Origin = failed.Origin()
	}
	event.MayRepeatLostSend = failed.Descriptor().MayRepeatLostSend || failed.Reason() == record.ReasonLost || s.outbox.hasLostKeys(now, sender)
	var retried *outgoing
	save := func() {
		retried = s.saveMessage(now, sender, &event, snapshot.Handle(recipient), arrivalNew, isInSecondShare)
	}
	if failed.IsPending() { // the retry takes over its attempts, so no second notice follows
		s.outbox.withdrawMessage(now, failed, save)
	} else {
		save()
	}
	retried.mayHaveArrived = mayHaveArrived || event.MayRepeatLostSend
	return retried.summarize(), nil
}

// recordPendingRetry changes nothing unless another home or a lost record may have cancelled pending.
// It then gets a later deadline, so that such a cancellation does not end it.
func (s *submitter) recordPendingRetry(now clock.Instant, pending *outgoing) error {
	if pending.sender.MoveState().Loss == (record.Loss{}) || pending.sender.IsExclusive(pending.Sequence()) {
		return nil
	}
	if _, err := s.storage.CheckStorage(now, pending.sender, pending.Recipient(), pending.Size(), false); err != nil {
		return err
	}
	deadline := max(s.Wall(now).Add(s.Limits.MessageTimeout.Duration).UnixMicro(), pending.AnnouncedDeadline()+time.Millisecond.Microseconds())
	if err := s.outbox.restateMessage(now, pending, deadline, false); err != nil {
		return message.RefuseTemporarily(message.CodeNotReady, "%v", err)
	}
	return nil
}

func (s *submitter) validateRetry(sender *core.Account, recipient identity.AccountID) (graph.Index, error) {
	active := s.Epochs.Active
	if active == nil {
		return 0, core.ErrNoEpoch
	}
	index, found := active.Snapshot.FindID(recipient)
	if !found {
		return 0, s.Epochs.RefuseUnlisted(message.Refuse(message.CodeUnknownRecipient, "epoch %d does not list recipient %s", active.Number, recipient))
	}
	return index, s.checkEnrolment(sender, index)
}
