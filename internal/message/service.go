package message

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Session is the result of authentication. Every call checks it again, so revoking a token also
// ends its open streams.
type Session struct {
	Account identity.AccountID
	Token   TokenHash
}

// Watcher is told of an account's events. It must be comparable. It is no closure, because a large relay has
// one for each account, and the garbage collector pays for every object.
type Watcher interface{ NotifyOfEvents() }

// EphemeralWatcher is a Watcher that also takes the account's ephemeral messages.
type EphemeralWatcher interface {
	// ReceiveEphemeral may retain event, which is immutable and has no Cursor.
	ReceiveEphemeral(event *Event)
}

// Service is what a relay does for its accounts' clients.
//
// It is not safe for concurrent use: the driver serialises calls with all other input of the
// relay. Each done callback is called exactly once, during the call or later, with a nil error
// only if the change is durable. Callbacks run inside the state machine, so they must neither
// block nor call the Service. Arguments are not retained.
type Service interface {
	OwnerService
	HistoryService
	Prefetcher

	// Authenticate checks that token opens the account with that handle.
	Authenticate(handle string, token TokenHash) (Session, error)
	// ResolveAccountName returns the ID for name, which is a handle of the active epoch or a hexadecimal ID,
	// and the name that events have for that account.
	ResolveAccountName(name string) (id identity.AccountID, shownName string, found bool)

	// Submit saves and sends a message. Submissions of one pair are delivered in call order.
	Submit(now clock.Instant, session Session, submission *Submission, done func(Saved, error))
	// Retry sends a failed message again under the same ID.
	Retry(now clock.Instant, session Session, id ID, done func(Saved, error))
	// Cancel ends the attempts of a message, which then fails with the reason "cancelled". It does nothing to
	// one that is not attempted any more.
	Cancel(now clock.Instant, session Session, id ID, done func(error))
	// GetStatus describes a message that the session's account sent.
	GetStatus(session Session, id ID) (Status, error)

	// HasUncommittedChange reports whether a restart could undo a retry of the message id or, if that is zero,
	// a change to the tokens, block list, preferences or restriction of account.
	HasUncommittedChange(account identity.AccountID, id ID) bool
	// AwaitCommit calls done once every change so far is committed.
	AwaitCommit(now clock.Instant, done func(error))
	// GetLogEnds returns the position of the next record, and the end of the records that AwaitCommit would wait for.
	GetLogEnds() (end, urgentEnd uint64)

	// ReadEvents appends to page at most limit events that follow after, and returns the cursor
	// to continue from. It appends fewer than limit only if no more events are visible, or it sets page.Load.
	ReadEvents(session Session, after Cursor, limit int, page *Page) (Cursor, error)
	// HasFailureAfter reports whether ReadEvents would reach an EventFailed from after. It reads no event.
	HasFailureAfter(session Session, after Cursor) bool
	// IsTokenDormant reports whether events are deleted without the acknowledgement of the session's token.
	IsTokenDormant(session Session) bool
	// Watch notifies watcher whenever the account has new visible events or the session ends.
	Watch(session Session, watcher Watcher) error
	// Unwatch undoes Watch, if that succeeded. The session may have ended.
	Unwatch(session Session, watcher Watcher)
	// Acknowledge records that the session's token has processed every event up to cursor.
	Acknowledge(now clock.Instant, session Session, cursor Cursor, done func(error))
	// AcknowledgeLazily is Acknowledge without a commit of its own. It is durable within about a second.
	AcknowledgeLazily(now clock.Instant, session Session, cursor Cursor) error

	// SetBlocked adds the account with that handle to the session's block list, or removes it.
	SetBlocked(now clock.Instant, session Session, handle string, blocked bool, done func(error))
	// ListBlocked returns the handles in the session's block list.
	ListBlocked(session Session) ([]string, error)
	// SetAllowed adds the account with that handle to the session's allow list, which unblocks it. Or it removes the
	// account, and forgets that the session's account has written to it.
	SetAllowed(now clock.Instant, session Session, handle string, allowed bool, done func(error))
	// ListAllowed returns the handles in the session's allow list.
	ListAllowed(session Session) ([]string, error)

	// AddToken lets token open account. The caller must have authenticated the operator.
	AddToken(now clock.Instant, account identity.AccountID, token TokenHash, done func(error))
	// RevokeToken undoes AddToken. The caller must have authenticated the operator.
	RevokeToken(now clock.Instant, account identity.AccountID, token TokenHash, done func(error))
	// ListTokens returns the valid tokens of account. The caller must have authenticated the operator.
	ListTokens(account identity.AccountID) ([]TokenHash, error)
}
