package delivery

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

var (
	errLogQueue    = refuseOverloaded("this account sends faster than the relay can save and replicate")
	errStillQueued = refuseTemporarily(message.CodeUnavailable, "an earlier send with this idempotency_key is still waiting to be saved")
)

// Submit implements message.Service. Every temporary refusal except CodeUnavailable happens during the call.
func (e *Engine) Submit(now clock.Instant, session message.Session, request *message.Submission, done func(message.Saved, error)) {
	added, err := e.prepareSubmission(now, session, request)
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	if request.IdempotencyKey != "" && e.answerRepetition(now, &added, request.IdempotencyKey, done) {
		return
	}
	own := &added.sender.state.sending.submissions
	switch err := e.admitMessage(now, added.sender, added.recipient); {
	case err != nil:
		done(message.Saved{}, err)
	case !own.mustWait(now, e.log):
		e.saveSubmission(now, &added, done)
	case e.submissions.hasRoom(now, own, e.limits.QueuedSubmissionBytes):
		e.counters.queuedSubmissions.Increment()
		key := e.outbox.history.GetKey(added.sender.index, added.id)
		e.submissions.push(own, &queuedSubmission{submission: added, key: key, queuedAt: now, done: done})
	default:
		e.counters.refusedLogQueue.Increment()
		done(message.Saved{}, errLogQueue)
	}
}

// Retry implements message.Service. A message that is pending or delivered is only confirmed.
func (e *Engine) Retry(now clock.Instant, session message.Session, id message.ID, done func(message.Saved, error)) {
	saved, err := e.saveRetry(now, session, id)
	e.confirmSaved(now, saved, err, done)
}

func (e *Engine) confirmSaved(now clock.Instant, saved history.Entry, err error, done func(message.Saved, error)) {
	if err != nil {
		done(message.Saved{}, err)
		return
	}
	e.awaitCommit(now, completion{doneSaving: done, saved: saved})
}

// prepareSubmission validates and encodes request. The result's content is valid until the next call.
func (e *Engine) prepareSubmission(now clock.Instant, session message.Session, request *message.Submission) (submission, error) {
	sender, err := e.checkSession(session)
	if err != nil {
		return submission{}, err
	}
	index, err := e.validateSubmission(sender, request)
	if err != nil {
		e.counters.refusedInvalid.Increment()
		return submission{}, err
	}
	// An earlier incarnation may have forwarded this ID and then crashed before it committed it.
	mayHaveArrived := request.IdempotencyKey != "" && now < e.outbox.uncommittedSendsUntil
	recipient, handle := e.epochs.active.Snapshot.ID(index), e.epochs.getListedHandle(request.To, index)
	id, content := e.encodeSubmission(sender, recipient, request)
	return submission{sender: sender, recipient: recipient, handle: handle, id: id, content: content, mayHaveArrived: mayHaveArrived}, nil
}

// answerRepetition calls done if an earlier submission has the idempotency key of added, and reports whether it did.
func (e *Engine) answerRepetition(now clock.Instant, added *submission, key string, done func(message.Saved, error)) bool {
	earlier, isSaved := e.outbox.findSaved(added.sender, added.id)
	queued := e.submissions.byKey[e.outbox.history.GetKey(added.sender.index, added.id)]
	if queued != nil {
		earlier.ID = queued.id
	}
	switch {
	case isSaved && earlier.ID == added.id:
		e.counters.repeated.Increment()
		e.confirmSaved(now, earlier, nil, done)
	case queued != nil && earlier.ID == added.id:
		done(message.Saved{}, errStillQueued)
	case isSaved || queued != nil:
		e.counters.refusedInvalid.Increment()
		done(message.Saved{}, message.Refuse(message.CodeConflict,
			"idempotency_key %q belongs to message %s, which has another recipient or content", key, earlier.ID))
	default:
		return false
	}
	return true
}

// saveSubmission saves added, and confirms it if done is not nil.
func (e *Engine) saveSubmission(now clock.Instant, added *submission, done func(message.Saved, error)) {
	event := record.Event{Roles: record.RoleMailbox | record.RoleState, Peer: added.recipient, Content: added.content}
	event.ID = added.id
	saved := e.saveMessage(now, added.sender, &event, added.handle, added.arrival)
	saved.mayHaveArrived = added.mayHaveArrived
	if done != nil {
		e.confirmSaved(now, saved.summarize(), nil, done)
	}
}

