package mailbox

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	cursorVersion        = 1
	lineageCursorVersion = 2 // adds a lineage, which is not 0
	accountPrefixSize    = 4 // detects a cursor that is used with the wrong account
	maxCursorSize        = 72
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

// AppendFormatted appends the URL-safe form of a cursor of one lineage of account.
func (c Cursor) AppendFormatted(text []byte, account identity.AccountID, lineage identity.Lineage) []byte {
	raw := append(append(make([]byte, 0, maxCursorSize), cursorVersion), account[:accountPrefixSize]...)
	if lineage != 0 {
		raw[0] = lineageCursorVersion
		raw = binary.LittleEndian.AppendUint32(raw, uint32(lineage))
	}
	raw = c.Events.Append(raw)
	if c.Events.Less(c.Notices) || !c.BeforeLoss.IsZero() {
		raw = c.Notices.Append(raw)
	}
	if !c.BeforeLoss.IsZero() {
		raw = c.BeforeLoss.Append(raw)
	}
	return base64.RawURLEncoding.AppendEncode(text, raw)
}

// ParseCursor decodes the result of AppendFormatted for the same account. The lineage is 0 if text names none.
func ParseCursor(text message.Cursor, account identity.AccountID) (Cursor, identity.Lineage, error) {
	var raw [maxCursorSize]byte
	var encoded [maxCursorSize * 4 / 3]byte
	if len(text) > len(encoded) {
		return Cursor{}, 0, wire.ErrMalformed
	}
	size, err := base64.RawURLEncoding.Decode(raw[:], encoded[:copy(encoded[:], text)])
	reader := wire.NewReader(raw[:size])
	version := reader.Uint8()
	if err != nil || version != cursorVersion && version != lineageCursorVersion || !bytes.Equal(reader.Next(accountPrefixSize), account[:accountPrefixSize]) {
		reader.Fail()
	}
	var lineage identity.Lineage
	if version == lineageCursorVersion {
		lineage = identity.Lineage(reader.Uint32())
	}
	cursor := Cursor{Events: protocol.ReadSequence(&reader)}
	if reader.Len() > 0 {
		cursor.Notices = protocol.ReadSequence(&reader)
	}
	if reader.Len() > 0 {
		cursor.BeforeLoss = protocol.ReadSequence(&reader)
	}
	return cursor, lineage, reader.Finish()
}
