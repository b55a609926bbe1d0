package client

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	// DefaultSendTimeout is also the upper limit of Options.SendTimeout: a relay remembers an idempotency
	// key for longer (delivery.retention, by default an hour), so a retry never becomes a second message.
	DefaultSendTimeout = 4 * time.Minute

	attemptTimeout = 15 * time.Second // more than the relay's commit timeout
	minRetryDelay  = 50 * time.Millisecond
	maxRetryDelay  = 2 * time.Second
	// maxRetryAfter caps Error.RetryAfter, because the cause of a refusal can end earlier.
	maxRetryAfter = 10 * time.Second

	// generatedKeyPrefix starts the idempotency keys of this package. A message that has one repeats an earlier call, whose
	// request may still be waiting at the relay, so no refusal settles it.
	generatedKeyPrefix = "generated_"
)

// unsavedKeyCodes are the refusals of a message that follow the relay's lookup of its idempotency key, or that an earlier
// call with the same message would have got too.
var unsavedKeyCodes = []Code{CodeInvalid, CodeTooLarge, CodeUnknownRecipient, CodeNotEnrolled, CodeRecipientChanged}

// SendError reports that a relay did not confirm a message.
type SendError struct {
	// Delivery is DeliveryNo if the message was not and will not be sent, by this call or an earlier one with its key. So if the
	// caller has set Message.IdempotencyKey, it is DeliveryUnknown unless the relay's refusal shows that it lacks that key.
	Delivery Delivery
	// CallDelivery is DeliveryNo if this call had no effect, and DeliveryUnknown if one of its attempts got no definite answer.
	// It is the message's outcome only if the caller knows that no earlier call had the key.
	CallDelivery   Delivery
	IdempotencyKey string // identifies the message in a later attempt with the same token
	Cause          error  // of the last attempt; an *Error if the relay answered
}

func (e *SendError) Error() string {
	switch {
	case e.Delivery == DeliveryNo:
		return fmt.Sprintf("the message was not sent: %v", e.Cause)
	case e.CallDelivery == DeliveryNo:
		return fmt.Sprintf("this call had no effect, but an earlier one with idempotency key %q may have sent the message: %v", e.IdempotencyKey, e.Cause)
	default:
		return fmt.Sprintf("the message with idempotency key %q may have been sent: %v", e.IdempotencyKey, e.Cause)
	}
}

func (e *SendError) Unwrap() error { return e.Cause }

// prepareMessage gives message an idempotency key if it has none, and returns its initial SendError.
func prepareMessage(message *Message) SendError {
	if message.IdempotencyKey != "" {
		return SendError{Delivery: DeliveryUnknown, CallDelivery: DeliveryNo, IdempotencyKey: message.IdempotencyKey}
	}
	message.IdempotencyKey = generatedKeyPrefix + cryptorand.Text()
	return SendError{Delivery: DeliveryNo, CallDelivery: DeliveryNo, IdempotencyKey: message.IdempotencyKey}
}

func (e *SendError) recordUnansweredAttempt() {
	e.Delivery, e.CallDelivery = DeliveryUnknown, DeliveryUnknown
}

func (e *SendError) recordAttempt(cause error) {
	e.Cause = cause
	if errors.As(cause, new(identificationError)) {
		return
	}
	if refusal, ok := errors.AsType[*Error](cause); ok && (refusal.Status < http.StatusInternalServerError || refusal.Code == CodeNotReady) {
		return
	}
	if !isDialFailure(cause) && !isHandshakeFailure(cause) {
		e.recordUnansweredAttempt()
	}
}

// recordMessageAttempt is recordAttempt for a cause that concerns this message alone, and not a batch or a connection.
func (e *SendError) recordMessageAttempt(cause error) {
	e.recordAttempt(cause)
	if showsUnsavedKey(cause) && !strings.HasPrefix(e.IdempotencyKey, generatedKeyPrefix) {
		e.Delivery = e.CallDelivery
	}
}

func showsUnsavedKey(cause error) bool {
	refusal, isRefusal := errors.AsType[*Error](cause)
	return isRefusal && !refusal.IsTemporary() && slices.Contains(unsavedKeyCodes, refusal.Code)
}

// Send submits a message and retries it under one idempotency key until the relay has saved it,
// refuses it permanently, ctx ends, or Options.SendTimeout or Message.AcceptBy passes. Its error is a *SendError.
// Consecutive calls keep their order; to pipeline messages, use a Sender. An ephemeral message is not retried.
func (a *Account) Send(ctx context.Context, message Message) (Saved, error) {
	if message.Ephemeral {
		if _, err := a.SendOnce(ctx, message); err != nil {
			failure := SendError{Delivery: DeliveryNo, CallDelivery: DeliveryNo}
			failure.recordAttempt(err)
			return Saved{}, &failure
		}
		return Saved{}, nil
	}
	failure := prepareMessage(&message)
	expiresAt := a.client.computeSendExpiry()
	ctx, cancel := context.WithDeadline(a.client.guardConnections(ctx, expiresAt), expiresAt.monotonic)
	defer cancel()
	for retries := (backoff{}); ; {
		attempt, cancelAttempt := context.WithTimeout(ctx, attemptTimeout)
		saved, err := a.SendOnce(attempt, message)
		cancelAttempt()
		if err == nil {
			return saved, nil
		}
		failure.recordMessageAttempt(err)
		if isPermanent(err) || !retries.waitForRetry(ctx, err) || a.client.readClocks().hasReached(expiresAt) || a.client.isPastAcceptBy(&message) {
			return Saved{}, &failure
		}
	}
}

// isPermanent reports whether a request would fail in the same way if it were repeated.
func isPermanent(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && !refusal.IsTemporary() || isHandshakeFailure(err)
}

func isHandshakeFailure(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || errors.Is(err, http.ErrSchemeMismatch)
}

// backoff yields exponentially growing delays with jitter. The zero value is ready for use.
type backoff struct{ limit time.Duration }

func (b *backoff) computeDelay(cause error) time.Duration {
	b.limit = min(max(2*b.limit, minRetryDelay), maxRetryDelay)
	delay := b.limit / 2
	if refusal, ok := errors.AsType[*Error](cause); ok {
		delay = max(delay, min(refusal.RetryAfter(), maxRetryAfter))
	}
	return delay + rand.N(b.limit/2)
}

// waitForRetry returns false if ctx ends before the next delay does.
func (b *backoff) waitForRetry(ctx context.Context, cause error) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(b.computeDelay(cause)):
		return true
	}
}
