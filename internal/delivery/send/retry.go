package send

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// retryMessage retries each failed delivery that it can. It is refused only if one is, and none is saved.
func (s *submitter) retryMessage(now clock.Instant, sender *core.Account, id message.ID, done func(message.Saved, error)) {
	found, err := s.outbox.findDeliveries(sender, id)
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	deliveries := found.entries
	// Clients order a message's sends by deadline, a browser in whole milliseconds, and the clock may have been set back.
	// All deliveries get the same one, although two readings of the calendar can differ.
	deadline := max(s.Wall(now).Add(s.Limits.MessageTimeout.Duration).UnixMicro(), slices.MaxFunc(deliveries, compareDeadlines).Deadline+time.Millisecond.Microseconds())
	formerEnd := s.events.Commits.UrgentEnd
	for index, saved := range deliveries {
		var refusal error
		if retained := s.outbox.findMessage(sender, saved.ID); retained != nil {
			deliveries[index], refusal = s.saveRetry(now, retained, deadline)
		}
		err = cmp.Or(err, refusal)
	}
	if s.events.Commits.UrgentEnd != formerEnd {
		s.events.Commits.NoteChange(core.ChangeSubject{Account: sender.ID(), ID: id})
	}
	latest := slices.MaxFunc(deliveries, compareDeadlines)
	if err != nil && latest.Deadline < deadline {
		done(message.Saved{}, err)
		return
	}
	var recipient identity.AccountID
	var recipients message.RecipientList
	hasAutoRetry := false
	for _, saved := range deliveries {
		if retained := s.outbox.findMessage(sender, saved.ID); retained != nil && saved.Deadline == latest.Deadline {
			recipient, hasAutoRetry = retained.Recipient(), retained.HasAutoRetry()
			recipients = append(recipients, recipient[:]...)
		}
	}
	if found.recipientCount > 1 {
		done = s.addRecipients(done, recipients)
	}
	if len(recipients) > 0 {
		done = addSavedDetails(done, s.Epochs.GetName(recipient), hasAutoRetry)
	}
	latest.ID = id
	s.confirmSaved(now, latest, recipient, done)
}

func compareDeadlines(a, b history.Entry) int { return cmp.Compare(a.Deadline, b.Deadline) }

// addSavedDetails makes done report what its request did not say. A client needs that for its own failure notice.
func addSavedDetails(done func(message.Saved, error), recipient string, hasAutoRetry bool) func(message.Saved, error) {
	return func(saved message.Saved, err error) {
		if err == nil {
			saved.Recipient, saved.AutoRetry = recipient, hasAutoRetry
		}
		done(saved, err)
	}
}

// saveRetry returns the summary of the delivery afterwards. A retry announces deadline.
func (s *submitter) saveRetry(now clock.Instant, failed *outgoing, deadline int64) (history.Entry, error) {
	sender, saved := failed.sender, failed.summarize()
	if !s.events.AwaitEventLoad(failed.Position()) {
		return saved, core.ErrDiskStalled
	}
	if failed.IsPending() && !failed.hasProvisionalNotice() {
		err := s.recordPendingRetry(now, failed, deadline)
		return failed.summarize(), err
	}
	recipient, err := s.validateRetry(sender, failed.Recipient())
	if err == nil && failed.describe().SavedAt.Epoch > s.Epochs.Active.Number {
		err = message.RefuseTemporarily(message.CodeNotReady, "the message is from epoch %d, which is not active again since the restart", failed.describe().SavedAt.Epoch)
	}
	var deliveries [1]delivery
	if err == nil {
		deliveries[0] = s.newDelivery(recipient, s.Epochs.Active.Snapshot.Handle(recipient))
		deliveries[0].replaced = failed
		err = s.admitMessage(now, sender, deliveries[:], failed.Size(), failed.HasAutoRetry())
	}
	if err == nil && s.submissions.mustWait(now, &getSenderState(sender).submissions, failed.Size(), s.Environment) {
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
	sender.ChargeSendBudget(now, 1)
	event := record.Event{Roles: record.RoleState, Content: stored.Content, AnnouncedDeadline: deadline}
	event.ID, event.FanOut, event.RecipientKey, event.HasAutoRetry = failed.ID(), failed.FanOut(), deliveries[0].recipientKey, failed.HasAutoRetry()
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
		retried = s.startDelivery(now, s.appendSend(now, sender, &event, deliveries[:]), &deliveries[0], arrivalNew)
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
func (s *submitter) recordPendingRetry(now clock.Instant, pending *outgoing, deadline int64) error {
	if pending.sender.MoveState().Loss == (record.Loss{}) || pending.sender.IsExclusive(pending.Sequence()) {
		return nil
	}
	if _, err := s.storage.CheckStorage(now, pending.sender, pending.Recipient(), pending.Size(), false); err != nil {
		return err
	}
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
