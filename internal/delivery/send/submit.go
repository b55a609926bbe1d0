package send

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

var (
	errLogQueue    = refuseOverloaded("this account, or all senders of large messages together, send faster than the relay can save and replicate")
	errStillQueued = message.RefuseTemporarily(message.CodeUnavailable, "an earlier send with this idempotency_key is still waiting to be saved")
)

// submitter validates, admits and saves the messages of clients.
type submitter struct {
	*core.Environment
	events      *core.EventLog
	scheduler   *scheduler
	outbox      *outbox
	keyring     *sealing.Keyring
	admission   core.Admission
	storage     Storage
	submissions submissionQueue

	// Scratch space.
	deliveries []delivery
	addressed  []graph.Index
	peerHandle []byte
}

func (s *submitter) getDeadline() clock.Instant {
	if s.canSaveQueuedSubmission() {
		return 0
	}
	return s.submissions.getTimeoutDeadline(s.Limits.CommitTimeout.Duration)
}

func (s *submitter) submitMessage(now clock.Instant, sender *core.Account, request *message.Submission, done func(message.Saved, error)) {
	added, err := s.prepareSubmission(now, sender, request)
	if err != nil {
		if !s.answerInvalidRepetition(now, sender, request, err, done) {
			s.Counters.RefusedInvalid.Increment()
			done(message.Saved{}, err)
		}
		return
	}
	if request.IdempotencyKey != "" && s.answerRepetition(now, sender, added.id, request, done) {
		return
	}
	if refusal := s.checkAddressees(now, request); refusal != nil {
		done(message.Saved{}, refusal)
		return
	}
	if sender.Locate(s.Epochs.Active).Key == nil { // its enrolment can take longer than a message lives
		added.hasAutoRetry, done = true, addSavedDetails(done, "", true)
	}
	if len(request.Addressees) > 0 {
		done = s.addRecipients(done, listRecipients(added.deliveries))
	}
	own := &getSenderState(added.sender).submissions
	switch err = s.admitMessage(now, added.sender, added.deliveries, len(added.content), added.hasAutoRetry); {
	case err != nil:
		done(message.Saved{}, err)
	case !s.submissions.mustWait(now, own, len(added.content), s.Environment):
		sender.ChargeSendBudget(now, len(added.deliveries))
		s.saveSubmission(now, &added, done)
	case s.submissions.hasSpace(now, own, len(added.content), s.Environment, s.scheduler.admission.IsResuming(now)):
		sender.ChargeSendBudget(now, len(added.deliveries))
		s.Counters.QueuedSubmissions.Increment()
		if own.first != nil || !own.hasShare(now, s.Environment) { // otherwise only other senders delay it
			added.arrival = arrivalQueued
		}
		key := s.State.History().GetKey(added.sender.Index(), added.id)
		s.submissions.push(own, &queuedSubmission{submission: added, key: key, queuedAt: now, done: done})
	default:
		s.Counters.RefusedLogQueue.Increment()
		done(message.Saved{}, errLogQueue)
	}
}

func (s *submitter) confirmSaved(now clock.Instant, saved history.Entry, recipient identity.AccountID, done func(message.Saved, error)) {
	s.events.AwaitCommit(now, core.Completion{DoneSaving: done, Saved: saved, Recipient: recipient})
}

// mayLackKeys reports whether sender may have used idempotency keys that the log lacks. The relay cannot know
// whether a created account had an earlier lineage, or when that ended, so it counts from the first send.
func (s *submitter) mayLackKeys(now clock.Instant, sender *core.Account) bool {
	sending := getSenderState(sender)
	if sending.formerKeysLineage != sender.Home().Lineage {
		sending.formerKeysLineage, sending.formerKeysUntil = sender.Home().Lineage, now.Add(s.Limits.Retention.Duration)
	}
	return now < max(sending.formerKeysUntil, s.outbox.uncommittedSendsUntil)
}

func (s *submitter) canSaveQueuedSubmission() bool {
	return s.submissions.hasTurn(s.Log.Committed()) && s.Epochs.Active != nil
}

// saveQueuedSubmissions appends queued submissions until every sender has used its share of a backlogged log.
func (s *submitter) saveQueuedSubmissions(now clock.Instant) {
	for step := 0; step < core.StepsPerAdvance && s.canSaveQueuedSubmission(); step++ {
		if own := s.submissions.senders.Front(); !s.submissions.canAppend(now, own, len(own.first.content), s.Environment) {
			s.submissions.skipSender(s.Log.Committed())
			continue
		}
		switch next, done := s.submissions.pop(now); {
		case next.sender.IsServed():
			s.saveSubmission(now, &next, done)
		case done != nil:
			done(message.Saved{}, core.ErrUnauthorized)
		}
	}
	s.submissions.expireWaits(now, s.Limits.CommitTimeout.Duration, s.Counters.CommitTimeouts)
}

// checkEnrolment checks that the active epoch has usable keys for both ends, or lists the sender without one.
func (s *submitter) checkEnrolment(sender *core.Account, recipient graph.Index) error {
	active := s.Epochs.Active
	if active.Snapshot.PublicKey(recipient).IsZero() {
		return s.Epochs.RefuseUnlisted(message.Refuse(message.CodeNotEnrolled, "recipient %q has no public key in epoch %d", active.Snapshot.Handle(recipient), active.Number))
	}
	if sender.Locate(active).Key == nil && !sender.AwaitsEnrolment(active) {
		return s.Epochs.RefuseUnlisted(message.Refuse(message.CodeForbidden, "epoch %d lists no public key of account %s that this relay holds", active.Number, sender.ID()))
	}
	return nil
}