func (e *Engine) canSaveQueuedSubmission() bool {
	return e.submissions.hasTurn(e.log.Committed()) && e.epochs.active != nil
}

// saveQueuedSubmissions appends queued submissions until every sender has used its share of a backlogged log.
func (e *Engine) saveQueuedSubmissions(now clock.Instant) {
	for step := 0; step < stepsPerAdvance && e.canSaveQueuedSubmission(); step++ {
		if !e.submissions.senders.Front().canAppend(now, e.log) {
			e.submissions.skipSender(e.log.Committed())
			continue
		}
		switch next, done := e.submissions.pop(now); {
		case next.sender.isServed():
			e.saveSubmission(now, &next, done)
		case done != nil:
			done(message.Saved{}, errUnauthorized)
		}
	}
	e.submissions.expireWaits(now, e.limits.CommitTimeout.Duration, e.counters.commitTimeouts)
}

func (e *Engine) validateSubmission(sender *account, request *message.Submission) (graph.Index, error) {
	switch {
	case len(request.Body) > message.MaxBodySize:
		return 0, message.Refuse(message.CodeTooLarge, "body has %d bytes, the limit is %d", len(request.Body), message.MaxBodySize)
	case len(request.ContentType) > message.MaxContentTypeSize || len(request.IdempotencyKey) > message.MaxIdempotencyKeySize:
		return 0, message.Refuse(message.CodeInvalid, "content_type is limited to %d bytes and idempotency_key to %d",
			message.MaxContentTypeSize, message.MaxIdempotencyKeySize)
	case !protocol.IsValidText(&request.Content):
		return 0, message.Refuse(message.CodeInvalid, "body or content_type is not valid UTF-8")
	case e.epochs.active == nil:
		return 0, errNoEpoch
	}
	index, found := e.epochs.findListed(request.To)
	if !found {
		return 0, message.Refuse(message.CodeUnknownRecipient, "no account has the handle %.80q in epoch %d", request.To, e.epochs.active.Number)
	}
	return index, e.checkEnrolment(sender, index)
}

// checkEnrolment checks that the active epoch has usable keys for both ends.
func (e *Engine) checkEnrolment(sender *account, recipient graph.Index) error {
	active := e.epochs.active
	if active.Snapshot.PublicKey(recipient).IsZero() {
		return message.Refuse(message.CodeNotEnrolled, "recipient %q has no public key in epoch %d", active.Snapshot.Handle(recipient), active.Number)
	}
	if sender.locate(active).key == nil {
		return message.Refuse(message.CodeForbidden, "epoch %d lists no public key of account %s that this relay holds", active.Number, sender.id)
	}
	return nil
}

// encodeSubmission returns a message's ID and encoded content. The first half of the ID depends
// only on the sender and the idempotency key, so one index finds a message by either.
func (e *Engine) encodeSubmission(sender *account, recipient identity.AccountID, request *message.Submission) (id message.ID, content []byte) {
	input := append(append(e.buffers.content[:0], "hm-id-1\x00"...), sender.id[:]...)
	input = wire.AppendBytes(input, request.IdempotencyKey)
	keyEnd := len(input)
	input = protocol.AppendContent(append(input, recipient[:]...), &request.Content)
	e.buffers.content = input
	if request.IdempotencyKey == "" {
		binary.LittleEndian.PutUint64(id[:], e.random.Uint64())
		binary.LittleEndian.PutUint64(id[8:], e.random.Uint64())
	} else {
		keyDigest := sha256.Sum256(input[:keyEnd])
		copy(id[:history.KeyPrefixSize], keyDigest[:])
		fullDigest := sha256.Sum256(input)
		copy(id[history.KeyPrefixSize:], fullDigest[:])
	}
	return id, input[keyEnd+len(recipient):]
}

