package delivery

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/keyprefix"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

var (
	errLogQueue    = refuseOverloaded("this account sends faster than the relay can save and replicate")
	errStillQueued = message.RefuseTemporarily(message.CodeUnavailable, "an earlier send with this idempotency_key is still waiting to be saved")
)

// submitter validates, admits and saves the messages of clients.
type submitter struct {
	*environment
	events       *eventLog
	scheduler    *scheduler
	outbox       *outbox
	keyring      *sealing.Keyring
	admission    Admission
	checkStorage func(now clock.Instant, owner *account, recipient identity.AccountID, size int, hasAutoRetry bool) (isInSecondShare bool, err error)
	submissions  submissionQueue
}

func (s *submitter) getDeadline() clock.Instant {
	if s.canSaveQueuedSubmission() {
		return 0
	}
	return s.submissions.getTimeoutDeadline(s.limits.CommitTimeout.Duration)
}

func (s *submitter) submitMessage(now clock.Instant, sender *account, request *message.Submission, done func(message.Saved, error)) {
	added, err := s.prepareSubmission(now, sender, request)
	if err != nil {
		if !s.answerInvalidRepetition(now, sender, request, err, done) {
			s.counters.refusedInvalid.Increment()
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
	own := &added.sender.getVolatile().sending.submissions
	switch added.isInSecondShare, err = s.admitMessage(now, added.sender, added.recipient, len(added.content), added.hasAutoRetry); {
	case err != nil:
		done(message.Saved{}, err)
	case !own.mustWait(now, s.log):
		s.saveSubmission(now, &added, done)
	case s.submissions.hasSpace(now, own, s.limits.QueuedSubmissionBytes, s.scheduler.admission.IsResuming(now)):
		s.counters.queuedSubmissions.Increment()
		key := s.state.History().GetKey(added.sender.Index(), added.id)
		s.submissions.push(own, &queuedSubmission{submission: added, key: key, queuedAt: now, done: done})
	default:
		s.counters.refusedLogQueue.Increment()
		done(message.Saved{}, errLogQueue)
	}
}

// checkRecipient refuses request if resolved, the account that its To names in the active epoch, may not be the one that
// its client means. Only an ID identifies a recipient: one that matches is safe whatever a later epoch does to the handle.
func (s *submitter) checkRecipient(now clock.Instant, request *message.Submission, resolved identity.AccountID) *message.Refusal {
	if request.ExpectedID == resolved {
		return nil
	}
	if refusal := s.epochs.CheckAccountName(now, request.To); refusal != nil {
		s.counters.refusedNotReady.Increment()
		return cmp.Or(s.admission.CheckAdmission(now), refusal)
	}
	if request.ExpectedID == (identity.AccountID{}) {
		return nil
	}
	s.counters.refusedInvalid.Increment()
	return s.epochs.refuseUnlisted(message.Refuse(message.CodeRecipientChanged,
		"%.80q names account %s in epoch %d, expected to_id %s", request.To, resolved, s.epochs.active.Number, request.ExpectedID))
}

func (s *submitter) confirmSaved(now clock.Instant, saved history.Entry, recipient identity.AccountID, done func(message.Saved, error)) {
	s.events.awaitCommit(now, completion{doneSaving: done, saved: saved, recipient: recipient})
}

// prepareSubmission validates and encodes request. The result's content is valid until the next call.
func (s *submitter) prepareSubmission(now clock.Instant, sender *account, request *message.Submission) (submission, error) {
	index, err := s.validateSubmission(sender, request)
	if err != nil {
		return submission{}, err
	}
	mayHaveArrived := request.IdempotencyKey != "" && s.mayLackKeys(now, sender)
	recipientKey := protocol.NewKeyTag(s.epochs.active.Snapshot.PublicKey(index))
	recipient, handle := s.epochs.active.Snapshot.ID(index), s.epochs.getListedHandle(request.To, index)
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
func (s *submitter) mayLackKeys(now clock.Instant, sender *account) bool {
	sending := &sender.getVolatile().sending
	if sending.formerKeysLineage != sender.Home().Lineage {
		sending.formerKeysLineage, sending.formerKeysUntil = sender.Home().Lineage, now.Add(s.limits.Retention.Duration)
	}
	return now < max(sending.formerKeysUntil, s.outbox.uncommittedSendsUntil)
}

// saveSubmission saves added, and confirms it if done is not nil.
func (s *submitter) saveSubmission(now clock.Instant, added *submission, done func(message.Saved, error)) {
	event := record.Event{Roles: record.RoleMailbox | record.RoleState, Peer: added.recipient, Content: added.content, NeedsKeyBinding: added.hasAutoRetry}
	event.ID, event.RecipientKey, event.HasAutoRetry = added.id, added.recipientKey, added.hasAutoRetry
	event.MayRepeatLostSend = added.mayRepeatLostSend
	saved := s.saveMessage(now, added.sender, &event, added.handle, added.arrival, added.isInSecondShare)
	saved.mayHaveArrived, saved.followsKeyExpiry = added.mayHaveArrived, added.followsKeyExpiry
	if done != nil {
		s.confirmSaved(now, saved.summarize(), saved.Recipient(), done)
	}
}

func (s *submitter) canSaveQueuedSubmission() bool {
	return s.submissions.hasTurn(s.log.Committed()) && s.epochs.active != nil
}

// saveQueuedSubmissions appends queued submissions until every sender has used its share of a backlogged log.
func (s *submitter) saveQueuedSubmissions(now clock.Instant) {
	for step := 0; step < stepsPerAdvance && s.canSaveQueuedSubmission(); step++ {
		if !s.submissions.senders.Front().canAppend(now, s.log) {
			s.submissions.skipSender(s.log.Committed())
			continue
		}
		switch next, done := s.submissions.pop(now); {
		case next.sender.isServed():
			s.saveSubmission(now, &next, done)
		case done != nil:
			done(message.Saved{}, errUnauthorized)
		}
	}
	s.submissions.expireWaits(now, s.limits.CommitTimeout.Duration, s.counters.commitTimeouts)
}

func (s *submitter) validateSubmission(sender *account, request *message.Submission) (graph.Index, error) {
	switch {
	case len(request.Body) > message.MaxBodySize:
		return 0, message.Refuse(message.CodeTooLarge, "body has %d bytes, the limit is %d", len(request.Body), message.MaxBodySize)
	case len(request.ContentType) > message.MaxContentTypeSize || len(request.IdempotencyKey) > message.MaxIdempotencyKeySize:
		return 0, message.Refuse(message.CodeInvalid, "content_type is limited to %d bytes and idempotency_key to %d",
			message.MaxContentTypeSize, message.MaxIdempotencyKeySize)
	case !protocol.IsValidText(&request.Content):
		return 0, message.Refuse(message.CodeInvalid, "body or content_type is not valid UTF-8")
	case s.epochs.active == nil:
		return 0, errNoEpoch
	}
	index, found := s.epochs.findListed(request.To)
	if !found {
		return 0, s.epochs.refuseUnlisted(message.Refuse(message.CodeUnknownRecipient, "no account has the handle %.80q in epoch %d", request.To, s.epochs.active.Number))
	}
	return index, s.checkEnrolment(sender, index)
}

// checkEnrolment checks that the active epoch has usable keys for both ends.
func (s *submitter) checkEnrolment(sender *account, recipient graph.Index) error {
	active := s.epochs.active
	if active.Snapshot.PublicKey(recipient).IsZero() {
		return s.epochs.refuseUnlisted(message.Refuse(message.CodeNotEnrolled, "recipient %q has no public key in epoch %d", active.Snapshot.Handle(recipient), active.Number))
	}
	if sender.locate(active).key == nil {
		return s.epochs.refuseUnlisted(message.Refuse(message.CodeForbidden, "epoch %d lists no public key of account %s that this relay holds", active.Number, sender.ID()))
	}
	return nil
}

// encodeSubmission returns a message's ID and encoded content. The first half of the ID depends
// only on the sender and the idempotency key, so one index finds a message by either. Four bytes
// follow that add the recipient's ID and the content, and four that add its handle and the content.
func (s *submitter) encodeSubmission(sender *account, recipient identity.AccountID, handle string, request *message.Submission) (id message.ID, content []byte) {
	if request.IdempotencyKey == "" {
		binary.LittleEndian.PutUint64(id[:], s.random.Uint64())
		binary.LittleEndian.PutUint64(id[8:], s.random.Uint64())
		s.buffers.content = protocol.AppendContent(s.buffers.content[:0], &request.Content)
		return id, s.buffers.content
	}
	id = s.deriveKeyPrefix(sender, request.IdempotencyKey)
	contentStart := len(s.buffers.content) + len(recipient)
	s.buffers.content = protocol.AppendContent(append(s.buffers.content, recipient[:]...), &request.Content)
	digest := sha256.Sum256(s.buffers.content)
	copy(id[history.KeyPrefixSize:protocol.StableIDSize], digest[:])
	hashed := s.buffers.content
	s.buffers.content = wire.AppendBytes(hashed, handle)
	digest = sha256.Sum256(s.buffers.content[contentStart:])
	copy(id[protocol.StableIDSize:], digest[:])
	return id, hashed[contentStart:]
}

// deriveKeyPrefix returns an ID with only its first half set. It leaves the input of that hash in buffers.content.
func (e *environment) deriveKeyPrefix(sender *account, idempotencyKey string) (id message.ID) {
	var prefix [history.KeyPrefixSize]byte
	prefix, e.buffers.content = keyprefix.Derive(e.buffers.content, sender.ID(), idempotencyKey)
	copy(id[:], prefix[:])
	return id
}

// saveMessage pins a message to the active epoch, appends it to the log and queues it. The caller
// has set the event's Roles, ID, Peer and Content, and for a retry what it keeps of the Descriptor and the lowest AnnouncedDeadline.
func (s *submitter) saveMessage(now clock.Instant, sender *account, event *record.Event, handle string, arrival arrivalKind, isInSecondShare bool) *outgoing {
	conversation := s.scheduler.openConversation(sender, event.Peer)
	conversation.recipientHandle = append(conversation.recipientHandle[:0], handle...)
	savedAt := s.wall(now).UnixMicro()
	event.Type, event.Epoch, event.PeerHandle = record.TypeSent, s.epochs.active.Number, conversation.recipientHandle
	deadline := savedAt + s.limits.MessageTimeout.Microseconds()
	event.SetDeadlines(deadline, max(deadline, event.AnnouncedDeadline))
	event.BootExpiry = s.boot.ConvertToBootTime(now.Add(s.limits.getLifetime()))
	event.Sequence = s.events.allocateSequence(sender)
	event.Stamp, event.Lineage = event.Sequence, sender.Home().Lineage
	event.Origin = cmp.Or(event.Origin, event.Sequence)
	event.SavedAt = cmp.Or(event.SavedAt, protocol.Timestamp{Epoch: event.Epoch, UnixMicro: savedAt})
	_, effect := s.events.appendEvent(now, sender, event, nil)
	saved := initializeMessage(effect.Message)
	sender.getVolatile().sending.submissions.recordAppend(saved.Position(), s.log.Committed(), saved.Size())
	if isInSecondShare {
		s.outbox.secondShares.addMessage(saved)
	}
	s.setTimers(now, saved, expiryBounds{atLeast: s.limits.getLifetime(), atMost: s.limits.getLifetime()})
	s.scheduler.enqueueMessage(now, conversation, saved, arrival)
	s.counters.saved.Increment()
	return saved
}
