package send

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// answerRepetition calls done if an earlier submission has the idempotency key of request, and reports whether
// it did. id has at least the key's prefix.
func (s *submitter) answerRepetition(now clock.Instant, sender *core.Account, id message.ID, request *message.Submission, done func(message.Saved, error)) bool {
	earlier, index, isSaved, err := s.findKeyedDelivery(sender, id, request.CountAddressees())
	queued := s.submissions.byKey[s.State.History().GetKey(sender.Index(), id)]
	if queued != nil {
		earlier.ID, index = protocol.FanOut{LastIndex: uint8(len(queued.deliveries) - 1)}.ConvertID(queued.id), 0
	}
	if err != nil {
		done(message.Saved{}, err)
		return true
	} else if !isSaved && queued == nil {
		return false
	}
	deliveryID := earlier.ID
	var isSame bool
	var recipient identity.AccountID
	if len(request.Addressees) == 0 {
		recipient = s.findSavedRecipient(sender, earlier.ID, request)
		isSame = (protocol.IsSameMessage(earlier.ID, id) || s.matchesFormerRecipient(sender, earlier.ID, request)) &&
			(request.ExpectedID == identity.AccountID{} || recipient == request.ExpectedID)
	} else {
		var recipients message.RecipientList
		earlier.ID, recipients, isSame = s.matchListRepetition(sender, deliveryID, index, request)
		done = s.addRecipients(done, recipients)
	}
	switch {
	case !isSame:
		s.Counters.RefusedInvalid.Increment()
		done(message.Saved{}, message.Refuse(message.CodeConflict, "idempotency_key %q belongs to a message with another recipient or content", request.IdempotencyKey))
	case request.AutoRetry && s.lacksAutoRetry(sender, deliveryID, queued):
		s.Counters.RefusedInvalid.Increment()
		done(message.Saved{}, message.Refuse(message.CodeConflict,
			"idempotency_key %q belongs to message %s, which was sent without auto_retry", request.IdempotencyKey, earlier.ID))
	case isSaved:
		s.Counters.Repeated.Increment()
		if retained := s.outbox.findMessage(sender, deliveryID); retained != nil && retained.IsPending() && retained.HasAutoRetry() && !request.AutoRetry {
			done = addSavedDetails(done, "", true)
		}
		s.confirmSaved(now, earlier, recipient, done)
	default:
		done(message.Saved{}, errStillQueued)
	}
	return true
}

// findKeyedDelivery returns one of the first count deliveries with the idempotency key of id, and its index. A key
// lasts as long as any of them. It prefers one that is pending or failed, which says more and needs no read.
func (s *submitter) findKeyedDelivery(sender *core.Account, id message.ID, count int) (saved history.Entry, index uint8, found bool, err error) {
	first := 0
	for next := 0; count > 1 && next < count; next++ {
		if s.State.FindMessageByKey(&sender.Account, protocol.FanOut{Index: uint8(next)}.ConvertID(id)) != nil {
			first = next
			break
		}
	}
	for next := first; next < count && !found && err == nil; next++ {
		index = uint8(next)
		saved, found, err = s.outbox.findSaved(sender, protocol.FanOut{Index: index}.ConvertID(id))
	}
	return saved, index, found, err
}

// matchListRepetition reports whether request, which has Addressees, repeats the message whose delivery at index has deliveryID.
// recipients is nil if only their names and expected IDs match, as after a rename.
func (s *submitter) matchListRepetition(sender *core.Account, deliveryID message.ID, index uint8, request *message.Submission) (messageID message.ID, recipients message.RecipientList, isSame bool) {
	var id message.ID
	for _, held := range slices.Backward(s.Epochs.Held) { // the names may be those of an earlier epoch
		recipients = resolveAddressees(held.Snapshot, request)
		id, _ = s.encodeListSubmission(sender, recipients, request)
		messageID = protocol.FanOut{Index: index, LastIndex: uint8(len(recipients)/len(identity.AccountID{}) - 1)}.ConvertID(deliveryID)
		if protocol.IsSameMessage(messageID, id) {
			return messageID, recipients, true
		}
	}
	copy(id[:protocol.StableIDSize], messageID[:])
	fanOut, hasSameNames := protocol.InferFanOut(id, deliveryID)
	return id, nil, hasSameNames && fanOut.CountRecipients() <= len(request.Addressees) && countExpectedIDs(request) < len(request.Addressees)
}

