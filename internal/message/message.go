// Package message defines what clients exchange with their home relay: submissions, events and
// refusals. It is the contract between the delivery state machine and its drivers, which are
// the HTTP API and the simulator.
package message

import (
	"encoding/hex"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// Size limits of a Submission, in bytes.
const (
	MaxBodySize           = 16384
	MaxEphemeralBodySize  = 1024
	MaxContentTypeSize    = 128
	MaxIdempotencyKeySize = 128
	MaxThreadSize         = 512
)

// ID is a hash of a message's sender, recipient, idempotency key and content.
type ID [16]byte

// IsZero reports whether id is absent.
func (id ID) IsZero() bool { return id == ID{} }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes the ID as hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes a hexadecimal ID.
func (id *ID) UnmarshalText(text []byte) error { return identity.DecodeHex(id[:], text, "message ID") }

// Content is the part of a message that its sender writes.
type Content struct {
	Body        []byte
	Binary      bool // the sender used body_base64; otherwise Body is valid UTF-8
	ContentType string
	ReplyTo     ID
	Thread      string
	// Recipients is empty unless the sender gave a list. The relay sets it, from Submission.Addressees.
	Recipients RecipientList
}

// Submission asks a relay to send a message.
type Submission struct {
	To             string             // the recipient's handle in the active epoch, or its hexadecimal ID
	ExpectedID     identity.AccountID // unless it is zero, To must name this account
	Addressees     []Addressee        // unless it is empty, it replaces To and ExpectedID
	IdempotencyKey string             // if empty, the message is distinct from every other
	AutoRetry      bool               // attempts go on after the failure notice
	IsEphemeral    bool               // it is sent once and never stored, and its Saved is zero
	Content
}

// Saved confirms that a message is durable.
type Saved struct {
	ID       ID
	Epoch    uint64
	Deadline time.Time // by then the message is delivered, or the sender has a failed event
	// AutoRetry says that attempts will go on after the deadline. It is set only in StatePending, and
	// for a retry or repetition whose request does not say so.
	AutoRetry   bool
	Recipient   string             // set only for a retry
	RecipientID identity.AccountID // zero in a Status, and if a delivered message's record no longer has it
	// Recipients replaces those two for a Submission with Addressees. For a retry it has only those that Deadline applies to.
	Recipients *NamedRecipients
}

// State is the stage of a saved message.
type State string

// The states of a saved message.
const (
	StatePending   State = "pending"
	StateDelivered State = "delivered"
	StateFailed    State = "failed"
)

// Outcome says whether a failed message reached its recipient's mailbox.
type Outcome string

// The outcomes in failed and settled events.
const (
	OutcomeNo      Outcome = "no"
	OutcomeUnknown Outcome = "unknown"
	OutcomeYes     Outcome = "yes"
)

// Status describes a saved message to its sender.
type Status struct {
	State      State
	Attempts   int
	Reason     string    // why it is waiting or why it failed, as a snake_case code
	Outcome    Outcome   // set in StateFailed
	RetryUntil time.Time // set in StateFailed while attempts go on
	Saved
	// Deliveries is nil for one recipient. With it, the other fields describe the delivery that is furthest from its end.
	Deliveries *DeliverySummary
}
