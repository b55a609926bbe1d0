package api

import (
	"net/http"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	maxAcknowledgements         = 4096
	maxAcknowledgementBatchSize = 2 << 20
)

var errCursorMissing = message.Refuse(message.CodeInvalid, `field "cursor" must be the cursor of an event`)

func (h *Handler) acknowledgeEvents(w http.ResponseWriter, r *http.Request, account caller) error {
	request, err := decodeRequest[client.Acknowledgement](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	if request.Cursor == "" {
		return errCursorMissing
	}
	err = AwaitCommit(r.Context(), h.backend, func(now clock.Instant, service message.Service, done func(error)) {
		service.Acknowledge(now, account.session, message.Cursor(request.Cursor), done)
	})
	return writeResult(w, request, err)
}

func (h *Handler) acknowledgeBatch(w http.ResponseWriter, r *http.Request, account caller) error {
	request, err := decodeRequest[client.AcknowledgementBatch](w, r, maxAcknowledgementBatchSize)
	if err != nil {
		return err
	}
	entries := request.Acknowledgements
	if len(entries) > maxAcknowledgements {
		return message.Refuse(message.CodeTooLarge, "acks has %d entries, the limit is %d", len(entries), maxAcknowledgements)
	}
	tokens, failures := make([]message.TokenHash, len(entries)), make([]error, len(entries))
	for index, entry := range entries {
		tokens[index] = account.selectToken(entry.Token)
	}
	err = AwaitCommit(r.Context(), h.backend, func(now clock.Instant, service message.Service, done func(error)) {
		pendingCount := len(entries) + 1 // this function holds one count, so an empty batch completes too
		releaseCount := func() {
			if pendingCount--; pendingCount == 0 {
				done(nil)
			}
		}
		defer releaseCount()
		for index, entry := range entries {
			acknowledgeEntry(now, service, entry, tokens[index], func(err error) {
				failures[index] = err
				releaseCount()
			})
		}
	})
	if err != nil {
		return err
	}
	results := client.AcknowledgementResults{Failures: []client.AcknowledgementFailure{}}
	for index, failure := range failures {
		if failure != nil {
			results.Failures = append(results.Failures, client.AcknowledgementFailure{Index: index, Error: h.reportError(failure)})
		}
	}
	return writeJSON(w, http.StatusOK, results)
}

func acknowledgeEntry(now clock.Instant, service message.Service, entry client.AccountCursor, token message.TokenHash, done func(error)) {
	session, err := service.Authenticate(entry.Account, token)
	switch {
	case err != nil:
		done(err)
	case entry.Cursor == "":
		done(errCursorMissing)
	default:
		service.Acknowledge(now, session, message.Cursor(entry.Cursor), done)
	}
}
