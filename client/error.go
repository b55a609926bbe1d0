package client

import (
	"fmt"
	"net/http"
	"time"
)

// Code is the machine-readable cause of an Error.
type Code string

// The error codes, with their HTTP status.
const (
	CodeInvalid            Code = "invalid_request"     // 400
	CodeUnauthorized       Code = "unauthorized"        // 401
	CodeForbidden          Code = "forbidden"           // 403
	CodeUnknownRecipient   Code = "unknown_recipient"   // 404
	CodeNotEnrolled        Code = "not_enrolled"        // 404
	CodeNotFound           Code = "not_found"           // 404
	CodeMethodNotAllowed   Code = "method_not_allowed"  // 405
	CodeConflict           Code = "conflict"            // 409
	CodeRecipientChanged   Code = "recipient_changed"   // 409; see Message.ToID
	CodeCursorExpired      Code = "cursor_expired"      // 410
	CodeSendExpired        Code = "send_expired"        // 410; see Message.AcceptBy
	CodeTooLarge           Code = "too_large"           // 413
	CodeUpgradeRequired    Code = "upgrade_required"    // 426; a proxy does not forward WebSockets
	CodeOverloaded         Code = "overloaded"          // 429
	CodePredecessorRefused Code = "predecessor_refused" // 429; see SendRequest.Resume
	CodeInternal           Code = "internal"            // 500
	CodeNotReady           Code = "not_ready"           // 503; the request had no effect
	CodeUnavailable        Code = "unavailable"         // 503, or a proxy's own temporary error; the request may still take effect
)

// Error is a relay's refusal of a request. After a 4xx Status, nothing was or will be sent.
type Error struct {
	Code             Code   `json:"code"`
	Message          string `json:"message"`
	Status           int    `json:"status"`
	RetryAfterMillis int64  `json:"retry_after_ms,omitzero"`
	// MovedTo is the start of the ID of the relay that the account has moved to, if that is the cause.
	MovedTo string `json:"moved_to,omitzero"`
	// MovedToURLs has that relay's URLs, if the export named them. See Account.FollowMove.
	MovedToURLs []string `json:"moved_to_urls,omitzero"`
	// NoticesFor is the ID of that account while a poll of its events on this relay may still return a failure notice.
	NoticesFor string `json:"notices_for,omitzero"`
}

// ErrorResponse is the body of every response with a status of 400 or more.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%d %s)", e.Message, e.Status, e.Code) }

// IsTemporary reports whether the same request can succeed later.
func (e *Error) IsTemporary() bool {
	mayBeReadTimeout := e.Code == CodeInvalid && e.Message == "the request body is incomplete" // as earlier relays report it
	return mayBeReadTimeout || e.Status == http.StatusTooManyRequests || e.Status >= http.StatusBadGateway || e.Code == CodeUnavailable
}

// RetryAfter returns the delay that the relay requested, or 0.
func (e *Error) RetryAfter() time.Duration {
	return time.Duration(e.RetryAfterMillis) * time.Millisecond
}
