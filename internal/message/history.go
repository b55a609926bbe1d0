package message

import (
	"encoding/hex"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// MaxHistoryDays is the limit on Preferences.HistoryDays.
const MaxHistoryDays = 36500

// ConversationID names, within one account, the messages of one thread, or those without a thread among one set of accounts.
type ConversationID [8]byte

// IsZero reports whether id is absent.
func (id ConversationID) IsZero() bool { return id == ConversationID{} }

func (id ConversationID) String() string { return hex.EncodeToString(id[:]) }

// UnmarshalText decodes a hexadecimal ID.
func (id *ConversationID) UnmarshalText(text []byte) error {
	return identity.DecodeHex(id[:], text, "conversation ID")
}

// HistoryCause says why a history has no earlier events.
type HistoryCause uint8

// The values of HistoryCause.
const (
	HistoryDisabled HistoryCause = iota // the account kept none
	HistoryExpired
	HistoryEvicted // displaced by the account's newer events
	HistoryDeleted
	HistoryCauseCount
)

// HistoryEnd is the older end of a history. Events that were acknowledged up to Time may be missing.
type HistoryEnd struct {
	Cause HistoryCause
	Time  time.Time
}

// HistoryRead is a request for one page of a history, and its result. It takes one or more calls of HistoryService.ReadHistory.
type HistoryRead struct {
	// Conversation selects its events. If it is zero, the page has the latest event of each conversation.
	Conversation ConversationID
	Before       Cursor // of the previous page's last event; empty for the first page
	Limit        int

	Page    Page // newest first
	HasMore bool
	End     HistoryEnd
	HistoryProgress
}

// HistoryDeletion is a request to delete the events so far. It takes one or more calls of HistoryService.DeleteHistory.
type HistoryDeletion struct {
	Conversation ConversationID // zero selects all
	HistoryProgress
}

// HistoryProgress is the part of a request that a HistoryService keeps between two calls.
type HistoryProgress struct {
	IsComplete bool
	// Loads wait for the disk. The caller runs them outside the relay's mutex before the next call, in any order.
	Loads    []func()
	Position any // private to the service
}

// HistoryService is the part of Service that serves the message and sent events which an account keeps for its
// Preferences.HistoryDays. Each call does a bounded amount of work, and is repeated until its request IsComplete.
type HistoryService interface {
	// ReadHistory also finds the events that no token has acknowledged. date is the relay's calendar time.
	ReadHistory(session Session, date time.Time, read *HistoryRead) error
	// DeleteHistory leaves the mailbox unchanged.
	DeleteHistory(now clock.Instant, session Session, deletion *HistoryDeletion, done func(error))
}
