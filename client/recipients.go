package client

import (
	"fmt"
	"net/http"
	"slices"
	"unicode/utf8"

	fastjson "github.com/segmentio/encoding/json"

	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// MaxRecipients is the limit on the length of Message.Recipients.
const MaxRecipients = 256

// maxListedMessageSize leaves space in a line for the sender, the keys and the RecipientIDs that this package adds.
const maxListedMessageSize = ndjson.MaxLineSize - 12<<10

func (m *Message) validateRecipients() error {
	switch {
	case len(m.Recipients) == 0 && len(m.RecipientIDs) == 0:
	case len(m.Recipients) > MaxRecipients:
		return &Error{Code: CodeTooLarge, Status: http.StatusRequestEntityTooLarge, Message: fmt.Sprintf("the message has %d recipients, the limit is %d", len(m.Recipients), MaxRecipients)}
	case m.To != "" || m.ToID != "" || len(m.RecipientIDs) > 0 && len(m.RecipientIDs) != len(m.Recipients):
		return &Error{Code: CodeInvalid, Status: http.StatusBadRequest, Message: "a message has either To and ToID, or Recipients and as many RecipientIDs or none"}
	case slices.ContainsFunc(m.Recipients, func(name string) bool { return !utf8.ValidString(name) }):
		return &Error{Code: CodeInvalid, Status: http.StatusBadRequest, Message: "a recipient's handle is not valid UTF-8"}
	case len(appendLine(nil, m)) > maxListedMessageSize:
		return &Error{Code: CodeTooLarge, Status: http.StatusRequestEntityTooLarge, Message: fmt.Sprintf("the message's JSON exceeds %d bytes; name its recipients by ID", maxListedMessageSize)}
	}
	return nil
}

// sendLine is a Message, or a request that embeds one.
type sendLine interface{ getMessage() *Message }

func (m *Message) getMessage() *Message { return m }

// appendRecipients adds the arrays "to" and "to_id" to the JSON object of m that ends output. Struct tags cannot give
// a member two types, and a MarshalJSON method would be promoted to the requests that embed a Message.
func (m *Message) appendRecipients(output []byte) []byte {
	if len(m.Recipients) == 0 {
		return output
	}
	output, _ = fastjson.Append(append(output[:len(output)-1], `,"to":`...), m.Recipients, 0)
	if len(m.RecipientIDs) > 0 {
		output, _ = fastjson.Append(append(output, `,"to_id":`...), m.RecipientIDs, 0)
	}
	return append(output, '}')
}

// listPairs returns the normalized names of the sender with each recipient of m.
func (m *Message) listPairs(sender string) []pair {
	sender = normalizeName(sender)
	if len(m.Recipients) == 0 {
		return []pair{{sender, normalizeName(m.To)}}
	}
	pairs := make([]pair, len(m.Recipients))
	for index, name := range m.Recipients {
		pairs[index] = pair{sender, normalizeName(name)}
	}
	return pairs
}

// getExpectedID returns the ID that the recipient with index must have, or "".
func (m *Message) getExpectedID(index int) string {
	if len(m.Recipients) == 0 {
		return m.ToID
	} else if index < len(m.RecipientIDs) {
		return m.RecipientIDs[index]
	}
	return ""
}

// selectRecipient returns the status of the message for the recipient with that ID. One that Undelivered lacks counts as delivered.
func (s *MessageStatus) selectRecipient(id string) MessageStatus {
	if s.RecipientCount == 0 {
		return *s
	}
	if index := slices.IndexFunc(s.Undelivered, func(status MessageStatus) bool { return status.ToID == id }); index >= 0 {
		return s.Undelivered[index]
	}
	return MessageStatus{Saved: Saved{ID: s.ID, ToID: id}, State: StateDelivered}
}

// setExpectedIDs takes one ID for each recipient.
func (m *Message) setExpectedIDs(ids []string) {
	if len(m.Recipients) == 0 {
		m.ToID = ids[0]
	} else {
		m.RecipientIDs = ids
	}
}

// findRecipientID returns the ID of the recipient with that normalized name, or "".
func (s *Saved) findRecipientID(name string) string {
	if index := slices.Index(s.Recipients, name); index >= 0 && index < len(s.RecipientIDs) {
		return s.RecipientIDs[index]
	}
	return s.ToID
}
