package message

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// EventType distinguishes the entries of an account's event stream.
type EventType string

// The event types.
const (
	EventMessage   EventType = "message"   // another account's message arrived
	EventSent      EventType = "sent"      // the account's own message was saved
	EventDelivered EventType = "delivered" // it reached the recipient's mailbox
	EventFailed    EventType = "failed"    // the relay gave up on it
	EventSettled   EventType = "settled"   // an unknown outcome became known, or is final
	EventDataLoss  EventType = "data_loss" // the relay started without its newest data

	EventTokenCreated EventType = "token_created" // another token was added to the account
	EventEphemeral    EventType = "ephemeral"     // an ephemeral message arrived; only an EphemeralWatcher gets it, with the fields of EventMessage
)

// Cursor is an opaque, URL-safe position in an account's event stream.
// The empty cursor means "after the last event that this token acknowledged".
type Cursor string

// Event is one entry of an account's event stream.
type Event struct {
	Cursor          Cursor
	Type            EventType
	ID              ID
	Peer            string             // handle of the sender in EventMessage, otherwise of the recipient
	PeerID          identity.AccountID // of that account, which unlike its handle never names another
	SentAt          time.Time          // EventMessage, EventSent; the time of an EventTokenCreated
	Epoch           uint64             // EventMessage, EventSent
	Hops            int                // EventMessage
	Reason          string             // EventFailed; EventSettled if it stays unknown
	Outcome         Outcome            // EventFailed, EventSettled
	Deadline        time.Time          // EventSent and its outcomes: Saved.Deadline of the send or retry that it is about
	IsRecovered     bool               // EventMessage: it is from a late tail or a former home, and so may be out of order or repeated
	Conversation    ConversationID     // EventMessage, EventSent, if the account keeps a history
	IsStranger      bool               // EventMessage: see Acceptance
	Token           *CreatedToken      // EventTokenCreated
	AutoRetry       bool               // EventSent
	RetryUntil      time.Time          // EventFailed, if attempts go on
	NamedRecipients *NamedRecipients   // of Content.Recipients, or nil. An EventSent with several has no Peer.
	Content                            // EventMessage, EventSent
}

// CreatedToken describes the token of an EventTokenCreated.
type CreatedToken struct {
	Hash         TokenHash
	Name         string
	IsByOperator bool // and not by a token of the account
}

// Page receives the result of Service.ReadEvents. Reusing one Page avoids allocation.
type Page struct {
	Events []Event
	Buffer []byte // backs the bodies of Events
	// OmitsSentDetails lets ReadEvents fill only Cursor and Type of an EventSent, which saves reading it.
	OmitsSentDetails bool
	// StopsAtDisk lets ReadEvents stop before an event that it would have to wait for, and set Load.
	// The caller runs that outside the relay's mutex, and then reads on.
	StopsAtDisk bool
	Load        func()
}

// Reset empties the page and invalidates the bodies of its events.
func (p *Page) Reset() { p.Events, p.Buffer, p.Load = p.Events[:0], p.Buffer[:0], nil }
