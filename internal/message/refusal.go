package message

import (
	"errors"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// Code is the machine-readable cause of a Refusal.
type Code string

// The refusal codes. A refused submission was not and will not be sent, except after
// CodeUnavailable.
const (
	CodeInvalid          Code = "invalid_request"
	CodeUnauthorized     Code = "unauthorized"
	CodeForbidden        Code = "forbidden"
	CodeUnknownRecipient Code = "unknown_recipient"
	CodeNotEnrolled      Code = "not_enrolled"
	CodeNotFound         Code = "not_found"
	CodeConflict         Code = "conflict"
	CodeRecipientChanged Code = "recipient_changed"
	CodeCursorExpired    Code = "cursor_expired"
	CodeTooLarge         Code = "too_large"
	CodeOverloaded       Code = "overloaded"
	CodeNotReady         Code = "not_ready"   // the relay is recovering, isolated or lacks an epoch
	CodeUnavailable      Code = "unavailable" // the write started, and its outcome is unknown
)

// Refusal is the type of every error that a Service returns.
type Refusal struct {
	Code       Code
	Detail     string
	RetryAfter time.Duration      // positive if the same request can succeed later
	MovedTo    identity.RelayTag  // the account's new home, if that is the cause; otherwise 0
	NewHome    Destination        // what the export has said about MovedTo
	NoticesFor identity.AccountID // the moved account, while this relay may have a failure notice for it; otherwise zero
	// IsForToken means that no account has the request's name, and that MovedTo is the home of the token's account.
	IsForToken bool
	// CanForward means that NewHome has adopted the account, and has confirmed the import.
	CanForward bool
}

// Refuse returns a Refusal with a formatted Detail.
func Refuse(code Code, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// RefuseTemporarily is Refuse for a request that can succeed a second later.
func RefuseTemporarily(code Code, format string, arguments ...any) *Refusal {
	refusal := Refuse(code, format, arguments...)
	refusal.RetryAfter = time.Second
	return refusal
}

func (r *Refusal) Error() string { return r.Detail }

// HasCode reports whether err is a Refusal with that code.
func HasCode(err error, code Code) bool {
	refusal, isRefusal := errors.AsType[*Refusal](err)
	return isRefusal && refusal.Code == code
}

// IsTemporary reports whether the same request can succeed later.
func (c Code) IsTemporary() bool {
	return c == CodeOverloaded || c == CodeNotReady || c == CodeUnavailable
}
