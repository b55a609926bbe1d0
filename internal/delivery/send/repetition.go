package send

import (
	"bytes"
	"errors"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// answerRepetition calls done if an earlier submission has the idempotency key of request, and reports whether
// it did. id has at least the key's prefix.
func (s *submitter) answerRepetition(now clock.Instant, sender *core.Account, id message.ID, request *message.Submission, done func(message.Saved, error)) bool {
	earlier, isSaved, err := s.outbox.findSaved(sender, id)
	queued := s.submissions.byKey[s.State.History().GetKey(sender.Index(), id)]
	if queued != nil {
		earlier.ID = queued.id
	}
	switch {
	case err != nil:
		done(message.Saved{}, err)
	case !isSaved && queued == nil:
		return false
	case !protocol.IsSameMessage(earlier.ID, id) && !s.matchesFormerRecipient(sender, earlier.ID, request),
		request.ExpectedID != (identity.AccountID{}) && s.findSavedRecipient(sender, earlier.ID, request) != request.ExpectedID:
		s.Counters.RefusedInvalid.Increment()
		done(message.Saved{}, message.Refuse(message.CodeConflict,
			"idempotency_key %q belongs to message %s, which has another recipient or content", request.IdempotencyKey, earlier.ID))
	case request.AutoRetry && s.lacksAutoRetry(sender, earlier.ID, queued):
		s.Counters.RefusedInvalid.Increment()
		done(message.Saved{}, message.Refuse(message.CodeConflict,
			"idempotency_key %q belongs to message %s, which was sent without auto_retry", request.IdempotencyKey, earlier.ID))
	case isSaved:
		s.Counters.Repeated.Increment()
		if retained := s.outbox.findMessage(sender, earlier.ID); retained != nil && retained.IsPending() && retained.HasAutoRetry() && !request.AutoRetry {
			done = addSavedDetails(done, "", true)
		}
		s.confirmSaved(now, earlier, s.findSavedRecipient(sender, earlier.ID, request), done)
	default:
		done(message.Saved{}, errStillQueued)
	}
	return true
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
