package protocol

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Ephemeral is a message that is sent once, and gets no answer.
type Ephemeral struct {
	ID      message.ID // random
	SentAt  int64      // Unix microseconds
	Content []byte     // encoded by AppendContent
	// IsUnsupported is as in Message.
	IsUnsupported bool
}

// Append appends a request that carries e. Like every later kind, it starts with an ID and a Sequence.
func (e *Ephemeral) Append(buffer []byte) []byte {
	buffer = Sequence{}.Append(append(append(buffer, byte(KindEphemeral)), e.ID[:]...))
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(e.SentAt)), e.Content...)
}

func (e *Ephemeral) read(reader *wire.Reader) {
	reader.Fill(e.ID[:])
	ReadSequence(reader)
	e.SentAt, e.Content = int64(reader.Uint64()), reader.Rest()
	contentReader := wire.NewReader(e.Content)
	content, extensions := readContent(&contentReader)
	if e.IsUnsupported = !isContentSupported(extensions); contentReader.Err() != nil || !IsValidText(&content) || len(content.Body) > message.MaxEphemeralBodySize {
		reader.Fail()
	}
}
