package mailbox

import (
	"bytes"
	"encoding/base64"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	cursorVersion     = 1
	accountPrefixSize = 4 // detects a cursor that is used with the wrong account
	maxCursorSize     = 66
)

// Cursor names the set of events that a client has seen: every event up to Events, and every
// notice up to Notices. Stamps are never reused, so a cursor cannot skip an event that is
// added after a restart, restore or move.
type Cursor struct {
	Events  protocol.Sequence
	Notices protocol.Sequence // follows Events only after a notice overtook uncommitted events
	// BeforeLoss is the value of Events before the latest data_loss event. It tells which of the lost
	// events the client saw.
	BeforeLoss protocol.Sequence
}

// RaiseTo adds the events that other has seen to c.
func (c *Cursor) RaiseTo(other Cursor) {
	c.Events.RaiseTo(other.Events)
	c.Notices.RaiseTo(other.Notices)
	c.BeforeLoss.RaiseTo(other.BeforeLoss)
}

// AppendFormatted appends the URL-safe form of a cursor of account.
func (c Cursor) AppendFormatted(text []byte, account identity.AccountID) []byte {
	raw := append(make([]byte, 0, maxCursorSize), cursorVersion)
	raw = c.Events.Append(append(raw, account[:accountPrefixSize]...))
	if c.Events.Less(c.Notices) || !c.BeforeLoss.IsZero() {
		raw = c.Notices.Append(raw)
	}
	if !c.BeforeLoss.IsZero() {
		raw = c.BeforeLoss.Append(raw)
	}
	return base64.RawURLEncoding.AppendEncode(text, raw)
}

// ParseCursor decodes the result of AppendFormatted for the same account.
func ParseCursor(text message.Cursor, account identity.AccountID) (Cursor, error) {
	var raw [maxCursorSize]byte
	var encoded [maxCursorSize * 4 / 3]byte
	if len(text) > len(encoded) {
		return Cursor{}, wire.ErrMalformed
	}
	size, err := base64.RawURLEncoding.Decode(raw[:], encoded[:copy(encoded[:], text)])
	reader := wire.NewReader(raw[:size])
	if err != nil || reader.Uint8() != cursorVersion || !bytes.Equal(reader.Next(accountPrefixSize), account[:accountPrefixSize]) {
		reader.Fail()
	}
	cursor := Cursor{Events: protocol.ReadSequence(&reader)}
	if reader.Len() > 0 {
		cursor.Notices = protocol.ReadSequence(&reader)
	}
	if reader.Len() > 0 {
		cursor.BeforeLoss = protocol.ReadSequence(&reader)
	}
	return cursor, reader.Finish()
}
