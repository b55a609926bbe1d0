package protocol

import (
	"unicode/utf8"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	contentBinary = 1 << iota
	contentHasReplyTo
	contentHasExtensions // none is assigned yet; a recipient stores those that it skips
	contentFlagLimit
)

// maxContentExtensionsSize is the size limit of a message's extension fields, in bytes.
const maxContentExtensionsSize = 8 << 10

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
	content, _ := readContent(&reader)
	return content, reader.Err()
}

func readContent(reader *wire.Reader) (content message.Content, extensions wire.Extensions) {
	flags := reader.Uint8()
	content.Binary = flags&contentBinary != 0
	if flags&contentHasReplyTo != 0 {
		reader.Fill(content.ReplyTo[:])
	}
	if flags&contentHasExtensions != 0 {
		extensions = reader.Extensions()
	}
	content.ContentType = string(reader.Bytes())
	content.Body = reader.Rest()
	if flags >= contentFlagLimit || len(extensions) > maxContentExtensionsSize ||
		len(content.ContentType) > message.MaxContentTypeSize || len(content.Body) > message.MaxBodySize {
		reader.Fail()
	}
	return content, extensions
}

// IsValidText reports whether the text fields of content are valid UTF-8.
func IsValidText(content *message.Content) bool {
	return utf8.ValidString(content.ContentType) && (content.Binary || utf8.Valid(content.Body))
}
