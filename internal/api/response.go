package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// The refusal codes that only the HTTP layer produces.
const (
	codeMethodNotAllowed   = message.Code(client.CodeMethodNotAllowed)
	codePredecessorRefused = message.Code(client.CodePredecessorRefused)
	codeSendExpired        = message.Code(client.CodeSendExpired)
	codeUpgradeRequired    = message.Code(client.CodeUpgradeRequired)
	codeInternal           = message.Code(client.CodeInternal)
)

const defaultRetryAfter = time.Second

var statusByCode = map[message.Code]int{
	message.CodeInvalid:          http.StatusBadRequest,
	message.CodeUnauthorized:     http.StatusUnauthorized,
	message.CodeForbidden:        http.StatusForbidden,
	message.CodeUnknownRecipient: http.StatusNotFound,
	message.CodeNotEnrolled:      http.StatusNotFound,
	message.CodeNotFound:         http.StatusNotFound,
	codeMethodNotAllowed:         http.StatusMethodNotAllowed,
	message.CodeConflict:         http.StatusConflict,
	message.CodeRecipientChanged: http.StatusConflict,
	message.CodeCursorExpired:    http.StatusGone,
	codeSendExpired:              http.StatusGone,
	message.CodeTooLarge:         http.StatusRequestEntityTooLarge,
	codeUpgradeRequired:          http.StatusUpgradeRequired,
	message.CodeOverloaded:       http.StatusTooManyRequests,
	codePredecessorRefused:       http.StatusTooManyRequests,
	codeInternal:                 http.StatusInternalServerError,
	message.CodeNotReady:         http.StatusServiceUnavailable,
	message.CodeUnavailable:      http.StatusServiceUnavailable,
}

// refusalCounts counts the errors returned to clients. The map itself is immutable.
type refusalCounts map[message.Code]*atomic.Uint64

func newRefusalCounts() refusalCounts {
	counts := refusalCounts{}
	for code := range statusByCode {
		counts[code] = new(atomic.Uint64)
	}
	return counts
}

// reportError counts err and converts it to its JSON form.
func (h *Handler) reportError(err error) *client.Error {
	refusal, isRefusal := errors.AsType[*message.Refusal](err)
	if !isRefusal || statusByCode[refusal.Code] == 0 {
		h.config.Logger.Error("API request failed", "error", err)
		refusal = message.Refuse(codeInternal, "internal error; the relay's log has the cause")
	}
	h.refusals[refusal.Code].Add(1)
	reported := &client.Error{
		Code: client.Code(refusal.Code), Message: refusal.Detail,
		Status: statusByCode[refusal.Code], RetryAfterMillis: refusal.RetryAfter.Milliseconds(),
	}
	if refusal.MovedTo != 0 && !refusal.NewHome.IsAdoption {
		reported.MovedTo, reported.MovedToURLs = refusal.MovedTo.String(), refusal.NewHome.ListURLs()
	}
	if refusal.NoticesFor != (identity.AccountID{}) && reported.MovedTo != "" {
		reported.NoticesFor = refusal.NoticesFor.String()
	}
	if reported.IsTemporary() && reported.RetryAfterMillis <= 0 {
		reported.RetryAfterMillis = defaultRetryAfter.Milliseconds()
	}
	return reported
}

// isTemporary reports whether err describes the relay's condition and not the request.
func isTemporary(err error) bool {
	refusal, isRefusal := errors.AsType[*message.Refusal](err)
	return isRefusal && refusal.Code.IsTemporary()
}

func (h *Handler) writeError(w http.ResponseWriter, err error) {
	reported := h.reportError(err)
	if reported.RetryAfterMillis > 0 {
		w.Header().Set("Retry-After", strconv.FormatInt((reported.RetryAfterMillis+999)/1000, 10))
	}
	if reported.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	_ = writeJSON(w, reported.Status, client.ErrorResponse{Error: reported}) // this type always encodes
}

func writeJSON(w http.ResponseWriter, status int, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		writeEncoded(w, status, encoded)
	}
	return err
}

func writeEncoded(w http.ResponseWriter, status int, encoded []byte) {
	encoded = append(encoded, '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	w.WriteHeader(status)
	for chunk := range slices.Chunk(encoded, flushSize) {
		if len(encoded) > flushSize {
			extendDeadlines(w, requestTimeout)
		}
		_, _ = w.Write(chunk) // fails only if the client has disconnected
	}
}

// writeResult writes result with status 200, unless err is set.
func writeResult(w http.ResponseWriter, result any, err error) error {
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, result)
}

// replaceNil makes an absent list encode as [] and not as null.
func replaceNil[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

// extendDeadlines replaces requestTimeout for a request that takes longer by design.
func extendDeadlines(w http.ResponseWriter, timeout time.Duration) {
	controller, deadline := http.NewResponseController(w), time.Now().Add(timeout)
	_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline) // a failure shows in the next write
}