func (e *Engine) saveRetry(now clock.Instant, session message.Session, id message.ID) (history.Entry, error) {
	sender, saved, err := e.findOwnMessage(session, id)
	if err != nil {
		return saved, err
	}
	failed := e.outbox.findMessage(sender, id)
	if failed == nil || failed.isPending() {
		return saved, nil
	}
	handle, err := e.validateRetry(sender, failed.recipient)
	if err == nil && failed.SavedAt.Epoch > e.epochs.active.Number {
		err = refuseTemporarily(message.CodeNotReady, "the message is from epoch %d, which is not active again since the restart", failed.SavedAt.Epoch)
	}
	if err == nil {
		err = e.admitMessage(now, sender, failed.recipient)
	}
	if err == nil && sender.state.sending.submissions.mustWait(now, e.log) {
		e.counters.refusedLogQueue.Increment()
		err = errLogQueue
	}
	if err != nil {
		return saved, err
	}
	stored, err := e.readEvent(failed.position)
	if err != nil {
		return saved, refuseTemporarily(message.CodeNotReady, "%v", err)
	}
	event := record.Event{Roles: record.RoleState, Peer: failed.recipient, Content: stored.Content}
	event.ID = id
	mayHaveArrived := failed.outcome == record.OutcomeUnknown
	if mayHaveArrived && failed.reason != record.ReasonLost {
		event.Origin, event.SavedAt = failed.Origin, failed.SavedAt
	}
	retried := e.saveMessage(now, sender, &event, handle, arrivalNew)
	retried.mayHaveArrived = mayHaveArrived
	// If it were sent and then lost in a crash, the earlier send could be settled as "no" wrongly.
	retried.awaitsCommit = true
	return retried.summarize(), nil
}

func (e *Engine) validateRetry(sender *account, recipient identity.AccountID) (handle string, err error) {
	active := e.epochs.active
	if active == nil {
		return "", errNoEpoch
	}
	index, found := active.Snapshot.FindID(recipient)
	if !found {
		return "", message.Refuse(message.CodeUnknownRecipient, "epoch %d does not list recipient %s", active.Number, recipient)
	}
	return active.Snapshot.Handle(index), e.checkEnrolment(sender, index)
}

// saveMessage pins a message to the active epoch, appends it to the log and queues it. The caller
// has set the event's Roles, ID, Peer and Content, and for a retry Origin and SavedAt.
func (e *Engine) saveMessage(now clock.Instant, sender *account, event *record.Event, handle string, arrival arrivalKind) *outgoing {
	conversation := e.openConversation(sender, event.Peer)
	conversation.recipientHandle = append(conversation.recipientHandle[:0], handle...)
	savedAt := e.wall(now).UnixMicro()
	event.Type, event.Epoch, event.PeerHandle = record.TypeSent, e.epochs.active.Number, conversation.recipientHandle
	event.Deadline, event.ClockOffset = savedAt+e.limits.MessageTimeout.Microseconds(), e.measureClockOffset(now)
	event.Sequence = e.allocateSequence(sender)
	event.Stamp, event.Lineage = event.Sequence, sender.home.Lineage
	if event.Origin.IsZero() {
		event.Origin, event.SavedAt = event.Sequence, protocol.Timestamp{Epoch: event.Epoch, UnixMicro: savedAt}
	}
	saved := e.outbox.createMessage(sender, event, e.appendEvent(now, sender, event, 0, nil))
	sender.state.sending.submissions.recordAppend(saved.position, e.log.Committed(), int(saved.size))
	saved.expiresAt = now.Add(e.limits.getLifetime())
	e.enqueueMessage(now, conversation, saved, arrival)
	e.retainMessage(saved)
	e.counters.saved.Increment()
	return saved
}

func (e *Engine) findOwnMessage(session message.Session, id message.ID) (*account, history.Entry, error) {
	sender, err := e.checkSession(session)
	if err != nil {
		return nil, history.Entry{}, err
	}
	saved, found := e.outbox.findSaved(sender, id)
	if !found || saved.ID != id {
		return nil, saved, message.Refuse(message.CodeNotFound, "this account sent no message %s, or its status is no longer retained", id)
	}
	return sender, saved, nil
}

// GetStatus implements message.Service.
func (e *Engine) GetStatus(session message.Session, id message.ID) (message.Status, error) {
	sender, saved, err := e.findOwnMessage(session, id)
	if err != nil {
		return message.Status{}, err
	}
	status := message.Status{State: message.StatePending, Attempts: int(saved.Attempts), Saved: describeSaved(&saved)}
	switch retained := e.outbox.findMessage(sender, id); {
	case retained == nil:
		status.State = message.StateDelivered
	case retained.isPending():
		status.Reason = cmp.Or(retained.conversation.getReason().String(), "in_flight")
	default:
		status.State, status.Reason, status.Outcome = message.StateFailed, retained.reason.String(), message.OutcomeUnknown
		if retained.outcomeEnd <= e.log.Committed() {
			status.Outcome = retained.outcome.Name()
		}
	}
	return status, nil
}
