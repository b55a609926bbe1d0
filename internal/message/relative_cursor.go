package message

import "strings"

// A relative cursor is the checkpoint of a subscription that asked for the events after its token's last
// acknowledgement, and has had none. Once that token has acknowledged and freed later events, it stands for that
// acknowledgement, like the empty cursor that it replaced. No other cursor starts with relativeCursorPrefix.
const relativeCursorPrefix = "_"

// MakeRelative returns the relative form of c.
func (c Cursor) MakeRelative() Cursor { return relativeCursorPrefix + c.MakeAbsolute() }

// MakeAbsolute undoes MakeRelative.
func (c Cursor) MakeAbsolute() Cursor {
	return Cursor(strings.TrimPrefix(string(c), relativeCursorPrefix))
}

// IsRelative reports whether c is empty or a result of MakeRelative.
func (c Cursor) IsRelative() bool { return c == "" || c != c.MakeAbsolute() }
