package send

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

var (
	errLogQueue    = refuseOverloaded("this account sends faster than the relay can save and replicate")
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
	if refusal := s.checkRecipient(now, request, added.recipient); refusal != nil {
		done(message.Saved{}, refusal)
		return
	}
	if sender.Locate(s.Epochs.Active).Key == nil { // its enrolment can take longer than a message lives
		added.hasAutoRetry, done = true, addSavedDetails(done, "", true)
	}
	own := &getSenderState(added.sender).submissions
	switch added.isInSecondShare, err = s.admitMessage(now, added.sender, added.recipient, len(added.content), added.hasAutoRetry); {
	case err != nil:
		done(message.Saved{}, err)
	case !own.mustWait(now, s.Log):
		s.saveSubmission(now, &added, done)
	case s.submissions.hasSpace(now, own, s.Limits.QueuedSubmissionBytes, s.scheduler.admission.IsResuming(now)):
		s.Counters.QueuedSubmissions.Increment()
		key := s.State.History().GetKey(added.sender.Index(), added.id)
		s.submissions.push(own, &queuedSubmission{submission: added, key: key, queuedAt: now, done: done})
	default:
		s.Counters.RefusedLogQueue.Increment()
		done(message.Saved{}, errLogQueue)
	}
}

// checkRecipient refuses request if resolved, the account that its To names in the active epoch, may not be the one that
// its client means. Only an ID identifies a recipient: one that matches is safe whatever a later epoch does to the handle.
func (s *submitter) checkRecipient(now clock.Instant, request *message.Submission, resolved identity.AccountID) *message.Refusal {
	if request.ExpectedID == resolved {
		return nil
	}
	if refusal := s.Epochs.CheckAccountName(now, request.To); refusal != nil {
		s.Counters.RefusedNotReady.Increment()
		return cmp.Or(s.admission.CheckAdmission(now), refusal)
	}
	if request.ExpectedID == (identity.AccountID{}) {
		return nil
	}
	s.Counters.RefusedInvalid.Increment()
	return s.Epochs.RefuseUnlisted(message.Refuse(message.CodeRecipientChanged,
		"%.80q names account %s in epoch %d, expected to_id %s", request.To, resolved, s.Epochs.Active.Number, request.ExpectedID))
}

func (s *submitter) confirmSaved(now clock.Instant, saved history.Entry, recipient identity.AccountID, done func(message.Saved, error)) {
	s.events.AwaitCommit(now, core.Completion{DoneSaving: done, Saved: saved, Recipient: recipient})
}

