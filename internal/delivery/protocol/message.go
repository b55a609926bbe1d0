package protocol

import (
	"encoding/binary"
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxKeyRetention is the limit on Message.KeyRetention.
const MaxKeyRetention = time.Hour

// The extension fields of a Message. Each is absent while it has its usual value.
const (
	fieldKeyRetention     wire.ExtensionKey = 2 // whole seconds, as a varint
	fieldForgery          wire.ExtensionKey = 4
	fieldOldestPending    wire.ExtensionKey = 6
	fieldPackedRecipients wire.ExtensionKey = 7
	fieldOmitsContent     wire.ExtensionKey = 9 // empty
)

// Message is one attempt to deliver a message.
type Message struct {
	Descriptor
	Previous Sequence      // the latest earlier message of the pair that is still pending, or zero
	Floor    Sequence      // the sender durably knows the outcome of everything that it saved below it
	Forgery  *Forgery      // normally nil
	Attempt  uint32        // echoed in the answer, which makes round-trip samples unambiguous
	Home     shortcut.Home // of the sender
	Content  []byte        // encoded by AppendContent
	// KeyRetention is how long, at least, the sender keeps the idempotency key after the outcome.
	KeyRetention time.Duration
	// FollowsKeyExpiry says that the message has an idempotency key, and that every key that an earlier
	// incarnation may have lost had expired when it was submitted, by the uptime of the sender's relay.
	FollowsKeyExpiry bool
	// OldestPending passes a cutoff that Floor does not. No earlier message of the pair can become pending again. Normally zero.
	OldestPending Sequence
	// Nonce is 0 unless the attempt is tentative: its sender is an earlier release, and reveals Nonce once the message is committed.
	Nonce Nonce
	// Lead is, with a Nonce, about how long that takes.
	Lead time.Duration
	// IsUnsupported is set by Request.Decode if the attempt or its content has a required field that this
	// program does not know. Such a message must not be shown, since its meaning would be lost.
	IsUnsupported bool
	// OmitsContent says that Content is empty, because an attempt to another recipient has just carried it. See ContentCache.
	OmitsContent bool

	packedRecipients []byte // see RecipientPacker
}

// Forgery is a watermark that the recipient has reported, and that the sender had not issued at SeenAt.
type Forgery struct {
	Watermark Sequence
	SeenAt    Timestamp
}

// Append appends a request that carries m.
func (m *Message) Append(buffer []byte) []byte {
	if m.Nonce == 0 {
		buffer = append(buffer, byte(KindMessage))
	} else {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(KindTentative)), uint64(m.Nonce))
		buffer = append(buffer, byte(min(m.Lead.Milliseconds(), math.MaxUint8)))
	}
	buffer = m.Floor.Append(m.Previous.Append(m.Descriptor.Append(buffer)))
	buffer = wire.AppendBool(binary.AppendUvarint(buffer, uint64(m.Attempt)), m.FollowsKeyExpiry)
	return append(wire.AppendBytes(m.Home.Append(buffer), m.encodeExtensions()), m.Content...)
}

func (m *Message) encodeExtensions() (extensions wire.Extensions) {
	if m.KeyRetention < MaxKeyRetention {
		extensions = extensions.Add(fieldKeyRetention, binary.AppendUvarint(nil, uint64(m.KeyRetention/time.Second)))
	}
	if m.Forgery != nil {
		extensions = extensions.Add(fieldForgery, m.Forgery.SeenAt.Append(m.Forgery.Watermark.Append(nil)))
	}
	if !m.OldestPending.IsZero() {
		extensions = extensions.Add(fieldOldestPending, m.OldestPending.Append(nil))
	}
	if m.packedRecipients != nil {
		extensions = extensions.Add(fieldPackedRecipients, m.packedRecipients)
	}
	if m.OmitsContent {
		extensions = extensions.Add(fieldOmitsContent, nil)
	}
	return extensions
}

// read leaves the content to checkContent.
func (m *Message) read(reader *wire.Reader, kind Kind, epochNumber uint64) {
	if m.Nonce, m.Lead = 0, 0; kind == KindTentative {
		if m.Nonce, m.Lead = Nonce(reader.Uint64()), time.Duration(reader.Uint8())*time.Millisecond; m.Nonce == 0 {
			reader.Fail()
		}
	}
	m.Descriptor = readValidDescriptor(reader, epochNumber)
	m.Previous, m.Floor = ReadSequence(reader), ReadSequence(reader)
	m.Attempt, m.FollowsKeyExpiry, m.Home = uint32(reader.Uvarint()), reader.Bool(), shortcut.ReadHome(reader)
	extensions := reader.Extensions()
	m.Content, m.IsUnsupported = reader.Rest(), !extensions.IsSupported(fieldPackedRecipients, fieldOmitsContent)
	if m.decodeExtensions(extensions) != nil || !m.isOrdered() || m.OmitsContent && !m.canOmitContent() {
		reader.Fail()
	}
}

func (m *Message) canOmitContent() bool {
	return m.FanOut.IsShared() && len(m.Content) == 0 && m.packedRecipients == nil
}

func (m *Message) checkContent() error {
	reader := wire.NewReader(m.Content)
	content, extensions := readContent(&reader)
	m.IsUnsupported = m.IsUnsupported || !isContentSupported(extensions)
	if !IsValidText(&content) || m.FanOut.CountRecipients() != max(1, content.Recipients.Len()) {
		reader.Fail()
	}
	return reader.Err()
}

func (m *Message) decodeExtensions(extensions wire.Extensions) error {
	m.KeyRetention, m.Forgery, m.OldestPending, m.packedRecipients, m.OmitsContent = MaxKeyRetention, nil, Sequence{}, nil, false
	for key, value := range extensions.All() {
		reader := wire.NewReader(value)
		switch key {
		case fieldKeyRetention:
			m.KeyRetention = time.Duration(min(reader.Uvarint(), uint64(MaxKeyRetention/time.Second))) * time.Second
		case fieldForgery:
			m.Forgery = &Forgery{ReadSequence(&reader), ReadTimestamp(&reader)}
		case fieldOldestPending:
			m.OldestPending = ReadSequence(&reader)
		case fieldPackedRecipients:
			m.packedRecipients = value
		case fieldOmitsContent:
			m.OmitsContent = true
		}
		if err := reader.Err(); err != nil {
			return err
		}
	}
	return nil
}

// IsAddressedTo reports whether the recipients that m lists, if any, have recipient at the index of its FanOut.
func (m *Message) IsAddressedTo(recipient identity.AccountID) bool {
	if m.Content[0]&contentHasExtensions == 0 {
		return true
	}
	content, _ := DecodeContent(m.Content) // Request.Decode has checked it
	return len(content.Recipients) == 0 || content.Recipients.At(int(m.FanOut.Index)) == recipient
}

// isOrdered reports whether the sequence numbers of m are consistent. A rewind needs a number below Sequence.
func (m *Message) isOrdered() bool {
	return m.Previous.Less(m.Sequence) && !m.Sequence.Less(m.Floor) && (m.Forgery == nil || m.Sequence.Counter > 0)
}
