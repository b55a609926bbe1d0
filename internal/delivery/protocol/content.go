package protocol

import (
	"bytes"
	"unicode/utf8"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	contentBinary = 1 << iota
	contentHasReplyTo
	contentHasExtensions // a recipient stores those that it skips
	contentFlagLimit
)

// The extension fields of a message's content.
const (
	fieldThread     wire.ExtensionKey = 2
	fieldRecipients wire.ExtensionKey = 3 // required: without it, a recipient would take the message for a private one
)

// maxContentExtensionsSize is the size limit of a message's extension fields, in bytes.
const maxContentExtensionsSize = 8 << 10

// AppendContent appends the encoding of content, which packets and log records carry unchanged.
func AppendContent(buffer []byte, content *message.Content) []byte {
	var flags byte
	if content.Binary {
		flags |= contentBinary
	}
	var extensions wire.Extensions
	if content.Thread != "" {
		extensions, flags = extensions.Add(fieldThread, []byte(content.Thread)), flags|contentHasExtensions
	}
	if len(content.Recipients) > 0 {
		extensions, flags = extensions.Add(fieldRecipients, content.Recipients), flags|contentHasExtensions
	}
	if content.ReplyTo.IsZero() {
		buffer = append(buffer, flags)
	} else {
		buffer = append(append(buffer, flags|contentHasReplyTo), content.ReplyTo[:]...)
	}
	if len(extensions) > 0 {
		buffer = wire.AppendBytes(buffer, extensions)
	}
	return append(wire.AppendBytes(buffer, content.ContentType), content.Body...)
}

// DecodeContent decodes the output of AppendContent and checks its sizes. Body and Recipients alias encoded.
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
		if extensions = reader.Extensions(); !readContentExtensions(extensions, &content) {
			reader.Fail()
		}
	}
	content.ContentType = string(reader.Bytes())
	content.Body = reader.Rest()
	if flags >= contentFlagLimit || len(extensions) > maxContentExtensionsSize ||
		len(content.ContentType) > message.MaxContentTypeSize || len(content.Body) > message.MaxBodySize {
		reader.Fail()
	}
	return content, extensions
}

func readContentExtensions(extensions wire.Extensions, content *message.Content) (isValid bool) {
	for key, value := range extensions.All() {
		switch key {
		case fieldThread:
			content.Thread = string(value)
		case fieldRecipients:
			content.Recipients = value
		}
	}
	return len(content.Thread) <= message.MaxThreadSize && (content.Recipients == nil || content.Recipients.IsValid())
}

// LocateRecipients returns the list of recipients of an encoded content, which it aliases, and its offset there.
func LocateRecipients(encoded []byte) (recipients message.RecipientList, offset int) {
	content, _ := DecodeContent(encoded)
	return content.Recipients, bytes.Index(encoded, content.Recipients)
}

// IsValidText reports whether the text fields of content are valid UTF-8.
func IsValidText(content *message.Content) bool {
	return utf8.ValidString(content.ContentType) && utf8.ValidString(content.Thread) && (content.Binary || utf8.Valid(content.Body))
}

// isContentSupported reports whether this program knows every required field among the extensions of a content.
func isContentSupported(extensions wire.Extensions) bool {
	return extensions.IsSupported(fieldRecipients)
}