// prepareSubmission validates and encodes request. The result's content is valid until the next call.
func (s *submitter) prepareSubmission(now clock.Instant, sender *core.Account, request *message.Submission) (submission, error) {
	index, err := s.validateSubmission(sender, request)
	if err != nil {
		return submission{}, err
	}
	mayHaveArrived := request.IdempotencyKey != "" && s.mayLackKeys(now, sender)
	recipientKey := protocol.NewKeyTag(s.Epochs.Active.Snapshot.PublicKey(index))
	recipient, handle := s.Epochs.Active.Snapshot.ID(index), s.Epochs.GetListedHandle(request.To, index)
	id, content := s.encodeSubmission(sender, recipient, handle, request)
	return submission{
		sender: sender, recipient: recipient, recipientKey: recipientKey, handle: handle, id: id, content: content,
		mayHaveArrived: mayHaveArrived, hasAutoRetry: request.AutoRetry,
		mayRepeatLostSend: mayHaveArrived && s.outbox.hasLostKeys(now, sender),
		followsKeyExpiry:  request.IdempotencyKey != "" && now >= s.outbox.uncommittedSendsUntil,
	}, nil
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

// saveSubmission saves added, and confirms it if done is not nil.
func (s *submitter) saveSubmission(now clock.Instant, added *submission, done func(message.Saved, error)) {
	event := record.Event{Roles: record.RoleMailbox | record.RoleState, Peer: added.recipient, Content: added.content, NeedsKeyBinding: added.hasAutoRetry}
	event.ID, event.RecipientKey, event.HasAutoRetry = added.id, added.recipientKey, added.hasAutoRetry
	event.MayRepeatLostSend = added.mayRepeatLostSend
	s.events.AllowAnswer(now, added.sender, added.recipient)
	saved := s.saveMessage(now, added.sender, &event, added.handle, added.arrival, added.isInSecondShare)
	saved.mayHaveArrived, saved.followsKeyExpiry = added.mayHaveArrived, added.followsKeyExpiry
	if done != nil {
		s.confirmSaved(now, saved.summarize(), saved.Recipient(), done)
	}
}

func (s *submitter) canSaveQueuedSubmission() bool {
	return s.submissions.hasTurn(s.Log.Committed()) && s.Epochs.Active != nil
}

// saveQueuedSubmissions appends queued submissions until every sender has used its share of a backlogged log.
func (s *submitter) saveQueuedSubmissions(now clock.Instant) {
	for step := 0; step < core.StepsPerAdvance && s.canSaveQueuedSubmission(); step++ {
		if !s.submissions.senders.Front().canAppend(now, s.Log) {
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

func (s *submitter) validateSubmission(sender *core.Account, request *message.Submission) (graph.Index, error) {
	switch {
	case len(request.Body) > message.MaxBodySize:
		return 0, message.Refuse(message.CodeTooLarge, "body has %d bytes, the limit is %d", len(request.Body), message.MaxBodySize)
	case len(request.ContentType) > message.MaxContentTypeSize || len(request.IdempotencyKey) > message.MaxIdempotencyKeySize:
		return 0, message.Refuse(message.CodeInvalid, "content_type is limited to %d bytes and idempotency_key to %d",
			message.MaxContentTypeSize, message.MaxIdempotencyKeySize)
	case len(request.Thread) > message.MaxThreadSize:
		return 0, message.Refuse(message.CodeInvalid, "thread has %d bytes, the limit is %d", len(request.Thread), message.MaxThreadSize)
	case !protocol.IsValidText(&request.Content):
		return 0, message.Refuse(message.CodeInvalid, "body, content_type or thread is not valid UTF-8")
	case s.Epochs.Active == nil:
		return 0, core.ErrNoEpoch
	}
	index, found := s.Epochs.FindListed(request.To)
	if !found {
		return 0, s.Epochs.RefuseUnlisted(message.Refuse(message.CodeUnknownRecipient, "no account has the handle %.80q in epoch %d", request.To, s.Epochs.Active.Number))
	}
	return index, s.checkEnrolment(sender, index)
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

// encodeSubmission returns a message's ID and encoded content. The first half of the ID depends
// only on the sender and the idempotency key, so one index finds a message by either. Four bytes
// follow that add the recipient's ID and the content, and four that add its handle and the content.
func (s *submitter) encodeSubmission(sender *core.Account, recipient identity.AccountID, handle string, request *message.Submission) (id message.ID, content []byte) {
	if request.IdempotencyKey == "" {
		binary.LittleEndian.PutUint64(id[:], s.Random.Uint64())
		binary.LittleEndian.PutUint64(id[8:], s.Random.Uint64())
		s.Buffers.Content = protocol.AppendContent(s.Buffers.Content[:0], &request.Content)
		return id, s.Buffers.Content
	}
	id = s.DeriveKeyPrefix(sender, request.IdempotencyKey)
	contentStart := len(s.Buffers.Content) + len(recipient)
	s.Buffers.Content = protocol.AppendContent(append(s.Buffers.Content, recipient[:]...), &request.Content)
	digest := sha256.Sum256(s.Buffers.Content)
	copy(id[history.KeyPrefixSize:protocol.StableIDSize], digest[:])
	hashed := s.Buffers.Content
	s.Buffers.Content = wire.AppendBytes(hashed, handle)
	digest = sha256.Sum256(s.Buffers.Content[contentStart:])
	copy(id[protocol.StableIDSize:], digest[:])
	return id, hashed[contentStart:]
}

// saveMessage pins a message to the active epoch, appends it to the log and queues it. The caller
// has set the event's Roles, ID, Peer and Content, and for a retry what it keeps of the Descriptor and the lowest AnnouncedDeadline.
func (s *submitter) saveMessage(now clock.Instant, sender *core.Account, event *record.Event, handle string, arrival arrivalKind, isInSecondShare bool) *outgoing {
	conversation := s.scheduler.openConversation(sender, event.Peer)
	conversation.recipientHandle = append(conversation.recipientHandle[:0], handle...)
	savedAt := s.Wall(now).UnixMicro()
	event.Type, event.Epoch, event.PeerHandle = record.TypeSent, s.Epochs.Active.Number, conversation.recipientHandle
	deadline := savedAt + s.Limits.MessageTimeout.Microseconds()
	event.SetDeadlines(deadline, max(deadline, event.AnnouncedDeadline))
	event.BootExpiry = s.Boot.ConvertToBootTime(now.Add(s.Limits.GetLifetime()))
	event.Sequence = s.events.AllocateSequence(sender)
	event.Stamp, event.Lineage = event.Sequence, sender.Home().Lineage
	event.Origin = cmp.Or(event.Origin, event.Sequence)
	event.SavedAt = cmp.Or(event.SavedAt, protocol.Timestamp{Epoch: event.Epoch, UnixMicro: savedAt})
	_, effect := s.events.AppendEvent(now, sender, event, 0)
	saved := initializeMessage(effect.Message)
	getSenderState(sender).submissions.recordAppend(saved.Position(), s.Log.Committed(), saved.Size())
	if isInSecondShare {
		s.outbox.secondShares.addMessage(saved)
	}
	s.outbox.setTimers(now, saved, expiryBounds{atLeast: s.Limits.GetLifetime(), atMost: s.Limits.GetLifetime()})
	s.scheduler.enqueueMessage(now, conversation, saved, arrival)
	s.Counters.Saved.Increment()
	return saved
}
