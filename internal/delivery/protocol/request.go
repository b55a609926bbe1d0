package protocol

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxCancels is the limit on the number of messages that one cancel request names.
const MaxCancels = 32

const (
	kindMessage = iota + 1
	kindCancel
)

// Message is one attempt to deliver a message.
type Message struct {
	Descriptor
	Previous Sequence      // the latest earlier message of the pair that is still pending, or zero
	Floor    Sequence      // the sender durably knows the outcome of everything that it saved below it
	Attempt  uint32        // echoed in the answer, which makes round-trip samples unambiguous
	Home     shortcut.Home // of the sender
	Content  []byte        // encoded by AppendContent
}

// Append appends a request that carries m.
func (m *Message) Append(buffer []byte) []byte {
	buffer = m.Floor.Append(m.Previous.Append(m.Descriptor.Append(append(buffer, kindMessage))))
	return append(m.Home.Append(binary.AppendUvarint(buffer, uint64(m.Attempt))), m.Content...)
}

// AppendCancels appends a request to bar each message that has not arrived yet.
func AppendCancels(buffer []byte, cancels []Descriptor) []byte {
	buffer = append(buffer, kindCancel)
	for index := range cancels {
		buffer = cancels[index].Append(buffer)
	}
	return buffer
}

// Request is a decoded request: a cancel request if Cancels is not empty, otherwise Message.
type Request struct {
	Message Message
	Cancels []Descriptor
}

// Decode decodes and validates a request that arrived in the epoch numbered epochNumber.
// Message.Content aliases data.
func (r *Request) Decode(data []byte, epochNumber uint64) error {
	reader := wire.NewReader(data)
	r.Cancels = r.Cancels[:0]
	switch reader.Uint8() {
	case kindMessage:
		r.Message.read(&reader, epochNumber)
	case kindCancel:
		for more := true; more; more = reader.Len() > 0 && len(r.Cancels) < MaxCancels {
			r.Cancels = append(r.Cancels, readValidDescriptor(&reader, epochNumber))
		}
	default:
		reader.Fail()
	}
	return reader.Finish()
}

func (m *Message) read(reader *wire.Reader, epochNumber uint64) {
	m.Descriptor = readValidDescriptor(reader, epochNumber)
	m.Previous, m.Floor = ReadSequence(reader), ReadSequence(reader)
	m.Attempt = uint32(reader.Uvarint())
	m.Home = shortcut.ReadHome(reader)
	m.Content = reader.Rest()
	content, err := DecodeContent(m.Content)
	if err != nil || !IsValidText(&content) || !m.Previous.Less(m.Sequence) || m.Sequence.Less(m.Floor) {
		reader.Fail()
	}
}

func readValidDescriptor(reader *wire.Reader, epochNumber uint64) (descriptor Descriptor) {
	descriptor.Read(reader)
	if descriptor.Origin.IsZero() || descriptor.Sequence.Less(descriptor.Origin) || descriptor.SavedAt.Epoch > epochNumber {
		reader.Fail()
	}
	return descriptor
}
