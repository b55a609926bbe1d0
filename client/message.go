package client

import (
	"fmt"
	"net/http"
	"time"
	"unicode/utf8"
)

// MaxBodySize is the size limit of a message body, in bytes.
const MaxBodySize = 16384

// maxFieldsSize is more than the valid fields other than the body can have together.
const maxFieldsSize = 2048

// Credential is an account's handle and a bearer token that opens it.
type Credential struct {
	Account string `json:"account"`
	Token   string `json:"token"`
}

// Message is what a sender writes.
type Message struct {
	To string `json:"to,omitempty"` // a handle or an account ID
	// ToID, if set, is the ID of the account that To must name; otherwise the send fails with CodeRecipientChanged.
	// If it is empty, Account and Sender fill in the Saved.ToID of the sender's earlier message to To through the same
	// Client. To write to a handle's new account, set it once to that account's ID, which Client.GetAddress returns.
	ToID string `json:"to_id,omitempty"`
	// Recipients, unless it is empty, replaces To with up to MaxRecipients handles or IDs, and is sent as the array "to".
	// The message has one ID, is saved for all of them or for none, and has an outcome for each.
	Recipients []string `json:"-"`
	// RecipientIDs is empty, or has the ToID of each of Recipients. It is filled in likewise.
	RecipientIDs []string `json:"-"`
	Body         string   `json:"body"` // UTF-8 text of at most 16,384 bytes
	// BinaryBody, if it is not empty, replaces Body.
	BinaryBody  []byte `json:"body_base64,omitempty"`
	ContentType string `json:"content_type,omitempty"`
	ReplyTo     string `json:"reply_to,omitempty"` // the ID of an earlier message
	Thread      string `json:"thread,omitempty"`   // up to 512 bytes that group messages, such as a post's URI
	// IdempotencyKey makes a send repeatable: the same key and content yield the same message.
	IdempotencyKey string `json:"idempotency_key,omitempty"`
	// AutoRetry makes the relay go on trying for up to 7 days after a failed event at the deadline.
	AutoRetry bool `json:"auto_retry,omitempty"`
	// Ephemeral sends a message of up to 1,024 bytes once, as a typing indicator. It is never stored, and its Saved is zero.
	// It excludes IdempotencyKey and AutoRetry, and a Sender does not take it.
	Ephemeral bool `json:"ephemeral,omitempty"`
	// AcceptBy, if set, is the time on the relay's clock after which it refuses this send with CodeSendExpired;
	// see Client.EstimateRelayTime. It does not limit the delivery of a message that the relay has accepted.
	AcceptBy *time.Time `json:"accept_by,omitempty"`
}

// validate rejects text that JSON encoding would alter, and sizes that would end a stream.
func (m *Message) validate() error {
	switch size := len(m.Body) + len(m.BinaryBody); {
	case size > MaxBodySize:
		return &Error{Code: CodeTooLarge, Status: http.StatusRequestEntityTooLarge, Message: fmt.Sprintf("body has %d bytes, the limit is %d", size, MaxBodySize)}
	case len(m.To)+len(m.ToID)+len(m.ContentType)+len(m.ReplyTo)+len(m.Thread)+len(m.IdempotencyKey) > maxFieldsSize:
		return &Error{Code: CodeInvalid, Status: http.StatusBadRequest, Message: "to, to_id, content_type, reply_to, thread or idempotency_key is too long"}
	case !utf8.ValidString(m.Body) || !utf8.ValidString(m.To) || !utf8.ValidString(m.ContentType) || !utf8.ValidString(m.Thread) || !utf8.ValidString(m.IdempotencyKey):
		return &Error{Code: CodeInvalid, Status: http.StatusBadRequest, Message: "a text field is not valid UTF-8; send such a body as binary"}
	}
	return m.validateRecipients()
}

// Saved confirms that a message is durable. By Deadline it has a delivered or failed event.
type Saved struct {
	ID string `json:"id,omitzero"`
	// ToID is the recipient's account ID. It is empty in a MessageStatus, and can be for the retry of a delivered
	// message, or its repetition after a rename.
	ToID     string    `json:"to_id,omitzero"`
	Epoch    uint64    `json:"epoch,omitzero"`
	Deadline time.Time `json:"deadline,omitzero"`
	// AutoRetry is set if a pending message has it although the request did not say so:
	// in a MessageStatus, for a retry, and for a repetition without it.
	AutoRetry bool   `json:"auto_retry,omitzero"`
	To        string `json:"to,omitzero"` // only for a retry, and in MessageStatus.Undelivered
	// Recipients and RecipientIDs replace To and ToID for a message with Message.Recipients, and name each account once.
	// For a retry they are those that Deadline applies to. They are empty where ToID would be.
	Recipients   []string `json:"recipients,omitzero"`
	RecipientIDs []string `json:"recipient_ids,omitzero"`
}

// SendRequest is one request line of a send stream.
type SendRequest struct {
	// From and Token name the sender. If both are empty, it is the account that opened the stream.
	From  string `json:"from,omitempty"`
	Token string `json:"token,omitempty"`
	Message
	// Resume accepts this line even if the stream's previous line from From to To got a temporary
	// refusal. Without it the line is refused with CodePredecessorRefused, so that the client can
	// resend both in order. A client that never resends a refused line sets Resume on every line.
	Resume bool `json:"resume,omitempty"`
}

// SendResult is one response line of a send stream: one of Saved, Ephemeral and Error is set.
type SendResult struct {
	Index uint64 `json:"index"` // counts the stream's requests from 0
	Saved
	Ephemeral bool   `json:"ephemeral,omitzero"`
	Error     *Error `json:"error,omitzero"`
}

// State is the stage of a saved message.
type State string

// The states of a saved message.
const (
	StatePending   State = "pending"
	StateDelivered State = "delivered"
	StateFailed    State = "failed"
)

// Delivery says whether a failed message reached its recipient's mailbox. DeliveryNo is about one send:
// the message can still arrive through Account.RetryMessage, whose Saved.Deadline is later than the event's.
type Delivery string

// The values of Delivery.
const (
	DeliveryNo      Delivery = "no"
	DeliveryUnknown Delivery = "unknown"
	DeliveryYes     Delivery = "yes"
)

// MessageStatus describes a saved message to its sender. With several recipients, it describes the delivery that is
// furthest from its end: one that is pending, else one that has failed.
type MessageStatus struct {
	Saved
	State    State    `json:"state"`
	Attempts int      `json:"attempts"`
	Reason   string   `json:"reason,omitzero"`   // why the message is waiting, or why it failed
	Delivery Delivery `json:"delivery,omitzero"` // set in StateFailed
	// RetryUntil is set in StateFailed while the relay goes on trying: see Message.AutoRetry.
	RetryUntil time.Time `json:"retry_until,omitzero"`

	// These are set only for several recipients. A delivery whose status is no longer retained is in neither of the last two.
	RecipientCount int             `json:"recipient_count,omitzero"`
	DeliveredCount *int            `json:"delivered_count,omitzero"`
	Undelivered    []MessageStatus `json:"undelivered,omitzero"` // each has To and ToID
}