// resolveAddressees returns each account that request means in snapshot once, with a zero ID for an unknown name.
func resolveAddressees(snapshot *graph.Snapshot, request *message.Submission) (recipients message.RecipientList) {
	var accounts []identity.AccountID
	for _, named := range request.Addressees {
		resolved, _ := identity.ParseAccountID(named.To)
		if index, isListed := snapshot.FindName(named.To); isListed {
			resolved = snapshot.ID(index)
		}
		if recipient := cmp.Or(named.ExpectedID, resolved); !slices.Contains(accounts, recipient) {
			accounts, recipients = append(accounts, recipient), append(recipients, recipient[:]...)
		}
	}
	return recipients
}

// answerInvalidRepetition is answerRepetition for a request whose validation returned cause. A refusal that
// depends on the active epoch does not apply to a message that was saved in another.
func (s *submitter) answerInvalidRepetition(now clock.Instant, sender *core.Account, request *message.Submission, cause error, done func(message.Saved, error)) bool {
	var refusal *message.Refusal
	if request.IdempotencyKey == "" || !errors.As(cause, &refusal) {
		return false
	}
	dependsOnEpoch := refusal.Code == message.CodeUnknownRecipient || refusal.Code == message.CodeNotEnrolled || refusal.Code == message.CodeForbidden
	return dependsOnEpoch && s.answerRepetition(now, sender, s.DeriveKeyPrefix(sender, request.IdempotencyKey), request, done)
}

// matchesFormerRecipient reports whether request has the content of the message savedID, and names its
// recipient by the ID, or by the handle that it had then.
func (s *submitter) matchesFormerRecipient(sender *core.Account, savedID message.ID, request *message.Submission) bool {
	recipient, _ := identity.ParseAccountID(request.To)
	id, _ := s.encodeSubmission(sender, recipient, request.To, request)
	if protocol.IsSameMessage(id, savedID) || bytes.Equal(id[protocol.StableIDSize:], savedID[protocol.StableIDSize:]) {
		return true
	}
	// The ID of a message that an earlier version saved does not cover the handle.
	return s.findSavedRecipient(sender, savedID, request) != identity.AccountID{}
}

// findSavedRecipient returns the recipient of the message savedID that request repeats, or zero. The history does not store
// it, but the message's ID covers it, so each account that request can mean is tried.
func (s *submitter) findSavedRecipient(sender *core.Account, savedID message.ID, request *message.Submission) identity.AccountID {
	named, _ := identity.ParseAccountID(request.To)
	candidates := []identity.AccountID{request.ExpectedID, named}
	for _, held := range slices.Backward(s.Epochs.Held) {
		if index, isListed := held.Snapshot.FindName(request.To); isListed {
			candidates = append(candidates, held.Snapshot.ID(index))
		}
	}
	for _, candidate := range candidates {
		if candidate == (identity.AccountID{}) {
			continue
		}
		if id, _ := s.encodeSubmission(sender, candidate, request.To, request); protocol.IsSameMessage(id, savedID) {
			return candidate
		}
	}
	return identity.AccountID{}
}

// lacksAutoRetry reports whether the undelivered message with the idempotency key of id has no auto-retry.
func (s *submitter) lacksAutoRetry(sender *core.Account, id message.ID, queued *queuedSubmission) bool {
	if queued != nil {
		return !queued.hasAutoRetry
	}
	retained := s.outbox.findMessage(sender, id)
	return retained != nil && !retained.HasAutoRetry()
}
