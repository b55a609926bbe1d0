package protocol

import (
	"unicode/utf8"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	contentBinary = 1 << iota
	contentHasReplyTo
	contentFlagLimit
)

// AppendContent appends the encoding of content, which packets and log records carry unchanged.
func AppendContent(buffer []byte, content *message.Content) []byte {
	var flags byte
	if content.Binary {
		flags |= contentBinary
	}
	if content.ReplyTo.IsZero() {
		buffer = append(buffer, flags)
	} else {
		buffer = append(append(buffer, flags|contentHasReplyTo), content.ReplyTo[:]...)
	}
	return append(wire.AppendBytes(buffer, content.ContentType), content.Body...)
}

// DecodeContent decodes the output of AppendContent and checks its sizes. Body aliases encoded.
func DecodeContent(encoded []byte) (message.Content, error) {
	reader := wire.NewReader(encoded)
	flags := reader.Uint8()
	content := message.Content{Binary: flags&contentBinary != 0}
	if flags&contentHasReplyTo != 0 {
		reader.Fill(content.ReplyTo[:])
	}
	content.ContentType = string(reader.Bytes())
	content.Body = reader.Rest()
	if flags >= contentFlagLimit || len(content.ContentType) > message.MaxContentTypeSize || len(content.Body) > message.MaxBodySize {
		reader.Fail()
	}
	return content, reader.Err()
}

// IsValidText reports whether the text fields of content are valid UTF-8.
func IsValidText(content *message.Content) bool {
	return utf8.ValidString(content.ContentType) && (content.Binary || utf8.Valid(content.Body))
}