// saveSubmission saves added in one record, and confirms it if done is not nil.
func (s *submitter) saveSubmission(now clock.Instant, added *submission, done func(message.Saved, error)) {
	event := record.Event{Roles: record.RoleMailbox | record.RoleState, Content: added.content, NeedsKeyBinding: added.hasAutoRetry}
	event.FanOut.LastIndex = uint8(len(added.deliveries) - 1)
	event.ID, event.RecipientKey, event.HasAutoRetry = event.FanOut.ConvertID(added.id), added.deliveries[0].recipientKey, added.hasAutoRetry
	event.MayRepeatLostSend = added.mayRepeatLostSend
	if event.FanOut.IsShared() {
		for _, listed := range added.deliveries {
			event.Deliveries = event.Deliveries.Add(listed.recipient, listed.recipientKey)
		}
	}
	for index := range added.deliveries {
		s.events.AllowAnswer(now, added.sender, added.deliveries[index].recipient)
	}
	saved := s.appendSend(now, added.sender, &event, added.deliveries)
	summary := history.Entry{ID: added.id, Epoch: event.Epoch, Deadline: event.GetAnnouncedDeadline()}
	hasRefusal := false
	for index := range added.deliveries {
		if event.FanOut.Index = uint8(index); event.FanOut.IsShared() {
			saved = s.State.FindMessage(&added.sender.Account, event.FanOut.ConvertID(added.id))
		}
		started := s.startDelivery(now, saved, &added.deliveries[index], added.arrival)
		started.mayHaveArrived, started.followsKeyExpiry = added.mayHaveArrived, added.followsKeyExpiry
		if added.deliveries[index].admitted == refused {
			s.outbox.failRefused(now, started, !hasRefusal)
			hasRefusal = true
		}
	}
	if done != nil {
		s.confirmSaved(now, summary, added.deliveries[0].recipient, done)
	}
}

// appendSend pins a message to the active epoch and appends it to the log. The caller has set the event's Roles, ID, RecipientKey,
// Content and any Deliveries, and for a retry what it keeps of the Descriptor and its AnnouncedDeadline.
// The result is nil with Deliveries.
func (s *submitter) appendSend(now clock.Instant, sender *core.Account, event *record.Event, deliveries []delivery) *state.Message {
	savedAt := s.Wall(now).UnixMicro()
	s.peerHandle = append(s.peerHandle[:0], deliveries[0].handle...)
	event.Type, event.Epoch, event.Peer, event.PeerHandle = record.TypeSent, s.Epochs.Active.Number, deliveries[0].recipient, s.peerHandle
	deadline := savedAt + s.Limits.MessageTimeout.Microseconds()
	event.SetDeadlines(deadline, cmp.Or(event.AnnouncedDeadline, deadline))
	event.BootExpiry = s.Boot.ConvertToBootTime(now.Add(s.Limits.GetLifetime()))
	event.Sequence = s.events.AllocateSequence(sender)
	for range deliveries[1:] {
		s.events.AllocateSequence(sender)
	}
	event.Stamp, event.Lineage = event.Sequence, sender.Home().Lineage
	event.Origin = cmp.Or(event.Origin, event.Sequence)
	event.SavedAt = cmp.Or(event.SavedAt, protocol.Timestamp{Epoch: event.Epoch, UnixMicro: savedAt})
	s.State.FillDeliveredSet(&sender.Account, event)
	position, effect := s.events.AppendEvent(now, sender, event, 0)
	s.submissions.recordMessage(position, s.Log.Committed(), len(event.Content))
	return effect.Message
}

// startDelivery queues a message that appendSend has just saved.
func (s *submitter) startDelivery(now clock.Instant, durable *state.Message, added *delivery, arrival arrivalKind) *outgoing {
	saved := initializeMessage(durable)
	conversation := s.scheduler.openConversation(saved.sender, added.recipient)
	conversation.recipientHandle = append(conversation.recipientHandle[:0], added.handle...)
	getSenderState(saved.sender).submissions.recordAppend(saved.Position(), s.Log.Committed(), saved.Size())
	if added.admitted == admittedToSecondShare {
		s.outbox.secondShares.addMessage(saved)
	}
	s.outbox.setTimers(now, saved, expiryBounds{atLeast: s.Limits.GetLifetime(), atMost: s.Limits.GetLifetime()})
	s.scheduler.enqueueMessage(now, conversation, saved, arrival)
	s.Counters.Saved.Increment()
	return saved
}

// addRecipients makes done report a message with a list of recipients.
func (s *submitter) addRecipients(done func(message.Saved, error), recipients message.RecipientList) func(message.Saved, error) {
	named := s.Epochs.NameRecipients(recipients)
	return func(saved message.Saved, err error) {
		if err == nil {
			saved.Recipient, saved.RecipientID, saved.Recipients = "", identity.AccountID{}, named
		}
		done(saved, err)
	}
}
