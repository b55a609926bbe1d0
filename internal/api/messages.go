package api

import (
	"errors"
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

func convertSaved(saved message.Saved) client.Saved {
	converted := client.Saved{ID: saved.ID.String(), Epoch: saved.Epoch, Deadline: saved.Deadline.UTC(), AutoRetry: saved.AutoRetry, To: saved.Recipient}
	if saved.RecipientID != (identity.AccountID{}) {
		converted.ToID = saved.RecipientID.String()
	}
	converted.Recipients, converted.RecipientIDs = convertRecipients(saved.Recipients)
	return converted
}

func convertStatus(status *message.Status) client.MessageStatus {
	converted := client.MessageStatus{
		Saved: convertSaved(status.Saved), State: client.State(status.State),
		Attempts: status.Attempts, Reason: status.Reason, Delivery: client.Delivery(status.Outcome), RetryUntil: status.RetryUntil,
	}
	if summary := status.Deliveries; summary != nil {
		converted.RecipientCount, converted.DeliveredCount = summary.RecipientCount, &summary.DeliveredCount
		for index := range summary.Undelivered {
			converted.Undelivered = append(converted.Undelivered, convertStatus(&summary.Undelivered[index]))
		}
	}
	return converted
}

func parseMessageID(r *http.Request) (id message.ID, err error) {
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return id, message.Refuse(message.CodeNotFound, "%v", err)
	}
	return id, nil
}

func (h *Handler) sendMessage(w http.ResponseWriter, r *http.Request, account caller) error {
	body, err := readBody(w, r, maxRequestSize)
	if err != nil {
		return err
	}
	var request client.Message
	var submission message.Submission
	if err := decodeSubmission(body, &request, &request, &submission); err != nil {
		return err
	}
	if err := checkAcceptBy(&request, h.config.ReadClock); err != nil {
		return err
	}
	submit := func(now clock.Instant, service message.Service, done func(message.Saved, error)) {
		service.Submit(now, account.session, &submission, done)
	}
	if !submission.IsEphemeral {
		return h.writeSaved(w, r, account, submit)
	}
	if h.confirmsBeforeEphemeral() {
		if err := account.shard.gate.awaitConfirmation(r.Context(), successAnswer, nil); err != nil {
			return err
		}
		w = removeGate(w)
	}
	if _, err = AwaitResult(r.Context(), account.shard, submit); err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// confirmsBeforeEphemeral reports whether an ephemeral message passes the gate before it is sent, in place of its result.
// It cannot be withdrawn, and the successor of a group's leader may have revoked its token or suspended its sender.
func (h *Handler) confirmsBeforeEphemeral() bool { return h.remote != nil && h.leases != nil }

func (h *Handler) retryMessage(w http.ResponseWriter, r *http.Request, account caller) error {
	id, err := parseMessageID(r)
	if err != nil {
		return err
	}
	return h.writeSaved(w, r, account, func(now clock.Instant, service message.Service, done func(message.Saved, error)) {
		service.Retry(now, account.session, id, done)
	})
}

// cancelMessage also reads the status in the step of the cancellation, because the account may leave during its commit.
func (h *Handler) cancelMessage(w http.ResponseWriter, r *http.Request, account caller) error {
	id, err := parseMessageID(r)
	if err != nil {
		return err
	}
	cancelled, err := AwaitResult(r.Context(), account.shard, func(now clock.Instant, service message.Service, done func(*message.Status, error)) {
		var status *message.Status // stays nil if there is nothing to commit, or a receipt is yet to be committed
		service.Cancel(now, account.session, id, func(err error) { done(status, err) })
		if read, err := service.GetStatus(account.session, id); err == nil && read.State != message.StatePending {
			status = &read
			clearRetryEnds(status)
		}
	})
	if err != nil {
		return err
	}
	if err = h.getMessageStatus(w, r, account); err != nil && cancelled != nil {
		return writeJSON(w, http.StatusOK, convertStatus(cancelled))
	}
	return reportLateRefusal(err)
}

// clearRetryEnds makes status what it is once its cancellation is committed: no restart can then resume an attempt.
func clearRetryEnds(status *message.Status) {
	if status.RetryUntil = (time.Time{}); status.Deliveries != nil {
		for index := range status.Deliveries.Undelivered {
			clearRetryEnds(&status.Deliveries.Undelivered[index])
		}
	}
}

// reportLateRefusal takes the error of a request that may have taken effect. Any code but CodeUnavailable would deny that.
func reportLateRefusal(err error) error {
	if refusal, isRefusal := errors.AsType[*message.Refusal](err); isRefusal {
		return message.RefuseTemporarily(message.CodeUnavailable, "the request may have taken effect, but could not be completed; repeat it: %s", refusal.Detail)
	}
	return err
}

// writeSaved answers 202 once save has made a message durable.
func (h *Handler) writeSaved(w http.ResponseWriter, r *http.Request, account caller, save func(clock.Instant, message.Service, func(message.Saved, error))) error {
	saved, err := AwaitResult(r.Context(), account.shard, save)
	if err != nil {
		return err
	}
	h.setTimeHeader(w)
	return writeJSON(w, http.StatusAccepted, convertSaved(saved))
}

func (h *Handler) getMessageStatus(w http.ResponseWriter, r *http.Request, account caller) error {
	id, err := parseMessageID(r)
	if err != nil {
		return err
	}
	status, err := QueryCommitted(r.Context(), account.shard.shard, account.session.Account, id, func(service message.Service) (message.Status, error) {
		return service.GetStatus(account.session, id)
	})
	h.setTimeHeader(w)
	return writeResult(w, convertStatus(&status), err)
}

func (h *Handler) listBlocked(w http.ResponseWriter, r *http.Request, account caller) error {
	handles, err := querySettings(r.Context(), account, func(service message.Service) ([]string, error) {
		return service.ListBlocked(account.session)
	})
	return writeResult(w, client.BlockList{Blocked: replaceNil(handles)}, err)
}

func (h *Handler) setBlocked(w http.ResponseWriter, r *http.Request, account caller) error {
	handle, isBlocked := r.PathValue("handle"), r.Method == http.MethodPut
	err := AwaitCommit(r.Context(), account.shard, func(now clock.Instant, service message.Service, done func(error)) {
		service.SetBlocked(now, account.session, handle, isBlocked, done)
	})
	return writeResult(w, struct{}{}, err)
}
