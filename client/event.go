package client

import "time"

// EventType distinguishes the entries of an event stream.
type EventType string

// The types of an account's events.
const (
	EventMessage   EventType = "message"   // another account's message arrived
	EventSent      EventType = "sent"      // the account's own message was saved
	EventDelivered EventType = "delivered" // it reached the recipient's mailbox
	EventFailed    EventType = "failed"    // it missed its deadline or was refused; with RetryUntil the relay goes on trying
	EventSettled   EventType = "settled"   // an unknown delivery became known, or is final
	EventDataLoss  EventType = "data_loss" // the relay started without its newest data

	EventTokenCreated EventType = "token_created" // another token was added to the account
	// EventEphemeral has the fields of EventMessage, and the cursor of the event before it. Only an open read gets it.
	EventEphemeral EventType = "ephemeral"
)

// The types of control events, which occur only in streams and pass every filter.
const (
	// EventCheckpoint carries the cursor after a run of events that the type filter omitted, or that of a dormant token.
	// Acknowledging it lets the relay free them.
	EventCheckpoint EventType = "checkpoint"
	// EventError ends the subscription of Account. The stream's other subscriptions continue.
	EventError EventType = "error"
	// EventResult is the result of a send on a Socket.
	EventResult EventType = "result"
)

// Event is one entry of an account's event stream.
type Event struct {
	Type         EventType     `json:"type"`
	Account      string        `json:"account,omitzero"` // the account whose event this is
	Cursor       string        `json:"cursor,omitzero"`
	ID           string        `json:"id,omitzero"`
	From         string        `json:"from,omitzero"`          // message
	FromID       string        `json:"from_id,omitzero"`       // message; unlike a handle, it never passes to another account
	To           string        `json:"to,omitzero"`            // sent, delivered, failed, settled
	ToID         string        `json:"to_id,omitzero"`         // likewise
	Recipients   []string      `json:"recipients,omitzero"`    // message and sent, for Message.Recipients; a sent event with several has no To
	RecipientIDs []string      `json:"recipient_ids,omitzero"` // likewise
	Body         string        `json:"body,omitzero"`          // message, sent
	BinaryBody   []byte        `json:"body_base64,omitzero"`   // message, sent; replaces Body if not nil
	ContentType  string        `json:"content_type,omitzero"`  // message, sent
	ReplyTo      string        `json:"reply_to,omitzero"`      // message, sent
	Thread       string        `json:"thread,omitzero"`        // message, sent
	SentAt       time.Time     `json:"sent_at,omitzero"`       // message, sent
	Epoch        uint64        `json:"epoch,omitzero"`         // message, sent
	Hops         int           `json:"hops,omitzero"`          // message
	Reason       string        `json:"reason,omitzero"`        // failed; settled if it stays unknown
	Delivery     Delivery      `json:"delivery,omitzero"`      // failed, settled
	Deadline     time.Time     `json:"deadline,omitzero"`      // sent, delivered, failed, settled: Saved.Deadline of the send or retry that it is about
	Recovered    bool          `json:"recovered,omitzero"`     // message: it turned up after a data loss, and so may be out of order or repeated
	AutoRetry    bool          `json:"auto_retry,omitzero"`    // sent
	RetryUntil   time.Time     `json:"retry_until,omitzero"`   // failed, if the relay goes on trying
	Error        *Error        `json:"error,omitzero"`         // error
	Conversation string        `json:"conversation,omitzero"`  // message, sent, if the account keeps a history: the ID of its Conversation
	Stranger     bool          `json:"stranger,omitzero"`      // message: the account did not follow the sender, and had neither allowed it nor written to it
	Token        *CreatedToken `json:"token,omitzero"`         // token_created

	sequence uint64 // increases with each event that a Follower receives; 0 in other events
}

// EventQuery selects a page of events.
type EventQuery struct {
	After string        // a cursor; if empty, the last one that the token acknowledged
	Limit int           // if 0, the relay's default
	Wait  time.Duration // how long to wait if there is no event yet
	Types []EventType   // if empty, all types
}

// EventPage is a page of events and the cursor to continue from.
type EventPage struct {
	Events []Event `json:"events"`
	Cursor string  `json:"cursor"`
}

// AccountCursor is a position in one account's events, to subscribe after or to acknowledge.
// In a subscription, an empty Cursor means the last one that Token acknowledged.
type AccountCursor struct {
	Account string `json:"account"`
	Token   string `json:"token,omitempty"`
	Cursor  string `json:"cursor,omitempty"`
}

// Operation selects what a StreamCommand does.
type Operation string

// The operations of an event stream, of which only OperationSubscribe needs a token, and of a Socket.
const (
	OperationSubscribe   Operation = "subscribe"
	OperationUnsubscribe Operation = "unsubscribe"
	OperationAcknowledge Operation = "ack"
	OperationSend        Operation = "send" // Socket only
)

// StreamCommand is one request line of an event stream.
type StreamCommand struct {
	Operation Operation `json:"op"`
	AccountCursor
}

// Acknowledgement is the request body that acknowledges one account's events.
type Acknowledgement struct {
	Cursor string `json:"cursor"`
}

// AcknowledgementBatch is the request body of a batched acknowledgement.
type AcknowledgementBatch struct {
	Acknowledgements []AccountCursor `json:"acks"`
}

// AcknowledgementResults lists the entries of an AcknowledgementBatch that failed.
type AcknowledgementResults struct {
	Failures []AcknowledgementFailure `json:"failures"`
}

// AcknowledgementFailure is the error of the batch entry at Index.
type AcknowledgementFailure struct {
	Index int    `json:"index"`
	Error *Error `json:"error"`
}

// Ticket lets a browser's EventSource, which cannot set headers, read one account's events.
type Ticket struct {
	Ticket    string    `json:"ticket"`
	ExpiresAt time.Time `json:"expires_at"`
}

// BlockList holds the handles whose messages an account refuses.
type BlockList struct {
	Blocked []string `json:"blocked"`
}

// AllowList holds the handles that an account has allowed, which are no strangers to it.
type AllowList struct {
	Allowed []string `json:"allowed"`
}
